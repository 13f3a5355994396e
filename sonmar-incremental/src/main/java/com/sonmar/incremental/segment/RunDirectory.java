package com.sonmar.incremental.segment;

import com.sonmar.common.batch.BinarySearch;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Finds the rows of a cluster key in a segment. Neighboring short runs share an entry, which bounds its size. */
final class RunDirectory {
    private static final int MIN_ENTRY_ROW_COUNT = 32;

    /** The first and the last key of each entry. */
    private final long[] keys;

    /** The first row of each entry, and then the row count. */
    private final int[] starts;

    RunDirectory(long[] sortedKeys) {
        LongStream.Builder entryKeys = LongStream.builder();
        IntStream.Builder entryStarts = IntStream.builder();
        int start = 0;
        while (start < sortedKeys.length) {
            int lastRow = Math.min(start + MIN_ENTRY_ROW_COUNT, sortedKeys.length) - 1;
            long lastKey = sortedKeys[lastRow];
            int runStart = BinarySearch.findPartitionPoint(start, lastRow, row -> sortedKeys[row] < lastKey);
            int runEnd = BinarySearch.findPartitionPoint(lastRow, sortedKeys.length, row -> sortedKeys[row] == lastKey);
            int end = runStart > start && runEnd - runStart >= MIN_ENTRY_ROW_COUNT ? runStart : runEnd;
            entryStarts.add(start);
            entryKeys.add(sortedKeys[start]).add(sortedKeys[end - 1]);
            start = end;
        }
        keys = entryKeys.build().toArray();
        starts = entryStarts.add(sortedKeys.length).build().toArray();
    }

    /** Returns the start and the end of each range of rows that may have one of {@code lookup}, in order. */
    int[] findRowRanges(ClusterKeys lookup) {
        int[] ranges = new int[2 * lookup.lows().length];
        int count = 0;
        int end = 0;
        for (int index = 0; index < lookup.lows().length; index++) {
            long low = lookup.lows()[index];
            long high = lookup.highs()[index];
            int start = BinarySearch.findPartitionPoint(end, starts.length - 1, entry -> keys[2 * entry + 1] < low);
            end = start;
            while (end < starts.length - 1 && keys[2 * end] <= high) {
                end++;
            }
            if (start < end) {
                ranges[count++] = starts[start];
                ranges[count++] = starts[end];
            }
        }
        return Arrays.copyOf(ranges, count);
    }

    long getSizeInBytes() {
        return (long) Long.BYTES * keys.length + (long) Integer.BYTES * starts.length;
    }
}
