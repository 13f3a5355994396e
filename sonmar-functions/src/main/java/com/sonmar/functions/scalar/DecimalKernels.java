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
        boolean hasFractions() {
            return left.fractions() != null || right.fractions() != null;
        }

        static @Nullable Aligned find(Vector[] arguments) {
            if (ObjectVector.getUnboxed(arguments[0]) instanceof UnboxedDecimals left
                    && ObjectVector.getUnboxed(arguments[1]) instanceof UnboxedDecimals right) {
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
    static @Nullable UnboxedDecimals findShort(Vector vector) {
        return ObjectVector.getUnboxed(vector) instanceof UnboxedDecimals decimals && decimals.fractions() == null
                ? decimals
                : null;
    }

    /** Returns the unscaled values at {@code scale}, which is at least that of {@code decimals}. */
    public static @Nullable LongVector raiseScale(UnboxedDecimals decimals, int scale) {
        return decimals.fractions() != null && scale != decimals.scale()
                ? null
                : LongKernels.shiftDigits(decimals.unscaled(), (long) scale - decimals.scale(), RoundingMode.DOWN);
    }

    static @Nullable Vector multiplyValues(Vector[] arguments) {
        int shortIndex = findShort(arguments[1]) == null ? 0 : 1;
        if (!(ObjectVector.getUnboxed(arguments[1 - shortIndex]) instanceof UnboxedDecimals left)
                || !(findShort(arguments[shortIndex]) instanceof UnboxedDecimals right)
                || (left.fractions() != null
                        && LongKernels.countBits(right.unscaled()) > FractionKernels.MAX_FACTOR_BIT_COUNT)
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
        LongVector products = LongKernels.multiplyValues(left.unscaled(), right.unscaled());
        long[] fractions = left.fractions() == null
                ? null
                : FractionKernels.multiplyFractions(
                        left.fractions(), right.unscaled().values(), products);
        return new UnboxedDecimals(
                        products, left.scale() + right.scale(), scales == null ? null : scales.values(), fractions)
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
        LongVector sums = LongKernels.addMultiples(operands.first, 1, operands.second, rightSign);
        long[] fractions = null;
        if (operands.hasFractions()) {
            fractions = LongKernels.addMultiples(
                            FractionKernels.getFractions(operands.left),
                            1,
                            FractionKernels.getFractions(operands.right),
                            rightSign)
                    .values();
            FractionKernels.normalizeFractions(sums, fractions);
        }
        return new UnboxedDecimals(sums, operands.scale, scales, fractions).toVector();
    }

    static @Nullable Vector compareValues(ComparisonOperator operator, Vector[] arguments) {
        if (!(Aligned.find(arguments) instanceof Aligned operands)) {
            return null;
        }
        LongVector results = LongKernels.compareValues(operator, operands.first, operands.second);
        if (!operands.hasFractions()) {
            return results;
        }
        LongVector ties = LongKernels.compareValues(ComparisonOperator.EQUAL, operands.first, operands.second);
        LongVector tieResults = LongKernels.compareValues(
                operator, FractionKernels.getFractions(operands.left), FractionKernels.getFractions(operands.right));
        return new LongVector(
                LongKernels.blendValues(ties, tieResults.values(), results.values()), results.nulls(), results.size());
    }

    /** Like {@link LongKernels#selectExtremes}. Of equal values, the result has the first one's display scale. */
    static @Nullable Vector selectExtremes(ComparisonOperator operator, Vector[] arguments) {
        if (!(Aligned.find(arguments) instanceof Aligned operands) || operands.hasFractions()) {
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
        if (decimals == null
                || scale > Numerics.MAX_SCALE
                || (decimals.fractions() != null && scale > decimals.scale() - 2)) {
            return null;
        }
        LongVector rounded =
                LongKernels.shiftDigits(FractionKernels.roundToOdd(decimals), scale - decimals.scale(), mode);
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

    /** Divides the numbers of the exact type {@code source} by {@code divisor}, which is unscaled at that type's scale. */
    static @Nullable Vector floorQuotients(Vector vector, DataType source, long divisor) {
        return findUnboxed(vector, source) instanceof UnboxedDecimals decimals
                        && decimals.fractions() == null
                        && decimals.scale() == source.scale()
                ? LongKernels.divideValues(decimals.unscaled(), divisor, RoundingMode.FLOOR)
                : null;
    }

    static @Nullable Vector convertToDoubles(Vector vector, DataType source) {
        return findUnboxed(vector, source) instanceof UnboxedDecimals decimals && decimals.fractions() == null
                ? LongKernels.convertToDoubles(decimals.unscaled(), decimals.scale())
                : null;
    }

    /** Computes {@code width_bucket} with constant bounds. */
    static @Nullable Vector findWidthBuckets(Vector[] arguments, long bucketCount) {
        if (arguments[0].size() == 0
                || !(addValues(arguments, -1) instanceof Vector offsets)
                || !(multiplyValues(new Vector[] {offsets, ((LongVector) arguments[3]).toWideNumeric(0)})
                        instanceof Vector dividends)
                || !(addValues(new Vector[] {arguments[2], arguments[1]}, -1) instanceof Vector widths)
                || !(Aligned.find(new Vector[] {dividends, widths}) instanceof Aligned operands)
                || !(LongKernels.divideValues(operands.first, operands.second.values()[0], RoundingMode.FLOOR)
                        instanceof LongVector buckets)) {
            return null;
        }
        long[] indexes = buckets.values();
        for (int i = 0; i < buckets.size(); i++) {
            indexes[i] = Math.min(Math.max(indexes[i], -1), bucketCount) + 1;
        }
        return buckets;
    }

    /** May return false although {@code type} holds every value. */
    static boolean canHold(DataType type, LongVector unscaled) {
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
