package com.sonmar.functions.scalar;

import static com.sonmar.common.type.DataType.DOUBLE;
import static com.sonmar.common.type.DataType.INTEGER;
import static com.sonmar.common.type.DataType.REAL;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.numeric.NumericMath;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.scalar.ScalarFunction.Trait;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;

/** Arithmetic and mathematical functions on real and double precision. StrictMath gives equal results on every node. */
final class FloatingPointFunctions {
    private FloatingPointFunctions() {}

    static void register(FunctionRegistry registry) {
        for (DataType left : List.of(REAL, DOUBLE)) {
            for (DataType right : List.of(REAL, DOUBLE)) {
                registerOperators(registry, left, right);
            }
            defineInfallible(registry, left, value -> value, "+");
            defineInfallible(registry, left, value -> -value, "-");
            defineInfallible(registry, left, Math::abs, "abs", "@");
        }
        defineInfallible(registry, DOUBLE, Math::rint, "round");
        registry.define("floor")
                .withParameters(DOUBLE)
                .withResult(DOUBLE)
                .withTraits(Trait.NEVER_FAILS)
                .implement(_ -> DoubleKernels::floorValues);
        defineInfallible(registry, DOUBLE, Math::ceil, "ceil", "ceiling");
        defineInfallible(registry, DOUBLE, value -> value < 0 ? Math.ceil(value) : Math.floor(value), "trunc");
        defineInfallible(registry, DOUBLE, value -> value > 0 ? 1 : value < 0 ? -1 : 0, "sign");
        defineInfallible(registry, DOUBLE, StrictMath::cbrt, "cbrt", "||/");
        defineInfallible(registry, DOUBLE, StrictMath::atan, "atan");
        defineInfallible(registry, DOUBLE, StrictMath::sinh, "sinh");
        defineInfallible(registry, DOUBLE, StrictMath::cosh, "cosh");
        defineInfallible(registry, DOUBLE, StrictMath::tanh, "tanh");
        defineUnary(registry, value -> checkDomain("cot", value, 1 / StrictMath.tan(value)), "cot");
        defineUnary(registry, FloatingPointFunctions::computeSquareRoot, "sqrt", "|/");
        defineUnary(registry, value -> StrictMath.log(NumericMath.checkLogarithmArgument(value)), "ln");
        defineUnary(registry, value -> StrictMath.log10(NumericMath.checkLogarithmArgument(value)), "log", "log10");
        defineUnary(
                registry,
                value -> checkRange(
                        value == 1 ? Math.E : StrictMath.exp(value),
                        Double.isInfinite(value),
                        Double.isInfinite(value)),
                "exp");
        defineUnary(
                registry,
                value -> checkRange(value / (Math.PI / 180), Double.isInfinite(value), value == 0),
                "degrees");
        defineUnary(
                registry,
                value -> checkRange(value * (Math.PI / 180), Double.isInfinite(value), value == 0),
                "radians");
        Map.<String, DoubleUnaryOperator>of(
                        "sin",
                        StrictMath::sin,
                        "cos",
                        StrictMath::cos,
                        "tan",
                        StrictMath::tan,
                        "asin",
                        StrictMath::asin,
                        "acos",
                        StrictMath::acos)
                .forEach((name, operator) ->
                        defineUnary(registry, value -> checkDomain(name, value, operator.applyAsDouble(value)), name));
        registry.define("atan2")
                .withParameters(DOUBLE, DOUBLE)
                .withResult(DOUBLE)
                .implement(_ -> Kernels.combineDoubles(StrictMath::atan2));
        registry.define("power", "pow", "^")
                .withParameters(DOUBLE, DOUBLE)
                .withResult(DOUBLE)
                .implement(_ -> Kernels.combineDoubles(FloatingPointFunctions::computePower));
        registry.define("pi").withParameters().withResult(DOUBLE).implementBoxed(_ -> Math.PI);
        registry.define("width_bucket")
                .withParameters(DOUBLE, DOUBLE, DOUBLE, INTEGER)
                .withResult(INTEGER)
                .implementBoxed(row ->
                        computeWidthBucket(row.getDouble(0), row.getDouble(1), row.getDouble(2), row.getLong(3)));
    }

    /** Returns {@code result} unless it is infinite or zero without being allowed to be. */
    static double checkRange(double result, boolean allowsInfinity, boolean allowsZero) {
        if ((Double.isInfinite(result) && !allowsInfinity) || (result == 0 && !allowsZero)) {
            throw SqlState.NUMERIC_VALUE_OUT_OF_RANGE.toException(
                    "value out of range: %s", result == 0 ? "underflow" : "overflow");
        }
        return result;
    }

    static void checkWidthBucketArguments(long bucketCount, boolean areBoundsValid) {
        if (bucketCount <= 0 || !areBoundsValid) {
            throw SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION.toException(
                    bucketCount <= 0
                            ? "count must be greater than zero"
                            : "lower and upper bounds must be finite and differ, and the operand must not be NaN");
        }
    }

    private static void registerOperators(FunctionRegistry registry, DataType leftType, DataType rightType) {
        DataType type = leftType.equals(rightType) ? leftType : DOUBLE;
        // Rounding the double result of two floats to a float equals the float operation.
        DoubleUnaryOperator round = type.equals(REAL) ? value -> (float) value : value -> value;
        Map<String, DoubleBinaryOperator> operators = Map.of(
                "+",
                        (left, right) ->
                                checkRange(round.applyAsDouble(left + right), isEitherInfinite(left, right), true),
                "-",
                        (left, right) ->
                                checkRange(round.applyAsDouble(left - right), isEitherInfinite(left, right), true),
                "*",
                        (left, right) -> checkRange(
                                round.applyAsDouble(left * right),
                                isEitherInfinite(left, right),
                                left == 0 || right == 0),
                "/",
                        (left, right) -> {
                            if (right == 0 && !Double.isNaN(left)) {
                                throw Numerics.createDivisionByZeroError();
                            }
                            return checkRange(
                                    round.applyAsDouble(left / right),
                                    Double.isInfinite(left),
                                    left == 0 || Double.isInfinite(right));
                        });
        operators.forEach((symbol, operator) -> registry.define(symbol)
                .withParameters(leftType, rightType)
                .withResult(type)
                .implement(_ -> type.equals(REAL)
                        ? Kernels.combineDoubles(operator)
                        : DoubleKernels.createOperator(symbol, Kernels.combineDoubles(operator))));
    }

    private static void defineInfallible(
            FunctionRegistry registry, DataType type, DoubleUnaryOperator operator, String... names) {
        registry.define(names)
                .withParameters(type)
                .withResult(type)
                .withTraits(Trait.NEVER_FAILS)
                .implement(_ -> Kernels.mapDoubles(operator));
    }

    private static void defineUnary(FunctionRegistry registry, DoubleUnaryOperator operator, String... names) {
        registry.define(names).withParameters(DOUBLE).withResult(DOUBLE).implement(_ -> Kernels.mapDoubles(operator));
    }

    private static boolean isEitherInfinite(double left, double right) {
        return Double.isInfinite(left) || Double.isInfinite(right);
    }

    private static double checkDomain(String name, double argument, double result) {
        if (Double.isNaN(result) && !Double.isNaN(argument)) {
            throw SqlState.NUMERIC_VALUE_OUT_OF_RANGE.toException("input %s of %s is out of range", argument, name);
        }
        return result;
    }

    private static double computeSquareRoot(double value) {
        if (value < 0) {
            throw Numerics.createNegativeRootError();
        }
        return Math.sqrt(value);
    }

    private static double computePower(double base, double exponent) {
        if (base == 1 || exponent == 0 || (base == -1 && Double.isInfinite(exponent))) {
            return 1;
        }
        if (Double.isNaN(base) || Double.isNaN(exponent)) {
            return Double.NaN;
        }
        NumericMath.checkPowerArguments(base, exponent, Math.floor(exponent) == exponent);
        boolean isInfinite = isEitherInfinite(base, exponent);
        return checkRange(StrictMath.pow(base, exponent), isInfinite, isInfinite || base == 0);
    }

    private static long computeWidthBucket(double value, double first, double last, long bucketCount) {
        checkWidthBucketArguments(
                bucketCount, !Double.isNaN(value) && Double.isFinite(first) && Double.isFinite(last) && first != last);
        if (first < last ? value < first : value > first) {
            return 0;
        }
        if (first < last ? value >= last : value <= last) {
            return Numerics.checkRange(bucketCount + 1, INTEGER);
        }
        return (long) (bucketCount * (value - first) / (last - first) + 1);
    }
}
