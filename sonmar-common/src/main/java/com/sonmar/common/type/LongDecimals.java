package com.sonmar.common.type;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Operations that equal those of {@link BigDecimal}, and reuse recent powers of ten. BigDecimal computes a power beyond about
 * 10^300 at each call, which takes a hundred times as long as the addition or comparison that needs it.
 */
public final class LongDecimals {
    private static final int MIN_CACHED_EXPONENT = 256;
    private static final double DIGITS_PER_BIT = Math.log10(2);
    /** By exponent modulo the length. */
    private static final AtomicReferenceArray<Power> POWERS = new AtomicReferenceArray<>(31);

    private LongDecimals() {}

    private record Power(int exponent, BigInteger value) {}

    public static int getPrecision(BigDecimal number) {
        BigInteger magnitude = number.unscaledValue().abs();
        int digitCount = (int) ((magnitude.bitLength() + 1L) * DIGITS_PER_BIT);
        if (digitCount < MIN_CACHED_EXPONENT) {
            return number.precision();
        }
        return magnitude.compareTo(getPowerOfTen(digitCount)) < 0 ? digitCount : digitCount + 1;
    }

    public static BigDecimal addValues(BigDecimal left, BigDecimal right) {
        return alignScale(left, right.scale()).add(alignScale(right, left.scale()));
    }

    public static int compareValues(BigDecimal left, BigDecimal right) {
        return Math.max(left.scale(), right.scale()) < MIN_CACHED_EXPONENT || left.signum() != right.signum()
                ? left.compareTo(right)
                : addValues(left, right.negate()).signum();
    }

    public static BigDecimal divideValues(BigDecimal dividend, BigDecimal divisor, int scale, RoundingMode mode) {
        return dividend.divide(alignScale(divisor, dividend.scale() - scale), scale, mode);
    }

    /** Returns {@code number} with {@code scale} if that is far above its own, and otherwise unchanged. */
    private static BigDecimal alignScale(BigDecimal number, int scale) {
        int exponent = scale - number.scale();
        return exponent < MIN_CACHED_EXPONENT
                ? number
                : new BigDecimal(number.unscaledValue().multiply(getPowerOfTen(exponent)), scale);
    }

    private static BigInteger getPowerOfTen(int exponent) {
        int index = exponent % POWERS.length();
        Power power = POWERS.get(index);
        if (power == null || power.exponent() != exponent) {
            power = new Power(exponent, BigInteger.TEN.pow(exponent));
            POWERS.set(index, power);
        }
        return power.value();
    }
}
