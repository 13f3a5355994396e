package com.sonmar.execution.sort;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps the first {@code limit} rows by the sort keys, within a memory budget. Used by one thread at a time. */
public final class TopNBuffer implements AutoCloseable {
    /** The limit that keeps every row. */
    public static final long UNLIMITED = Long.MAX_VALUE;

    /** Sorting holds the rows, their concatenation and the sorted result at once. */
    private static final int COPY_COUNT = 3;

    private final List<DataType> types;
    private final List<SortKey> keys;
    private final long limit;
    private final MemoryBudget.Reservation reservation;
    private final List<Batch> batches = new ArrayList<>();
    private long rowCount;
    private @Nullable Batch lastKeptRow;

    public TopNBuffer(List<DataType> types, List<SortKey> keys, long limit, MemoryBudget budget) {
        this.types = types;
        this.keys = keys;
        this.limit = limit;
        reservation = budget.createReservation();
    }

    public void addRows(Batch batch) {
        Batch candidates = lastKeptRow == null ? batch : selectRowsBefore(batch, lastKeptRow);
        if (candidates.rowCount() == 0 || limit == 0) {
            return;
        }
        reservation.grow(COPY_COUNT * Batches.getFlatSizeInBytes(candidates));
        batches.add(candidates);
        rowCount += candidates.rowCount();
        if (lastKeptRow == null ? rowCount >= limit : rowCount / 2 >= limit) {
            Batch kept = getSortedRows();
            batches.clear();
            batches.add(kept);
            rowCount = kept.rowCount();
            lastKeptRow = kept.slice(kept.rowCount() - 1, kept.rowCount());
            reservation.resize(COPY_COUNT * Batches.getFlatSizeInBytes(kept));
        }
    }

    /** Returns a row after which no row can be in the result, or null while there are fewer rows than the limit. */
    public @Nullable Batch getLastKeptRow() {
        return lastKeptRow;
    }

    public Batch getSortedRows() {
        Batch rows = Batch.concatenate(types, batches);
        return rows.select(RowSorter.sortRows(rows, keys), (int) Math.min(limit, rows.rowCount()));
    }

    @Override
    public void close() {
        reservation.close();
    }

    private Batch selectRowsBefore(Batch batch, Batch threshold) {
        RowComparator comparator = RowComparator.create(batch, threshold, keys);
        int[] rows = new int[batch.rowCount()];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            if (comparator.compareRows(row, 0) < 0) {
                rows[count++] = row;
            }
        }
        return count == rows.length ? batch : batch.select(rows, count);
    }
}
