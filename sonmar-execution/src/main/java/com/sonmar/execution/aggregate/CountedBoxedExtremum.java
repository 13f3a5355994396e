package com.sonmar.execution.aggregate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.io.ByteArrayDataOutput;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.UnboxedDecimals;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A {@link CountedLongExtremum} of variable-length and boxed values, in the order of {@link BoxedExtremumAccumulator}. */
final class CountedBoxedExtremum implements GroupState {
    private static final long FIXED_BYTES = 160;
    private static final long ENTRY_BYTES = 64;
    private static final Comparator<Object> ASCENDING = BoxedExtremumAccumulator::compareValues;

    private final DataType type;
    private final int sign;

    /** The extremum is last. Each array holds one count. */
    private final NavigableMap<Object, long[]> counts;

    private long entryBytes;

    /** The number of values up to {@link #threshold}, which is null while there are none. */
    private long omittedCount;

    private @Nullable Object threshold;

    CountedBoxedExtremum(DataType type, AggregateFunction function) {
        this.type = type;
        sign = function == AggregateFunction.COUNTED_MIN ? -1 : 1;
        counts = new TreeMap<>(sign < 0 ? ASCENDING.reversed() : ASCENDING);
    }

    @Override
    public void addValue(Vector values, int row) {
        if (threshold != null && sign * BoxedExtremumAccumulator.compareRow(values, row, threshold) <= 0) {
            omittedCount++;
        } else {
            addCount(requireNonNull(values.getObject(row)), 1);
        }
    }

    @Override
    public boolean tryAddRange(Vector values, int start, int end) {
        if (values instanceof DictionaryVector encoded && encoded.dictionary().size() < end - start) {
            addEntries(encoded, start, end);
            return true;
        }
        if (!(ObjectVector.getUnboxed(values) instanceof UnboxedDecimals decimals)) {
            return false;
        }
        long[] unscaled = decimals.unscaled().values();
        long orderMask = sign >> 1;
        // The threshold only rises, so values below an omitted one need no boxing.
        long bestOmitted = Long.MIN_VALUE;
        for (int row = start; row < end; row++) {
            long value = unscaled[row] ^ orderMask;
            if (value < bestOmitted) {
                omittedCount++;
                continue;
            }
            int runLength = countIdenticalRows(decimals, row, end);
            Object number = requireNonNull(values.getObject(row));
            addCount(number, runLength);
            bestOmitted = isOmitted(number) ? value : bestOmitted;
            row += runLength - 1;
        }
        return true;
    }

    private static int countIdenticalRows(UnboxedDecimals decimals, int start, int end) {
        int row = start + 1;
        while (row < end && decimals.areIdentical(row, start)) {
            row++;
        }
        return row - start;
    }

    private void addEntries(DictionaryVector values, int start, int end) {
        int[] entryCounts = new int[values.dictionary().size()];
        for (int row = start; row < end; row++) {
            entryCounts[values.indexes()[row]]++;
        }
        for (int entry = 0; entry < entryCounts.length; entry++) {
            if (entryCounts[entry] > 0) {
                addCount(requireNonNull(values.dictionary().getObject(entry)), entryCounts[entry]);
            }
        }
    }

    @Override
    public void mergeState(ByteBuffer input) {
        addState(input, 1);
    }

    @Override
    public void subtractState(ByteBuffer input) {
        addState(input, -1);
        if (omittedCount == 0) {
            threshold = null;
        }
    }

    @Override
    public boolean isEmpty() {
        return counts.isEmpty() && omittedCount == 0;
    }

    @Override
    public void writeState(ByteArrayDataOutput output) {
        output.writeLong(omittedCount);
        if (threshold != null) {
            BoxedValues.writeValue(output, threshold);
        }
        counts.forEach((value, count) -> {
            BoxedValues.writeValue(output, value);
            output.writeLong(count[0]);
        });
    }

    @Override
    public boolean isKnown() {
        return !counts.isEmpty();
    }

    @Override
    public void appendOriginalState(VectorBuilder states) {
        states.appendObject(getResult());
    }

    @Override
    public Object getResult() {
        return counts.lastKey();
    }

    @Override
    public long getSizeInBytes() {
        return FIXED_BYTES + entryBytes;
    }

    private void addState(ByteBuffer input, int countSign) {
        long otherOmittedCount = input.getLong();
        if (otherOmittedCount != 0) {
            raiseThreshold(BoxedValues.readValue(input, type));
            omittedCount += countSign * otherOmittedCount;
        }
        while (input.hasRemaining()) {
            addCount(BoxedValues.readValue(input, type), countSign * input.getLong());
        }
    }

    private void addCount(Object value, long count) {
        if (isOmitted(value)) {
            omittedCount += count;
            return;
        }
        long[] total = counts.computeIfAbsent(value, _ -> new long[1]);
        entryBytes += total[0] == 0 ? getEntrySize(value) : 0;
        total[0] += count;
        if (total[0] == 0) {
            removeValue(value);
        } else if (counts.size() == 2 * CountedLongExtremum.KEPT_VALUE_COUNT) {
            raiseThreshold(Iterables.get(counts.keySet(), CountedLongExtremum.KEPT_VALUE_COUNT - 1));
        }
    }

    private boolean isOmitted(Object value) {
        return threshold != null && sign * ASCENDING.compare(value, threshold) <= 0;
    }

    private void raiseThreshold(Object value) {
        threshold = isOmitted(value) ? threshold : value;
        while (!counts.isEmpty() && isOmitted(counts.firstKey())) {
            omittedCount += counts.firstEntry().getValue()[0];
            removeValue(counts.firstKey());
        }
    }

    private void removeValue(Object value) {
        counts.remove(value);
        entryBytes -= getEntrySize(value);
    }

    private static long getEntrySize(Object value) {
        return ENTRY_BYTES + ObjectVector.estimateSize(value);
    }
}
