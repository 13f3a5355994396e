package com.sonmar.incremental.segment;

import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.ResidentRows;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * The partitions that a segment store has saved, and all that their rows are a function of.
 *
 * @param rows has the table's definition and content version
 * @param archivedChangeCount the sum of the offsets that the store's snapshot covered
 * @param checksumsByFile of the {@link SegmentFile}s in the manifest's directory
 */
record StoreManifest(
        int formatVersion,
        String logId,
        List<Integer> shards,
        ResidentRows rows,
        long archivedChangeCount,
        Map<String, Integer> checksumsByFile,
        List<SavedPartition> partitions) {
    /** Changes with the manifest, the segment files, the encoding of their blocks or the hash of their cluster keys. */
    static final int FORMAT_VERSION = 1;

    record SavedPartition(
            long start,
            long end,
            Positions positions,
            List<Integer> columns,
            long rowCount,
            List<SegmentLocation> segments) {}

    record SegmentLocation(String file, int index) {}

    static long countArchivedChanges(StoreSource source) {
        return Arrays.stream(source.getContext()
                        .snapshots()
                        .archive()
                        .loadCoverage(source.getCut().entry())
                        .offsets())
                .sum();
    }
}
