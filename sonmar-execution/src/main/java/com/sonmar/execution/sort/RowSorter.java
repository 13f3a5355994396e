package com.sonmar.execution.sort;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.RadixSorter;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.execution.plan.SortKey;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A stable merge sort of row indexes. Ascending and descending inputs take a linear number of comparisons. */
public final class RowSorter {
    private static final int INSERTION_SORT_ROW_COUNT = 8;
    private static final int MIN_RADIX_SORT_ROW_COUNT = 2048;

    private final RowComparator comparator;
    private final int[] rows;
    private final int[] scratch;

    private RowSorter(RowComparator comparator, int rowCount) {
        this.comparator = comparator;
        rows = new int[rowCount];
        scratch = new int[rowCount / 2];
        Arrays.setAll(rows, row -> row);
    }

    /** Returns the row indexes of {@code batch} in the order of {@code keys}. */
    public static int[] sortRows(Batch batch, List<SortKey> keys) {
        if (keys.size() == 1
                && batch.rowCount() >= MIN_RADIX_SORT_ROW_COUNT
                && !keys.getFirst().descending()
                && batch.getColumn(keys.getFirst().column()) instanceof LongVector column
                && column.nulls() == null) {
            return RadixSorter.sortRows(column);
        }
        RowSorter sorter = new RowSorter(RowComparator.create(batch, batch, keys), batch.rowCount());
        sorter.sortRange(0, batch.rowCount());
        return sorter.rows;
    }

    /** Returns the keys that order by the first {@code columnCount} columns, ascending with NULL last. */
    public static List<SortKey> createAscendingKeys(int columnCount) {
        return IntStream.range(0, columnCount)
                .mapToObj(column -> new SortKey(column, false, false))
                .toList();
    }

    private void sortRange(int start, int end) {
        if (end - start <= INSERTION_SORT_ROW_COUNT) {
            sortByInsertion(start, end);
            return;
        }
        if (end - start >= Batch.TARGET_ROW_COUNT) {
            Cancellation.checkInterrupted();
        }
        int middle = (start + end) >>> 1;
        sortRange(start, middle);
        sortRange(middle, end);
        if (comparator.compareRows(rows[middle - 1], rows[middle]) > 0) {
            mergeRuns(start, middle, end);
        }
    }

    private void mergeRuns(int start, int middle, int end) {
        int leftCount = middle - start;
        System.arraycopy(rows, start, scratch, 0, leftCount);
        int left = 0;
        int target = start;
        if (comparator.compareRows(scratch[0], rows[end - 1]) > 0) {
            System.arraycopy(rows, middle, rows, start, end - middle);
            target += end - middle;
        } else {
            for (int right = middle; left < leftCount && right < end; ) {
                rows[target++] =
                        comparator.compareRows(scratch[left], rows[right]) <= 0 ? scratch[left++] : rows[right++];
            }
        }
        System.arraycopy(scratch, left, rows, target, leftCount - left);
    }

    private void sortByInsertion(int start, int end) {
        for (int next = start + 1; next < end; next++) {
            int row = rows[next];
            int target = next;
            while (target > start && comparator.compareRows(rows[target - 1], row) > 0) {
                rows[target] = rows[target - 1];
                target--;
            }
            rows[target] = row;
        }
    }
}
