package com.sonmar.execution.aggregate;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.ObjectVector.Decimals;
import com.sonmar.common.batch.UnboxedDecimals;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.LongDecimals;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * {@code sum} and {@code avg} of wide decimals. The state columns are the count and the sum, which is NULL for a group
 * without values. Unscaled values of the first scale that occurs are added as longs, and all others as BigDecimal.
 * {@code COUNTED_SUM} has its scales elsewhere, so it converts all values to the largest scale.
 */
final class DecimalSumAccumulator implements Accumulator {
    private static final int NO_SCALE = -1;
    private static final long BOXED_SUM_BYTES = 128;

    /** A larger scale, such as that of a quotient, would leave too few digits in a long. */
    private static final int MAX_COMMON_SCALE = 8;

    private final AggregateFunction function;
    private int scale = NO_SCALE;

    /** Pairs of the count and the sum of the unscaled values. */
    private long[] countsAndSums = {};

    /** Both are empty until a value is boxed or a sum overflows. */
    private @Nullable BigDecimal[] boxedSums = {};

    private long[] boxedCounts = {};

    /** What the digits of {@link #boxedSums} take beyond {@link #BOXED_SUM_BYTES}. */
    private long boxedDigitBytes;
    /** By scale. Part of the sums until {@link #flushMixedSums}. */
    private final Map<Integer, MixedDecimalSums> mixedSums = new HashMap<>();

    private int groupCount;

    DecimalSumAccumulator(AggregateFunction function) {
        this.function = function;
    }

    @Override
    public void setGroupCount(int groupCount) {
        this.groupCount = groupCount;
        countsAndSums = LongSumAccumulator.growPairs(countsAndSums, groupCount);
    }

    @Override
    public void addValues(RowGroups rowGroups, Vector vector) {
        if (ObjectVector.getUnboxed(vector) instanceof UnboxedDecimals decimals && findUnscaledValues(vector) == null) {
            mixedSums
                    .computeIfAbsent(decimals.scale(), valueScale -> new MixedDecimalSums(valueScale, this::addDecimal))
                    .addValues(rowGroups.getGroups(), groupCount, decimals);
            return;
        }
        long[] unscaled = findUnscaledValues(vector);
        if (unscaled != null && rowGroups.sumValues(unscaled, this::addUnscaled)) {
            return;
        }
        int[] groups = rowGroups.getGroups();
        int count = vector.size();
        for (int row = 0; unscaled != null && row < count; row++) {
            addUnscaled(groups[row], 1, unscaled[row]);
        }
        for (int row = 0; unscaled == null && row < count; row++) {
            addDecimal(groups[row], 1, (BigDecimal) requireNonNull(vector.getObject(row)));
        }
    }

    @Override
    public void addWeightedValues(int[] groups, Vector values, long[] weights) {
        for (int row = 0; row < values.size(); row++) {
            if (values.getObject(row) instanceof BigDecimal value) {
                addDecimal(groups[row], weights[row], value.multiply(BigDecimal.valueOf(weights[row])));
            }
        }
    }

    @Override
    public void mergeStates(int[] groups, Batch states, int firstColumn) {
        addStates(groups, states, firstColumn, 1);
    }

    @Override
    public void subtractStates(int[] groups, Batch states, int firstColumn) {
        addStates(groups, states, firstColumn, -1);
    }

    private void addStates(int[] groups, Batch states, int firstColumn, int sign) {
        long[] counts = ((LongVector) states.getColumn(firstColumn)).values();
        Vector sums = states.getColumn(firstColumn + 1);
        long[] unscaled = findUnscaledValues(sums);
        for (int row = 0; row < states.rowCount(); row++) {
            if (unscaled != null && counts[row] > 0 && unscaled[row] != Long.MIN_VALUE) {
                addUnscaled(groups[row], sign * counts[row], sign * unscaled[row]);
            } else if (sums.getObject(row) instanceof BigDecimal sum) {
                addDecimal(groups[row], sign * counts[row], sign < 0 ? sum.negate() : sum);
            }
        }
    }

    @Override
    public List<DataType> getStateTypes() {
        return List.of(DataType.BIGINT, DataType.NUMERIC);
    }

    @Override
    public List<Vector> getStates() {
        flushMixedSums();
        long[] counts = new long[groupCount];
        Arrays.setAll(counts, this::getCount);
        return List.of(LongVector.of(counts), getSums());
    }

    @Override
    public List<Vector> selectStates(int[] groups) {
        flushMixedSums();
        DecimalSumAccumulator selected = new DecimalSumAccumulator(function);
        selected.scale = scale;
        selected.groupCount = groups.length;
        selected.countsAndSums = LongSumAccumulator.selectPairs(countsAndSums, groups);
        for (int row = 0; row < groups.length; row++) {
            if (groups[row] < boxedSums.length && boxedSums[groups[row]] instanceof BigDecimal sum) {
                selected.addBoxed(row, boxedCounts[groups[row]], sum);
            }
        }
        return selected.getStates();
    }

    @Override
    public @Nullable Totals findTotals() {
        flushMixedSums();
        return boxedSums.length == 0 ? new Totals(countsAndSums, true) : null;
    }

    @Override
    public Vector getResults() {
        flushMixedSums();
        Vector sums = getSums();
        if (function == AggregateFunction.SUM) {
            return sums;
        }
        VectorBuilder averages = new VectorBuilder(DataType.NUMERIC, groupCount);
        for (int group = 0; group < groupCount; group++) {
            averages.appendObject(
                    sums.getObject(group) instanceof BigDecimal sum
                            ? DecimalMoments.computeAverage(sum, getCount(group))
                            : null);
        }
        return averages.build();
    }

    @Override
    public long getSizeInBytes() {
        long groupBytes = boxedSums.length == 0 && mixedSums.isEmpty() ? 0 : estimateFractionBytes(scale);
        for (int mixedScale : mixedSums.keySet()) {
            groupBytes += BOXED_SUM_BYTES + estimateFractionBytes(mixedScale);
        }
        return (long) Long.BYTES * countsAndSums.length
                + BOXED_SUM_BYTES * boxedSums.length
                + boxedDigitBytes
                + groupBytes * groupCount;
    }

    /** Returns what a sum grows by, beyond {@link #BOXED_SUM_BYTES}, once its part of {@code partScale} is added to its other parts. */
    private static long estimateFractionBytes(int partScale) {
        return Math.max(0, partScale - BOXED_SUM_BYTES) / 2;
    }

    private static long estimateBoxedBytes(@Nullable BigDecimal sum) {
        return ObjectVector.estimateSize(sum) + (sum == null ? 0 : estimateFractionBytes(sum.scale()));
    }

    private void flushMixedSums() {
        mixedSums.values().forEach(MixedDecimalSums::flushSums);
        mixedSums.clear();
    }

    private long @Nullable [] findUnscaledValues(Vector vector) {
        Decimals decimals = ObjectVector.getDecimals(vector);
        if (decimals != null) {
            adoptScale(decimals.scale());
        }
        return decimals != null && decimals.scale() == scale
                ? decimals.unscaled().values()
                : null;
    }

    private void adoptScale(int valueScale) {
        if (scale == NO_SCALE) {
            scale = Math.max(0, valueScale);
        } else if (function == AggregateFunction.COUNTED_SUM && valueScale > scale && valueScale <= MAX_COMMON_SCALE) {
            int previousScale = scale;
            scale = valueScale;
            for (int group = 0; group < groupCount; group++) {
                BigDecimal sum = BigDecimal.valueOf(countsAndSums[2 * group + 1], previousScale);
                countsAndSums[2 * group + 1] = 0;
                addDecimal(group, 0, sum);
            }
        }
    }

    private void addDecimal(int group, long count, BigDecimal value) {
        // An integer is often a default, as in coalesce(amount, 0), whose scale few values have.
        if (value.scale() != 0 || function == AggregateFunction.COUNTED_SUM) {
            adoptScale(value.scale());
        }
        int addedDigitCount = scale - value.scale();
        if ((function == AggregateFunction.COUNTED_SUM ? addedDigitCount >= 0 : addedDigitCount == 0)
                && LongDecimals.getPrecision(value) + addedDigitCount <= DataType.MAX_LONG_PRECISION) {
            addUnscaled(group, count, value.movePointRight(scale).longValue());
        } else {
            addBoxed(group, count, value);
        }
    }

    private void addUnscaled(int group, long count, long value) {
        long previous = countsAndSums[2 * group + 1];
        long sum = previous + value;
        if (((previous ^ sum) & (value ^ sum)) < 0) {
            addBoxed(group, 0, BigDecimal.valueOf(previous, scale));
            sum = value;
        }
        countsAndSums[2 * group] += count;
        countsAndSums[2 * group + 1] = sum;
    }

    private void addBoxed(int group, long count, BigDecimal value) {
        if (group >= boxedSums.length) {
            boxedSums = Arrays.copyOf(boxedSums, countsAndSums.length / 2);
            boxedCounts = Arrays.copyOf(boxedCounts, boxedSums.length);
        }
        BigDecimal previous = boxedSums[group];
        boxedSums[group] = previous == null ? value : LongDecimals.addValues(previous, value);
        boxedDigitBytes += estimateBoxedBytes(boxedSums[group]) - estimateBoxedBytes(previous);
        boxedCounts[group] += count;
    }

    private long getCount(int group) {
        return countsAndSums[2 * group] + (group < boxedCounts.length ? boxedCounts[group] : 0);
    }

    /** A sum has the largest scale of its own group's values. */
    private Vector getSums() {
        if (boxedSums.length == 0 && scale != NO_SCALE) {
            return LongSumAccumulator.extractSums(countsAndSums, groupCount).toWideNumeric(scale);
        }
        VectorBuilder sums = new VectorBuilder(DataType.NUMERIC, groupCount);
        for (int group = 0; group < groupCount; group++) {
            BigDecimal boxed = group < boxedSums.length ? boxedSums[group] : null;
            // After a subtraction, the unscaled part may have a sum and the count 0.
            if (getCount(group) == 0) {
                sums.appendNull();
            } else if (countsAndSums[2 * group] == 0 && countsAndSums[2 * group + 1] == 0) {
                sums.appendObject(boxed);
            } else {
                sums.appendObject(LongDecimals.addValues(
                        BigDecimal.valueOf(countsAndSums[2 * group + 1], scale),
                        Objects.requireNonNullElse(boxed, BigDecimal.ZERO)));
            }
        }
        return sums.build();
    }
}
