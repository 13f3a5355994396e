package com.sonmar.execution.explain;

import com.google.common.base.Ascii;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.functions.numeric.Numerics;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats a plan as indented lines, one for each operator. */
public final class PlanFormatter {
    private static final int MAX_NAME_LENGTH = 60;
    private static final int MAX_LINE_LENGTH = 2000;

    private final TextFormat values;
    private final BiFunction<PlanNode.Scan, Expression, @Nullable String> annotator;

    /** {@code names} are those of the output columns. */
    private record Formatted(List<String> lines, List<String> names) {}

    /** {@code annotator} returns a further line for a scan and the predicate directly above it, or null. */
    public PlanFormatter(EvaluationContext context, BiFunction<PlanNode.Scan, Expression, @Nullable String> annotator) {
        values = new TextFormat(context);
        this.annotator = annotator;
    }

    public List<String> formatPlan(PlanNode plan) {
        return formatNode(plan, Expressions.TRUE).lines();
    }

    private Formatted formatNode(PlanNode plan, Expression predicate) {
        List<Formatted> inputs = Plans.getInputs(plan).stream()
                .map(input -> formatNode(
                        input, plan instanceof PlanNode.Filter filter ? filter.predicate() : Expressions.TRUE))
                .toList();
        List<String> inputNames =
                inputs.stream().flatMap(input -> input.names().stream()).toList();
        List<String> lines =
                new ArrayList<>(List.of(Ascii.truncate(describeNode(plan, inputNames), MAX_LINE_LENGTH, "...")));
        if (plan instanceof PlanNode.Scan scan && annotator.apply(scan, predicate) instanceof String annotation) {
            lines.add("  " + annotation);
        }
        for (Formatted input : inputs) {
            for (int index = 0; index < input.lines().size(); index++) {
                lines.add((index == 0 ? "  -> " : "     ") + input.lines().get(index));
            }
        }
        List<String> names = new ArrayList<>(getKnownNames(plan, inputNames));
        int columnCount = plan.getOutputTypes().size();
        while (names.size() < columnCount) {
            names.add("column" + (names.size() + 1));
        }
        return new Formatted(
                lines,
                names.stream()
                        .limit(columnCount)
                        .map(name -> Ascii.truncate(name, MAX_NAME_LENGTH, "..."))
                        .toList());
    }

    /** Returns names for the first output columns, and possibly for more than there are. */
    private List<String> getKnownNames(PlanNode plan, List<String> inputNames) {
        return switch (plan) {
            case PlanNode.Scan scan ->
                scan.columns().stream()
                        .map(column -> column < 0
                                ? "_" + HiddenColumn.forIndex(column).name().toLowerCase(Locale.ROOT)
                                : scan.table().columns().get(column).name())
                        .toList();
            case PlanNode.Project project -> formatAll(project.expressions(), inputNames);
            case PlanNode.Aggregate aggregate ->
                Stream.concat(
                                formatAll(aggregate.groupKeys(), inputNames).stream(),
                                aggregate.aggregates().stream().map(call -> formatCall(call, inputNames)))
                        .toList();
            case PlanNode.Window window ->
                Stream.concat(
                                inputNames.stream(),
                                window.calls().stream().map(call -> formatCall(call.function(), inputNames)))
                        .toList();
            default -> inputNames;
        };
    }

    private String describeNode(PlanNode plan, List<String> names) {
        return switch (plan) {
            case PlanNode.Scan scan ->
                "Scan " + scan.table().name() + " (" + String.join(", ", getKnownNames(scan, names)) + ")";
            case PlanNode.Values rows -> "Values: " + rows.rows().size() + " rows";
            case PlanNode.TableFunction function ->
                "Function " + formatFunction(function.function(), function.arguments(), names);
            case PlanNode.Filter filter -> "Filter: " + formatExpression(filter.predicate(), names);
            case PlanNode.Project _ -> "Project: " + String.join(", ", getKnownNames(plan, names));
            case PlanNode.Aggregate aggregate ->
                "Aggregate by (" + String.join(", ", formatAll(aggregate.groupKeys(), names)) + "): "
                        + joinAll(aggregate.aggregates(), call -> formatCall(call, names));
            case PlanNode.Join join -> "Join " + join.joinType() + ": " + formatExpression(join.condition(), names);
            case PlanNode.Apply apply ->
                "Subquery " + apply.joinType() + " ("
                        + joinAll(
                                apply.bindings(),
                                binding -> formatExpression(binding.parameter(), names) + " = "
                                        + formatExpression(binding.value(), names))
                        + "): " + formatExpression(apply.condition(), names);
            case PlanNode.Sort sort -> "Sort: " + formatKeys(sort.keys(), names);
            case PlanNode.Limit limit ->
                "Limit " + formatExpression(limit.count(), names) + " offset "
                        + formatExpression(limit.offset(), names);
            case PlanNode.Window window ->
                "Window by (" + formatKeys(window.getSortKeys(), names) + "): "
                        + joinAll(window.calls(), call -> formatCall(call.function(), names));
            case PlanNode.Expansion expansion ->
                "Expand: "
                        + joinAll(
                                expansion.functions(),
                                function -> formatFunction(function.function(), function.arguments(), names));
            default -> plan.getClass().getSimpleName();
        };
    }

    private String formatExpression(Expression expression, List<String> names) {
        List<Expression> children = Expressions.getChildren(expression);
        return switch (expression) {
            case Expression.ColumnReference column -> names.get(column.index());
            case Expression.Constant(Value value) when value.object() == null -> "NULL";
            case Expression.Constant(Value value)
            when value.type().equals(DataType.BOOLEAN) -> String.valueOf(expression.equals(Expressions.TRUE));
            case Expression.Constant(Value value) ->
                Numerics.isExact(value.type().kind())
                        ? String.valueOf(values.format(value))
                        : "'" + values.format(value) + "'";
            case Expression.Parameter parameter -> "$outer" + -parameter.index();
            case Expression.Call call
            when children.size() == 2 && !Character.isLetter(call.function().charAt(0)) ->
                "(" + String.join(" " + call.function() + " ", formatAll(children, names)) + ")";
            case Expression.Call call -> formatFunction(call.function(), children, names);
            case Expression.Cast cast -> formatExpression(cast.operand(), names) + "::" + cast.type();
            case Expression.Logical logical
            when children.size() > 1 ->
                "(" + String.join(" " + logical.operator() + " ", formatAll(children, names)) + ")";
            case Expression.Logical _ -> formatFunction("NOT ", children, names);
            case Expression.IsNull test -> formatExpression(test.operand(), names) + " IS NULL";
            case Expression.In in ->
                formatExpression(in.operand(), names) + formatFunction(" IN ", in.candidates(), names);
            case Expression.Volatile call -> formatFunction(call.function(), children, names);
            case Expression.Coalesce _ -> formatFunction("coalesce", children, names);
            case Expression.Case branches ->
                IntStream.range(0, branches.conditions().size())
                        .mapToObj(index -> " WHEN "
                                + formatExpression(branches.conditions().get(index), names) + " THEN "
                                + formatExpression(branches.results().get(index), names))
                        .collect(Collectors.joining(
                                "", "CASE", " ELSE " + formatExpression(branches.otherwise(), names) + " END"));
        };
    }

    private String formatCall(AggregateCall call, List<String> names) {
        return call.function() + "(" + (call.distinct() ? "DISTINCT " : "")
                + (call.function().equals("count") && call.arguments().isEmpty() ? "*" : "")
                + String.join(", ", formatAll(call.arguments(), names)) + ")"
                + (call.filter() == null ? "" : " FILTER (WHERE " + formatExpression(call.filter(), names) + ")");
    }

    private String formatFunction(String name, List<Expression> arguments, List<String> names) {
        return name + "(" + String.join(", ", formatAll(arguments, names)) + ")";
    }

    private List<String> formatAll(List<Expression> expressions, List<String> names) {
        return expressions.stream()
                .map(expression -> formatExpression(expression, names))
                .toList();
    }

    private static String formatKeys(List<SortKey> keys, List<String> names) {
        return joinAll(keys, key -> names.get(key.column()) + (key.descending() ? " DESC" : ""));
    }

    private static <T> String joinAll(List<T> elements, Function<T, String> formatter) {
        return elements.stream().map(formatter).collect(Collectors.joining(", "));
    }
}
