package com.sonmar.execution.plan;

import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;

/** Removes the columns and the calls that no operator reads. */
public final class ColumnPruner {
    /** {@code plan} outputs {@code columns} of the original plan, which may be more than were required. */
    private record Pruned(PlanNode plan, ColumnMapping columns) {
        Pruned(PlanNode plan, BitSet columns) {
            this(plan, new ColumnMapping(columns));
        }
    }

    private ColumnPruner() {}

    /** Returns a plan with the same output. */
    public static PlanNode pruneColumns(PlanNode plan) {
        return selectColumns(plan, createRange(0, plan.getOutputTypes().size()));
    }

    /** Returns a plan that outputs exactly {@code required}. */
    private static PlanNode selectColumns(PlanNode plan, BitSet required) {
        Pruned pruned = pruneNode(plan, required);
        List<Expression> outputs = Plans.getColumns(pruned.plan());
        return createProject(
                pruned.plan(),
                required.stream()
                        .mapToObj(column -> outputs.get(pruned.columns().mapColumn(column)))
                        .toList());
    }

    private static Pruned pruneNode(PlanNode plan, BitSet required) {
        return switch (plan) {
            case PlanNode.Scan scan ->
                new Pruned(new PlanNode.Scan(scan.table(), selectElements(scan.columns(), required)), required);
            case PlanNode.Values values ->
                new Pruned(
                        new PlanNode.Values(
                                selectElements(values.types(), required),
                                values.rows().stream()
                                        .map(row -> selectElements(row, required))
                                        .toList()),
                        required);
            case PlanNode.Filter filter -> {
                Pruned input = pruneInput(filter, required);
                yield new Pruned(
                        new PlanNode.Filter(input.plan(), input.columns().mapExpression(filter.predicate())),
                        input.columns());
            }
            case PlanNode.Project project -> {
                List<Expression> expressions = selectElements(project.expressions(), required);
                Pruned input = pruneInput(new PlanNode.Project(project.input(), expressions), new BitSet());
                yield new Pruned(
                        createProject(input.plan(), Plans.rewriteAll(expressions, input.columns()::mapExpression)),
                        required);
            }
            case PlanNode.Sort sort -> {
                BitSet columns = (BitSet) required.clone();
                sort.keys().forEach(key -> columns.set(key.column()));
                Pruned input = pruneNode(sort.input(), columns);
                yield new Pruned(
                        new PlanNode.Sort(input.plan(), input.columns().mapSortKeys(sort.keys())), input.columns());
            }
            case PlanNode.Limit _, PlanNode.Barrier _, PlanNode.UnionAll _ ->
                new Pruned(Plans.rewriteInputs(plan, input -> selectColumns(input, required)), required);
            case PlanNode.Aggregate aggregate -> pruneAggregate(aggregate, required);
            case PlanNode.Join join -> pruneJoin(join, required);
            case PlanNode.Apply apply -> pruneApply(apply, required);
            case PlanNode.Window window -> pruneWindow(window, required);
            case PlanNode.Expansion expansion -> pruneExpansion(expansion, required);
            default ->
                new Pruned(
                        Plans.rewriteInputs(plan, ColumnPruner::pruneColumns),
                        createRange(0, plan.getOutputTypes().size()));
        };
    }

    /** Keeps the columns that {@code node} reads, and {@code required}. */
    private static Pruned pruneInput(PlanNode node, BitSet required) {
        return pruneNode(Plans.getInputs(node).getFirst(), addColumns(required, Plans.getExpressions(node)));
    }

    private static Pruned pruneAggregate(PlanNode.Aggregate aggregate, BitSet required) {
        int keyCount = aggregate.groupKeys().size();
        List<AggregateCall> calls = selectElements(aggregate.aggregates(), skipColumns(required, keyCount));
        if (keyCount == 0 && calls.isEmpty()) {
            return new Pruned(PlanNode.Values.SINGLE_ROW, required);
        }
        PlanNode node = new PlanNode.Aggregate(aggregate.input(), aggregate.groupKeys(), calls);
        Pruned input = pruneInput(node, new BitSet());
        BitSet columns = createRange(0, keyCount);
        columns.or(required);
        return new Pruned(Plans.rewriteNode(node, _ -> input.plan(), input.columns()::mapExpression), columns);
    }

    private static Pruned pruneJoin(PlanNode.Join join, BitSet required) {
        int leftCount = join.left().getOutputTypes().size();
        if (join.joinType() == JoinType.SINGLE && required.length() <= leftCount) {
            return pruneNode(join.left(), required);
        }
        BitSet columns = addColumns(required, List.of(join.condition()));
        PlanNode pruned = new PlanNode.Join(
                join.joinType(),
                selectColumns(join.left(), columns.get(0, leftCount)),
                selectColumns(join.right(), skipColumns(columns, leftCount)),
                new ColumnMapping(columns).mapExpression(join.condition()));
        return new Pruned(pruned, join.joinType().outputsPairs() ? columns : columns.get(0, leftCount));
    }

    private static Pruned pruneApply(PlanNode.Apply apply, BitSet required) {
        int inputCount = apply.input().getOutputTypes().size();
        if (apply.joinType() == JoinType.SINGLE && required.length() <= inputCount) {
            return pruneNode(apply.input(), required);
        }
        BitSet columns = addColumns(required, Plans.getExpressions(apply));
        Iterator<PlanNode> inputs = List.of(
                        selectColumns(apply.input(), columns.get(0, inputCount)),
                        selectColumns(apply.subquery(), skipColumns(columns, inputCount)))
                .iterator();
        return new Pruned(
                Plans.rewriteNode(apply, _ -> inputs.next(), new ColumnMapping(columns)::mapExpression),
                apply.joinType().outputsPairs() ? columns : columns.get(0, inputCount));
    }

    private static Pruned pruneWindow(PlanNode.Window window, BitSet required) {
        int inputCount = window.input().getOutputTypes().size();
        List<WindowCall> calls = selectElements(window.calls(), skipColumns(required, inputCount));
        if (calls.isEmpty()) {
            return pruneNode(window.input(), required);
        }
        BitSet columns = addColumns(
                required, Plans.getExpressions(new PlanNode.Window(window.input(), List.of(), List.of(), calls)));
        window.getSortKeys().forEach(key -> columns.set(key.column()));
        ColumnMapping mapping = new ColumnMapping(columns);
        PlanNode pruned = new PlanNode.Window(
                selectColumns(window.input(), columns.get(0, inputCount)),
                window.partitionColumns().stream().map(mapping::mapColumn).toList(),
                mapping.mapSortKeys(window.order()),
                calls.stream()
                        .map(call -> call.rewriteExpressions(mapping::mapExpression))
                        .toList());
        return new Pruned(pruned, mapping);
    }

    private static Pruned pruneExpansion(PlanNode.Expansion expansion, BitSet required) {
        int inputCount = expansion.input().getOutputTypes().size();
        BitSet columns = addColumns(required, Plans.getExpressions(expansion));
        columns.set(inputCount, expansion.getOutputTypes().size());
        return new Pruned(
                Plans.rewriteNode(
                        expansion,
                        input -> selectColumns(input, columns.get(0, inputCount)),
                        new ColumnMapping(columns)::mapExpression),
                columns);
    }

    /** Merges two projections if one of them only selects columns. */
    private static PlanNode createProject(PlanNode input, List<Expression> expressions) {
        if (input instanceof PlanNode.Project inner && (areColumns(expressions) || areColumns(inner.expressions()))) {
            return createProject(
                    inner.input(),
                    Plans.rewriteAll(
                            expressions, expression -> Expressions.substituteColumns(expression, inner.expressions())));
        }
        return expressions.equals(Plans.getColumns(input)) ? input : new PlanNode.Project(input, expressions);
    }

    private static boolean areColumns(List<Expression> expressions) {
        return expressions.stream().allMatch(Expression.ColumnReference.class::isInstance);
    }

    private static BitSet addColumns(BitSet columns, List<Expression> expressions) {
        BitSet all = ColumnMapping.findColumns(expressions);
        all.or(columns);
        return all;
    }

    private static BitSet skipColumns(BitSet columns, int count) {
        return columns.get(count, Math.max(count, columns.length()));
    }

    private static BitSet createRange(int start, int end) {
        BitSet columns = new BitSet();
        columns.set(start, end);
        return columns;
    }

    private static <T> List<T> selectElements(List<T> elements, BitSet indexes) {
        return indexes.stream().mapToObj(elements::get).toList();
    }
}
