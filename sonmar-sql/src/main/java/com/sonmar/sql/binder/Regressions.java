package com.sonmar.sql.binder;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.Coalesce;
import com.sonmar.functions.expression.Expression.Constant;
import com.sonmar.functions.expression.Expression.IsNull;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.numeric.Numerics;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Expresses {@code corr}, {@code covar_*} and {@code regr_*} by exact numeric sums, which workers compute in any order.
 * Nothing is rounded before the differences of sums are taken, so they do not cancel.
 */
final class Regressions {
    private static final Set<String> NAMES = Set.of(
            "corr",
            "covar_pop",
            "covar_samp",
            "regr_count",
            "regr_avgx",
            "regr_avgy",
            "regr_sxx",
            "regr_syy",
            "regr_sxy",
            "regr_slope",
            "regr_intercept",
            "regr_r2");
    private static final Expression ZERO = new Constant(new Value(DataType.DOUBLE, 0.0));
    private static final Expression ONE = new Constant(new Value(DataType.DOUBLE, 1.0));

    private final Coercions coercions;
    private final Function<AggregateCall, Expression> toResult;
    private final Expression dependent;
    private final Expression independent;
    private final Expression filter;

    Regressions(
            Coercions coercions,
            List<Expression> arguments,
            @Nullable Expression filter,
            Function<AggregateCall, Expression> toResult) {
        this.coercions = coercions;
        this.toResult = toResult;
        dependent = toExact(coercions, arguments.getFirst());
        independent = toExact(coercions, arguments.getLast());
        this.filter = Expressions.and(Stream.concat(
                        Stream.ofNullable(filter),
                        Stream.of(dependent, independent).map(value -> Expressions.not(new IsNull(value))))
                .toList());
    }

    static boolean isRegression(String name) {
        return NAMES.contains(name);
    }

    Expression createResult(String name) {
        Expression count = toResult.apply(Grouping.countRows(filter));
        return switch (name) {
            case "regr_count" -> count;
            case "regr_avgx" -> divide(sum(independent), count);
            case "regr_avgy" -> divide(sum(dependent), count);
            case "regr_sxx" -> divide(computeMoment(independent, independent), count);
            case "regr_syy" -> divide(computeMoment(dependent, dependent), count);
            case "regr_sxy" -> divide(computeMoment(independent, dependent), count);
            case "covar_pop" -> divide(createResult("regr_sxy"), count);
            case "covar_samp" -> divide(createResult("regr_sxy"), apply("-", count, ONE));
            case "regr_slope" -> divide(computeMoment(independent, dependent), computeMoment(independent, independent));
            case "regr_intercept" ->
                divide(
                        apply(
                                "-",
                                apply("*", sum(dependent), sum(apply("*", independent, independent))),
                                apply("*", sum(independent), sum(apply("*", independent, dependent)))),
                        computeMoment(independent, independent));
            case "corr" ->
                divide(
                        computeMoment(independent, dependent),
                        coercions.createCall("sqrt", List.of(toDouble(multiplyVariances()))));
            default -> {
                Expression covariance = computeMoment(independent, dependent);
                Expression ratio = divide(apply("*", covariance, covariance), multiplyVariances());
                yield RowSource.applyGuard(
                        apply("<>", toDouble(computeMoment(independent, independent)), ZERO),
                        new Coalesce(List.of(ratio, ONE)));
            }
        };
    }

    private Expression multiplyVariances() {
        return apply("*", computeMoment(independent, independent), computeMoment(dependent, dependent));
    }

    /** Returns the covariance times the square of the row count. */
    private Expression computeMoment(Expression left, Expression right) {
        return apply(
                "-",
                apply("*", createResult("regr_count"), sum(apply("*", left, right))),
                apply("*", sum(left), sum(right)));
    }

    private Expression sum(Expression value) {
        return toResult.apply(new AggregateCall("sum", List.of(value), false, filter, DataType.NUMERIC));
    }

    /** Returns NULL for a divisor of zero. */
    private Expression divide(Expression dividend, Expression divisor) {
        return apply("/", toDouble(dividend), apply("nullif", toDouble(divisor), ZERO));
    }

    private Expression apply(String function, Expression left, Expression right) {
        return coercions.createCall(function, List.of(left, right));
    }

    private static Expression toDouble(Expression value) {
        return Expressions.cast(value, DataType.DOUBLE);
    }

    /** The text of a double has all its digits, whereas its cast to numeric keeps 15. */
    private static Expression toExact(Coercions coercions, Expression value) {
        Expression source = Numerics.isExact(value.type().kind())
                ? value
                : Expressions.cast(coercions.convert(value, DataType.DOUBLE), DataType.TEXT);
        return Expressions.cast(source, DataType.NUMERIC);
    }
}
