package com.sonmar.execution;

import com.sonmar.common.collect.Transforms;
import com.sonmar.execution.aggregate.RetractableAggregation;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.plan.Discriminators;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The lowest part of a chain of operators, whose rows the groups of a view can supply. The operators above it work within the
 * partitions of some keys, so they can run on the rows of only those partitions that have changed.
 */
sealed interface ViewLeaf {
    /** Returns the node that the rows replace. */
    PlanNode getNode();

    /** Returns the table rows that the view aggregates. */
    PlanNode getSource();

    /** Returns the keys that were passed down the chain, over the view's group keys. */
    List<Expression> keys();

    /** Returns the view's aggregation over {@code branch}, which has the rows of {@link #getSource}. */
    FragmentOutput.PartialAggregate createOutput(Pipeline branch, EvaluationContext context);

    /** Returns what turns the view's groups into the rows of {@link #getNode}. */
    GroupDecoder createDecoder();

    /** Table rows, of which each distinct one is a group. With {@code omitsDuplicates}, it is supplied only once. */
    record Rows(PlanNode node, List<Expression> keys, boolean omitsDuplicates) implements ViewLeaf {
        @Override
        public PlanNode getNode() {
            return node;
        }

        @Override
        public PlanNode getSource() {
            return node;
        }

        @Override
        public FragmentOutput.PartialAggregate createOutput(Pipeline branch, EvaluationContext context) {
            return new FragmentOutput.PartialAggregate(Discriminators.appendTo(branch.outputs()), List.of(), null);
        }

        @Override
        public GroupDecoder createDecoder() {
            return new GroupDecoder.Keys(omitsDuplicates);
        }
    }

    /** The groups of an aggregation. */
    record Groups(PlanNode.Aggregate node, List<Expression> keys) implements ViewLeaf {
        @Override
        public PlanNode getNode() {
            return node;
        }

        @Override
        public PlanNode getSource() {
            return node.input();
        }

        @Override
        public FragmentOutput.PartialAggregate createOutput(Pipeline branch, EvaluationContext context) {
            return new FragmentOutput.PartialAggregate(
                    Plans.rewriteAll(node.groupKeys(), key -> branch.bindExpression(key, context)),
                    Transforms.mapList(
                            Plans.rewriteCalls(
                                    node.aggregates(), expression -> branch.bindExpression(expression, context)),
                            AggregateExecutor::narrowBoundArgument),
                    null);
        }

        @Override
        public GroupDecoder createDecoder() {
            return new GroupDecoder.Results(node.groupKeys().size());
        }
    }

    /** The table rows that a rank limit needs. */
    record RankedRows(TopRowsView view, List<Expression> keys) implements ViewLeaf {
        @Override
        public PlanNode getNode() {
            return getSource();
        }

        @Override
        public PlanNode getSource() {
            return view.sort().input();
        }

        @Override
        public FragmentOutput.PartialAggregate createOutput(Pipeline branch, EvaluationContext context) {
            return view.createOutput(branch);
        }

        @Override
        public GroupDecoder createDecoder() {
            return new GroupDecoder.RankedRows(view.withoutInput());
        }
    }

    /** Returns null unless every operator of {@code plan} works within the partitions of {@code keys}, which read its output. */
    static @Nullable ViewLeaf find(PlanNode plan, List<Expression> keys) {
        if (ValueOrder.isTableRows(plan)) {
            return new Rows(plan, keys, false);
        }
        return switch (plan) {
            case PlanNode.Project project -> find(project.input(), substituteColumns(keys, project.expressions()));
            case PlanNode.Sort sort -> find(sort.input(), keys);
            case PlanNode.Filter filter
            when WindowLimit.matchFilter(filter) instanceof WindowLimit limit
                    && TopRowsView.match(limit) instanceof TopRowsView view
                    && ValueOrder.isTableRows(view.sort().input()) ->
                dependOnlyOn(keys, limit.window().partitionColumns())
                        ? new RankedRows(
                                view,
                                Plans.rewriteAll(
                                        keys,
                                        key -> Expressions.remapColumns(
                                                key, limit.window().partitionColumns()::indexOf)))
                        : null;
            case PlanNode.Filter filter -> find(filter.input(), keys);
            case PlanNode.Window window
            when dependOnlyOn(keys, window.partitionColumns()) && isOrderedByValues(window.input()) ->
                find(window.input(), keys);
            case PlanNode.Aggregate aggregate
            when dependOnlyOn(
                            keys,
                            IntStream.range(0, aggregate.groupKeys().size())
                                    .boxed()
                                    .toList())
                    && aggregate.aggregates().stream().noneMatch(CollectingAggregateExecutor::isCollecting) ->
                ValueOrder.isTableRows(aggregate.input())
                                && aggregate.aggregates().stream().allMatch(AggregateExecutor::hasPartialState)
                        ? new Groups(aggregate, keys)
                        : find(aggregate.input(), substituteColumns(keys, aggregate.groupKeys()));
            default -> null;
        };
    }

    /** Returns the leaf of {@code plan} with the keys of its smallest partitions, or null if it has none. */
    static @Nullable ViewLeaf findPartitioned(PlanNode plan) {
        if (ValueOrder.isTableRows(plan)) {
            return new Rows(plan, List.of(), false);
        }
        PlanNode node = plan instanceof PlanNode.Filter filter && filter.input() instanceof PlanNode.Window window
                ? window
                : plan;
        List<Expression> columns = Plans.getColumns(plan);
        List<Expression> keys = switch (node) {
            case PlanNode.Window window -> Transforms.mapList(window.partitionColumns(), columns::get);
            case PlanNode.Aggregate aggregate ->
                columns.subList(0, aggregate.groupKeys().size());
            default -> List.of();
        };
        if (node instanceof PlanNode.Project || node instanceof PlanNode.Filter || node instanceof PlanNode.Sort) {
            return findPartitioned(Plans.getInputs(node).getFirst());
        }
        keys = keys.stream().filter(key -> find(plan, List.of(key)) != null).toList();
        return keys.isEmpty() ? null : find(plan, keys);
    }

    /** Returns whether rows with equal {@code columns} have equal {@code keys}. */
    private static boolean dependOnlyOn(List<Expression> keys, List<Integer> columns) {
        return !columns.isEmpty()
                && keys.stream()
                        .noneMatch(key -> Expressions.anyMatch(
                                key,
                                node -> node instanceof Expression.ColumnReference column
                                        && (!columns.contains(column.index())
                                                || (!node.equals(key) && RetractableAggregation.isAmbiguous(column)))));
    }

    private static boolean isOrderedByValues(PlanNode plan) {
        return switch (plan) {
            case PlanNode.Aggregate _ -> true;
            case PlanNode.Sort sort -> ValueOrder.isTotal(sort) || isOrderedByValues(sort.input());
            case PlanNode.Project _, PlanNode.Filter _, PlanNode.Window _ ->
                isOrderedByValues(Plans.getInputs(plan).getFirst());
            default -> false;
        };
    }

    private static List<Expression> substituteColumns(List<Expression> keys, List<Expression> columns) {
        return Plans.rewriteAll(keys, key -> Plans.checkExpressionSize(Expressions.substituteColumns(key, columns)));
    }
}
