package com.sonmar.tiering.summary;

import com.sonmar.tiering.WriterPool;

/**
 * Bounds the work on one table's summaries.
 *
 * @param maxBytes the heap for the cells of one round, backfill step or merge
 * @param stepRowCount about how many rows a backfill step reads
 * @param maxCellFraction the most cells for each row of a summary that queries demand
 * @param maxOldFileCount how many files of old times a grain has before they move to a page
 * @param maxPageFileCount a page with this many files is not extended
 */
public record SummaryLimits(
        long maxBytes, long stepRowCount, double maxCellFraction, int maxOldFileCount, int maxPageFileCount) {
    /** About the size of a cell in a table. */
    static final int CELL_BYTES = 256;

    public static SummaryLimits create(WriterPool pool, double maxCellFraction) {
        long maxBytes = pool.getBufferBytes();
        return new SummaryLimits(maxBytes, maxBytes / CELL_BYTES * 50, maxCellFraction, 64, 1024);
    }
}
