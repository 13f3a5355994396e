package com.sonmar.archive.parquet;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.VectorHashes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The distinct values of an integer column in order of first use, and each row's index into them. */
record LongDictionary(LongVector entries, long[] indexes) {
    /** A column that starts with this many distinct values very likely has too many for a dictionary. */
    private static final int SAMPLE_SIZE = 4096;

    /** Returns null if {@code vector}, which has no nulls, seems to have more than {@code maxEntryCount} distinct values. The indexes are in a scratch array of {@code pool}. */
    static @Nullable LongDictionary encode(LongVector vector, int maxEntryCount, ArrayPool pool) {
        // Open addressing; a slot holds an entry index plus one.
        int slotCount = Integer.highestOneBit(maxEntryCount + 1) * 4;
        LongSummary summary = LongSummary.of(vector);
        long range = summary.max() - summary.min();
        if (range >= 0 && range < Math.max(slotCount, vector.size())) {
            return encodeDense(vector, summary.min(), (int) range + 1, maxEntryCount, pool);
        }
        long[] values = vector.values();
        long[] entries = new long[Math.min(maxEntryCount, SAMPLE_SIZE)];
        long[] indexes = pool.getScratchLongs(vector.size());
        int[] slots = pool.getScratchInts(slotCount);
        Arrays.fill(slots, 0, slotCount, 0);
        int mask = slotCount - 1;
        int entryCount = 0;
        for (int row = 0; row < vector.size(); row++) {
            int slot = (int) VectorHashes.hashLong(values[row]) & mask;
            while (slots[slot] != 0 && entries[slots[slot] - 1] != values[row]) {
                slot = (slot + 1) & mask;
            }
            if (slots[slot] == 0) {
                if (entryCount == entries.length) {
                    if (entryCount == maxEntryCount || entryCount == row) {
                        return null;
                    }
                    entries = Arrays.copyOf(entries, maxEntryCount);
                }
                entries[entryCount++] = values[row];
                slots[slot] = entryCount;
            }
            indexes[row] = slots[slot] - 1;
        }
        return new LongDictionary(new LongVector(entries, null, entryCount), indexes);
    }

    /** Each of the {@code slotCount} values from {@code min} on has its own slot. */
    private static @Nullable LongDictionary encodeDense(
            LongVector vector, long min, int slotCount, int maxEntryCount, ArrayPool pool) {
        long[] values = vector.values();
        int[] slots = pool.getScratchInts(slotCount);
        Arrays.fill(slots, 0, slotCount, 0);
        long[] entries = new long[Math.min(maxEntryCount, slotCount) + 1];
        int entryCount = numberValues(values, vector.size(), min, slots, entries);
        if (entryCount == entries.length) {
            return null;
        }
        long[] indexes = pool.getScratchLongs(vector.size());
        for (int row = 0; row < vector.size(); row++) {
            indexes[row] = slots[(int) (values[row] - min)] - 1;
        }
        return new LongDictionary(new LongVector(entries, null, entryCount), indexes);
    }

    /** Adds distinct values to {@code entries} until it is full, and returns their number. */
    private static int numberValues(long[] values, int count, long min, int[] slots, long[] entries) {
        int entryCount = 0;
        for (int row = 0; row < count && entryCount < entries.length; row++) {
            int slot = (int) (values[row] - min);
            if (slots[slot] == 0) {
                entries[entryCount++] = values[row];
                slots[slot] = entryCount;
            }
        }
        return entryCount;
    }
}
