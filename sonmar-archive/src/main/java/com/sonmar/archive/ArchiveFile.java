package com.sonmar.archive;

import org.jspecify.annotations.Nullable;

/**
 * A Parquet data file in one snapshot. Locations are never reused, so a path identifies the content.
 *
 * @param rowCount includes deleted rows
 * @param shard the only shard whose rows the file holds, or {@link #ANY_SHARD}, which no file of a keyed table has
 * @param day the UTC day of every row's time, in days since 1970; null if the rows do not share one
 * @param sortRange the values of {@link StoredColumns#findSortColumn}; empty if the table or the file has none
 */
public record ArchiveFile(
        String path,
        long sizeInBytes,
        int rowCount,
        int shard,
        @Nullable Integer day,
        IntegerRange sortRange,
        @Nullable DeletionVector deletionVector) {
    public static final int ANY_SHARD = -1;

    public int getLiveRowCount() {
        return rowCount - (deletionVector == null ? 0 : deletionVector.cardinality());
    }

    public ArchiveFile withDeletionVector(DeletionVector newDeletionVector) {
        return new ArchiveFile(path, sizeInBytes, rowCount, shard, day, sortRange, newDeletionVector);
    }
}
