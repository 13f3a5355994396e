package com.sonmar.logserver.storage;

import com.sonmar.log.protocol.KeyRun;
import com.sonmar.log.protocol.WriteId;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The write records of the idempotency keys that no {@link KeyRun} holds yet, in primitive arrays. */
public final class KeyedRecordTable {
    private static final int HIGH_BITS = 0;
    private static final int LOW_BITS = 1;
    private static final int POSITION = 2;
    private static final int ROW_COUNT = 3;
    private static final int STORED_NANOS = 4;
    private static final int FIELD_COUNT = 5;
    private static final int MIN_CAPACITY = 8;
    private static final int MAX_IDLE_CAPACITY = 1 << 16;
    /** The fields, the reference to a registration and the hash slots of one record, with unused capacity. */
    public static final int RECORD_BYTES = 72;

    private long[] fields = new long[MIN_CAPACITY * FIELD_COUNT];
    private byte[][] registrations = new byte[MIN_CAPACITY][];
    /** Open addressing with linear probing. A slot is 0, or 32 bits of an ID above its record's index plus 1, so a probe reads no record. */
    private long[] slots = new long[2 * MIN_CAPACITY];

    private int recordCount;
    private long registrationBytes;
    private long firstPosition;

    @Nullable
    WriteRecord findRecord(WriteId.Keyed id) {
        int index = (int) slots[findSlot(id.highBits(), id.lowBits())] - 1;
        return index < 0 ? null : getRecord(index);
    }

    /** A key that expired and was used again has two records, of which the later one is kept. */
    void putRecord(WriteId.Keyed id, WriteRecord record) {
        if (record.position() < firstPosition) {
            return;
        }
        if (recordCount == registrations.length) {
            resize(recordCount + recordCount / 2);
        }
        int slot = findSlot(id.highBits(), id.lowBits());
        int index = (int) slots[slot] - 1;
        if (index < 0) {
            index = recordCount++;
            slots[slot] = toSlot(id.highBits(), index);
        } else if (getField(index, POSITION) >= record.position()) {
            return;
        } else {
            registrationBytes -= registrations[index].length;
        }
        int offset = index * FIELD_COUNT;
        fields[offset + HIGH_BITS] = id.highBits();
        fields[offset + LOW_BITS] = id.lowBits();
        fields[offset + POSITION] = record.position();
        fields[offset + ROW_COUNT] = record.rowCount();
        fields[offset + STORED_NANOS] = record.storedNanos();
        registrations[index] = record.registration();
        registrationBytes += record.registration().length;
    }

    /** Streams the positions before {@code endPosition}, in any order. */
    public LongStream streamPositions(long endPosition) {
        return streamIndexes(endPosition).mapToLong(index -> getField(index, POSITION));
    }

    /** Streams the records before {@code endPosition}, in any order. */
    public Stream<WriteRecord> streamRecords(long endPosition) {
        return streamIndexes(endPosition).mapToObj(this::getRecord);
    }

    private IntStream streamIndexes(long endPosition) {
        return IntStream.range(0, recordCount).filter(index -> getField(index, POSITION) < endPosition);
    }

    /** Returns the position before which records are ignored. */
    long getFirstPosition() {
        return firstPosition;
    }

    public long getHeapBytes() {
        return (long) recordCount * RECORD_BYTES + registrationBytes;
    }

    /** Returns the disk space that the records will take in key blocks. */
    long estimateStoredBytes() {
        return KeyBlock.estimateStoredBytes(recordCount, registrationBytes);
    }

    /** Removes the records before {@code position}, and ignores those that are added later. */
    void discardBefore(long position) {
        if (position > firstPosition) {
            firstPosition = position;
            removeRecords(index -> getField(index, POSITION) < position);
        }
    }

    void expireRecords(long cutoffNanos) {
        removeRecords(index -> getField(index, STORED_NANOS) - cutoffNanos < 0);
    }

    private void removeRecords(IntPredicate isRemoved) {
        int retainedCount = 0;
        for (int index = 0; index < recordCount; index++) {
            if (isRemoved.test(index)) {
                registrationBytes -= registrations[index].length;
            } else {
                System.arraycopy(fields, index * FIELD_COUNT, fields, retainedCount * FIELD_COUNT, FIELD_COUNT);
                registrations[retainedCount++] = registrations[index];
            }
        }
        if (retainedCount < recordCount) {
            Arrays.fill(registrations, retainedCount, recordCount, null);
            // The table usually fills again, so it shrinks only to the size that it had reached.
            int capacity = Math.min(registrations.length, recordCount + recordCount / 2);
            recordCount = retainedCount;
            resize(Math.max(
                    MIN_CAPACITY, Math.min(capacity, Math.max(MAX_IDLE_CAPACITY, retainedCount + retainedCount / 2))));
        }
    }

    private void resize(int capacity) {
        fields = Arrays.copyOf(fields, capacity * FIELD_COUNT);
        registrations = Arrays.copyOf(registrations, capacity);
        slots = new long[2 * capacity];
        for (int index = 0; index < recordCount; index++) {
            slots[findSlot(getField(index, HIGH_BITS), getField(index, LOW_BITS))] =
                    toSlot(getField(index, HIGH_BITS), index);
        }
    }

    private static long toSlot(long highBits, int index) {
        return highBits << Integer.SIZE | (index + 1);
    }

    private int findSlot(long highBits, long lowBits) {
        int slot = Math.floorMod(lowBits, slots.length);
        while (slots[slot] != 0 && !hasId(slots[slot], highBits, lowBits)) {
            slot = slot + 1 == slots.length ? 0 : slot + 1;
        }
        return slot;
    }

    private boolean hasId(long slot, long highBits, long lowBits) {
        int index = (int) slot - 1;
        return slot == toSlot(highBits, index)
                && getField(index, HIGH_BITS) == highBits
                && getField(index, LOW_BITS) == lowBits;
    }

    private WriteRecord getRecord(int index) {
        return new WriteRecord(
                new WriteId.Keyed(getField(index, HIGH_BITS), getField(index, LOW_BITS)),
                getField(index, POSITION),
                getField(index, ROW_COUNT),
                getField(index, STORED_NANOS),
                registrations[index]);
    }

    private long getField(int index, int field) {
        return fields[index * FIELD_COUNT + field];
    }
}
