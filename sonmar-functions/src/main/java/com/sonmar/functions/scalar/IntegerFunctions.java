package com.sonmar.functions.scalar;

import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.scalar.ScalarFunction.Trait;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/** Arithmetic on smallint, integer and bigint, which reports every overflow. */
final class IntegerFunctions {
    private IntegerFunctions() {}

    static void register(FunctionRegistry registry) {
        registerDivisors(registry);
        for (DataType type : List.of(DataType.SMALLINT, DataType.INTEGER, DataType.BIGINT)) {
            defineChecked(registry, "+", type, IntegerFunctions::add, Math::addExact);
            defineChecked(registry, "-", type, IntegerFunctions::subtract, Math::subtractExact);
            defineChecked(registry, "*", type, IntegerFunctions::multiply, Math::multiplyExact);
            registry.define("/")
                    .withParameters(type, type)
                    .withResult(type)
                    .implement(site -> divideByConstant(
                            site,
                            (dividends, divisor) -> LongKernels.divideValues(dividends, divisor, RoundingMode.DOWN),
                            checkOverflow(
                                    type, (dividend, divisor) -> Math.divideExact(dividend, checkDivisor(divisor)))));
            registry.define("%", "mod")
                    .withParameters(type, type)
                    .withResult(type)
                    .implement(site -> divideByConstant(
                            site,
                            LongKernels::computeRemainders,
                            Kernels.combineLongs((dividend, divisor) -> dividend % checkDivisor(divisor))));
            registry.define("+")
                    .withParameters(type)
                    .withResult(type)
                    .withTraits(Trait.NEVER_FAILS)
                    .implement(_ -> Kernels.IDENTITY);
            registry.define("-")
                    .withParameters(type)
                    .withResult(type)
                    .implement(_ -> Kernels.mapLongs(value -> negate(value, type)));
            registry.define("abs", "@")
                    .withParameters(type)
                    .withResult(type)
                    .implement(_ -> Kernels.mapLongs(value -> value < 0 ? negate(value, type) : value));
            registerBitOperators(registry, type);
        }
    }

    static long checkDivisor(long divisor) {
        if (divisor == 0) {
            throw Numerics.createDivisionByZeroError();
        }
        return divisor;
    }

    private static Kernel divideByConstant(
            CallSite site, BiFunction<LongVector, Long, @Nullable Vector> division, Kernel general) {
        return site.findConstant(1) instanceof Long divisor
                ? Kernels.withFallback((arguments, _) -> division.apply((LongVector) arguments[0], divisor), general)
                : general;
    }

    private static void registerBitOperators(FunctionRegistry registry, DataType type) {
        Map.<String, LongBinaryOperator>of(
                        "&",
                        (left, right) -> left & right,
                        "|",
                        (left, right) -> left | right,
                        "#",
                        (left, right) -> left ^ right)
                .forEach((symbol, operator) -> registry.define(symbol)
                        .withParameters(type, type)
                        .withResult(type)
                        .withTraits(Trait.NEVER_FAILS)
                        .implement(_ -> Kernels.combineLongs(operator)));
        registry.define("~")
                .withParameters(type)
                .withResult(type)
                .withTraits(Trait.NEVER_FAILS)
                .implement(_ -> Kernels.mapLongs(value -> ~value));
        int unusedBitCount = Long.numberOfLeadingZeros(Numerics.getMaximum(type)) - 1;
        int distanceMask = unusedBitCount == 0 ? Long.SIZE - 1 : Integer.SIZE - 1;
        registry.define("<<")
                .withParameters(type, DataType.INTEGER)
                .withResult(type)
                .withTraits(Trait.NEVER_FAILS)
                .implement(_ -> Kernels.combineLongs(
                        (value, distance) -> value << (distance & distanceMask) << unusedBitCount >> unusedBitCount));
        registry.define(">>")
                .withParameters(type, DataType.INTEGER)
                .withResult(type)
                .withTraits(Trait.NEVER_FAILS)
                .implement(_ -> Kernels.combineLongs((value, distance) -> value >> (distance & distanceMask)));
    }

    /** Computes all rows, null or not, and returns false if any result may have overflowed a long. */
    @FunctionalInterface
    private interface UncheckedLoop {
        boolean run(long[] left, long[] right, long[] results, int count);
    }

    /** Runs {@code loop}, which the JIT compiler can vectorize, and repeats a doubtful batch with {@code exactOperator}. */
    private static void defineChecked(
            FunctionRegistry registry,
            String symbol,
            DataType type,
            UncheckedLoop loop,
            LongBinaryOperator exactOperator) {
        Kernel exact = checkOverflow(type, exactOperator);
        registry.define(symbol).withParameters(type, type).withResult(type).implement(_ -> (arguments, count) -> {
            long[] results = SharedArrays.getPool().takeLongs(count);
            boolean isValid = loop.run(Kernels.getLongs(arguments[0]), Kernels.getLongs(arguments[1]), results, count)
                    && (type.kind() == TypeKind.BIGINT
                            || LongKernels.combineMagnitudes(results, count) <= Numerics.getMaximum(type));
            return isValid
                    ? new LongVector(results, Kernels.combineNulls(arguments, count), count)
                    : exact.apply(arguments, count);
        });
    }

    private static Kernel checkOverflow(DataType type, LongBinaryOperator exactOperator) {
        return Kernels.combineLongs((left, right) -> {
            try {
                return Numerics.checkRange(exactOperator.applyAsLong(left, right), type);
            } catch (ArithmeticException overflow) {
                throw Numerics.createOverflowError(type);
            }
        });
    }

    private static boolean add(long[] left, long[] right, long[] results, int count) {
        long overflow = 0;
        for (int i = 0; i < count; i++) {
            long sum = left[i] + right[i];
            overflow |= (left[i] ^ sum) & (right[i] ^ sum);
            results[i] = sum;
        }
        return overflow >= 0;
    }

    private static boolean subtract(long[] left, long[] right, long[] results, int count) {
        long overflow = 0;
        for (int i = 0; i < count; i++) {
            long difference = left[i] - right[i];
            overflow |= (left[i] ^ right[i]) & (left[i] ^ difference);
            results[i] = difference;
        }
        return overflow >= 0;
    }

    private static boolean multiply(long[] left, long[] right, long[] results, int count) {
        for (int i = 0; i < count; i++) {
            results[i] = left[i] * right[i];
        }
        return Long.numberOfLeadingZeros(LongKernels.combineMagnitudes(left, count))
                        + Long.numberOfLeadingZeros(LongKernels.combineMagnitudes(right, count))
                > Long.SIZE + 1;
    }

    private static long negate(long value, DataType type) {
        if (value == Numerics.getMinimum(type)) {
            throw Numerics.createOverflowError(type);
        }
        return -value;
    }

    private static void registerDivisors(FunctionRegistry registry) {
        for (DataType type : List.of(DataType.INTEGER, DataType.BIGINT)) {
            Map.<String, BinaryOperator<BigInteger>>of(
                            "gcd",
                            BigInteger::gcd,
                            "lcm",
                            (left, right) -> left.multiply(right)
                                    .abs()
                                    .divide(left.gcd(right).max(BigInteger.ONE)))
                    .forEach((name, function) -> registry.defineBoxed(
                            name,
                            List.of(type, type),
                            type,
                            row -> Numerics.fit(
                                    new BigDecimal(function.apply(
                                            BigInteger.valueOf(row.getLong(0)), BigInteger.valueOf(row.getLong(1)))),
                                    type)));
        }
    }
}
