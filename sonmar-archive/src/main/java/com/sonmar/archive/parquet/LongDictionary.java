package com.sonmar.archive.parquet;

import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.VectorHashes;
import org.jspecify.annotations.Nullable;

/** The distinct values of an integer column in order of first use, and each row's index into them. */
record LongDictionary(LongVector entries, long[] indexes) {
    /** Returns null if {@code vector}, which has no nulls, has more than {@code maxEntryCount} distinct values. */
    static @Nullable LongDictionary encode(LongVector vector, int maxEntryCount) {
        long[] values = vector.values();
        long[] entries = new long[maxEntryCount];
        long[] indexes = new long[vector.size()];
        // Open addressing; a slot holds an entry index plus one.
        int[] slots = new int[Integer.highestOneBit(maxEntryCount + 1) * 4];
        int mask = slots.length - 1;
        int entryCount = 0;
        for (int row = 0; row < indexes.length; row++) {
            int slot = (int) VectorHashes.hashLong(values[row]) & mask;
            while (slots[slot] != 0 && entries[slots[slot] - 1] != values[row]) {
                slot = (slot + 1) & mask;
            }
            if (slots[slot] == 0) {
                if (entryCount == maxEntryCount) {
                    return null;
                }
                entries[entryCount++] = values[row];
                slots[slot] = entryCount;
            }
            indexes[row] = slots[slot] - 1;
        }
        return new LongDictionary(new LongVector(entries, null, entryCount), indexes);
    }
}
