package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.functions.evaluate.Evaluator;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.numeric.Numerics;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Executes a plan one row at a time, with nested loops and stable sorts, in the canonical order. */
final class ReferenceExecutor {
    private static final Comparator<Object> VALUE_ORDER = Comparator.nullsLast(Value::compare);

    private final Map<Long, List<Batch>> batchesByTableId;
    private final EvaluationContext context;
    private final Map<Expression, Evaluator> evaluators = new IdentityHashMap<>();

    ReferenceExecutor(Map<Long, List<Batch>> batchesByTableId, EvaluationContext context) {
        this.batchesByTableId = batchesByTableId;
        this.context = context;
    }

    List<List<Object>> executePlan(PlanNode plan) {
        return switch (plan) {
            case PlanNode.Scan scan ->
                sortRows(
                        TestPlans.toRows(batchesByTableId.get(scan.table().id())),
                        List.of(new SortKey(0, true, false)));
            case PlanNode.Values values ->
                values.rows().stream()
                        .map(row -> evaluateAll(row, List.of(), List.of()))
                        .toList();
            case PlanNode.Filter filter ->
                executePlan(filter.input()).stream()
                        .filter(row -> isTrue(filter.predicate(), plan.getOutputTypes(), row))
                        .toList();
            case PlanNode.Project project ->
                executePlan(project.input()).stream()
                        .map(row -> evaluateAll(
                                project.expressions(), project.input().getOutputTypes(), row))
                        .toList();
            case PlanNode.Sort sort -> sortRows(executePlan(sort.input()), sort.keys());
            case PlanNode.Limit limit ->
                executePlan(limit.input()).stream()
                        .skip((Long) evaluate(limit.offset(), List.of(), List.of()))
                        .limit((Long) evaluate(limit.count(), List.of(), List.of()))
                        .toList();
            case PlanNode.UnionAll union ->
                union.inputs().stream()
                        .flatMap(input -> executePlan(input).stream())
                        .toList();
            case PlanNode.Join join -> joinRows(join);
            case PlanNode.Aggregate aggregate -> aggregateRows(aggregate);
            default -> throw new IllegalArgumentException("no reference for " + plan);
        };
    }

    private List<List<Object>> joinRows(PlanNode.Join join) {
        List<DataType> leftTypes = join.left().getOutputTypes();
        List<DataType> rightTypes = join.right().getOutputTypes();
        List<DataType> types = Lists.concatenate(leftTypes, rightTypes);
        JoinType joinType = join.joinType();
        List<List<Object>> rightRows = executePlan(join.right());
        BitSet matchedRightRows = new BitSet();
        List<List<Object>> rows = new ArrayList<>();
        for (List<Object> left : executePlan(join.left())) {
            List<List<Object>> matches = new ArrayList<>();
            for (int index = 0; index < rightRows.size(); index++) {
                List<Object> pair = Lists.concatenate(left, rightRows.get(index));
                if (isTrue(join.condition(), types, pair)) {
                    matches.add(pair);
                    matchedRightRows.set(index);
                }
            }
            if (joinType == JoinType.SEMI || joinType == JoinType.ANTI) {
                rows.addAll(matches.isEmpty() == (joinType == JoinType.ANTI) ? List.of(left) : List.of());
            } else if (matches.isEmpty() && joinType != JoinType.INNER && joinType != JoinType.RIGHT) {
                rows.add(Lists.concatenate(left, Collections.nCopies(rightTypes.size(), null)));
            } else {
                rows.addAll(matches);
            }
        }
        for (int index = 0; index < rightRows.size(); index++) {
            if (!matchedRightRows.get(index) && (joinType == JoinType.RIGHT || joinType == JoinType.FULL)) {
                rows.add(Lists.concatenate(Collections.nCopies(leftTypes.size(), null), rightRows.get(index)));
            }
        }
        return rows;
    }

    private List<List<Object>> aggregateRows(PlanNode.Aggregate node) {
        List<DataType> types = node.input().getOutputTypes();
        Map<List<Object>, List<List<Object>>> groups = new TreeMap<>(Value::compare);
        if (node.groupKeys().isEmpty()) {
            groups.put(List.of(), new ArrayList<>());
        }
        for (List<Object> row : executePlan(node.input())) {
            groups.computeIfAbsent(evaluateAll(node.groupKeys(), types, row), _ -> new ArrayList<>())
                    .add(row);
        }
        List<List<Object>> results = new ArrayList<>();
        groups.forEach((key, rows) -> results.add(Lists.concatenate(
                key,
                node.aggregates().stream()
                        .map(call -> aggregateGroup(call, types, rows))
                        .toList())));
        return results;
    }

    private Object aggregateGroup(AggregateCall call, List<DataType> types, List<List<Object>> rows) {
        Stream<Object> arguments = rows.stream()
                .filter(row -> call.filter() == null || isTrue(call.filter(), types, row))
                .map(row -> call.arguments().isEmpty()
                        ? row
                        : evaluate(call.arguments().getFirst(), types, row))
                .filter(Objects::nonNull);
        List<Object> values = (call.distinct() ? arguments.distinct() : arguments).toList();
        if (call.function().equals("count")) {
            return (long) values.size();
        }
        if (values.isEmpty()) {
            return null;
        }
        return switch (call.function()) {
            case "min" -> Collections.min(values, VALUE_ORDER);
            case "max" -> Collections.max(values, VALUE_ORDER);
            case "percentile_disc" ->
                values.stream().sorted(VALUE_ORDER).toList().get((values.size() - 1) / 2);
            case "sum" -> {
                DataType type = call.arguments().getFirst().type();
                BigDecimal sum = values.stream()
                        .map(value -> value instanceof Double number
                                ? new BigDecimal(number)
                                : Numerics.toBigDecimal(type, value))
                        .reduce(BigDecimal.ZERO, BigDecimal::add);
                yield type.kind() == TypeKind.DOUBLE ? (Object) sum.doubleValue() : Numerics.fit(sum, call.type());
            }
            default -> throw new IllegalArgumentException("no reference for " + call);
        };
    }

    private static List<List<Object>> sortRows(List<List<Object>> rows, List<SortKey> keys) {
        List<List<Object>> sorted = new ArrayList<>(rows);
        for (SortKey key : keys.reversed()) {
            Comparator<Object> order = key.descending() ? VALUE_ORDER.reversed() : VALUE_ORDER;
            sorted.sort(Comparator.comparing(
                    row -> row.get(key.column()),
                    key.nullsFirst() ? Comparator.nullsFirst(order) : Comparator.nullsLast(order)));
        }
        return sorted;
    }

    private boolean isTrue(Expression predicate, List<DataType> types, List<Object> row) {
        return Long.valueOf(1).equals(evaluate(predicate, types, row));
    }

    private List<Object> evaluateAll(List<Expression> expressions, List<DataType> types, List<Object> row) {
        return expressions.stream()
                .map(expression -> evaluate(expression, types, row))
                .toList();
    }

    private Object evaluate(Expression expression, List<DataType> types, List<Object> row) {
        return evaluators
                .computeIfAbsent(expression, _ -> ExpressionCompiler.compile(expression, context))
                .evaluate(TestPlans.toBatch(types, List.of(row)))
                .getObject(0);
    }
}
