package com.sonmar.execution.fragment;

import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.functions.expression.Expression;
import java.util.List;

/** What a fragment computes from the output of its last stage. The results of any division of the input can be merged. */
public sealed interface FragmentOutput {
    /** Every row, in any order. */
    record Rows(List<Expression> expressions) implements FragmentOutput {}

    /**
     * The first {@code count} rows by {@code keys}, which index {@code expressions} and order the rows totally.
     *
     * @param orderedByTime the first key is the table's time column, descending, and no NULL sorts before a value
     */
    record TopN(List<Expression> expressions, List<SortKey> keys, long count, boolean orderedByTime)
            implements FragmentOutput {}

    /** One row for each group: the keys, and then the state columns of each aggregate. No aggregate is DISTINCT. */
    record PartialAggregate(List<Expression> groupKeys, List<AggregateCall> aggregates) implements FragmentOutput {}
}
