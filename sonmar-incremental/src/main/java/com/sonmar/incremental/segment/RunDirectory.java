package com.sonmar.incremental.segment;

import com.google.common.primitives.Longs;
import com.sonmar.common.batch.BinarySearch;
import java.util.Arrays;

/**
 * Finds the rows of a segment that may have some keys of one column.
 *
 * @param keys the first and the last key of each entry; ascending
 * @param rows the start and the end of each entry's rows, and then of the rows that may have any key
 */
record RunDirectory(int column, long[] keys, int[] rows) {
    /** Returns the start and the end of each range of rows that may have one of {@code lookup}, in order. */
    int[] findRowRanges(ClusterKeys lookup) {
        int entryCount = keys.length / 2;
        long[] ranges = new long[lookup.lows().length + 1];
        int count = 0;
        int entry = 0;
        for (int index = 0; index < lookup.lows().length; index++) {
            long low = lookup.lows()[index];
            entry = BinarySearch.findPartitionPoint(entry, entryCount, candidate -> keys[2 * candidate + 1] < low);
            for (; entry < entryCount && keys[2 * entry] <= lookup.highs()[index]; entry++) {
                ranges = Longs.ensureCapacity(ranges, count + 2, count);
                ranges[count++] = packRange(entry);
            }
        }
        if (rows[2 * entryCount] < rows[2 * entryCount + 1]) {
            ranges[count++] = packRange(entryCount);
        }
        Arrays.sort(ranges, 0, count);
        int[] bounds = new int[2 * count];
        for (int index = 0; index < count; index++) {
            bounds[2 * index] = (int) (ranges[index] >>> Integer.SIZE);
            bounds[2 * index + 1] = (int) ranges[index];
        }
        return bounds;
    }

    long getSizeInBytes() {
        return (long) Long.BYTES * keys.length + (long) Integer.BYTES * rows.length;
    }

    private long packRange(int entry) {
        return (long) rows[2 * entry] << Integer.SIZE | rows[2 * entry + 1];
    }
}
