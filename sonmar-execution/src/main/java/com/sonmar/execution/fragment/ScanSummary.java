package com.sonmar.execution.fragment;

import java.util.List;

/**
 * What a scan within some bounds covers in each tier.
 *
 * @param archiveRowCount the rows of the selected files that the snapshot has not deleted
 * @param tailChangeCount the inserted, replaced and deleted rows in the log between the snapshot and the cut
 * @param summaries describes those that cover some of the times
 */
public record ScanSummary(
        int selectedFileCount,
        long totalFileCount,
        long archiveRowCount,
        long tailChangeCount,
        List<String> summaries) {
    public String format() {
        return "Archive: " + archiveRowCount + " rows in " + selectedFileCount + " files, "
                + (totalFileCount - selectedFileCount) + " files pruned. Tail: " + tailChangeCount + " changes"
                + (summaries.isEmpty() ? "" : ". Summaries: " + String.join(", ", summaries));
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
