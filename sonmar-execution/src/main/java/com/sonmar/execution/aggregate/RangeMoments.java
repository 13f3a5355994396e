package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.SimdDoubles;
import com.sonmar.common.batch.Vector;
import org.jspecify.annotations.Nullable;

/**
 * Adds many values, and their squares, to exact sums. Each pass splits the leading 49 bits of the largest value, and the bits of the
 * same weights of all others, off the doubles, and sums them as longs. Two passes exhaust most data.
 */
final class RangeMoments {
    private static final int BITS_PER_PASS = 49;

    /** The sum of this many parts fits a long. */
    private static final int MAX_ROW_COUNT = 1 << 13;

    /** A value whose exponent is at most this far from 0 has a square, and a rounding error of that, which are normal doubles. */
    private static final int MAX_EXPONENT = 400;

    private static final int SIGNIFICAND_BIT_COUNT = 53;

    private RangeMoments() {}

    /** Returns false, without changing the sums, if a value is too large or too small. {@code values} has longs or doubles. */
    static boolean tryAddValues(Vector values, int start, int end, ExactSum sum, @Nullable ExactSum squareSum) {
        int count = end - start;
        if (count > MAX_ROW_COUNT) {
            return false;
        }
        boolean isInteger = values instanceof LongVector;
        int minExponent = isInteger ? 0 : Double.MIN_EXPONENT - (SIGNIFICAND_BIT_COUNT - 1);
        // The values, then the rounded squares, then their rounding errors.
        double[] parts = SharedArrays.getPool().getScratchDoubles((squareSum == null ? 1 : 3) * count);
        copyValues(values, start, parts, count);
        double max = SimdDoubles.findMaxMagnitude(parts, 0, count);
        if (Math.getExponent(max) >= (isInteger ? SIGNIFICAND_BIT_COUNT : MAX_EXPONENT)
                || (squareSum != null && !trySquareValues(parts, count))) {
            return false;
        }
        addParts(parts, 0, count, minExponent, sum);
        if (squareSum != null) {
            addParts(parts, count, 2 * count, minExponent, squareSum);
            addParts(parts, 2 * count, 3 * count, minExponent, squareSum);
        }
        return true;
    }

    private static void copyValues(Vector values, int start, double[] target, int count) {
        if (values instanceof DoubleVector doubles) {
            System.arraycopy(doubles.values(), start, target, 0, count);
            return;
        }
        long[] longs = ((LongVector) values).values();
        for (int i = 0; i < count; i++) {
            target[i] = (double) longs[start + i];
        }
    }

    private static boolean trySquareValues(double[] parts, int count) {
        double minSquare = Math.scalb(1.0, -2 * MAX_EXPONENT);
        for (int i = 0; i < count; i++) {
            double value = parts[i];
            double square = value * value;
            if (square < minSquare && value != 0) {
                return false;
            }
            parts[count + i] = square;
            parts[2 * count + i] = Math.fma(value, value, -square);
        }
        return true;
    }

    private static void addParts(double[] parts, int start, int end, int minExponent, ExactSum sum) {
        for (double max = SimdDoubles.findMaxMagnitude(parts, start, end);
                max != 0;
                max = SimdDoubles.findMaxMagnitude(parts, start, end)) {
            // The factor normalizes a subnormal value.
            int exponent = Math.max(minExponent, Math.getExponent(max * 0x1p64) - Long.SIZE + 1 - BITS_PER_PASS);
            sum.addScaled(SimdDoubles.extractMultiples(parts, start, end, exponent), exponent);
        }
    }
}
