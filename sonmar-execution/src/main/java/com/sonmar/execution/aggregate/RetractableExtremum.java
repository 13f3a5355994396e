package com.sonmar.execution.aggregate;

import com.google.common.io.ByteArrayDataOutput;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SqlState;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * {@code min} or {@code max} of integers that may be removed again. It keeps the exact count of each value beyond a
 * threshold, which rises when there are too many. The result is unknown once all of those values have been removed.
 */
final class RetractableExtremum implements GroupState {
    private static final int MAX_VALUE_COUNT = 32;
    private static final long FIXED_BYTES = 80;

    /** All bits set for the minimum, because the complement reverses the order. */
    private final long orderMask;

    /** Ascending. */
    private long[] values = {};

    private long[] counts = {};
    private int valueCount;
    private boolean hasThreshold;
    private long threshold = Long.MIN_VALUE;

    RetractableExtremum(AggregateFunction function) {
        orderMask = function == AggregateFunction.RETRACTABLE_MIN ? -1 : 0;
    }

    @Override
    public void addValue(Vector vector, int row) {
        addCount(((LongVector) vector).values()[row] ^ orderMask, 1);
    }

    @Override
    public void mergeState(ByteBuffer input) {
        addState(input, 1);
    }

    @Override
    public boolean isSubtractable() {
        return true;
    }

    @Override
    public void subtractState(ByteBuffer input) {
        addState(input, -1);
    }

    /** Writes nothing for a state whose values have all cancelled. */
    @Override
    public void writeState(ByteArrayDataOutput output) {
        if (hasThreshold) {
            output.writeLong(threshold);
        }
        for (int index = valueCount - 1; index >= 0; index--) {
            output.writeLong(values[index]);
            output.writeLong(counts[index]);
        }
    }

    @Override
    public @Nullable Object getResult() {
        if (valueCount == 0 && hasThreshold) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "the %d most extreme values of a group have been removed", MAX_VALUE_COUNT);
        }
        return valueCount == 0 ? null : values[valueCount - 1] ^ orderMask;
    }

    @Override
    public long getSizeInBytes() {
        return FIXED_BYTES + 2L * Long.BYTES * values.length;
    }

    private void addState(ByteBuffer input, int sign) {
        if (input.remaining() % (2 * Long.BYTES) != 0) {
            raiseThreshold(input.getLong());
        }
        while (input.hasRemaining()) {
            addCount(input.getLong(), sign * input.getLong());
        }
    }

    private void addCount(long value, long count) {
        if (hasThreshold && value <= threshold) {
            return;
        }
        int index = Arrays.binarySearch(values, 0, valueCount, value);
        if (index >= 0) {
            counts[index] += count;
            if (counts[index] == 0) {
                moveValues(index + 1, index);
            }
            return;
        }
        if (valueCount == values.length) {
            values = Arrays.copyOf(values, Accumulator.growLength(valueCount, valueCount + 1));
            counts = Arrays.copyOf(counts, values.length);
        }
        index = -index - 1;
        moveValues(index, index + 1);
        values[index] = value;
        counts[index] = count;
        if (valueCount > MAX_VALUE_COUNT) {
            raiseThreshold(values[0]);
        }
    }

    private void raiseThreshold(long value) {
        hasThreshold = true;
        threshold = Math.max(threshold, value);
        int index = Arrays.binarySearch(values, 0, valueCount, threshold);
        moveValues(index >= 0 ? index + 1 : -index - 1, 0);
    }

    /** Moves the values from {@code source} on to {@code target}. */
    private void moveValues(int source, int target) {
        System.arraycopy(values, source, values, target, valueCount - source);
        System.arraycopy(counts, source, counts, target, valueCount - source);
        valueCount += target - source;
    }
}
