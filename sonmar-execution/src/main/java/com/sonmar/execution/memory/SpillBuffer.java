package com.sonmar.execution.memory;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.WideValues;
import com.sonmar.execution.batch.Batches;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;

/** Batches in order of arrival, in memory as far as the budget allows and otherwise on disk. Thread-safe. */
public final class SpillBuffer implements AutoCloseable {
    /** Buffers lose the least by spilling, so they leave most of the limit to hash tables and sorts. */
    private static final double MAX_LIMIT_FRACTION = 0.3;

    private static final long MAX_SPILLED_BATCH_BYTES = 2 * WideValues.MAX_BATCH_BYTES;

    private final MemoryBudget budget;
    private final MemoryBudget.Reservation memory;
    private final List<SpillFile.Extent> spilledBatches = new ArrayList<>();
    private final List<Batch> batches = new ArrayList<>();
    private long rowCount;
    private long sizeInBytes;

    public SpillBuffer(MemoryBudget budget) {
        this.budget = budget;
        memory = budget.createReservation();
    }

    public void addRows(Batch rows) {
        if (!appendBatch(rows)) {
            spillRows();
        }
    }

    /** Moves all rows to disk. The budget must be able to spill. */
    public synchronized void spillRows() {
        for (Batch batch : batches) {
            // Rows that share a value in memory get their own copies when they are encoded.
            Batches.splitBySize(batch, MAX_SPILLED_BATCH_BYTES)
                    .forEach(part -> spilledBatches.add(budget.getSpillFile().writeBatch(part)));
        }
        batches.clear();
        memory.close();
    }

    /** Writes {@code rows} straight to disk, after the earlier rows. The budget must be able to spill. */
    public synchronized void spillRows(BatchStream rows) {
        rows.forEach(batch -> {
            appendBatch(batch);
            spillRows();
        });
    }

    public synchronized boolean hasSpilled() {
        return !spilledBatches.isEmpty();
    }

    public synchronized long getRowCount() {
        return rowCount;
    }

    /** Returns the memory that all rows take when they are read. */
    public synchronized long getSizeInBytes() {
        return sizeInBytes;
    }

    /** Returns the rows that have been added so far. */
    public synchronized BatchStream readRows() {
        Iterator<SpillFile.Extent> extents = List.copyOf(spilledBatches).iterator();
        Deque<Batch> remaining = new ArrayDeque<>(batches);
        return () -> extents.hasNext() ? budget.getSpillFile().readBatch(extents.next()) : remaining.poll();
    }

    /** Like {@link #readRows}, and closes the buffer with the stream. */
    public synchronized BatchStream takeRows() {
        BatchStream rows = readRows();
        batches.clear();
        return rows.onClose(this::close);
    }

    @Override
    public synchronized void close() {
        batches.clear();
        memory.close();
    }

    /** Returns false if the batch does not fit in memory. */
    private boolean appendBatch(Batch rows) {
        if (rows.rowCount() == 0) {
            return true;
        }
        long batchBytes = Batches.getFlatSizeInBytes(rows);
        synchronized (this) {
            batches.add(rows);
            rowCount += rows.rowCount();
            sizeInBytes += batchBytes;
            return memory.tryResize(memory.getSizeInBytes() + batchBytes, MAX_LIMIT_FRACTION);
        }
    }
}
