package com.sonmar.union;

import org.jspecify.annotations.Nullable;

/** What a worker read for a split, as its readers report it. */
public sealed interface SplitReceipt {
    record Tail(LogRange range) implements SplitReceipt {}

    /**
     * @param deletedRowCount the rows in the deletion vector that was applied
     * @param supersedingRange the log range whose changes were applied
     */
    record File(String path, long deletedRowCount, @Nullable LogRange supersedingRange) implements SplitReceipt {}
}
