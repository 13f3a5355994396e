package com.sonmar.execution.sort;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.SpillBuffer;
import com.sonmar.execution.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first {@code limit} rows by the sort keys. What does not fit the memory budget goes to disk as sorted runs.
 * Used by one thread at a time.
 */
public final class TopNBuffer implements AutoCloseable {
    /** The limit that keeps every row. */
    public static final long UNLIMITED = Long.MAX_VALUE;

    /** Sorting holds the rows, their concatenation and the sorted result at once. */
    private static final int COPY_COUNT = 3;

    /** Sorting this many rows first gives a threshold that excludes most of a large batch. */
    private static final int SAMPLE_ROW_COUNT = 256;

    private static final double MAX_LIMIT_FRACTION = 0.7;

    /** A merge holds one batch of each run. */
    private static final int MAX_MERGED_RUN_COUNT = 16;

    private static final long MAX_RUN_BATCH_BYTES = 1 << 20;

    private final List<DataType> types;
    private final List<SortKey> keys;
    private final long limit;
    private final MemoryBudget.Reservation reservation;
    private final List<Batch> batches = new ArrayList<>();
    private final MemoryBudget budget;
    private final List<SpillBuffer> runs = new ArrayList<>();
    private long rowCount;
    private @Nullable Batch lastKeptRow;

    public TopNBuffer(List<DataType> types, List<SortKey> keys, long limit, MemoryBudget budget) {
        this.types = types;
        this.keys = keys;
        this.limit = limit;
        this.budget = budget;
        reservation = budget.createReservation();
    }

    /** Returns the most memory that the merge of a buffer's runs reserves. It cannot spill. */
    public static long getMaxMergeBytes(MemoryBudget budget) {
        return MAX_MERGED_RUN_COUNT * getRunBatchBytes(budget);
    }

    public void addRows(Batch batch) {
        if (lastKeptRow == null && limit < SAMPLE_ROW_COUNT && batch.rowCount() > 2 * SAMPLE_ROW_COUNT) {
            addRows(batch.slice(0, SAMPLE_ROW_COUNT));
            addRows(batch.slice(SAMPLE_ROW_COUNT, batch.rowCount()));
            return;
        }
        Batch candidates = lastKeptRow == null ? batch : selectRowsBefore(batch, lastKeptRow);
        if (candidates.rowCount() == 0 || limit == 0) {
            return;
        }
        long sizeInBytes = reservation.getSizeInBytes() + COPY_COUNT * Batches.getFlatSizeInBytes(candidates);
        batches.add(candidates);
        rowCount += candidates.rowCount();
        if (lastKeptRow == null ? rowCount >= limit : rowCount / 2 >= limit) {
            Batch kept = takeRowsInMemory();
            batches.add(kept);
            rowCount = kept.rowCount();
            lastKeptRow = kept.slice(kept.rowCount() - 1, kept.rowCount());
            sizeInBytes = COPY_COUNT * Batches.getFlatSizeInBytes(kept);
        }
        if (!reservation.tryResize(sizeInBytes, MAX_LIMIT_FRACTION)) {
            spillRun(Batches.splitRows(takeRowsInMemory()));
            reservation.close();
        }
    }

    /** Returns a row after which no row can be in the result, or null while there are fewer rows than the limit. */
    public @Nullable Batch getLastKeptRow() {
        return lastKeptRow;
    }

    /** Returns the rows in order. Closing the stream closes this buffer. */
    public BatchStream takeSortedRows() {
        return (runs.isEmpty() ? Batches.splitRows(takeAllRows()) : mergeRuns()).onClose(this::close);
    }

    /** Returns the rows in order as one batch, which has to fit in memory. */
    public Batch takeAllRows() {
        if (runs.isEmpty()) {
            Batch rows = takeRowsInMemory();
            reservation.resize(reservation.getSizeInBytes() / COPY_COUNT);
            return rows;
        }
        List<Batch> merged = new ArrayList<>();
        mergeRuns().forEach(rows -> {
            reservation.grow(2 * Batches.getFlatSizeInBytes(rows));
            merged.add(rows);
        });
        return Batch.concatenate(types, merged);
    }

    @Override
    public void close() {
        reservation.close();
    }

    private Batch takeRowsInMemory() {
        Batch rows = Batch.concatenate(types, batches);
        batches.clear();
        rowCount = 0;
        if (keys.isEmpty() && limit >= rows.rowCount()) {
            return rows;
        }
        return rows.select(RowSorter.sortRows(rows, keys), (int) Math.min(limit, rows.rowCount()));
    }

    private void spillRun(BatchStream sortedRows) {
        SpillBuffer run = new SpillBuffer(budget);
        run.spillRows(sortedRows.flatMap(rows -> Batches.splitBySize(rows, getRunBatchBytes(budget))));
        runs.add(run);
    }

    /** Returns the size at which the batches that a merge holds take at most an eighth of the limit. */
    private static long getRunBatchBytes(MemoryBudget budget) {
        return Math.min(budget.getLimitBytes() / (8 * MAX_MERGED_RUN_COUNT), MAX_RUN_BATCH_BYTES);
    }

    private BatchStream mergeRuns() {
        spillRun(Batches.splitRows(takeRowsInMemory()));
        reservation.close();
        reservation.resize(Math.min(
                getMaxMergeBytes(budget),
                runs.stream()
                        .mapToLong(run -> Math.min(run.getSizeInBytes(), getRunBatchBytes(budget)))
                        .sum()));
        while (runs.size() > MAX_MERGED_RUN_COUNT) {
            spillRun(mergeFirstRuns(Math.min(MAX_MERGED_RUN_COUNT, runs.size() - MAX_MERGED_RUN_COUNT + 1)));
        }
        return mergeFirstRuns(runs.size());
    }

    private BatchStream mergeFirstRuns(int runCount) {
        List<SpillBuffer> merged = runs.subList(0, runCount);
        BatchStream rows = new RunMerger(
                types, keys, merged.stream().map(SpillBuffer::readRows).toList(), limit);
        merged.clear();
        return rows.flatMap(Batches::splitRows);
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
