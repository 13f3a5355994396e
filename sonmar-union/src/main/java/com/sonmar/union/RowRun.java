package com.sonmar.union;

import com.sonmar.common.batch.Batch;
import java.util.List;
import java.util.function.Consumer;

/** Rows of a split that one thread reads: a tail chunk or a row group. */
public interface RowRun {
    /** Returns a value that no row's time exceeds; {@code Long.MAX_VALUE} if none is known. */
    long getMaxTime();

    /**
     * Waits for the data, and returns the step that decodes it and passes the rows that are visible at the cut to {@code
     * consumer}. {@code columns} may name hidden columns.
     */
    Runnable fetchRows(List<Integer> columns, Consumer<Batch> consumer);

    default void readRows(List<Integer> columns, Consumer<Batch> consumer) {
        fetchRows(columns, consumer).run();
    }
}
