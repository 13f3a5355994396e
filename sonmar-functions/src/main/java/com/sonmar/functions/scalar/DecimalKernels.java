package com.sonmar.functions.scalar;

import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.ObjectVector.Decimals;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.numeric.Numerics;
import org.jspecify.annotations.Nullable;

/**
 * Runs arithmetic and comparisons of wide decimals on longs, for each batch whose actual magnitudes cannot overflow. The
 * product of two {@code numeric(15,2)} columns has a wide type, but prices and rates rarely need it.
 */
final class DecimalKernels {
    /** A sum of two values of this many bits fits a long. */
    private static final int MAX_BIT_COUNT = 61;

    private DecimalKernels() {}

    /** Returns a kernel that applies {@code longKernel} to unscaled factors, or else {@code boxedKernel}. */
    static Kernel multiply(Kernel longKernel, Kernel boxedKernel) {
        return (arguments, count) -> {
            if (ObjectVector.getDecimals(arguments[0]) instanceof Decimals left
                    && ObjectVector.getDecimals(arguments[1]) instanceof Decimals right
                    && left.scale() + right.scale() <= Numerics.MAX_SCALE
                    && countBits(left.unscaled()) + countBits(right.unscaled()) <= MAX_BIT_COUNT) {
                return ((LongVector) longKernel.apply(new Vector[] {left.unscaled(), right.unscaled()}, count))
                        .toWideNumeric(left.scale() + right.scale());
            }
            return boxedKernel.apply(arguments, count);
        };
    }

    /** Like {@link #multiply}, for operands that are first brought to the larger scale, which a numeric result keeps. */
    static Kernel combineAligned(DataType resultType, Kernel longKernel, Kernel boxedKernel) {
        return (arguments, count) -> {
            if (ObjectVector.getDecimals(arguments[0]) instanceof Decimals left
                    && ObjectVector.getDecimals(arguments[1]) instanceof Decimals right) {
                int scale = Math.max(left.scale(), right.scale());
                if (rescale(left, scale) instanceof LongVector first
                        && rescale(right, scale) instanceof LongVector second) {
                    LongVector results = (LongVector) longKernel.apply(new Vector[] {first, second}, count);
                    return resultType.equals(DataType.BOOLEAN) ? results : results.toWideNumeric(scale);
                }
            }
            return boxedKernel.apply(arguments, count);
        };
    }

    /** Returns null if a value may need more than {@link #MAX_BIT_COUNT} bits at {@code scale}. */
    private static @Nullable LongVector rescale(Decimals decimals, int scale) {
        if (scale - decimals.scale() > DataType.MAX_LONG_PRECISION) {
            return null;
        }
        LongVector unscaled = decimals.unscaled();
        long factor = Numerics.getPowerOfTen(scale - decimals.scale());
        if (countBits(unscaled) + Long.SIZE - Long.numberOfLeadingZeros(factor - 1) > MAX_BIT_COUNT) {
            return null;
        }
        if (factor == 1) {
            return unscaled;
        }
        long[] values = new long[unscaled.size()];
        for (int i = 0; i < values.length; i++) {
            values[i] = unscaled.values()[i] * factor;
        }
        return new LongVector(values, unscaled.nulls(), values.length);
    }

    private static int countBits(LongVector vector) {
        return Long.SIZE
                - Long.numberOfLeadingZeros(IntegerFunctions.combineMagnitudes(vector.values(), vector.size()));
    }
}
