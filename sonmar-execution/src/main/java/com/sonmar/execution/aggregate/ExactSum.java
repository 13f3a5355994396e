package com.sonmar.execution.aggregate;

import com.google.common.io.ByteArrayDataOutput;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;

/**
 * An exact sum of binary fractions. Limb {@code i} has the weight {@code 2^(32 * (firstLimb + i))}. An addition
 * changes a limb by less than 2^32, so carries are propagated only rarely. The limbs span only the exponents seen.
 */
final class ExactSum {
    private static final int LIMB_SHIFT = 5;
    private static final long LIMB_MASK = 0xFFFF_FFFFL;
    private static final int MAX_ADDITIONS_WITHOUT_CARRY = 1 << 30;

    private long[] limbs = {};
    private int firstLimb;
    private int additionCount;

    /** Adds {@code value * 2^exponent}. */
    void addScaled(long value, int exponent) {
        if (value == 0) {
            return;
        }
        int index = reserveLimbs(exponent >> LIMB_SHIFT, 3);
        int shift = exponent & (Integer.SIZE - 1);
        long upperBits = value >> (Integer.SIZE - shift);
        limbs[index] += (value << shift) & LIMB_MASK;
        limbs[index + 1] += upperBits & LIMB_MASK;
        limbs[index + 2] += upperBits >> Integer.SIZE;
        countAddition();
    }

    /** Adds the square of {@code value * 2^exponent}. */
    void addSquare(long value, int exponent) {
        addProduct(value, value, 2 * exponent);
    }

    /** Adds {@code left * right * 2^exponent}. */
    void addProduct(long left, long right, int exponent) {
        long low = left * right;
        addScaled(low, exponent);
        addScaled(Math.multiplyHigh(left, right) + (low < 0 ? 1 : 0), exponent + Long.SIZE);
    }

    void writeSum(ByteArrayDataOutput output) {
        output.writeShort(firstLimb);
        output.writeShort(limbs.length);
        for (long limb : limbs) {
            output.writeLong(limb);
        }
    }

    /** Adds {@code sign} times what {@link #writeSum} wrote. Limbs are split into signed halves, so a negative sum gains no limbs. */
    void addSum(ByteBuffer input, int sign) {
        int otherFirstLimb = input.getShort();
        int limbCount = input.getShort();
        for (int i = 0; i < limbCount; i++) {
            long value = sign * input.getLong();
            addToLimb(otherFirstLimb + i, (int) value);
            addToLimb(otherFirstLimb + i + 1, (value - (int) value) >> Integer.SIZE);
        }
    }

    /** Returns the sum, with scale 0 if no exponent was negative. */
    BigDecimal toDecimal() {
        BigInteger sum = BigInteger.ZERO;
        for (int i = limbs.length - 1; i >= 0; i--) {
            sum = sum.shiftLeft(Integer.SIZE).add(BigInteger.valueOf(limbs[i]));
        }
        int exponent = firstLimb * Integer.SIZE;
        return exponent >= 0
                ? new BigDecimal(sum.shiftLeft(exponent))
                : new BigDecimal(sum.multiply(BigInteger.valueOf(5).pow(-exponent)), -exponent);
    }

    long getSizeInBytes() {
        return (long) Long.BYTES * limbs.length;
    }

    private void addToLimb(int limb, long value) {
        if (value != 0) {
            int index = reserveLimbs(limb, 1);
            limbs[index] += value;
            countAddition();
        }
    }

    private void countAddition() {
        if (++additionCount == MAX_ADDITIONS_WITHOUT_CARRY) {
            propagateCarries();
        }
    }

    /** Makes the array cover {@code count} limbs from {@code limb}, and returns the index of that limb. */
    private int reserveLimbs(int limb, int count) {
        if (limbs.length == 0) {
            firstLimb = limb;
        }
        if (limb < firstLimb || limb + count > firstLimb + limbs.length) {
            int newFirstLimb = Math.min(firstLimb, limb);
            long[] grown = new long[Math.max(firstLimb + limbs.length, limb + count) - newFirstLimb];
            System.arraycopy(limbs, 0, grown, firstLimb - newFirstLimb, limbs.length);
            limbs = grown;
            firstLimb = newFirstLimb;
        }
        return limb - firstLimb;
    }

    private void propagateCarries() {
        long[] previous = limbs;
        int previousFirstLimb = firstLimb;
        limbs = new long[0];
        additionCount = 0;
        for (int i = 0; i < previous.length; i++) {
            addScaled(previous[i], (previousFirstLimb + i) * Integer.SIZE);
        }
    }
}
