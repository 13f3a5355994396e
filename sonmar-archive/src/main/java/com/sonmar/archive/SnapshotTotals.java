package com.sonmar.archive;

import static org.apache.iceberg.SnapshotSummary.TOTAL_DATA_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_DELETE_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_EQ_DELETES_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_FILE_SIZE_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_POS_DELETES_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_RECORDS_PROP;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.util.PropertyUtil;

/**
 * The totals that Iceberg records with a snapshot.
 *
 * @param rowCount without the rows that deletion vectors remove
 */
public record SnapshotTotals(Instant commitTime, String operation, long rowCount, long fileCount, long sizeInBytes) {
    static SnapshotTotals fromSnapshot(Snapshot snapshot) {
        Map<String, String> totals = snapshot.summary();
        return new SnapshotTotals(
                Instant.ofEpochMilli(snapshot.timestampMillis()),
                snapshot.operation(),
                PropertyUtil.propertyAsLong(totals, TOTAL_RECORDS_PROP, 0)
                        - PropertyUtil.propertyAsLong(totals, TOTAL_POS_DELETES_PROP, 0),
                PropertyUtil.propertyAsLong(totals, TOTAL_DATA_FILES_PROP, 0),
                PropertyUtil.propertyAsLong(totals, TOTAL_FILE_SIZE_PROP, 0));
    }

    /** Returns Iceberg's summary of the snapshot with {@code manifests} that {@code change} creates. */
    static ObjectNode createSummary(SnapshotChange change, long parentSizeInBytes, List<ManifestFile> manifests) {
        long sizeInBytes = parentSizeInBytes
                + change.addedFiles().stream()
                        .mapToLong(written -> written.file().sizeInBytes())
                        .sum()
                - change.removedFiles().stream()
                        .mapToLong(ArchiveFile::sizeInBytes)
                        .sum();
        Map<String, Long> totals = new TreeMap<>(Map.of(
                TOTAL_FILE_SIZE_PROP,
                sizeInBytes,
                TOTAL_DATA_FILES_PROP,
                0L,
                TOTAL_RECORDS_PROP,
                0L,
                TOTAL_DELETE_FILES_PROP,
                0L,
                TOTAL_POS_DELETES_PROP,
                0L,
                TOTAL_EQ_DELETES_PROP,
                0L));
        for (ManifestFile manifest : manifests) {
            boolean isData = manifest.content() == ManifestContent.DATA;
            totals.merge(
                    isData ? TOTAL_DATA_FILES_PROP : TOTAL_DELETE_FILES_PROP,
                    (long) manifest.addedFilesCount() + manifest.existingFilesCount(),
                    Long::sum);
            totals.merge(
                    isData ? TOTAL_RECORDS_PROP : TOTAL_POS_DELETES_PROP,
                    manifest.addedRowsCount() + manifest.existingRowsCount(),
                    Long::sum);
        }
        ObjectNode summary = JsonNodeFactory.instance.objectNode().put("operation", getOperation(change));
        totals.forEach((property, total) -> summary.put(property, total.toString()));
        return summary;
    }

    private static String getOperation(SnapshotChange change) {
        if (change instanceof SnapshotChange.Compaction
                || change instanceof SnapshotChange.Summaries
                || change instanceof SnapshotChange.ErasureProgress) {
            return DataOperations.REPLACE;
        }
        if (change.removedFiles().isEmpty() && change.deletedRows().isEmpty()) {
            return DataOperations.APPEND;
        }
        return change.addedFiles().isEmpty() ? DataOperations.DELETE : DataOperations.OVERWRITE;
    }
}
