package com.sonmar.execution.fragment;

import com.sonmar.common.batch.Batch;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.functions.expression.Expression;
import java.util.List;

/** A streaming operator. Its expressions read the previous stage's output, and it outputs only columns that are read later. */
public sealed interface Stage {
    List<Integer> outputColumns();

    /** Outputs {@code outputColumns} of the rows for which {@code predicate} is true. */
    record Filter(Expression predicate, List<Integer> outputColumns) implements Stage {}

    /**
     * Joins the input (the probe side) to rows that are already evaluated.
     *
     * @param joinType INNER, LEFT, SEMI, ANTI or SINGLE, with the probe side as the left side
     * @param condition reads the probe columns and then the build columns
     * @param outputColumns indexes into the probe columns followed by the build columns
     */
    record Join(JoinType joinType, int probeColumnCount, Batch build, Expression condition, List<Integer> outputColumns)
            implements Stage {}
}
