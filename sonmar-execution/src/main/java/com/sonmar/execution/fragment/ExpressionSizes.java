package com.sonmar.execution.fragment;

import com.sonmar.execution.fragment.FragmentOutput.PartialAggregate;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.List;

/** Estimates the heap of a task's expressions, which inlining can make far larger than the query's text. */
final class ExpressionSizes {
    /** A decoded node, its remapped and folded copies, and its evaluator. */
    private static final long NODE_BYTES = 400;

    private static final int MAX_UNCOUNTED_NODE_COUNT = 2500;

    private ExpressionSizes() {}

    static long estimateBytes(List<Stage> stages, FragmentOutput output) {
        long nodeCount = countNodes(listExpressions(output));
        for (Stage stage : stages) {
            nodeCount += countNodes(List.of(
                    switch (stage) {
                        case Stage.Filter filter -> filter.predicate();
                        case Stage.Join join -> join.condition();
                    }));
        }
        return nodeCount <= MAX_UNCOUNTED_NODE_COUNT ? 0 : NODE_BYTES * nodeCount;
    }

    private static List<Expression> listExpressions(FragmentOutput output) {
        return switch (output) {
            case FragmentOutput.Rows rows -> rows.expressions();
            case FragmentOutput.TopN topN -> topN.expressions();
            case FragmentOutput.PartitionTopN topN -> topN.expressions();
            case PartialAggregate aggregate -> aggregate.listExpressions();
            case FragmentOutput.MergedStates merged -> merged.aggregation().listExpressions();
            case FragmentOutput.WeightedAggregate weighted ->
                weighted.aggregation().listExpressions();
            // These are the aggregations of views, whose own pool counts their plans.
            case FragmentOutput.SlicedAggregates _ -> List.of();
        };
    }

    /** The candidates of IN become one set, and so take no more than their decoded form. */
    private static long countNodes(List<Expression> expressions) {
        long nodeCount = 0;
        for (Expression expression : expressions) {
            nodeCount += expression instanceof Expression.In in
                            && in.candidates().stream().allMatch(Expression.Constant.class::isInstance)
                    ? 1 + countNodes(List.of(in.operand()))
                    : 1 + countNodes(Expressions.getChildren(expression));
        }
        return nodeCount;
    }
}
