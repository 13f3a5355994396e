package com.sonmar.functions.scalar;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.SimdKernels;
import com.sonmar.common.batch.UnboxedDecimals;
import com.sonmar.common.batch.Vector;
import com.sonmar.functions.numeric.Numerics;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * {@link Numerics#divide} on longs, for quotients from about 10^-8 to 10^10. Each has its own display scale, from 8 to 24. The
 * steps are separate loops without branches, so that the JIT compiler vectorizes them.
 */
final class DecimalDivision {
    private static final int SCALE = 8;
    private static final int FRACTION_DIGIT_COUNT = UnboxedDecimals.FRACTION_DIGIT_COUNT;
    private static final long FRACTION_BASE = UnboxedDecimals.FRACTION_BASE;
    private static final int GROUP_DIGITS = Numerics.GROUP_DIGITS;
    private static final long GROUP_BASE = Numerics.getPowerOfTen(GROUP_DIGITS);
    private static final long SQUARED_BASE = GROUP_BASE * GROUP_BASE;
    private static final long CUBED_BASE = SQUARED_BASE * GROUP_BASE;
    private static final int GROUP_BIT_COUNT = 14;
    private static final int SIGN_SHIFT = Long.SIZE - 1;

    /** With this bound, and a factor of at most twice {@link #FRACTION_BASE}, a double holds the remainder of an estimated quotient. */
    private static final int MAX_OPERAND_BIT_COUNT = 47;

    private DecimalDivision() {}

    /** An operand whose scale is {@code fractionGroupCount} digits of base 10,000. */
    private record Operand(long[] values, long[] magnitudes, int fractionGroupCount, long[] displayScales) {
        /** The magnitude of each row that {@code nulls} flags is 1. */
        static @Nullable Operand find(Vector vector, boolean @Nullable [] nulls) {
            if (!(DecimalKernels.findShort(vector) instanceof UnboxedDecimals decimals)
                    || decimals.scale() > 3 * GROUP_DIGITS) {
                return null;
            }
            int groupCount = Math.ceilDiv(decimals.scale(), GROUP_DIGITS);
            if (!(DecimalKernels.raiseScale(decimals, groupCount * GROUP_DIGITS) instanceof LongVector padded)
                    || LongKernels.countBits(padded) > MAX_OPERAND_BIT_COUNT) {
                return null;
            }
            ArrayPool pool = SharedArrays.getPool();
            long[] magnitudes = LongKernels.computeMagnitudes(padded).values();
            if (nulls != null) {
                int[] nullRows = pool.takeInts(vector.size());
                int nullCount = SimdKernels.selectFlags(nulls, vector.size(), true, nullRows);
                for (int i = 0; i < nullCount; i++) {
                    magnitudes[nullRows[i]] = Numerics.getPowerOfTen(groupCount * GROUP_DIGITS);
                }
            }
            return new Operand(padded.values(), magnitudes, groupCount, decimals.expandDisplayScales(pool));
        }

        /** Returns each value's base-10,000 exponent, followed by {@link #GROUP_BIT_COUNT} bits with its leading digit in that base. */
        long[] findLeadingGroups(int count) {
            long[] groups = SharedArrays.getPool().takeLongs(count);
            for (int row = 0; row < count; row++) {
                long value = magnitudes[row];
                groups[row] = 1
                        + (((GROUP_BASE - 1 - value) >> SIGN_SHIFT) & (GROUP_BASE - 1))
                        + (((SQUARED_BASE - 1 - value) >> SIGN_SHIFT) & (SQUARED_BASE - GROUP_BASE))
                        + (((CUBED_BASE - 1 - value) >> SIGN_SHIFT) & (CUBED_BASE - SQUARED_BASE));
            }
            for (int row = 0; row < count; row++) {
                groups[row] = (long) ((double) magnitudes[row] / (double) groups[row]);
            }
            for (int row = 0; row < count; row++) {
                long value = magnitudes[row];
                long negatedWeight = (fractionGroupCount & (-value >> SIGN_SHIFT))
                        + ((GROUP_BASE - 1 - value) >> SIGN_SHIFT)
                        + ((SQUARED_BASE - 1 - value) >> SIGN_SHIFT)
                        + ((CUBED_BASE - 1 - value) >> SIGN_SHIFT);
                groups[row] -= negatedWeight << GROUP_BIT_COUNT;
            }
            return groups;
        }
    }

    /** Implements {@link Kernels.PartialKernel}. */
    static @Nullable Vector divideValues(Vector[] arguments, int count) {
        boolean[] nulls = Kernels.combineNulls(arguments, count);
        if (!(Operand.find(arguments[0], nulls) instanceof Operand dividends)
                || !(Operand.find(arguments[1], nulls) instanceof Operand divisors)) {
            return null;
        }
        int exponent = SCALE + GROUP_DIGITS * (divisors.fractionGroupCount - dividends.fractionGroupCount);
        long[] scales = selectScales(dividends, divisors, count);
        if (exponent < 0
                || exponent > FRACTION_DIGIT_COUNT
                || summarizeValues(divisors.magnitudes, count).min() == 0
                || summarizeValues(scales, count).max() > SCALE + FRACTION_DIGIT_COUNT) {
            return null;
        }
        long[] factors = SharedArrays.getPool().takeLongs(count);
        Arrays.fill(factors, 0, count, Numerics.getPowerOfTen(exponent));
        long[] quotients = divideProducts(dividends.magnitudes, factors, divisors.magnitudes, count);
        if (quotients == null) {
            return null;
        }
        replaceByRemainders(dividends.magnitudes, factors, divisors.magnitudes, quotients, count);
        long[] fractions = null;
        if (summarizeValues(dividends.magnitudes, count).max() > 0) {
            fractions = roundFractions(dividends.magnitudes, divisors.magnitudes, scales, factors, count);
            carryFractions(quotients, fractions, count);
            applySigns(fractions, dividends.values, divisors.values, count);
        }
        applySigns(quotients, dividends.values, divisors.values, count);
        return new UnboxedDecimals(new LongVector(quotients, nulls, count), SCALE, scales, fractions).toVector();
    }

    private static long[] selectScales(Operand dividends, Operand divisors, int count) {
        long[] scales = dividends.findLeadingGroups(count);
        long[] divisorGroups = divisors.findLeadingGroups(count);
        for (int row = 0; row < count; row++) {
            long weight = (scales[row] - divisorGroups[row] - 1) >> GROUP_BIT_COUNT;
            scales[row] = Math.max(
                    Numerics.MIN_SIGNIFICANT_DIGITS - GROUP_DIGITS * weight,
                    Math.max(dividends.displayScales[row], divisors.displayScales[row]));
        }
        return scales;
    }

    /**
     * Returns the floor of each {@code value * factor / divisor}, or null if one is too large. The
     * products may wrap around, because the remainder of the estimate is small.
     */
    private static long @Nullable [] divideProducts(long[] values, long[] factors, long[] divisors, int count) {
        long[] quotients = SharedArrays.getPool().takeLongs(count);
        for (int row = 0; row < count; row++) {
            quotients[row] = (long) ((double) values[row] * (double) factors[row] / (double) divisors[row]);
        }
        if (summarizeValues(quotients, count).max() > 1L << LongKernels.MAX_BIT_COUNT) {
            return null;
        }
        for (int row = 0; row < count; row++) {
            quotients[row] += (long) Math.floor(
                    (double) (values[row] * factors[row] - quotients[row] * divisors[row]) / (double) divisors[row]);
        }
        return quotients;
    }

    private static void replaceByRemainders(
            long[] values, long[] factors, long[] divisors, long[] quotients, int count) {
        for (int row = 0; row < count; row++) {
            values[row] = values[row] * factors[row] - quotients[row] * divisors[row];
        }
    }

    /** Returns each {@code remainder / divisor}, rounded to its display scale. It overwrites {@code factors}. */
    private static long[] roundFractions(long[] remainders, long[] divisors, long[] scales, long[] factors, int count) {
        for (int row = 0; row < count; row++) {
            factors[row] = 2 * Numerics.getPowerOfTen((int) scales[row] - SCALE);
        }
        long[] fractions = requireNonNull(divideProducts(remainders, factors, divisors, count));
        for (int row = 0; row < count; row++) {
            fractions[row] = ((fractions[row] + 1) >> 1)
                    * Numerics.getPowerOfTen(SCALE + FRACTION_DIGIT_COUNT - (int) scales[row]);
        }
        return fractions;
    }

    private static void carryFractions(long[] quotients, long[] fractions, int count) {
        for (int row = 0; row < count; row++) {
            long carryMask = (FRACTION_BASE - 1 - fractions[row]) >> SIGN_SHIFT;
            fractions[row] &= ~carryMask;
            quotients[row] -= carryMask;
        }
    }

    private static void applySigns(long[] magnitudes, long[] dividends, long[] divisors, int count) {
        for (int row = 0; row < count; row++) {
            long signMask = (dividends[row] ^ divisors[row]) >> SIGN_SHIFT;
            magnitudes[row] = (magnitudes[row] ^ signMask) - signMask;
        }
    }

    private static LongSummary summarizeValues(long[] values, int count) {
        return LongSummary.of(new LongVector(values, null, count));
    }
}
