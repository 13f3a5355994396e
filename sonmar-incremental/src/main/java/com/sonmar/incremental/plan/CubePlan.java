package com.sonmar.incremental.plan;

import com.sonmar.common.type.DataType;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.functions.expression.Expression;
import com.sonmar.incremental.rows.Lookup;
import com.sonmar.incremental.time.Slice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fragment as a read of a cube. Each row of states, with the start of its time segment as the first column, passes
 * through {@code stages}; {@code outputs} are then partial states of the fragment's own aggregation.
 *
 * @param lookup an equality that every needed row satisfies; its column is a dimension
 * @param outputAggregates the fragment's aggregates; on a keyed table also {@code count(*)}, to find emptied groups
 */
public record CubePlan(
        CubeDefinition cube,
        List<Slice> segments,
        @Nullable Lookup lookup,
        List<Stage> stages,
        List<Expression> outputs,
        List<DataType> keyTypes,
        List<AggregateCall> outputAggregates) {
    /** Returns the lookup on a table column, if its dimension is one. */
    public @Nullable Lookup getRowLookup() {
        return lookup != null && cube.dimensions().get(lookup.column()) instanceof Expression.ColumnReference column
                ? new Lookup(cube.columns().get(column.index()), lookup.hashes())
                : null;
    }
}
