package com.sonmar.execution;

import com.sonmar.common.type.Value;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.plan.Comparison;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.sort.TopNBuffer;
import com.sonmar.execution.window.RankLimit;
import com.sonmar.execution.window.RankLimit.Ranking;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import org.jspecify.annotations.Nullable;

/** A query keeps only the first rows of each partition of {@code window}, as {@code DISTINCT ON} and {@code WITH TIES} do. */
record WindowLimit(PlanNode.Window window, RankLimit rankLimit) {
    /** Up to this row number, rows are dropped before they are sorted. */
    private static final int MAX_COUNT = 100;

    static @Nullable WindowLimit matchFilter(PlanNode.Filter filter) {
        if (!(filter.input() instanceof PlanNode.Window window
                && window.calls().size() == 1
                && Ranking.find(window.calls().getFirst().function().function()) instanceof Ranking ranking)) {
            return null;
        }
        Expression rank = Plans.getColumns(window).getLast();
        for (Expression conjunct : Expressions.splitConjuncts(filter.predicate())) {
            long maxRank = findMaxRank(conjunct, rank);
            if (maxRank > 0 && maxRank < Long.MAX_VALUE) {
                return new WindowLimit(window, new RankLimit(maxRank, ranking));
            }
            if (FunctionResolver.canFail(conjunct)) {
                // It could fail on a row that is omitted.
                return null;
            }
        }
        return null;
    }

    FragmentOutput createOutput(RowLayout layout, Pipeline branch) {
        if (rankLimit.ranking() != Ranking.ROW_NUMBER || rankLimit.maxRank() > MAX_COUNT) {
            return layout.createOutput(branch, TopNBuffer.UNLIMITED);
        }
        return new FragmentOutput.PartitionTopN(
                layout.getExpressions(branch),
                window.partitionColumns(),
                layout.keys().stream()
                        .filter(key -> !window.partitionColumns().contains(key.column()))
                        .toList(),
                (int) rankLimit.maxRank());
    }

    /** Returns {@code Long.MAX_VALUE} unless {@code condition} bounds {@code rank} by constants. */
    private static long findMaxRank(Expression condition, Expression rank) {
        if (condition instanceof Expression.In in && in.operand().equals(rank)) {
            return in.candidates().stream()
                    .mapToLong(WindowLimit::getBound)
                    .max()
                    .orElse(Long.MAX_VALUE);
        }
        return Comparison.match(condition, rank::equals) instanceof Comparison comparison && comparison.hasUpperBound()
                ? getBound(comparison.right())
                : Long.MAX_VALUE;
    }

    private static long getBound(Expression bound) {
        return bound instanceof Expression.Constant(Value value) && value.object() instanceof Long rank
                ? rank
                : Long.MAX_VALUE;
    }
}
