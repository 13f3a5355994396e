package com.sonmar.functions.scalar;

import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.UnboxedDecimals;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.functions.numeric.Numerics;
import java.math.RoundingMode;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs operations on wide decimals on longs, for each batch whose actual magnitudes cannot overflow. The product of two
 * {@code numeric(15,2)} columns has a wide type, but prices and rates rarely need it. Each method returns null for any other batch.
 */
public final class DecimalKernels {
    private DecimalKernels() {}

    /** Two operands, and their unscaled values at the larger {@code scale}. */
    private record Aligned(
            UnboxedDecimals left, UnboxedDecimals right, LongVector first, LongVector second, int scale) {
        static @Nullable Aligned find(Vector[] arguments) {
            if (findShort(arguments[0]) instanceof UnboxedDecimals left
                    && findShort(arguments[1]) instanceof UnboxedDecimals right) {
                int scale = Math.max(left.scale(), right.scale());
                if (raiseScale(left, scale) instanceof LongVector first
                        && raiseScale(right, scale) instanceof LongVector second) {
                    return new Aligned(left, right, first, second, scale);
                }
            }
            return null;
        }
    }

    /** Returns the unboxed form of {@code vector} if that has no fractions. */
    public static @Nullable UnboxedDecimals findShort(Vector vector) {
        return ObjectVector.getUnboxed(vector) instanceof UnboxedDecimals decimals && decimals.fractions() == null
                ? decimals
                : null;
    }

    /** Returns the unscaled values at {@code scale}, which is at least that of {@code decimals}. */
    public static @Nullable LongVector raiseScale(UnboxedDecimals decimals, int scale) {
        return LongKernels.shiftDigits(decimals.unscaled(), (long) scale - decimals.scale(), RoundingMode.DOWN);
    }

    static @Nullable Vector multiplyValues(Vector[] arguments) {
        if (!(findShort(arguments[0]) instanceof UnboxedDecimals left)
                || !(findShort(arguments[1]) instanceof UnboxedDecimals right)
                || left.scale() + right.scale() > Numerics.MAX_SCALE
                || LongKernels.countBits(left.unscaled()) + LongKernels.countBits(right.unscaled())
                        > LongKernels.MAX_BIT_COUNT) {
            return null;
        }
        LongVector scales =
                areUniform(left, right) ? null : LongKernels.addMultiples(getScales(left), 1, getScales(right), 1);
        if (scales != null && LongSummary.of(scales).max() > Numerics.MAX_SCALE) {
            return null;
        }
        return new UnboxedDecimals(
                        LongKernels.multiplyValues(left.unscaled(), right.unscaled()),
                        left.scale() + right.scale(),
                        scales == null ? null : scales.values(),
                        null)
                .toVector();
    }

    static @Nullable Vector addValues(Vector[] arguments, int rightSign) {
        if (!(Aligned.find(arguments) instanceof Aligned operands)) {
            return null;
        }
        long[] scales = areUniform(operands.left, operands.right)
                ? null
                : LongKernels.selectExtremes(
                                ComparisonOperator.GREATER, getScales(operands.left), getScales(operands.right))
                        .values();
        return new UnboxedDecimals(
                        LongKernels.addMultiples(operands.first, 1, operands.second, rightSign),
                        operands.scale,
                        scales,
                        null)
                .toVector();
    }

    static @Nullable Vector compareValues(ComparisonOperator operator, Vector[] arguments) {
        return Aligned.find(arguments) instanceof Aligned operands
                ? LongKernels.compareValues(operator, operands.first, operands.second)
                : null;
    }

    /** Like {@link LongKernels#selectExtremes}. Of equal values, the result has the first one's display scale. */
    static @Nullable Vector selectExtremes(ComparisonOperator operator, Vector[] arguments) {
        if (!(Aligned.find(arguments) instanceof Aligned operands)) {
            return null;
        }
        long[] scales = LongKernels.blendValues(
                LongKernels.compareValues(operator, operands.second, operands.first),
                getScales(operands.right).values(),
                getScales(operands.left).values());
        return new UnboxedDecimals(
                        LongKernels.selectExtremes(operator, operands.first, operands.second),
                        operands.scale,
                        scales,
                        null)
                .toVector();
    }

    /** Applies {@code operator}, which changes only signs. */
    static @Nullable Vector changeSigns(Vector vector, UnaryOperator<LongVector> operator) {
        return findShort(vector) instanceof UnboxedDecimals decimals
                        && LongKernels.countBits(decimals.unscaled()) <= LongKernels.MAX_BIT_COUNT
                ? decimals.withUnscaled(operator.apply(decimals.unscaled())).toVector()
                : null;
    }

    /** Rounds the numbers of the exact type {@code source} to {@code scale}, which may be negative, as numbers of {@code target}. */
    static @Nullable Vector roundValues(
            Vector vector, DataType source, long scale, RoundingMode mode, DataType target) {
        UnboxedDecimals decimals = findUnboxed(vector, source);
        // Only the first dropped digit decides these modes.
        if (decimals == null
                || scale > Numerics.MAX_SCALE
                || (decimals.fractions() != null
                        && !(scale < decimals.scale()
                                && (mode == RoundingMode.HALF_UP || mode == RoundingMode.DOWN)))) {
            return null;
        }
        LongVector rounded = LongKernels.shiftDigits(decimals.unscaled(), scale - decimals.scale(), mode);
        if (rounded != null && scale < 0) {
            rounded = LongKernels.shiftDigits(rounded, -scale, mode);
        }
        if (rounded == null || !canHold(target, rounded)) {
            return null;
        }
        return target.getRepresentation() == Representation.LONG
                ? rounded
                : rounded.toWideNumeric((int) Math.max(0, scale));
    }

    static @Nullable Vector convertToDoubles(Vector vector, DataType source) {
        return findUnboxed(vector, source) instanceof UnboxedDecimals decimals && decimals.fractions() == null
                ? LongKernels.convertToDoubles(decimals.unscaled(), decimals.scale())
                : null;
    }

    private static boolean canHold(DataType type, LongVector unscaled) {
        return type.getRepresentation() != Representation.LONG
                || LongKernels.combineMagnitudes(unscaled.values(), unscaled.size()) < Numerics.getMaximum(type);
    }

    private static @Nullable UnboxedDecimals findUnboxed(Vector vector, DataType type) {
        return vector instanceof LongVector unscaled
                ? new UnboxedDecimals(unscaled, type.scale())
                : ObjectVector.getUnboxed(vector);
    }

    private static boolean areUniform(UnboxedDecimals left, UnboxedDecimals right) {
        return left.displayScales() == null && right.displayScales() == null;
    }

    private static LongVector getScales(UnboxedDecimals decimals) {
        return new LongVector(
                decimals.expandDisplayScales(SharedArrays.getPool()),
                null,
                decimals.unscaled().size());
    }
}
