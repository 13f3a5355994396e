package com.sonmar.incremental.segment;

import com.sonmar.common.batch.BinarySearch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.RadixSorter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The order of a segment's rows: in runs of the first cluster column. If another column is constant within most runs, as a
 * store's region is, the runs are ordered by that one, so that its values are contiguous too.
 */
final class ClusteredOrder {
    /** Neighboring shorter runs share a directory entry, which bounds the directory's size. */
    private static final int MIN_RUN_ROW_COUNT = 32;

    /** The key of a run in which the secondary column varies. */
    private static final long MIXED = Long.MAX_VALUE;

    private final int column;
    private final long[] runKeys;
    private final int[] runRows;
    private int[] rows;
    private @Nullable RunDirectory secondary;

    ClusteredOrder(int column, long[] keys) {
        this.column = column;
        int[] sorted = RadixSorter.sortRows(LongVector.of(keys));
        LongStream.Builder bounds = LongStream.builder();
        IntStream.Builder ranges = IntStream.builder();
        for (int start = 0; start < keys.length; ) {
            int last = Math.min(start + MIN_RUN_ROW_COUNT, keys.length) - 1;
            long lastKey = keys[sorted[last]];
            int keyStart = BinarySearch.findPartitionPoint(start, last, index -> keys[sorted[index]] < lastKey);
            int keyEnd = BinarySearch.findPartitionPoint(last, keys.length, index -> keys[sorted[index]] == lastKey);
            int end = keyStart > start && keyEnd - keyStart >= MIN_RUN_ROW_COUNT ? keyStart : keyEnd;
            bounds.add(keys[sorted[start]]).add(keys[sorted[end - 1]]);
            ranges.add(start).add(end);
            start = end;
        }
        rows = sorted;
        runKeys = bounds.build().toArray();
        runRows = ranges.add(0).add(0).build().toArray();
    }

    /** Returns the input's row for each row of the segment. */
    int[] getRows() {
        return rows;
    }

    /** Returns the directories, the more selective one first. */
    List<RunDirectory> getDirectories() {
        RunDirectory primary = new RunDirectory(column, runKeys, runRows);
        return secondary == null ? List.of(primary) : List.of(primary, secondary);
    }

    /** Orders the runs by {@code keys}, those of another column, unless they vary within most runs. Returns whether it did. */
    boolean tryOrderRuns(int secondaryColumn, long[] keys) {
        long[] keysByRun = new long[runKeys.length / 2];
        Arrays.setAll(keysByRun, run -> findCommonKey(run, keys));
        int mixedCount = IntStream.range(0, keysByRun.length)
                .filter(run -> keysByRun[run] == MIXED)
                .map(run -> runRows[2 * run + 1] - runRows[2 * run])
                .sum();
        if (mixedCount > rows.length / 2) {
            return false;
        }
        int[] reordered = new int[rows.length];
        LongStream.Builder bounds = LongStream.builder();
        IntStream.Builder ranges = IntStream.builder().add(0);
        int[] runs = RadixSorter.sortRows(LongVector.of(keysByRun));
        int end = 0;
        for (int index = 0; index < runs.length; index++) {
            int run = runs[index];
            int rowCount = runRows[2 * run + 1] - runRows[2 * run];
            System.arraycopy(rows, runRows[2 * run], reordered, end, rowCount);
            runRows[2 * run] = end;
            end += rowCount;
            runRows[2 * run + 1] = end;
            if (keysByRun[run] != (index + 1 < runs.length ? keysByRun[runs[index + 1]] : MIXED)) {
                bounds.add(keysByRun[run]).add(keysByRun[run]);
                ranges.add(end).add(end);
            }
        }
        rows = reordered;
        secondary = new RunDirectory(
                secondaryColumn,
                bounds.build().toArray(),
                ranges.add(end).build().toArray());
        return true;
    }

    private long findCommonKey(int run, long[] keys) {
        long key = keys[rows[runRows[2 * run]]];
        for (int index = runRows[2 * run]; index < runRows[2 * run + 1]; index++) {
            if (keys[rows[index]] != key) {
                return MIXED;
            }
        }
        return key;
    }
}
