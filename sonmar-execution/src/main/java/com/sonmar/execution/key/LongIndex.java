package com.sonmar.execution.key;

import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;

/**
 * An index of 64-bit keys. While the keys span a small range it is an array indexed by key; afterwards it is a hash
 * table with linear probing. Both store ID + 1, so that 0 marks an empty slot.
 */
public final class LongIndex implements KeyIndex {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final int MIN_CAPACITY = 16;
    /** The array may always span this many keys; a wider array must be dense. */
    private static final int SMALL_RANGE = 1 << 13;

    private static final int MAX_RANGE = 1 << 25;
    private static final int MAX_SLOTS_PER_KEY = 8;
    private static final int PREFETCH_ROW_COUNT = 256;
    /** A table with fewer elements fits the CPU cache and is not prefetched. */
    private static final int MIN_PREFETCHED_LENGTH = 1 << 17;

    private static final long[] NO_TABLE = {};

    private int[] directIds = {};
    private long directBase;
    /** Pairs of key and ID + 1; empty while {@link #directIds} is in use. */
    private long[] table = NO_TABLE;

    private int hashShift;
    private long minKey = Long.MAX_VALUE;
    private long maxKey = Long.MIN_VALUE;
    private int nullId = ABSENT;
    private int size;
    private int expectedSize;
    /** Keeps the compiler from removing the loads that prefetch slots. */
    private long prefetchChecksum;

    @Override
    public void addAll(Vector keys, int[] ids) {
        long[] values = toLongs(keys);
        boolean[] nulls = keys.nulls();
        if (nulls == null) {
            addAll(values, keys.size(), ids);
            return;
        }
        for (int row = 0; row < keys.size(); row++) {
            if (nulls[row] && nullId == ABSENT) {
                nullId = size++;
            }
            ids[row] = nulls[row] ? nullId : add(values[row]);
        }
    }

    void addAll(long[] keys, int count, int[] ids) {
        int row = 0;
        while (row < count) {
            if (table.length >= MIN_PREFETCHED_LENGTH) {
                int end = Math.min(count, row + PREFETCH_ROW_COUNT);
                prefetchSlots(keys, row, end);
                for (; row < end; row++) {
                    ids[row] = add(keys[row]);
                }
                continue;
            }
            row = table.length == 0 ? copyDirectIds(keys, row, count, ids) : copyHashedIds(keys, row, count, ids);
            if (row < count) {
                ids[row] = insert(keys[row]);
                row++;
            }
        }
    }

    @Override
    public void findAll(Vector keys, int[] ids) {
        long[] values = toLongs(keys);
        boolean[] nulls = keys.nulls();
        for (int row = 0; row < keys.size(); row++) {
            ids[row] = nulls != null && nulls[row] ? nullId : find(values[row]);
        }
    }

    /** Returns the ID of {@code key}, which is added if it is new. */
    public int add(long key) {
        int id = find(key);
        return id == ABSENT ? insert(key) : id;
    }

    int find(long key) {
        if (table.length == 0) {
            long index = key - directBase;
            return index >= 0 && index < directIds.length ? directIds[(int) index] - 1 : ABSENT;
        }
        return (int) table[findSlot(table, hashShift, key) + 1] - 1;
    }

    /** Returns the keys by ID. The element of the NULL key is 0. */
    public long[] getKeys() {
        long[] keys = new long[size];
        for (int index = 0; index < directIds.length; index++) {
            if (directIds[index] != 0) {
                keys[directIds[index] - 1] = directBase + index;
            }
        }
        for (int slot = 0; slot < table.length; slot += 2) {
            if (table[slot + 1] != 0) {
                keys[(int) table[slot + 1] - 1] = table[slot];
            }
        }
        return keys;
    }

    @Override
    public void setExpectedSize(int keyCount) {
        expectedSize = keyCount;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public long getSizeInBytes() {
        return (long) Integer.BYTES * directIds.length + (long) Long.BYTES * table.length;
    }

    /** Copies IDs up to the first new key, and returns its row. */
    private int copyDirectIds(long[] keys, int start, int end, int[] ids) {
        int[] slots = directIds;
        long base = directBase;
        for (int row = start; row < end; row++) {
            long index = keys[row] - base;
            if (Long.compareUnsigned(index, slots.length) >= 0 || slots[(int) index] == 0) {
                return row;
            }
            ids[row] = slots[(int) index] - 1;
        }
        return end;
    }

    /** Copies IDs up to the first new key, and returns its row. */
    private int copyHashedIds(long[] keys, int start, int end, int[] ids) {
        long[] slots = table;
        int shift = hashShift;
        int id = ABSENT;
        for (int row = start; row < end; row++) {
            // Time buckets come in runs.
            if (id == ABSENT || keys[row] != keys[row - 1]) {
                id = (int) slots[findSlot(slots, shift, keys[row]) + 1] - 1;
                if (id == ABSENT) {
                    return row;
                }
            }
            ids[row] = id;
        }
        return end;
    }

    private void prefetchSlots(long[] keys, int start, int end) {
        long checksum = prefetchChecksum;
        for (int row = start; row < end; row++) {
            checksum += table[getHomeSlot(hashShift, keys[row])];
        }
        prefetchChecksum = checksum;
    }

    private int insert(long key) {
        minKey = Math.min(minKey, key);
        maxKey = Math.max(maxKey, key);
        boolean hasRoom = table.length == 0
                ? Long.compareUnsigned(key - directBase, directIds.length) < 0
                : size < table.length / 4;
        if (!hasRoom) {
            rebuild();
        }
        store(key, size);
        return size++;
    }

    private void store(long key, int id) {
        if (table.length == 0) {
            directIds[(int) (key - directBase)] = id + 1;
        } else {
            int slot = findSlot(table, hashShift, key);
            table[slot] = key;
            table[slot + 1] = id + 1;
        }
    }

    /** Chooses the layout for the keys from {@link #minKey} to {@link #maxKey}, with room to grow. */
    private void rebuild() {
        int[] oldIds = directIds;
        long oldBase = directBase;
        long[] oldTable = table;
        long range = maxKey - minKey;
        if (range >= 0
                && range
                        < Math.clamp((long) MAX_SLOTS_PER_KEY * Math.max(size, expectedSize), SMALL_RANGE, MAX_RANGE)) {
            int margin = (int) range / 4 + MIN_CAPACITY;
            // The base may wrap around: only the difference between a key and the base is used.
            directBase = minKey - margin;
            directIds = new int[(int) range + 2 * margin];
            table = NO_TABLE;
        } else {
            int capacity = Integer.highestOneBit(Math.max(size, Math.max(expectedSize, MIN_CAPACITY))) * 4;
            directIds = new int[0];
            table = new long[Math.multiplyExact(2, capacity)];
            hashShift = Long.SIZE - Integer.numberOfTrailingZeros(capacity);
        }
        for (int index = 0; index < oldIds.length; index++) {
            if (oldIds[index] != 0) {
                store(oldBase + index, oldIds[index] - 1);
            }
        }
        for (int slot = 0; slot < oldTable.length; slot += 2) {
            if (oldTable[slot + 1] != 0) {
                store(oldTable[slot], (int) oldTable[slot + 1] - 1);
            }
        }
    }

    /** Returns the slot that holds {@code key}, or else the empty slot where it belongs. */
    private static int findSlot(long[] slots, int shift, long key) {
        int slot = getHomeSlot(shift, key);
        while (slots[slot] != key && slots[slot + 1] != 0) {
            slot = (slot + 2) & (slots.length - 1);
        }
        return slot;
    }

    private static int getHomeSlot(int shift, long key) {
        // One multiplication alone clusters keys with a large stride, such as truncated timestamps.
        long product = key * HASH_MULTIPLIER;
        return (int) ((product ^ product >>> 32) * HASH_MULTIPLIER >>> shift) << 1;
    }

    private static long[] toLongs(Vector keys) {
        if (keys instanceof LongVector vector) {
            return vector.values();
        }
        double[] values = ((DoubleVector) keys).values();
        long[] bits = new long[keys.size()];
        for (int row = 0; row < bits.length; row++) {
            // Adding 0.0 turns -0 into 0, and doubleToLongBits has one NaN.
            bits[row] = Double.doubleToLongBits(values[row] + 0.0);
        }
        return bits;
    }
}
