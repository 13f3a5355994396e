package com.sonmar.execution.fragment;

import com.sonmar.execution.aggregate.StoredStates;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What a fragment computes from the output of its last stage. The results of any division of the input can be merged. */
public sealed interface FragmentOutput {
    /** Every row, in any order. */
    record Rows(List<Expression> expressions) implements FragmentOutput {}

    /**
     * The first {@code count} rows by {@code keys}, which index {@code expressions} and order the rows totally.
     *
     * @param outputCount the later expressions only order the rows
     * @param orderedByTime the first key is the table's time column, descending
     * @param minTime if {@code orderedByTime}, a scan may skip the rows whose time is earlier
     */
    record TopN(
            List<Expression> expressions,
            int outputCount,
            List<SortKey> keys,
            long count,
            boolean orderedByTime,
            long minTime)
            implements FragmentOutput {}

    /** At least the first {@code count} rows by {@code keys} of each partition, in any order. Both lists of columns index {@code expressions}. */
    record PartitionTopN(List<Expression> expressions, List<Integer> partitionColumns, List<SortKey> keys, int count)
            implements FragmentOutput {}

    /** One row for each group: the keys, and then the state columns of each aggregate. No aggregate is DISTINCT. */
    record PartialAggregate(
            List<Expression> groupKeys,
            List<AggregateCall> aggregates,
            @Nullable GroupLimit limit) implements FragmentOutput {
        public PartialAggregate rewriteExpressions(UnaryOperator<Expression> rewriter) {
            return new PartialAggregate(
                    Plans.rewriteAll(groupKeys, rewriter), Plans.rewriteCalls(aggregates, rewriter), limit);
        }

        /** Returns the keys, and the arguments and the filter of each aggregate. */
        public List<Expression> listExpressions() {
            List<Expression> expressions = new ArrayList<>(groupKeys);
            for (AggregateCall call : aggregates) {
                expressions.addAll(call.arguments());
                expressions.add(call.getFilter());
            }
            return expressions;
        }
    }

    /** The output of {@code aggregation} for input rows of which each has its {@link StoredStates}, with the columns {@code states}. */
    record MergedStates(List<Expression> states, PartialAggregate aggregation) implements FragmentOutput {}

    /**
     * The query needs only the first {@code count} groups by {@code key}, which indexes the aggregates' results, and the ties
     * of the last one. Whoever aggregates the whole input may omit the others.
     *
     * @param filter unless null, only the groups that pass it are counted
     */
    record GroupLimit(SortKey key, long count, @Nullable GroupFilter filter) {
        public GroupLimit(SortKey key, long count) {
            this(key, count, null);
        }
    }

    /** {@code predicate} reads the aggregates' results, and cannot fail. */
    record GroupFilter(Expression predicate, EvaluationContext context) {}

    /**
     * Several aggregations of one scan, each separately for some of the disjoint, ordered time slices from {@code starts} to
     * {@code ends}, exclusive. The output consists of {@link TaggedBatch}es with states of one aggregation in one slice, whose
     * tag is {@code aggregationIndex * starts.length + sliceIndex}. A group may be in several of them.
     *
     * @param time never NULL
     */
    record SlicedAggregates(Expression time, long[] starts, long[] ends, List<SlicedAggregation> aggregations)
            implements FragmentOutput {}

    /**
     * @param columns the input columns that the expressions index
     * @param slices ascending indexes
     * @param maxTableBytes a slice whose states exceed this has an empty batch with the complement of its tag, and incomplete states
     */
    record SlicedAggregation(
            List<Integer> columns,
            Expression filter,
            List<Expression> groupKeys,
            List<AggregateCall> aggregates,
            EvaluationContext context,
            int[] slices,
            long maxTableBytes) {}

    /**
     * The output of {@code aggregation} for input rows that each count as often as their first column says, which may be a negative
     * number. {@link com.sonmar.execution.aggregate.PartialAggregator#supportsWeights} holds for each aggregate.
     */
    record WeightedAggregate(PartialAggregate aggregation) implements FragmentOutput {}
}
