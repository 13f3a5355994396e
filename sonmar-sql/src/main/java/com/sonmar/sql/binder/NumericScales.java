package com.sonmar.sql.binder;

import com.google.common.collect.Streams;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.scalar.NumericFunctions;
import com.sonmar.functions.time.DateField;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;

/** Derives the largest number of decimals that each {@code numeric} column of a plan can have. */
final class NumericScales {
    /** The scale of a value that can have any number of significant decimals, such as that of a {@code numeric} column without a precision. */
    static final int UNBOUNDED = Numerics.MAX_SCALE;

    /** The scale of a value that its function has already rounded, such as a quotient, if its operands have bounded scales. */
    static final int ROUNDED = Integer.MIN_VALUE;

    private NumericScales() {}

    /** The result has one scale for each output column, and that of a column without exact numbers is arbitrary. */
    static List<Integer> deriveScales(PlanNode plan) {
        return switch (plan) {
            case PlanNode.Filter filter -> deriveScales(filter.input());
            case PlanNode.Sort sort -> deriveScales(sort.input());
            case PlanNode.Limit limit -> deriveScales(limit.input());
            case PlanNode.Barrier barrier -> deriveScales(barrier.input());
            case PlanNode.Project project -> deriveAll(project.expressions(), deriveScales(project.input()));
            case PlanNode.Values values
            when !values.rows().isEmpty() -> mergeScales(values.rows().stream().map(row -> deriveAll(row, List.of())));
            case PlanNode.UnionAll union -> mergeScales(union.inputs().stream().map(NumericScales::deriveScales));
            case PlanNode.Join join -> joinScales(plan, join.left(), join.right());
            case PlanNode.Apply apply -> joinScales(plan, apply.input(), apply.subquery());
            case PlanNode.Aggregate aggregate -> {
                List<Integer> input = deriveScales(aggregate.input());
                yield appendCalls(deriveAll(aggregate.groupKeys(), input), aggregate.aggregates().stream(), input);
            }
            case PlanNode.Window window -> {
                List<Integer> input = deriveScales(window.input());
                yield appendCalls(input, window.calls().stream().map(call -> call.function()), input);
            }
            case PlanNode.Expansion expansion -> {
                List<Integer> input = deriveScales(expansion.input());
                yield Stream.concat(
                                input.stream(),
                                plan.getOutputTypes().stream()
                                        .skip(input.size())
                                        .map(NumericScales::getTypeScale))
                        .toList();
            }
            default ->
                plan.getOutputTypes().stream().map(NumericScales::getTypeScale).toList();
        };
    }

    private static List<Integer> mergeScales(Stream<List<Integer>> rows) {
        return rows.reduce((left, right) -> Streams.zip(left.stream(), right.stream(), NumericScales::mergeScale)
                        .toList())
                .orElseThrow();
    }

    private static List<Integer> joinScales(PlanNode join, PlanNode left, PlanNode right) {
        return Stream.concat(deriveScales(left).stream(), deriveScales(right).stream())
                .limit(join.getOutputTypes().size())
                .toList();
    }

    private static List<Integer> appendCalls(List<Integer> scales, Stream<AggregateCall> calls, List<Integer> input) {
        return Stream.concat(
                        scales.stream(),
                        calls.map(call -> deriveCallScale(call.function(), call.arguments(), call.type(), input)))
                .toList();
    }

    private static List<Integer> deriveAll(List<Expression> expressions, List<Integer> input) {
        return expressions.stream()
                .map(expression -> deriveScale(expression, input))
                .toList();
    }

    private static int deriveScale(Expression expression, List<Integer> input) {
        if (expression instanceof Expression.Constant(Value(DataType _, Object value)) && value == null) {
            return 0;
        }
        if (!expression.type().equals(DataType.NUMERIC)) {
            return getTypeScale(expression.type());
        }
        return switch (expression) {
            case Expression.ColumnReference column -> input.get(column.index());
            case Expression.Constant(Value(DataType _, BigDecimal value)) -> value.scale();
            case Expression.Cast cast -> deriveScale(cast.operand(), input);
            case Expression.Coalesce coalesce -> deriveMaximum(coalesce.operands(), input);
            case Expression.Case choice ->
                mergeScale(deriveMaximum(choice.results(), input), deriveScale(choice.otherwise(), input));
            case Expression.Call call -> deriveCallScale(call.function(), call.arguments(), call.type(), input);
            default -> UNBOUNDED;
        };
    }

    private static int deriveCallScale(
            String function, List<Expression> arguments, DataType type, List<Integer> input) {
        if (!type.equals(DataType.NUMERIC)) {
            return getTypeScale(type);
        }
        return switch (function) {
            case "+",
                    "-",
                    "%",
                    "mod",
                    "abs",
                    "@",
                    "greatest",
                    "least",
                    "nullif",
                    "trim_scale",
                    "gcd",
                    "lcm",
                    "mode",
                    "sum",
                    "min",
                    "max",
                    "lag",
                    "lead",
                    "first_value",
                    "last_value",
                    "nth_value" -> deriveMaximum(arguments, input);
            case "*" ->
                multiplyScales(deriveScale(arguments.getFirst(), input), deriveScale(arguments.getLast(), input));
            case "/",
                    "avg",
                    "var_samp",
                    "var_pop",
                    "variance",
                    "stddev",
                    "stddev_samp",
                    "stddev_pop",
                    "sqrt",
                    "exp",
                    "ln",
                    "log",
                    "log10" -> mergeScale(ROUNDED, deriveMaximum(arguments, input));
            case "floor", "ceil", "ceiling", "sign", "div", "factorial", NumericFunctions.FLOOR_OF_QUOTIENT -> 0;
            case "round", "trunc" -> arguments.size() == 1 ? 0 : getConstantScale(arguments.getLast());
            default -> function.equals(DateField.EPOCH.getExtractFunction()) ? ROUNDED : UNBOUNDED;
        };
    }

    /** A value that may be either is {@link #ROUNDED} only if the type of such values has all decimals of the other. */
    private static int mergeScale(int left, int right) {
        int maximum = Math.max(left, right);
        if (left != ROUNDED && right != ROUNDED) {
            return maximum;
        }
        return maximum <= Numerics.STORED_QUOTIENT_TYPE.scale() ? ROUNDED : UNBOUNDED;
    }

    private static int multiplyScales(int left, int right) {
        return left == ROUNDED || right == ROUNDED ? mergeScale(left, right) : Math.min(UNBOUNDED, left + right);
    }

    private static int getConstantScale(Expression scale) {
        return scale instanceof Expression.Constant(Value(DataType _, Long value))
                ? Math.clamp(value, 0, UNBOUNDED)
                : UNBOUNDED;
    }

    private static int deriveMaximum(List<Expression> expressions, List<Integer> input) {
        return deriveAll(expressions, input).stream().reduce(0, NumericScales::mergeScale);
    }

    private static int getTypeScale(DataType type) {
        return Numerics.isExact(type.kind()) && !type.equals(DataType.NUMERIC) ? type.scale() : UNBOUNDED;
    }
}
