package com.sonmar.execution;

import com.google.common.collect.Iterables;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.sort.TopNBuffer;
import com.sonmar.execution.window.RankLimit;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query keeps only the first rows of each partition of {@code window}, as {@code DISTINCT ON} and {@code WITH TIES} do. */
record WindowLimit(PlanNode.Window window, RankLimit rankLimit) {
    /** Up to this row number, rows are dropped before they are sorted. */
    private static final int MAX_COUNT = 100;

    static @Nullable WindowLimit matchFilter(PlanNode.Filter filter) {
        // An earlier conjunct could fail on a row that is omitted.
        return filter.input() instanceof PlanNode.Window window
                        && window.calls().size() == 1
                        && List.of("row_number", "rank").contains(getFunctionName(window))
                        && Iterables.getFirst(Expressions.splitConjuncts(filter.predicate()), Expressions.TRUE)
                                instanceof Expression.Call(String symbol, List<Expression> operands, DataType _)
                        && List.of("<", "<=", "=").contains(symbol)
                        && operands.getFirst() instanceof Expression.ColumnReference column
                        && column.index() == window.getOutputTypes().size() - 1
                        && operands.getLast() instanceof Expression.Constant(Value value)
                        && value.object() instanceof Long count
                        && count > 0
                ? new WindowLimit(
                        window, new RankLimit(count, getFunctionName(window).equals("rank")))
                : null;
    }

    FragmentOutput createOutput(RowLayout layout, Pipeline branch) {
        if (rankLimit.hasTies() || rankLimit.maxRank() > MAX_COUNT) {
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

    private static String getFunctionName(PlanNode.Window window) {
        return window.calls().getFirst().function().function();
    }
}
