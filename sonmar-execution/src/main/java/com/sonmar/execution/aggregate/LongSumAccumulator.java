package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code sum} and {@code avg} of integers and of decimals of up to 18 digits. The state columns are the count, {@code
 * low} and {@code high}; the 128-bit sum is {@code high * 2^64 + low}, with both parts signed, so that {@code high}
 * changes only when an addition overflows.
 */
final class LongSumAccumulator implements Accumulator {
    private static final List<DataType> STATE_TYPES = List.of(DataType.BIGINT, DataType.BIGINT, DataType.BIGINT);

    private final AggregateFunction function;
    private final int scale;
    private final DataType resultType;
    /** Pairs of count and {@code low}, which share a cache line. */
    private long[] countsAndLows = {};
    /** Grown only on overflow; a missing element is 0. */
    private long[] highs = {};

    private int groupCount;

    LongSumAccumulator(AggregateFunction function, int scale, DataType resultType) {
        this.function = function;
        this.scale = scale;
        this.resultType = resultType;
    }

    @Override
    public void setGroupCount(int groupCount) {
        this.groupCount = groupCount;
        countsAndLows = growPairs(countsAndLows, groupCount);
    }

    static long[] growPairs(long[] pairs, int pairCount) {
        return 2 * pairCount <= pairs.length
                ? pairs
                : Arrays.copyOf(pairs, 2 * Accumulator.growLength(pairs.length / 2, pairCount));
    }

    static long[] selectPairs(long[] pairs, int[] indexes) {
        long[] selected = new long[2 * indexes.length];
        for (int pair = 0; pair < indexes.length; pair++) {
            selected[2 * pair] = pairs[2 * indexes[pair]];
            selected[2 * pair + 1] = pairs[2 * indexes[pair] + 1];
        }
        return selected;
    }

    /** Returns the sum of each pair of count and sum, or NULL where the count is 0. */
    static LongVector extractSums(long[] pairs, int pairCount) {
        VectorBuilder sums = new VectorBuilder(DataType.BIGINT, pairCount);
        for (int pair = 0; pair < pairCount; pair++) {
            if (pairs[2 * pair] == 0) {
                sums.appendNull();
            } else {
                sums.appendLong(pairs[2 * pair + 1]);
            }
        }
        return (LongVector) sums.build();
    }

    @Override
    public void addValues(RowGroups rowGroups, Vector vector) {
        long[] values = ((LongVector) vector).values();
        if (groupCount == 1) {
            addToOnlyGroup(values, vector.size());
            return;
        }
        long[] states = countsAndLows;
        if (rowGroups.sumValues(values, (group, rowCount, sum) -> {
            states[2 * group] += rowCount;
            addToLow(states, group, sum);
        })) {
            return;
        }
        int[] groups = rowGroups.getGroups();
        int count = vector.size();
        for (int row = 0; row < count; row++) {
            int group = groups[row];
            states[2 * group]++;
            addToLow(states, group, values[row]);
        }
    }

    @Override
    public void addWeightedValues(int[] groups, Vector values, long[] weights) {
        for (int row = 0; row < values.size(); row++) {
            if (!values.isNull(row)) {
                long value = ((LongVector) values).values()[row];
                long low = value * weights[row];
                countsAndLows[2 * groups[row]] += weights[row];
                addToLow(countsAndLows, groups[row], low);
                addToHigh(groups[row], Math.multiplyHigh(value, weights[row]) + (low < 0 ? 1 : 0));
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

    @Override
    public List<DataType> getStateTypes() {
        return STATE_TYPES;
    }

    @Override
    public List<Vector> getStates() {
        long[] counts = new long[groupCount];
        long[] lows = new long[groupCount];
        for (int group = 0; group < groupCount; group++) {
            counts[group] = countsAndLows[2 * group];
            lows[group] = countsAndLows[2 * group + 1];
        }
        return List.of(LongVector.of(counts), LongVector.of(lows), LongVector.of(Arrays.copyOf(highs, groupCount)));
    }

    @Override
    public List<Vector> selectStates(int[] groups) {
        LongSumAccumulator selected = new LongSumAccumulator(function, scale, resultType);
        selected.groupCount = groups.length;
        selected.countsAndLows = selectPairs(countsAndLows, groups);
        for (int row = 0; highs.length > 0 && row < groups.length; row++) {
            selected.addToHigh(row, groups[row] < highs.length ? highs[groups[row]] : 0);
        }
        return selected.getStates();
    }

    @Override
    public @Nullable Totals findTotals() {
        return highs.length == 0 ? new Totals(countsAndLows, true) : null;
    }

    @Override
    public Vector getResults() {
        if (function == AggregateFunction.SUM && highs.length == 0) {
            LongVector sums = extractSums(countsAndLows, groupCount);
            return resultType.kind() == TypeKind.NUMERIC ? sums.toWideNumeric(scale) : sums;
        }
        VectorBuilder results = new VectorBuilder(resultType, groupCount);
        for (int group = 0; group < groupCount; group++) {
            long count = countsAndLows[2 * group];
            long low = countsAndLows[2 * group + 1];
            long high = group < highs.length ? highs[group] : 0;
            if (count == 0) {
                results.appendNull();
            } else if (resultType.kind() == TypeKind.NUMERIC) {
                BigDecimal sum = toDecimal(low, high);
                results.appendObject(
                        function == AggregateFunction.AVG ? DecimalMoments.computeAverage(sum, count) : sum);
            } else if (high == 0) {
                results.appendLong(low);
            } else {
                throw new SonmarException(
                        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                        "sum " + toDecimal(low, high) + " is out of range for bigint");
            }
        }
        return results.build();
    }

    @Override
    public long getSizeInBytes() {
        return (long) Long.BYTES * (countsAndLows.length + highs.length);
    }

    /** Sums the halves of the values separately, which cannot overflow, so the loop has no branch. */
    private void addToOnlyGroup(long[] values, int count) {
        long lowHalves = 0;
        long highHalves = 0;
        for (int row = 0; row < count; row++) {
            lowHalves += values[row] & 0xFFFF_FFFFL;
            highHalves += values[row] >> Integer.SIZE;
        }
        long shifted = highHalves << Integer.SIZE;
        countsAndLows[0] += count;
        addToLow(countsAndLows, 0, lowHalves);
        addToLow(countsAndLows, 0, shifted);
        addToHigh(0, (highHalves >> Integer.SIZE) + (shifted < 0 ? 1 : 0));
    }

    private void addStates(int[] groups, Batch states, int firstColumn, int sign) {
        long[] counts = ((LongVector) states.getColumn(firstColumn)).values();
        long[] lows = ((LongVector) states.getColumn(firstColumn + 1)).values();
        long[] addedHighs = ((LongVector) states.getColumn(firstColumn + 2)).values();
        for (int row = 0; row < states.rowCount(); row++) {
            int group = groups[row];
            countsAndLows[2 * group] += sign * counts[row];
            addToLow(countsAndLows, group, sign * lows[row]);
            // The negation of Long.MIN_VALUE wraps around by 2^64.
            addToHigh(group, sign * addedHighs[row] + (sign < 0 && lows[row] == Long.MIN_VALUE ? 1 : 0));
        }
    }

    private void addToLow(long[] states, int group, long value) {
        long low = states[2 * group + 1];
        long sum = low + value;
        states[2 * group + 1] = sum;
        if (((low ^ sum) & (value ^ sum)) < 0) {
            addToHigh(group, Long.signum(value));
        }
    }

    private void addToHigh(int group, long value) {
        if (value != 0) {
            if (group >= highs.length) {
                highs = Arrays.copyOf(highs, countsAndLows.length / 2);
            }
            highs[group] += value;
        }
    }

    private BigDecimal toDecimal(long low, long high) {
        return high == 0
                ? BigDecimal.valueOf(low, scale)
                : new BigDecimal(BigInteger.valueOf(high).shiftLeft(Long.SIZE).add(BigInteger.valueOf(low)), scale);
    }
}
