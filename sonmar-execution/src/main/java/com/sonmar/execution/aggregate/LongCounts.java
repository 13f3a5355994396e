package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.VectorHashes;
import java.util.concurrent.ThreadLocalRandom;

/** A count for each 64-bit key, in a hash table with linear probing. A key is removed when its count becomes 0. */
final class LongCounts {
    private static final int MIN_CAPACITY = 4;

    /** Keys arrive in the slot order of other tables, and would form long clusters under the same hash function. */
    private final long seed = ThreadLocalRandom.current().nextLong();

    /** Pairs of key and count; the count of an empty slot is 0. */
    private long[] slots;

    private int size;

    @FunctionalInterface
    interface CountConsumer {
        void acceptCount(long key, long count);
    }

    LongCounts() {
        this(MIN_CAPACITY);
    }

    /** {@code capacity} is a power of 2, of which three quarters are filled before the table grows. */
    LongCounts(int capacity) {
        slots = new long[2 * capacity];
    }

    /** Returns the new count of {@code key}. */
    long addCount(long key, long addend) {
        int slot = findSlot(key);
        long previous = slots[slot + 1];
        long count = previous + addend;
        slots[slot] = key;
        slots[slot + 1] = count;
        if (previous == 0 && count != 0 && ++size > slots.length / 8 * 3) {
            growTable();
        } else if (previous != 0 && count == 0) {
            size--;
            closeGap(slot);
        }
        return count;
    }

    long getCount(long key) {
        return slots[findSlot(key) + 1];
    }

    int size() {
        return size;
    }

    void forEachCount(CountConsumer consumer) {
        for (int slot = 0; slot < slots.length; slot += 2) {
            if (slots[slot + 1] != 0) {
                consumer.acceptCount(slots[slot], slots[slot + 1]);
            }
        }
    }

    long getSizeInBytes() {
        return (long) Long.BYTES * slots.length;
    }

    private int findSlot(long key) {
        int slot = getHomeSlot(key);
        while (slots[slot + 1] != 0 && slots[slot] != key) {
            slot = (slot + 2) & (slots.length - 1);
        }
        return slot;
    }

    private int getHomeSlot(long key) {
        return (int) VectorHashes.hashLong(key ^ seed) & (slots.length - 2);
    }

    private void growTable() {
        long[] previous = slots;
        slots = new long[2 * previous.length];
        for (int slot = 0; slot < previous.length; slot += 2) {
            if (previous[slot + 1] != 0) {
                int target = findSlot(previous[slot]);
                slots[target] = previous[slot];
                slots[target + 1] = previous[slot + 1];
            }
        }
    }

    /** Moves back the entries whose probe sequences pass {@code emptySlot}. */
    private void closeGap(int emptySlot) {
        int mask = slots.length - 1;
        int gap = emptySlot;
        for (int slot = (gap + 2) & mask; slots[slot + 1] != 0; slot = (slot + 2) & mask) {
            if (((slot - getHomeSlot(slots[slot])) & mask) >= ((slot - gap) & mask)) {
                slots[gap] = slots[slot];
                slots[gap + 1] = slots[slot + 1];
                slots[slot + 1] = 0;
                gap = slot;
            }
        }
    }
}
