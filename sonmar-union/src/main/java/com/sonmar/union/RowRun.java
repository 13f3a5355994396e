package com.sonmar.union;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.memory.MemoryReservation;
import java.util.List;
import java.util.function.Consumer;

/** Rows of a split that one thread reads: a tail chunk or a row group. */
public interface RowRun {
    /** Returns a value that no row's time exceeds; {@code Long.MAX_VALUE} if none is known, or a time may be NULL. */
    long getMaxTime();

    /** Returns an upper bound of the number of rows that {@link #fetchRows} passes on. */
    int estimateRowCount();

    /** Estimates the decoded size of {@code columns}, without fetching them. */
    long estimateSizeInBytes(List<Integer> columns);

    /** Returns whether {@link #fetchRows} may wait for another node, and holds its result on the heap. */
    default boolean isRemote() {
        return true;
    }

    /** Waits until the heap has room for the result of {@link #fetchRows}. The calling thread holds no other reservation. */
    default MemoryReservation reserveMemory(List<Integer> columns) {
        return MemoryReservation.NONE;
    }

    /** Waits for the data. {@code columns} may name hidden columns. */
    FetchedRows fetchRows(List<Integer> columns);

    /** Like {@link #fetchRows}, for a reader that keeps its own copy, so that no cache does. */
    default FetchedRows fetchRowsOnce(List<Integer> columns) {
        return fetchRows(columns);
    }

    default void readRows(List<Integer> columns, Consumer<Batch> consumer) {
        try (MemoryReservation _ = reserveMemory(columns)) {
            fetchRows(columns).scanRows(rows -> consumer.accept(rows.decodeRows()));
        }
    }

    /** A run whose data is in memory. */
    @FunctionalInterface
    interface FetchedRows {
        /** Passes the rows that are visible at the cut to {@code consumer}, without blocking. */
        void scanRows(Consumer<EncodedBatch> consumer);
    }
}
