package com.sonmar.keyed;

import static com.google.common.base.Preconditions.checkState;

import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.TableDefinition;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;

/**
 * An off-heap hash table of the keys of one file. The digests are stored in row order, so a slot needs only a row number
 * and a few bits of the hash: a key of one integer takes 14 bytes.
 */
final class FileKeyIndex {
    static final int ABSENT = -1;

    /** Holds the row number plus one. */
    private final int rowMask;

    private final long capacity;
    private final MemorySegment slots;
    private final MemorySegment firstDigests;
    private final @Nullable MemorySegment secondDigests;

    FileKeyIndex(TableDefinition table, int rowCount, SpillableMemory memory) {
        rowMask = -1 >>> Integer.numberOfLeadingZeros(rowCount + 1);
        capacity = rowCount * 3L / 2 + 1;
        slots = memory.allocate(capacity * Integer.BYTES);
        firstDigests = memory.allocate((long) rowCount * Long.BYTES);
        secondDigests = table.primaryKey().size() == 1 && KeyDigests.isIdentity(table)
                ? null
                : memory.allocate((long) rowCount * Long.BYTES);
    }

    /** Adds the key at {@code index}, which no other row may have. */
    void addKey(KeyDigests keys, int index, int row) {
        long slot = findSlot(keys, index);
        int previousRow = getRow(slot);
        checkState(previousRow == ABSENT, "rows %s and %s of an archive file have the same key", previousRow, row);
        slots.setAtIndex(ValueLayout.JAVA_INT, slot, ((int) keys.computeHash(index) & ~rowMask) | (row + 1));
        firstDigests.setAtIndex(ValueLayout.JAVA_LONG, row, keys.first()[index]);
        if (secondDigests != null) {
            secondDigests.setAtIndex(ValueLayout.JAVA_LONG, row, keys.getSecond(index));
        }
    }

    /** Returns the row of the key at {@code index}, or {@link #ABSENT}. */
    int findRow(KeyDigests keys, int index) {
        return getRow(findSlot(keys, index));
    }

    void prefetchSlots(ProbeBatch batch) {
        for (int probe = 0; probe < batch.count; probe++) {
            batch.loadedValues[probe] = getRow(Math.unsignedMultiplyHigh(batch.hashes[probe], capacity));
        }
    }

    /** Prefetches the first digest that {@link #findRow} compares with each key. */
    void prefetchDigests(ProbeBatch batch) {
        for (int probe = 0; probe < batch.count; probe++) {
            long hash = batch.hashes[probe];
            batch.loadedValues[probe] =
                    Math.max(0, getRow(skipOtherHashes(Math.unsignedMultiplyHigh(hash, capacity), hash)));
        }
        for (int probe = 0; probe < batch.count; probe++) {
            long row = batch.loadedValues[probe];
            batch.loadedValues[probe] = firstDigests.getAtIndex(ValueLayout.JAVA_LONG, row)
                    + (secondDigests == null ? 0 : secondDigests.getAtIndex(ValueLayout.JAVA_LONG, row));
        }
    }

    private int getRow(long slot) {
        return (slots.getAtIndex(ValueLayout.JAVA_INT, slot) & rowMask) - 1;
    }

    /** Returns the key's slot, or the empty one where it belongs. */
    private long findSlot(KeyDigests keys, int index) {
        long hash = keys.computeHash(index);
        long slot = skipOtherHashes(Math.unsignedMultiplyHigh(hash, capacity), hash);
        while (getRow(slot) != ABSENT && !hasKey(getRow(slot), keys, index)) {
            slot = skipOtherHashes(getNextSlot(slot), hash);
        }
        return slot;
    }

    /** Returns the first slot from {@code startSlot} on that is empty or has the bits of {@code hash}. */
    private long skipOtherHashes(long startSlot, long hash) {
        for (long slot = startSlot; ; slot = getNextSlot(slot)) {
            int entry = slots.getAtIndex(ValueLayout.JAVA_INT, slot);
            if (entry == 0 || ((entry ^ (int) hash) & ~rowMask) == 0) {
                return slot;
            }
        }
    }

    private long getNextSlot(long slot) {
        return slot + 1 == capacity ? 0 : slot + 1;
    }

    private boolean hasKey(int row, KeyDigests keys, int index) {
        return firstDigests.getAtIndex(ValueLayout.JAVA_LONG, row) == keys.first()[index]
                && (secondDigests == null
                        || secondDigests.getAtIndex(ValueLayout.JAVA_LONG, row) == keys.getSecond(index));
    }
}
