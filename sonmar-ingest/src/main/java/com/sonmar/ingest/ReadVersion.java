package com.sonmar.ingest;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.execution.JoinSideCache.TableVersion;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import com.sonmar.union.Cut;
import java.util.Optional;

/**
 * The state of a table from which a conditional append was computed. Leaders check the log beyond {@code cut}. An import,
 * retention and TRUNCATE change keys without a log entry, but with a barrier, after which the gateway checks the catalog.
 *
 * @param snapshotId the table's snapshot at {@code cut}, or 0
 */
record ReadVersion(Cut cut, long snapshotId, boolean isWriteLocked, Optional<TableVersion> tableVersion) {
    static ReadVersion of(PinnedCut cut, TableDefinition table) {
        return new ReadVersion(
                cut.getCut(),
                getSnapshotId(cut.getCatalog(), table),
                cut.getCatalog().isWriteLocked(table.id()),
                cut.findTableVersion(table.id()));
    }

    /** Returns whether only the log can have changed the rows of {@code table} up to {@code later}. */
    boolean hasSameArchive(Catalog later, TableDefinition table) {
        return getSnapshotId(later, table) == snapshotId;
    }

    /** Returns whether {@code table} is known to have had no change up to {@code freshCut}. */
    boolean isCurrentAt(PinnedCut freshCut, TableDefinition table) {
        return tableVersion.isPresent() && tableVersion.equals(freshCut.findTableVersion(table.id()));
    }

    private static long getSnapshotId(Catalog catalog, TableDefinition table) {
        return catalog.findTable(table.id()).map(TableEntry::getSnapshotId).orElse(0L);
    }
}
