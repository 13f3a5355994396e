package com.sonmar.keyed;

import com.sonmar.common.memory.SpillableLongs;
import com.sonmar.common.memory.SpillableMemory;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/** One partition of a {@link PartitionedKeyIndex}: an off-heap hash table of a fixed capacity, with linear probing. Not thread-safe. */
public final class KeyHashTable {
    public static final long ABSENT = -1;

    private static final int MIN_CAPACITY = 64;

    private final int hashBitCount;
    private final SpillableMemory memory;

    /** The longs of a slot: the row number plus one (0 if empty), then the digest. */
    private final int slotWidth;

    private final SpillableLongs slots;
    private final long capacity;
    private long entryCount;

    @FunctionalInterface
    private interface EntryConsumer {
        void acceptEntry(long first, long second, long row);
    }

    /** Creates a table without memory, which is full. */
    KeyHashTable(SpillableMemory memory) {
        this(0, 2, 0, memory);
    }

    private KeyHashTable(int hashBitCount, int slotWidth, long capacity, SpillableMemory memory) {
        this.hashBitCount = hashBitCount;
        this.slotWidth = slotWidth;
        this.capacity = capacity;
        this.memory = memory;
        slots = capacity == 0 ? SpillableLongs.EMPTY : memory.allocateLongs(capacity * slotWidth);
    }

    /** Returns how many low bits the hashes of all keys share. */
    int getHashBitCount() {
        return hashBitCount;
    }

    boolean isFull() {
        return (entryCount + 1) * 4 > capacity * 3;
    }

    /** Maps the key at {@code index} to {@code row} in a table that is not full. Returns its previous row or {@link #ABSENT}. */
    long put(KeyDigests keys, int index, long row) {
        return put(keys.first()[index], keys.getSecond(index), row);
    }

    long getEntryCount() {
        return entryCount;
    }

    /**
     * Returns a table with the entries from {@code firstRow} on or, if they exceed {@code maxEntryCount}, one for each value of the next
     * hash bit. The keys are as wide as {@code keys}.
     */
    KeyHashTable[] copyEntries(KeyDigests keys, long firstRow, long maxEntryCount) {
        long[] counts = new long[2];
        forEachEntry(firstRow, (first, second, _) -> counts[getNextHashBit(first, second)]++);
        long[] copyCounts = counts[0] + counts[1] > maxEntryCount ? counts : new long[] {counts[0] + counts[1]};
        // Unequal capacities keep the partitions from growing at the same time.
        KeyHashTable[] copies = Arrays.stream(copyCounts)
                .mapToObj(count -> new KeyHashTable(
                        hashBitCount + copyCounts.length - 1,
                        keys.second() == null ? 2 : 3,
                        MIN_CAPACITY + 2 * count + ThreadLocalRandom.current().nextLong(count + 1),
                        memory))
                .toArray(KeyHashTable[]::new);
        forEachEntry(
                firstRow,
                (first, second, row) ->
                        copies[getNextHashBit(first, second) & copies.length - 1].put(first, second, row));
        return copies;
    }

    /** Returns a value for {@link ProbeBatch#loadedValues}. */
    long prefetchSlot(long hash) {
        return capacity == 0 ? 0 : slots.getLong(Math.unsignedMultiplyHigh(hash, capacity) * slotWidth);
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

    private int getNextHashBit(long first, long second) {
        return (int) (KeyDigests.computeHash(first, second) >>> hashBitCount) & 1;
    }

    private void forEachEntry(long firstRow, EntryConsumer consumer) {
        for (long slot = 0; slot < slots.getLength(); slot += slotWidth) {
            long row = slots.getLong(slot) - 1;
            if (row >= firstRow) {
                consumer.acceptEntry(slots.getLong(slot + 1), slotWidth == 2 ? 0 : slots.getLong(slot + 2), row);
            }
        }
    }
}
