package com.sonmar.incremental.segment;

import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.RadixSorter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The order of a segment's rows: in runs of the cluster column. If another column is constant within most runs, as a
 * store's region is, the runs are ordered by that one, so that its values are contiguous too.
 */
final class ClusteredOrder {
    /** Neighboring keys with fewer rows share a run, which bounds the directory's size. */
    private static final int MIN_RUN_ROW_COUNT = 32;

    /** Keys within this range are counted in an array, and others are sorted first. */
    private static final int MAX_COUNTED_RANGE = 1 << 16;

    /** The key of a run in which the secondary column varies. */
    private static final long MIXED = Long.MAX_VALUE;

    private final int column;
    private final int rowCount;
    private final int[] runsByRow;

    /** The first and the last key of each run. */
    private final long[] runKeys;

    /** The start and the end of each run, and then an empty range. */
    private final int[] runRows;

    private @Nullable RunDirectory secondary;

    /** It uses {@code runsByRow}, which has at least one element for each of {@code keys}. */
    ClusteredOrder(int column, LongVector keys, int[] runsByRow) {
        this.column = column;
        this.runsByRow = runsByRow;
        rowCount = keys.size();
        long[] keysByRank = rankKeys(keys, runsByRow);
        int[] counts = countRanks(keysByRank.length);
        int[] runsByRank = new int[counts.length];
        long[] bounds = new long[2 * Math.min(counts.length, 2 * rowCount / MIN_RUN_ROW_COUNT + 1)];
        int[] ranges = new int[bounds.length];
        int run = -1;
        for (int rank = 0, end = 0; rank < counts.length; rank++) {
            if (counts[rank] > 0) {
                if (run < 0 || Math.max(counts[rank], end - ranges[2 * run]) >= MIN_RUN_ROW_COUNT) {
                    bounds[2 * ++run] = keysByRank[rank];
                    ranges[2 * run] = end;
                }
                end += counts[rank];
                bounds[2 * run + 1] = keysByRank[rank];
                ranges[2 * run + 1] = end;
                runsByRank[rank] = run;
            }
        }
        replaceRanks(runsByRank);
        runKeys = Arrays.copyOf(bounds, 2 * run + 2);
        runRows = Arrays.copyOf(ranges, 2 * run + 4);
    }

    /** Writes the segment's row for each row of the input to {@code targetRows}. */
    void computeTargetRows(int[] targetRows) {
        int[] nextRows = runRows.clone();
        for (int row = 0; row < rowCount; row++) {
            targetRows[row] = nextRows[2 * runsByRow[row]]++;
        }
    }

    /** Returns the directories, the more selective one first. */
    List<RunDirectory> getDirectories() {
        RunDirectory primary = new RunDirectory(column, runKeys, runRows);
        return secondary == null ? List.of(primary) : List.of(primary, secondary);
    }

    /** Orders the runs by {@code keys}, those of another column, unless they vary within most runs. Returns whether it did. */
    boolean tryOrderRuns(int secondaryColumn, LongVector keys) {
        long[] keysByRun = findCommonKeys(keys.values());
        if (IntStream.range(0, keysByRun.length)
                        .filter(run -> keysByRun[run] == MIXED)
                        .map(this::getRowCount)
                        .sum()
                > rowCount / 2) {
            return false;
        }
        LongStream.Builder bounds = LongStream.builder();
        IntStream.Builder ranges = IntStream.builder().add(0);
        int[] runs = RadixSorter.sortRows(LongVector.of(keysByRun));
        int end = 0;
        for (int index = 0; index < runs.length; index++) {
            int run = runs[index];
            int runRowCount = getRowCount(run);
            runRows[2 * run] = end;
            end += runRowCount;
            runRows[2 * run + 1] = end;
            if (keysByRun[run] != (index + 1 < runs.length ? keysByRun[runs[index + 1]] : MIXED)) {
                bounds.add(keysByRun[run]).add(keysByRun[run]);
                ranges.add(end).add(end);
            }
        }
        secondary = new RunDirectory(
                secondaryColumn,
                bounds.build().toArray(),
                ranges.add(end).build().toArray());
        return true;
    }

    private int[] countRanks(int rankCount) {
        int[] counts = new int[rankCount];
        for (int row = 0; row < rowCount; row++) {
            counts[runsByRow[row]]++;
        }
        return counts;
    }

    private void replaceRanks(int[] runsByRank) {
        for (int row = 0; row < rowCount; row++) {
            runsByRow[row] = runsByRank[runsByRow[row]];
        }
    }

    private int getRowCount(int run) {
        return runRows[2 * run + 1] - runRows[2 * run];
    }

    private long[] findCommonKeys(long[] keys) {
        long[] keysByRun = new long[runKeys.length / 2];
        for (int row = 0; row < rowCount; row++) {
            keysByRun[runsByRow[row]] = keys[row];
        }
        for (int row = 0; row < rowCount; row++) {
            if (keysByRun[runsByRow[row]] != keys[row]) {
                keysByRun[runsByRow[row]] = MIXED;
            }
        }
        return keysByRun;
    }

    /** Returns ascending values that include all {@code keys}, and writes each key's index among them to {@code ranks}. */
    private long[] rankKeys(LongVector keyVector, int[] ranks) {
        long[] keys = keyVector.values();
        LongSummary range = LongSummary.of(keyVector);
        if (Long.compareUnsigned(range.max() - range.min(), Math.min(MAX_COUNTED_RANGE, 8L * rowCount)) < 0) {
            for (int row = 0; row < rowCount; row++) {
                ranks[row] = (int) (keys[row] - range.min());
            }
            long[] values = new long[(int) (range.max() - range.min()) + 1];
            for (int rank = 0; rank < values.length; rank++) {
                values[rank] = range.min() + rank;
            }
            return values;
        }
        long[] distinct = new long[rowCount];
        int count = 0;
        for (int row : RadixSorter.sortRows(keyVector)) {
            if (count == 0 || keys[row] != distinct[count - 1]) {
                distinct[count++] = keys[row];
            }
            ranks[row] = count - 1;
        }
        return Arrays.copyOf(distinct, count);
    }
}
