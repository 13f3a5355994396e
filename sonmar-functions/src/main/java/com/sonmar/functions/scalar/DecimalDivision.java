package com.sonmar.functions.scalar;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.UnboxedDecimals;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.numeric.Numerics;
import org.jspecify.annotations.Nullable;

/** {@link Numerics#divide} on longs, for quotients from about 10^-8 to 10^10. Each has its own display scale, from 8 to 24. */
final class DecimalDivision {
    private static final int SCALE = 8;
    private static final int GROUP_DIGITS = Numerics.GROUP_DIGITS;
    private static final long GROUP_BASE = 10_000;
    private static final long FRACTION_BASE = Numerics.getPowerOfTen(UnboxedDecimals.FRACTION_DIGIT_COUNT);

    /** With these bounds, the remainder of an estimated quotient fits a long. */
    private static final long MAX_OPERAND = 1L << 48;

    private static final double MAX_QUOTIENT = 0x1p61;

    /** Exceeds 1 by more than the rounding errors, so that the estimate of an exact quotient is not truncated to its predecessor. */
    private static final double ESTIMATE_BIAS = 1 + 0x1p-50;

    private DecimalDivision() {}

    /** An operand whose scale is {@code fractionGroupCount} digits of base 10,000. */
    private record Operand(long[] values, int fractionGroupCount, long[] displayScales) {
        static @Nullable Operand find(Vector vector) {
            if (!(DecimalKernels.findShort(vector) instanceof UnboxedDecimals decimals)) {
                return null;
            }
            int groupCount = Math.ceilDiv(decimals.scale(), GROUP_DIGITS);
            return DecimalKernels.raiseScale(decimals, groupCount * GROUP_DIGITS) instanceof LongVector padded
                            && LongKernels.combineMagnitudes(padded.values(), padded.size()) < MAX_OPERAND
                    ? new Operand(padded.values(), groupCount, decimals.expandDisplayScales(SharedArrays.getPool()))
                    : null;
        }
    }

    /** Implements {@link Kernels.PartialKernel}. */
    static @Nullable Vector divideValues(Vector[] arguments, int count) {
        if (!(Operand.find(arguments[0]) instanceof Operand dividends)
                || !(Operand.find(arguments[1]) instanceof Operand divisors)) {
            return null;
        }
        int exponent = SCALE + GROUP_DIGITS * (divisors.fractionGroupCount - dividends.fractionGroupCount);
        if (exponent < 0 || exponent > DataType.MAX_LONG_PRECISION) {
            return null;
        }
        long factor = Numerics.getPowerOfTen(exponent);
        boolean[] nulls = Kernels.combineNulls(arguments, count);
        ArrayPool pool = SharedArrays.getPool();
        long[] quotients = pool.takeLongs(count);
        long[] fractions = pool.takeLongs(count);
        long[] scales = pool.takeLongs(count);
        selectScales(dividends, divisors, scales, count);
        for (int row = 0; row < count; row++) {
            if (nulls != null && nulls[row]) {
                quotients[row] = 0;
                fractions[row] = 0;
                continue;
            }
            long dividend = Math.abs(dividends.values[row]);
            long divisor = Math.abs(divisors.values[row]);
            double reciprocal = ESTIMATE_BIAS / (double) divisor;
            int digitCount = (int) scales[row] - SCALE;
            if (divisor == 0
                    || digitCount > UnboxedDecimals.FRACTION_DIGIT_COUNT
                    || (double) dividend * (double) factor * reciprocal > MAX_QUOTIENT) {
                return null;
            }
            long quotient = divideProduct(dividend, factor, divisor, reciprocal);
            long remainder = dividend * factor - quotient * divisor;
            long halfUnitCount = divideProduct(2 * remainder, Numerics.getPowerOfTen(digitCount), divisor, reciprocal);
            long fraction = ((halfUnitCount + 1) >> 1)
                    * Numerics.getPowerOfTen(UnboxedDecimals.FRACTION_DIGIT_COUNT - digitCount);
            if (fraction == FRACTION_BASE) {
                quotient++;
                fraction = 0;
            }
            long sign = (dividends.values[row] ^ divisors.values[row]) >> (Long.SIZE - 1);
            quotients[row] = (quotient ^ sign) - sign;
            fractions[row] = (fraction ^ sign) - sign;
        }
        LongSummary range = LongSummary.of(new LongVector(fractions, null, count));
        return new UnboxedDecimals(
                        new LongVector(quotients, nulls, count),
                        SCALE,
                        scales,
                        range.min() == 0 && range.max() == 0 ? null : fractions)
                .toVector();
    }

    private static void selectScales(Operand dividends, Operand divisors, long[] scales, int count) {
        for (int row = 0; row < count; row++) {
            long dividend = Math.abs(dividends.values[row]);
            long divisor = Math.abs(divisors.values[row]);
            int dividendWeight = getWeight(dividend);
            int divisorWeight = divisor < GROUP_BASE ? 0 : getWeight(divisor);
            long leadingGroup =
                    divisor < GROUP_BASE ? divisor : divisor / Numerics.getPowerOfTen(GROUP_DIGITS * divisorWeight);
            // Negative if the dividend's leading group does not exceed the divisor's.
            long excess = dividend - (leadingGroup + 1) * Numerics.getPowerOfTen(GROUP_DIGITS * dividendWeight);
            int weight = (dividend == 0 ? 0 : dividendWeight - dividends.fractionGroupCount)
                    - (divisorWeight - divisors.fractionGroupCount)
                    + (int) (excess >> (Long.SIZE - 1));
            scales[row] = Numerics.selectScale(GROUP_DIGITS * weight, Math.max((int) dividends.displayScales[row], (int)
                    divisors.displayScales[row]));
        }
    }

    /** Returns the base-10,000 exponent of {@code magnitude}, which is below 10^16. */
    private static int getWeight(long magnitude) {
        return (int) (((GROUP_BASE - 1 - magnitude) >>> (Long.SIZE - 1))
                + ((GROUP_BASE * GROUP_BASE - 1 - magnitude) >>> (Long.SIZE - 1))
                + ((GROUP_BASE * GROUP_BASE * GROUP_BASE - 1 - magnitude) >>> (Long.SIZE - 1)));
    }

    /** Returns the floor of {@code value * factor / divisor}. The product may wrap around, because the remainder is small. */
    private static long divideProduct(long value, long factor, long divisor, double reciprocal) {
        long estimate = (long) ((double) value * (double) factor * reciprocal);
        long remainder = value * factor - estimate * divisor;
        return remainder >= 0 && remainder < divisor ? estimate : estimate + Math.floorDiv(remainder, divisor);
    }
}
