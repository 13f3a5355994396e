package com.sonmar.keyed;

import com.sonmar.common.memory.SpillableLongs;
import com.sonmar.common.memory.SpillableMemory;
import java.util.function.LongFunction;

/** An off-heap hash table from primary key to row number, with linear probing. Not thread-safe. */
public final class KeyHashTable {
    public static final long ABSENT = -1;

    private final long minCapacity;
    private final SpillableMemory memory;
    /** The longs of a slot: the row number plus one (0 if empty), then the digest. */
    private int slotWidth;

    private SpillableLongs slots = SpillableLongs.EMPTY;
    private long capacity;
    private long entryCount;
    private long firstRetainedRow;

    @FunctionalInterface
    private interface EntryConsumer {
        void acceptEntry(long first, long second, long row);
    }

    KeyHashTable(long minCapacity, SpillableMemory memory) {
        this.minCapacity = minCapacity;
        this.memory = memory;
    }

    /** Makes room for {@code count} more keys that are as wide as {@code keys}. */
    public void reserve(KeyDigests keys, long count) {
        slotWidth = keys.second() == null ? 2 : 3;
        if ((entryCount + count) * 4 > capacity * 3) {
            rebuild(count);
        }
    }

    /** Maps the key at {@code index} to {@code row}, after {@link #reserve}. Returns its previous row or {@link #ABSENT}. */
    public long put(KeyDigests keys, int index, long row) {
        return put(keys.first()[index], keys.getSecond(index), row);
    }

    long getEntryCount() {
        return entryCount;
    }

    /** Adds each retained entry to the table that {@code targets} returns for its hash. The keys are as wide as {@code keys}. */
    void copyEntries(KeyDigests keys, LongFunction<KeyHashTable> targets) {
        forEachRetainedEntry(slots, (first, second, row) -> {
            KeyHashTable target = targets.apply(KeyDigests.computeHash(first, second));
            target.reserve(keys, 1);
            target.put(first, second, row);
        });
    }

    /** Returns a value for {@link ProbeBatch#loadedValues}. */
    long prefetchSlot(long hash) {
        return capacity == 0 ? 0 : slots.getLong(Math.unsignedMultiplyHigh(hash, capacity) * slotWidth);
    }

    /** Lets the index drop the keys of rows before {@code row} when it next grows. */
    public void releaseRowsBefore(long row) {
        firstRetainedRow = row;
    }

    private long put(long first, long second, long row) {
        long slot = findSlot(first, second);
        long previous = slots.getLong(slot) - 1;
        slots.setLong(slot, row + 1);
        if (previous == ABSENT) {
            entryCount++;
            slots.setLong(slot + 1, first);
            if (slotWidth == 3) {
                slots.setLong(slot + 2, second);
            }
        }
        return previous;
    }

    /** Returns the index of the first long of the key's slot, or of the empty slot where it belongs. */
    private long findSlot(long first, long second) {
        long hash = KeyDigests.computeHash(first, second);
        long index = Math.unsignedMultiplyHigh(hash, capacity);
        for (long probeCount = 0; probeCount < capacity; probeCount++) {
            long slot = index * slotWidth;
            if (slots.getLong(slot) == 0
                    || (slots.getLong(slot + 1) == first && (slotWidth == 2 || slots.getLong(slot + 2) == second))) {
                return slot;
            }
            index = index + 1 == capacity ? 0 : index + 1;
        }
        throw new IllegalStateException("a hash table of " + entryCount + " keys has no free slot among " + capacity);
    }

    private void rebuild(long additionalCount) {
        SpillableLongs oldSlots = slots;
        long oldEnd = capacity * slotWidth;
        long retainedCount = 0;
        for (long slot = 0; slot < oldEnd; slot += slotWidth) {
            if (oldSlots.getLong(slot) > firstRetainedRow) {
                retainedCount++;
            }
        }
        long newCapacity = Math.max(minCapacity, retainedCount * 5 / 2 + additionalCount * 3 / 2 + 1);
        slots = memory.allocateLongs(newCapacity * slotWidth);
        capacity = newCapacity;
        entryCount = 0;
        forEachRetainedEntry(oldSlots, this::put);
    }

    private void forEachRetainedEntry(SpillableLongs source, EntryConsumer consumer) {
        for (long slot = 0; slot < source.getLength(); slot += slotWidth) {
            long row = source.getLong(slot) - 1;
            if (row >= firstRetainedRow) {
                consumer.acceptEntry(source.getLong(slot + 1), slotWidth == 2 ? 0 : source.getLong(slot + 2), row);
            }
        }
    }
}
