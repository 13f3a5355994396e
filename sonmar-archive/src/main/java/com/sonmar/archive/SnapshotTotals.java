package com.sonmar.archive;

import static org.apache.iceberg.SnapshotSummary.TOTAL_DATA_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_FILE_SIZE_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_POS_DELETES_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_RECORDS_PROP;

import java.time.Instant;
import java.util.Map;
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
}
