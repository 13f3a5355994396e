package com.sonmar.functions.scalar;

import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.SimdKernels;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.numeric.Numerics;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * Arithmetic on longs, in loops that the JIT compiler vectorizes. It includes the slots of null rows. A method that may return null
 * does so if a value is too large; with the others, the caller rules out an overflow.
 */
final class LongKernels {
    /** A sum of two values of this many bits fits a long. */
    static final int MAX_BIT_COUNT = 61;

    /** A double holds the sum of two such integers, and their rounded quotient has the exact integer part. */
    private static final int MAX_DOUBLE_BIT_COUNT = 51;

    private LongKernels() {}

    /** Returns the number of significant bits of the longest value, not counting the sign. */
    static int countBits(LongVector vector) {
        return countBits(combineMagnitudes(vector.values(), vector.size()));
    }

    private static int countBits(long magnitude) {
        return Long.SIZE - Long.numberOfLeadingZeros(magnitude);
    }

    /** Returns a number that has as many significant bits as the longest of {@code values}, not counting the sign. */
    static long combineMagnitudes(long[] values, int count) {
        LongSummary range = LongSummary.of(new LongVector(values, null, count));
        return Math.max(0, Math.max(range.max(), ~range.min()));
    }

    /** Returns {@code left * leftFactor + right * rightFactor}. */
    static LongVector addMultiples(LongVector left, long leftFactor, LongVector right, long rightFactor) {
        LongVector output = createOutput(left, right);
        long[] first = left.values();
        long[] second = right.values();
        long[] results = output.values();
        for (int i = 0; i < output.size(); i++) {
            results[i] = first[i] * leftFactor + second[i] * rightFactor;
        }
        return output;
    }

    static LongVector multiplyValues(LongVector left, LongVector right) {
        LongVector output = createOutput(left, right);
        long[] first = left.values();
        long[] second = right.values();
        long[] results = output.values();
        for (int i = 0; i < output.size(); i++) {
            results[i] = first[i] * second[i];
        }
        return output;
    }

    static LongVector negateValues(LongVector vector) {
        return addMultiples(vector, -1, vector, 0);
    }

    static LongVector computeMagnitudes(LongVector vector) {
        LongVector output = createOutput(vector);
        long[] values = vector.values();
        long[] results = output.values();
        for (int i = 0; i < output.size(); i++) {
            results[i] = Math.abs(values[i]);
        }
        return output;
    }

    /** Returns the {@code GREATER} or the {@code LESS} of each pair, and NULL if either is. */
    static LongVector selectExtremes(ComparisonOperator operator, LongVector left, LongVector right) {
        LongVector output = createOutput(left, right);
        long[] first = left.values();
        long[] second = right.values();
        long[] results = output.values();
        long orderMask = -operator.test(-1);
        for (int i = 0; i < output.size(); i++) {
            results[i] = Math.max(first[i] ^ orderMask, second[i] ^ orderMask) ^ orderMask;
        }
        return output;
    }

    /** Returns the element of {@code ifTrue} where {@code conditions} has 1, and that of {@code ifFalse} where it has 0. */
    static long[] blendValues(LongVector conditions, long[] ifTrue, long[] ifFalse) {
        long[] flags = conditions.values();
        long[] results = SharedArrays.getPool().takeLongs(conditions.size());
        for (int i = 0; i < conditions.size(); i++) {
            results[i] = ifFalse[i] ^ ((ifFalse[i] ^ ifTrue[i]) & -flags[i]);
        }
        return results;
    }

    static LongVector compareValues(ComparisonOperator operator, LongVector left, LongVector right) {
        LongVector output = createOutput(left, right);
        SimdKernels.compareLongs(
                left.values(),
                right.values(),
                new long[] {operator.test(-1), operator.test(0), operator.test(1)},
                output.values(),
                output.size());
        return output;
    }

    /** Multiplies by {@code 10^exponent}, and rounds if that is negative. No result has more than {@link #MAX_BIT_COUNT} bits. */
    static @Nullable LongVector shiftDigits(LongVector vector, long exponent, RoundingMode mode) {
        if (Math.abs(exponent) > DataType.MAX_LONG_PRECISION) {
            return null;
        }
        long factor = Numerics.getPowerOfTen((int) Math.abs(exponent));
        if (exponent < 0) {
            return divideValues(vector, factor, mode);
        }
        if (countBits(vector) + countBits(factor - 1) > MAX_BIT_COUNT) {
            return null;
        }
        return factor == 1 ? vector : addMultiples(vector, factor, vector, 0);
    }

    /** Also returns null unless {@code divisor} is positive. */
    static @Nullable LongVector divideValues(LongVector vector, long divisor, RoundingMode mode) {
        if (divisor <= 0 || Math.max(countBits(vector), countBits(divisor)) > MAX_DOUBLE_BIT_COUNT) {
            return null;
        }
        return switch (mode) {
            case DOWN -> truncateQuotients(vector, divisor, 0, 0);
            case FLOOR -> truncateQuotients(vector, divisor, 0, 1 - divisor);
            case CEILING -> truncateQuotients(vector, divisor, divisor - 1, 0);
            case HALF_UP -> truncateQuotients(vector, divisor, divisor / 2, -divisor / 2);
            default -> throw new IllegalArgumentException("unsupported rounding mode " + mode);
        };
    }

    /** Returns the remainders of a truncating {@link #divideValues}. */
    static @Nullable LongVector computeRemainders(LongVector vector, long divisor) {
        return divideValues(vector, divisor, RoundingMode.DOWN) instanceof LongVector quotients
                ? addMultiples(vector, 1, quotients, -divisor)
                : null;
    }

    /** Returns the doubles nearest to {@code vector / 10^scale}: the quotient of two exact operands is correctly rounded. */
    static @Nullable DoubleVector convertToDoubles(LongVector vector, int scale) {
        if (scale < 0
                || scale > DataType.MAX_LONG_PRECISION
                || (scale > 0 && countBits(vector) > MAX_DOUBLE_BIT_COUNT)) {
            return null;
        }
        double divisor = (double) Numerics.getPowerOfTen(scale);
        long[] values = vector.values();
        double[] results = SharedArrays.getPool().takeDoubles(vector.size());
        for (int i = 0; i < vector.size(); i++) {
            results[i] = (double) values[i] / divisor;
        }
        return new DoubleVector(results, vector.nulls(), vector.size());
    }

    private static LongVector truncateQuotients(LongVector vector, long divisor, long positiveBias, long negativeBias) {
        LongVector output = createOutput(vector);
        long[] values = vector.values();
        long[] results = output.values();
        long biasDifference = negativeBias - positiveBias;
        double doubleDivisor = (double) divisor;
        for (int i = 0; i < output.size(); i++) {
            results[i] = (long) ((double) (values[i] + positiveBias + (values[i] >> (Long.SIZE - 1) & biasDifference))
                    / doubleDivisor);
        }
        return output;
    }

    private static LongVector createOutput(Vector... operands) {
        int count = operands[0].size();
        return new LongVector(SharedArrays.getPool().takeLongs(count), Kernels.combineNulls(operands, count), count);
    }
}
