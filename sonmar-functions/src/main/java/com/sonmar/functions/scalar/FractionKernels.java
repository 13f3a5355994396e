package com.sonmar.functions.scalar;

import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.UnboxedDecimals;

/** The steps of {@link DecimalKernels} for operands that have {@link UnboxedDecimals#fractions}, as quotients do. */
final class FractionKernels {
    /** With a factor of this many bits, the estimated carry of a product is wrong by at most 1. */
    static final int MAX_FACTOR_BIT_COUNT = 47;

    private static final long BASE = UnboxedDecimals.FRACTION_BASE;
    private static final int SIGN_SHIFT = Long.SIZE - 1;

    private FractionKernels() {}

    /** Returns the fractions, which are 0 if there are none. */
    static LongVector getFractions(UnboxedDecimals decimals) {
        return new LongVector(
                decimals.expandFractions(SharedArrays.getPool()),
                null,
                decimals.unscaled().size());
    }

    /** Adds the whole part of each product to {@code unscaled}, and returns the fractions of the results. */
    static long[] multiplyFractions(long[] fractions, long[] factors, LongVector unscaled) {
        long[] values = unscaled.values();
        long[] products = SharedArrays.getPool().takeLongs(unscaled.size());
        for (int i = 0; i < unscaled.size(); i++) {
            long carry = (long) ((double) fractions[i] * (double) factors[i] / (double) BASE);
            products[i] = fractions[i] * factors[i] - carry * BASE;
            values[i] += carry;
        }
        normalizeFractions(unscaled, products);
        return products;
    }

    /** Changes both arguments, but not their sums, so that each fraction is less than a unit and has its number's sign. */
    static void normalizeFractions(LongVector unscaled, long[] fractions) {
        long[] values = unscaled.values();
        for (int i = 0; i < unscaled.size(); i++) {
            long carry = fractions[i] / BASE;
            long value = values[i] + carry;
            long fraction = fractions[i] - carry * BASE;
            // 1 if only the fraction is positive, and -1 if only the fraction is negative.
            long correction = ((fraction & -value) >> SIGN_SHIFT) - ((value & -fraction) >> SIGN_SHIFT);
            values[i] = value + correction;
            fractions[i] = fraction - correction * BASE;
        }
    }

    /** Returns the unscaled values, rounded to odd. Dropping two or more of their digits rounds as the exact numbers would. */
    static LongVector roundToOdd(UnboxedDecimals decimals) {
        LongVector unscaled = decimals.unscaled();
        if (!(decimals.fractions() instanceof long[] fractions)) {
            return unscaled;
        }
        long[] values = unscaled.values();
        long[] results = SharedArrays.getPool().takeLongs(unscaled.size());
        for (int i = 0; i < unscaled.size(); i++) {
            long sign = (fractions[i] >> SIGN_SHIFT) | (-fractions[i] >>> SIGN_SHIFT);
            results[i] = values[i] + (sign & ((values[i] & 1) - 1));
        }
        return new LongVector(results, unscaled.nulls(), unscaled.size());
    }
}
