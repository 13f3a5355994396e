package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import java.util.Arrays;
import java.util.List;

/** {@code count}. The state is the count. */
final class CountAccumulator implements Accumulator {
    private long[] counts = {};
    private int groupCount;

    @Override
    public void setGroupCount(int groupCount) {
        this.groupCount = groupCount;
        if (groupCount > counts.length) {
            counts = Arrays.copyOf(counts, Accumulator.growLength(counts.length, groupCount));
        }
    }

    @Override
    public void addValues(RowGroups groups, Vector values) {
        addRows(groups);
    }

    void addRows(RowGroups groups) {
        groups.addCounts(counts);
    }

    @Override
    public void addWeightedValues(int[] groups, Vector values, long[] weights) {
        for (int row = 0; row < values.size(); row++) {
            if (!values.isNull(row)) {
                counts[groups[row]] += weights[row];
            }
        }
    }

    @Override
    public void mergeStates(int[] groups, Batch states, int firstColumn) {
        addCounts(groups, (LongVector) states.getColumn(firstColumn), 1);
    }

    @Override
    public void subtractStates(int[] groups, Batch states, int firstColumn) {
        addCounts(groups, (LongVector) states.getColumn(firstColumn), -1);
    }

    @Override
    public List<DataType> getStateTypes() {
        return List.of(DataType.BIGINT);
    }

    @Override
    public List<Vector> getStates() {
        return List.of(getResults());
    }

    @Override
    public List<Vector> selectStates(int[] groups) {
        return List.of(LongVector.of(counts).select(groups, groups.length));
    }

    @Override
    public Totals findTotals() {
        return new Totals(counts, false);
    }

    /** Returns the counts without copying them. */
    long[] getCounts() {
        return counts;
    }

    @Override
    public Vector getResults() {
        return LongVector.of(Arrays.copyOf(counts, groupCount));
    }

    @Override
    public long getSizeInBytes() {
        return (long) Long.BYTES * counts.length;
    }

    private void addCounts(int[] groups, LongVector addends, int sign) {
        for (int row = 0; row < addends.size(); row++) {
            counts[groups[row]] += sign * addends.values()[row];
        }
    }
}
