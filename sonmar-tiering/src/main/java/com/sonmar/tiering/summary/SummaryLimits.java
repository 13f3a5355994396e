package com.sonmar.tiering.summary;

import com.sonmar.common.settings.Settings;
import com.sonmar.tiering.TieringSettings;
import com.sonmar.tiering.WriterPool;
import java.time.Duration;

/**
 * Bounds the work on one table's summaries.
 *
 * @param maxBytes the heap for the cells of one round, backfill step or merge
 * @param stepRowCount about how many rows a backfill step reads
 * @param maxCellFraction the most cells for each row of a summary that queries demand
 * @param maxSizeFraction the most bytes of all such summaries for each byte of the table
 * @param demandDelay how long new demands wait for further ones, with which they may share a summary
 * @param maxOldFileCount how many files of old times a grain has during a backfill before they move to a page
 * @param maxPageFileCount a page with this many files is not extended
 */
public record SummaryLimits(
        long maxBytes,
        long stepRowCount,
        double maxCellFraction,
        double maxSizeFraction,
        Duration demandDelay,
        int maxOldFileCount,
        int maxPageFileCount) {
    /** About the size of a cell in a table. */
    private static final int CELL_BYTES = 256;

    public static SummaryLimits create(WriterPool pool, Settings settings) {
        long maxBytes = pool.getCellBufferBytes();
        return new SummaryLimits(
                maxBytes,
                maxBytes / CELL_BYTES * 50,
                settings.get(TieringSettings.SUMMARY_MAX_CELL_FRACTION),
                settings.get(TieringSettings.SUMMARY_MAX_SIZE_FRACTION),
                Duration.ofMillis(1500),
                256,
                1024);
    }

    /** Returns about how many cells fit in {@link #maxBytes}. */
    long getMaxCellCount() {
        return maxBytes / CELL_BYTES;
    }
}
