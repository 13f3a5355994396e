package com.sonmar.execution.sort;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.BinarySearch;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.execution.plan.SortKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted runs. Each step finds the run whose current batch ends first, and sorts the rows of all runs up to that
 * end, so it works on batches rather than on a heap of rows.
 */
final class RunMerger implements BatchStream {
    private final List<DataType> types;
    private final List<SortKey> keys;
    private final List<Cursor> cursors = new ArrayList<>();
    private long remainingRowCount;

    private static final class Cursor {
        private final BatchStream run;
        private Batch batch = new Batch(List.of(), 0);
        private int nextRow;

        Cursor(BatchStream run) {
            this.run = run;
        }

        /** Returns false at the end of the run. */
        boolean loadRows() {
            while (nextRow == batch.rowCount()) {
                Batch next = run.readNext();
                if (next == null) {
                    return false;
                }
                batch = next;
                nextRow = 0;
            }
            return true;
        }

        int getLastRow() {
            return batch.rowCount() - 1;
        }
    }

    RunMerger(List<DataType> types, List<SortKey> keys, List<BatchStream> runs, long limit) {
        this.types = types;
        this.keys = keys;
        runs.forEach(run -> cursors.add(new Cursor(run)));
        remainingRowCount = limit;
    }

    @Override
    public @Nullable Batch readNext() {
        Cancellation.checkInterrupted();
        cursors.removeIf(cursor -> !cursor.loadRows());
        if (cursors.isEmpty() || remainingRowCount == 0) {
            return null;
        }
        Cursor first = Collections.min(
                cursors,
                (left, right) -> RowComparator.create(left.batch, right.batch, keys)
                        .compareRows(left.getLastRow(), right.getLastRow()));
        List<Batch> pieces = new ArrayList<>();
        for (Cursor cursor : cursors) {
            int end = findEnd(cursor, first);
            pieces.add(cursor.batch.slice(cursor.nextRow, end));
            cursor.nextRow = end;
        }
        Batch rows = Batch.concatenate(types, pieces);
        int count = (int) Math.min(remainingRowCount, rows.rowCount());
        remainingRowCount -= count;
        return rows.select(RowSorter.sortRows(rows, keys), count);
    }

    /** Returns the first row of {@code cursor} that sorts after the last row of {@code bound}. */
    private int findEnd(Cursor cursor, Cursor bound) {
        RowComparator comparator = RowComparator.create(cursor.batch, bound.batch, keys);
        return BinarySearch.findPartitionPoint(
                cursor.nextRow, cursor.batch.rowCount(), row -> comparator.compareRows(row, bound.getLastRow()) <= 0);
    }
}
