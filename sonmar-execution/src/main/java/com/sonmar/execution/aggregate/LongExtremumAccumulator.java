package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * {@code min} and {@code max} of 64-bit values, and so also {@code bool_and} and {@code bool_or}. The state is the
 * result. Each value is mapped to a long whose minimum is the extremum; -0 is below 0, so the result is repeatable.
 */
final class LongExtremumAccumulator implements Accumulator {
    private final DataType type;
    /** All bits set for the maximum, because the complement reverses the order. */
    private final long orderMask;

    private long[] minimums = {};
    private boolean[] hasValue = {};
    private int groupCount;

    LongExtremumAccumulator(DataType type, AggregateFunction function) {
        this.type = type;
        orderMask = function == AggregateFunction.MAX ? -1 : 0;
    }

    static LongVector toSortableLongs(Vector vector) {
        return vector instanceof DoubleVector doubles ? doubles.toSortableLongs(false) : (LongVector) vector;
    }

    @Override
    public void setGroupCount(int groupCount) {
        this.groupCount = groupCount;
        int length = minimums.length;
        if (groupCount > length) {
            minimums = Arrays.copyOf(minimums, Accumulator.growLength(length, groupCount));
            hasValue = Arrays.copyOf(hasValue, minimums.length);
            Arrays.fill(minimums, length, minimums.length, Long.MAX_VALUE);
        }
    }

    @Override
    public void addValues(RowGroups groups, Vector values) {
        addValues(groups.getGroups(), values);
    }

    private void addValues(int[] groups, Vector vector) {
        boolean[] nulls = vector.nulls();
        int count = vector.size();
        long[] values = toSortableLongs(vector).values();
        for (int row = 0; row < count; row++) {
            int group = groups[row];
            long value = values[row] ^ orderMask;
            if (value <= minimums[group] && (nulls == null || !nulls[row])) {
                minimums[group] = value;
                hasValue[group] = true;
            }
        }
    }

    @Override
    public void mergeStates(int[] groups, Batch states, int firstColumn) {
        addValues(groups, states.getColumn(firstColumn));
    }

    @Override
    public List<DataType> getStateTypes() {
        return List.of(type);
    }

    @Override
    public List<Vector> getStates() {
        return List.of(getResults());
    }

    @Override
    public List<Vector> selectStates(int[] groups) {
        return List.of(buildResults(groups.length, row -> groups[row]));
    }

    @Override
    public Vector getResults() {
        return buildResults(groupCount, IntUnaryOperator.identity());
    }

    private Vector buildResults(int rowCount, IntUnaryOperator toGroup) {
        VectorBuilder results = new VectorBuilder(type, rowCount);
        boolean isDouble = type.getRepresentation() == Representation.DOUBLE;
        for (int row = 0; row < rowCount; row++) {
            int group = toGroup.applyAsInt(row);
            long value = minimums[group] ^ orderMask;
            if (!hasValue[group]) {
                results.appendNull();
            } else if (isDouble) {
                results.appendDouble(DoubleVector.fromSortableBits(value));
            } else {
                results.appendLong(value);
            }
        }
        return results.build();
    }

    @Override
    public long getSizeInBytes() {
        return (Long.BYTES + 1L) * minimums.length;
    }
}
