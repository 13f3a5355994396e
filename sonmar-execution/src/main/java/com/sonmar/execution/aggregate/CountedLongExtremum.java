package com.sonmar.execution.aggregate;

import com.google.common.io.ByteArrayDataOutput;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * {@code min} or {@code max} of 64-bit values that may be removed again. It counts each value beyond a threshold, which rises
 * when there are too many, and all other values together. The result is unknown while only those others remain.
 */
final class CountedLongExtremum implements GroupState {
    /** Raising the threshold leaves this many values, and happens at twice as many. */
    static final int KEPT_VALUE_COUNT = 32;

    private static final int BLOCK_LENGTH = 64;
    private static final long FIXED_BYTES = 88;
    private static final long[] NO_VALUES = {};

    /** All bits set for the minimum, because the complement reverses the order. */
    private final long orderMask;

    private final boolean isDouble;

    /** Ascending. */
    private long[] values = NO_VALUES;

    private long[] counts = NO_VALUES;
    private int valueCount;

    /**
     * The number of values up to {@link #threshold}, which applies only while there are some. After {@link #setExtremum} they may
     * include copies of the next value, which no counted value is below.
     */
    private long omittedCount;

    private long threshold;

    CountedLongExtremum(DataType type, AggregateFunction function) {
        orderMask = function == AggregateFunction.COUNTED_MIN ? -1 : 0;
        isDouble = type.getRepresentation() == Representation.DOUBLE;
    }

    /** {@code vector} has integers, or the sortable bits of doubles. */
    @Override
    public void addValue(Vector vector, int row) {
        addCount(((LongVector) vector).values()[row] ^ orderMask, 1);
    }

    /** Gives this empty state {@code count} values, of which it is only known that the extremum is {@code bits}. */
    void setExtremum(long bits, long count) {
        long value = bits ^ orderMask;
        omittedCount = value == Long.MIN_VALUE ? 0 : count - 1;
        threshold = value - 1;
        countValue(value, count - omittedCount);
    }

    /** Times often ascend, so the maximum starts at the end. */
    @Override
    public boolean tryAddRange(Vector vector, int start, int end) {
        long[] bits = ((LongVector) vector).values();
        for (int offset = 0; offset < end - start; offset += BLOCK_LENGTH) {
            int length = Math.min(BLOCK_LENGTH, end - start - offset);
            addBlock(bits, orderMask == 0 ? end - offset - length : start + offset, length);
        }
        return true;
    }

    private void addBlock(long[] bits, int start, int length) {
        long best = Long.MIN_VALUE;
        long differingBits = 0;
        for (int row = start; row < start + length; row++) {
            best = Math.max(best, bits[row] ^ orderMask);
            differingBits |= bits[row] ^ bits[start];
        }
        if (differingBits == 0 || (best <= threshold && omittedCount != 0)) {
            addCount(best, length);
            return;
        }
        for (int row = start; row < start + length; row++) {
            addCount(bits[row] ^ orderMask, 1);
        }
    }

    @Override
    public void mergeState(ByteBuffer input) {
        addState(input, 1);
    }

    @Override
    public void subtractState(ByteBuffer input) {
        addState(input, -1);
    }

    @Override
    public boolean isEmpty() {
        return valueCount == 0 && omittedCount == 0;
    }

    @Override
    public void writeState(ByteArrayDataOutput output) {
        ByteBuffer state = ByteBuffer.allocate((valueCount + 2) * (Long.BYTES + GroupState.MAX_COUNT_BYTES));
        GroupState.writeCount(state, omittedCount);
        if (omittedCount != 0) {
            state.putLong(threshold);
        }
        GroupState.writeCount(state, valueCount);
        for (int index = 0; index < valueCount; index++) {
            GroupState.writeCount(state.putLong(values[index]), counts[index]);
        }
        output.write(state.array(), 0, state.position());
    }

    @Override
    public boolean isKnown() {
        return valueCount > 0;
    }

    /** Returns the extremum, which {@link #isKnown}, in the form of {@link #addValue}. */
    long getBits() {
        return values[valueCount - 1] ^ orderMask;
    }

    @Override
    public void appendOriginalState(VectorBuilder states) {
        if (isDouble) {
            states.appendDouble(DoubleVector.fromSortableBits(getBits()));
        } else {
            states.appendLong(getBits());
        }
    }

    @Override
    public Object getResult() {
        if (isDouble) {
            return DoubleVector.fromSortableBits(getBits());
        }
        return getBits();
    }

    @Override
    public long getSizeInBytes() {
        return FIXED_BYTES + 2L * Long.BYTES * values.length;
    }

    private void addState(ByteBuffer input, int sign) {
        long otherOmittedCount = GroupState.readCount(input);
        if (otherOmittedCount != 0) {
            raiseThreshold(input.getLong());
            omittedCount += sign * otherOmittedCount;
        }
        for (long remaining = GroupState.readCount(input); remaining > 0; remaining--) {
            addCount(input.getLong(), sign * GroupState.readCount(input));
        }
    }

    private void addCount(long value, long count) {
        if (value <= threshold && omittedCount != 0) {
            omittedCount += count;
        } else {
            countValue(value, count);
        }
    }

    private void countValue(long value, long count) {
        // Times often ascend.
        int index = valueCount == 0 || value > values[valueCount - 1]
                ? ~valueCount
                : Arrays.binarySearch(values, 0, valueCount, value);
        if (index >= 0) {
            counts[index] += count;
            if (counts[index] <= 0) {
                omittedCount += counts[index];
                moveValues(index + 1, index);
            }
            return;
        }
        if (count < 0) {
            omittedCount += count;
            return;
        }
        if (valueCount == values.length) {
            values = Arrays.copyOf(values, Math.max(1, 2 * valueCount));
            counts = Arrays.copyOf(counts, values.length);
        }
        index = ~index;
        moveValues(index, index + 1);
        values[index] = value;
        counts[index] = count;
        if (valueCount == 2 * KEPT_VALUE_COUNT) {
            raiseThreshold(values[KEPT_VALUE_COUNT - 1]);
        }
    }

    private void raiseThreshold(long value) {
        threshold = omittedCount == 0 ? value : Math.max(threshold, value);
        int index = 0;
        while (index < valueCount && values[index] <= threshold) {
            omittedCount += counts[index++];
        }
        moveValues(index, 0);
    }

    /** Moves the values from {@code source} on to {@code target}. */
    private void moveValues(int source, int target) {
        if (source < valueCount && source != target) {
            System.arraycopy(values, source, values, target, valueCount - source);
            System.arraycopy(counts, source, counts, target, valueCount - source);
        }
        valueCount += target - source;
    }
}
