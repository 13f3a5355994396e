package com.sonmar.execution.key;

import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;

/**
 * An index of 64-bit keys. While the keys span a small range it is an array indexed by key; afterwards it is a hash
 * table with linear probing, whose keys are in a separate array. Both store ID + 1, so that 0 marks an empty slot.
 */
public final class LongIndex implements KeyIndex {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final int MIN_CAPACITY = 16;
    /** The array may always span this many keys; a wider array must be dense. */
    private static final int SMALL_RANGE = 1 << 13;

    private static final int MAX_RANGE = 1 << 25;
    private static final int MAX_SLOTS_PER_KEY = 8;
    private static final int ROWS_PER_STEP = 256;
    /** A table with fewer slots fits the CPU cache and is not prefetched. */
    private static final int MIN_PREFETCHED_LENGTH = 1 << 17;

    private static final int[] NO_SLOTS = {};
    private static final long[] NO_KEYS = {};

    private int[] directIds = NO_SLOTS;
    private long directBase;
    /** At most half full; empty while {@link #directIds} is in use. */
    private int[] table = NO_SLOTS;
    /** The keys of {@link #table}, at ID + 1. */
    private long[] tableKeys = NO_KEYS;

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
            if (table.length < MIN_PREFETCHED_LENGTH) {
                row = table.length == 0 ? copyDirectIds(keys, row, count, ids) : copyHashedIds(keys, row, count, ids);
            }
            int end = Math.min(count, row + Math.min(ROWS_PER_STEP, table.length / 8));
            if (end > row && size + end - row <= table.length / 2) {
                addHashedKeys(keys, row, end, ids);
                row = end;
            } else if (end > row) {
                rebuild(keys[row], end - row);
            } else if (row < count) {
                ids[row] = insert(keys[row]);
                row++;
            }
        }
    }

    @Override
    public void findAll(Vector keys, int[] ids) {
        long[] values = toLongs(keys);
        boolean[] nulls = keys.nulls();
        if (nulls == null && table.length > 0) {
            findHashedKeys(values, keys.size(), ids);
            return;
        }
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
        return table[findSlot(key)] - 1;
    }

    /** Returns the keys by ID. The element of the NULL key is 0. */
    public long[] getKeys() {
        long[] keys = new long[size];
        for (int index = 0; index < directIds.length; index++) {
            if (directIds[index] != 0) {
                keys[directIds[index] - 1] = directBase + index;
            }
        }
        for (int id = 0; table.length > 0 && id < size; id++) {
            keys[id] = id == nullId ? 0 : tableKeys[id + 1];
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
        return (long) Integer.BYTES * (directIds.length + table.length) + (long) Long.BYTES * tableKeys.length;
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
        int id = ABSENT;
        for (int row = start; row < end; row++) {
            // Time buckets come in runs.
            if (id == ABSENT || keys[row] != keys[row - 1]) {
                id = table[findSlot(keys[row])] - 1;
                if (id == ABSENT) {
                    return row;
                }
            }
            ids[row] = id;
        }
        return end;
    }

    /** Whether a key is new is unpredictable, so only a collision branches. The table has room for all of the keys. */
    private void addHashedKeys(long[] keys, int start, int end, int[] ids) {
        int[] slots = table;
        long[] storedKeys = tableKeys;
        computeHomeSlots(keys, start, end, ids);
        if (slots.length >= MIN_PREFETCHED_LENGTH) {
            long checksum = prefetchChecksum;
            for (int row = start; row < end; row++) {
                checksum += storedKeys[slots[ids[row]]];
            }
            prefetchChecksum = checksum;
        }
        int next = size + 1;
        for (int row = start; row < end; row++) {
            long key = keys[row];
            int slot = ids[row];
            // An empty slot refers to element 0, so it ends the probe as a match does.
            storedKeys[0] = key;
            while (storedKeys[slots[slot]] != key) {
                slot = (slot + 1) & (slots.length - 1);
            }
            int newKeyCount = (slots[slot] - 1) >>> (Integer.SIZE - 1);
            int stored = slots[slot] | (next & -newKeyCount);
            slots[slot] = stored;
            storedKeys[next] = key;
            next += newKeyCount;
            ids[row] = stored - 1;
        }
        size = next - 1;
    }

    /** Loads the home slots in a loop without branches, so that their cache misses overlap. */
    private void findHashedKeys(long[] keys, int count, int[] ids) {
        int[] slots = table;
        computeHomeSlots(keys, 0, count, ids);
        for (int row = 0; row < count; row++) {
            ids[row] = slots[ids[row]] - 1;
        }
        for (int row = 0; row < count; row++) {
            if (ids[row] != ABSENT && tableKeys[ids[row] + 1] != keys[row]) {
                ids[row] = find(keys[row]);
            }
        }
    }

    private void computeHomeSlots(long[] keys, int start, int end, int[] homeSlots) {
        int shift = hashShift;
        for (int row = start; row < end; row++) {
            homeSlots[row] = getHomeSlot(shift, keys[row]);
        }
    }

    private int insert(long key) {
        minKey = Math.min(minKey, key);
        maxKey = Math.max(maxKey, key);
        boolean hasRoom = table.length == 0
                ? Long.compareUnsigned(key - directBase, directIds.length) < 0
                : size < table.length / 2;
        if (!hasRoom) {
            rebuild(key, 1);
        }
        store(key, size);
        return size++;
    }

    private void store(long key, int id) {
        if (table.length == 0) {
            directIds[(int) (key - directBase)] = id + 1;
        } else {
            table[findSlot(key)] = id + 1;
            tableKeys[id + 1] = key;
        }
    }

    /** Chooses the layout for the present keys and {@code nextKey}. A hash table has room for {@code addedCount} more. */
    private void rebuild(long nextKey, int addedCount) {
        int[] oldIds = directIds;
        long oldBase = directBase;
        long[] oldKeys = tableKeys;
        int hashedCount = table.length == 0 ? 0 : size;
        minKey = Math.min(minKey, nextKey);
        maxKey = Math.max(maxKey, nextKey);
        for (int id = 0; id < hashedCount; id++) {
            if (id != nullId) {
                minKey = Math.min(minKey, oldKeys[id + 1]);
                maxKey = Math.max(maxKey, oldKeys[id + 1]);
            }
        }
        long range = maxKey - minKey;
        if (range >= 0
                && range
                        < Math.clamp((long) MAX_SLOTS_PER_KEY * Math.max(size, expectedSize), SMALL_RANGE, MAX_RANGE)) {
            int margin = (int) range / 4 + MIN_CAPACITY;
            // The base may wrap around: only the difference between a key and the base is used.
            directBase = minKey - margin;
            directIds = new int[(int) range + 2 * margin];
            table = NO_SLOTS;
            tableKeys = NO_KEYS;
        } else {
            int capacity = Integer.highestOneBit(Math.max(size + addedCount, Math.max(expectedSize, MIN_CAPACITY))) * 4;
            directIds = NO_SLOTS;
            table = new int[capacity];
            tableKeys = new long[capacity / 2 + 1];
            hashShift = Long.SIZE - Integer.numberOfTrailingZeros(capacity);
        }
        for (int index = 0; index < oldIds.length; index++) {
            if (oldIds[index] != 0) {
                store(oldBase + index, oldIds[index] - 1);
            }
        }
        for (int id = 0; id < hashedCount; id++) {
            if (id != nullId) {
                store(oldKeys[id + 1], id);
            }
        }
    }

    /** Returns the slot that holds {@code key}, or else the empty slot where it belongs. */
    private int findSlot(long key) {
        int slot = getHomeSlot(hashShift, key);
        while (table[slot] != 0 && tableKeys[table[slot]] != key) {
            slot = (slot + 1) & (table.length - 1);
        }
        return slot;
    }

    private static int getHomeSlot(int shift, long key) {
        // One multiplication alone clusters keys with a large stride, such as truncated timestamps.
        long product = key * HASH_MULTIPLIER;
        return (int) ((product ^ product >>> 32) * HASH_MULTIPLIER >>> shift);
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
