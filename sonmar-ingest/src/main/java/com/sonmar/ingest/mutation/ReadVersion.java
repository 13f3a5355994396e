package com.sonmar.ingest.mutation;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import java.util.List;

/**
 * The state of a table from which rows were computed. The commit shard checks the log beyond {@code positions}. An import and
 * retention change keys without a log entry, but with a barrier, after which the gateway checks the catalog.
 *
 * @param snapshotId the table's snapshot at the cut, or 0
 */
public record ReadVersion(List<Long> positions, long contentVersion, long snapshotId) {
    public static ReadVersion of(PinnedCut cut, TableDefinition table) {
        return new ReadVersion(
                cut.getCut().positions(), cut.getCatalog().getContentVersion(), getSnapshotId(cut.getCatalog(), table));
    }

    /** Returns whether only the log can have changed the rows of {@code table} up to {@code later}. */
    public boolean hasSameArchive(Catalog later, TableDefinition table) {
        return later.getContentVersion() == contentVersion || getSnapshotId(later, table) == snapshotId;
    }

    private static long getSnapshotId(Catalog catalog, TableDefinition table) {
        return catalog.findTable(table.id()).map(TableEntry::getSnapshotId).orElse(0L);
    }
}
