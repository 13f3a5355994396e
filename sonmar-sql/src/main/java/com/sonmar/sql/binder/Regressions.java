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
    private static final Expression INFINITY = new Constant(new Value(DataType.DOUBLE, Double.POSITIVE_INFINITY));
    private static final Expression ONE = new Constant(new Value(DataType.DOUBLE, 1.0));

    private final Coercions coercions;
    private final Function<AggregateCall, Expression> toResult;
    private final Expression dependent;
    private final Expression independent;
    private final Expression filter;
    private final Expression dependentInput;
    private final Expression independentInput;

    Regressions(
            Coercions coercions,
            List<Expression> arguments,
            @Nullable Expression filter,
            Function<AggregateCall, Expression> toResult) {
        this.coercions = coercions;
        this.toResult = toResult;
        dependentInput = toNumber(coercions, arguments.getFirst());
        independentInput = toNumber(coercions, arguments.getLast());
        dependent = toExact(dependentInput);
        independent = toExact(independentInput);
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
            case "regr_avgx" -> divide(sumAsDouble(independentInput), count);
            case "regr_avgy" -> divide(sumAsDouble(dependentInput), count);
            case "regr_sxx" -> divide(computeVariance(independentInput), count);
            case "regr_syy" -> divide(computeVariance(dependentInput), count);
            case "regr_sxy" -> divide(computeCovariance(), count);
            case "covar_pop" -> divide(createResult("regr_sxy"), count);
            case "covar_samp" -> divide(createResult("regr_sxy"), apply("-", count, ONE));
            case "regr_slope" -> divide(computeCovariance(), computeVariance(independentInput));
            case "regr_intercept" ->
                divide(
                        propagateNan(
                                apply(
                                        "-",
                                        apply("*", sum(dependent), sum(apply("*", independent, independent))),
                                        apply("*", sum(independent), sum(apply("*", independent, dependent)))),
                                independentInput,
                                dependentInput),
                        computeVariance(independentInput));
            case "corr" -> divide(computeCovariance(), coercions.createCall("sqrt", List.of(multiplyVariances())));
            default -> {
                Expression covariance = computeMoment(independent, dependent);
                Expression ratio = divide(apply("*", covariance, covariance), multiplyVariances());
                yield RowSource.applyGuard(hasVariance(independentInput), new Coalesce(List.of(ratio, ONE)));
            }
        };
    }

    /** As in PostgreSQL, a variance of zero takes precedence over NaN: the result is then NULL. */
    private Expression multiplyVariances() {
        Expression product = apply("*", computeMoment(independent, independent), computeMoment(dependent, dependent));
        return RowSource.applyGuard(
                Expressions.and(List.of(hasVariance(independentInput), hasVariance(dependentInput))),
                propagateNan(product, independentInput, dependentInput));
    }

    private Expression hasVariance(Expression input) {
        return apply("<>", computeVariance(input), ZERO);
    }

    private Expression computeVariance(Expression input) {
        return propagateNan(computeMoment(toExact(input), toExact(input)), input);
    }

    private Expression computeCovariance() {
        return propagateNan(computeMoment(independent, dependent), independentInput, dependentInput);
    }

    /** Returns {@code value} as a double, or NaN if one of {@code inputs} is not finite in some row. */
    private Expression propagateNan(Expression value, Expression... inputs) {
        return coalesceDoubles(Stream.of(inputs).flatMap(this::sumNonFinite).map(sum -> apply("-", sum, sum)), value);
    }

    private Expression sumAsDouble(Expression input) {
        return coalesceDoubles(sumNonFinite(input), sum(toExact(input)));
    }

    /** Returns the sum of the NaNs and infinities of {@code input}, if its type has any. */
    private Stream<Expression> sumNonFinite(Expression input) {
        return Numerics.isExact(input.type().kind())
                ? Stream.empty()
                : Stream.of(toResult.apply(new AggregateCall(
                        "sum",
                        List.of(input),
                        false,
                        Expressions.and(List.of(filter, isNonFinite(input))),
                        DataType.DOUBLE)));
    }

    private static Expression coalesceDoubles(Stream<Expression> candidates, Expression otherwise) {
        return new Coalesce(
                Stream.concat(candidates, Stream.of(toDouble(otherwise))).toList());
    }

    /** NaN is greater than infinity. */
    private Expression isNonFinite(Expression input) {
        return apply(">=", coercions.createCall("abs", List.of(input)), INFINITY);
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

    private static Expression toNumber(Coercions coercions, Expression value) {
        return Numerics.isExact(value.type().kind()) ? value : coercions.convert(value, DataType.DOUBLE);
    }

    /** The text of a double has all its digits, whereas its cast to numeric keeps 15. NaN and infinities become 0. */
    private Expression toExact(Expression input) {
        Expression source = Numerics.isExact(input.type().kind())
                ? input
                : Expressions.cast(
                        new Expression.Case(List.of(isNonFinite(input)), List.of(ZERO), input), DataType.TEXT);
        return Expressions.cast(source, DataType.NUMERIC);
    }
}
