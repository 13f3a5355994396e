package com.sonmar.execution.fragment;

/**
 * What a scan within some bounds covers in each tier.
 *
 * @param archiveRowCount the rows of the selected files that the snapshot has not deleted
 * @param tailChangeCount the inserted, replaced and deleted rows in the log between the snapshot and the cut
 */
public record ScanSummary(int selectedFileCount, long totalFileCount, long archiveRowCount, long tailChangeCount) {
    public String format() {
        return "Archive: " + archiveRowCount + " rows in " + selectedFileCount + " files, "
                + (totalFileCount - selectedFileCount) + " files pruned. Tail: " + tailChangeCount + " changes";
    }

    public String formatReads(ReadCounts counts) {
        return "Archive: %d rows read, %d files selected, %d files pruned. Tail: %d rows read"
                .formatted(
                        counts.archiveRowCount(),
                        selectedFileCount,
                        totalFileCount - selectedFileCount,
                        counts.tailRowCount());
    }
}
