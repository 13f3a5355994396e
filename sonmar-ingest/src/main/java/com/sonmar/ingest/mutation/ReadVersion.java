package com.sonmar.ingest.mutation;

import com.sonmar.archive.Archive;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a table from which rows were computed. The commit shard checks the log beyond {@code positions}. An import, an erasure
 * and retention change rows without a log entry, but with a barrier, after which the gateway checks the catalog.
 *
 * @param entry the table at the cut, or null if it is the transaction's own
 */
public record ReadVersion(
        List<Long> positions, long contentVersion, @Nullable TableEntry entry) {
    public static ReadVersion of(PinnedCut cut, TableDefinition table) {
        Catalog catalog = cut.getCatalog();
        return new ReadVersion(
                cut.getCut().positions(),
                catalog.getContentVersion(),
                catalog.findTable(table.id()).orElse(null));
    }

    /** Returns whether only the log can have changed the table's rows up to {@code later}. Without {@code archive}, any new snapshot may have. */
    public boolean hasSameArchive(Catalog later, TableDefinition table, @Nullable Archive archive) {
        if (later.getContentVersion() == contentVersion) {
            return true;
        }
        TableEntry laterEntry = later.findTable(table.id()).orElse(null);
        return getSnapshotId(laterEntry) == getSnapshotId(entry)
                || (archive != null
                        && entry != null
                        && laterEntry != null
                        && hasSameContent(archive, entry, laterEntry));
    }

    private static boolean hasSameContent(Archive archive, TableEntry earlier, TableEntry later) {
        try {
            return earlier.definition().truncateVersion() == later.definition().truncateVersion()
                    && archive.loadSnapshot(earlier).getContentVersion().id()
                            == archive.loadSnapshot(later).getContentVersion().id();
        } catch (SonmarException e) {
            // An idle transaction holds no pin, so its snapshot may have expired.
            if (e.getState() != SqlState.UNDEFINED_FILE) {
                throw e;
            }
            return false;
        }
    }

    private static long getSnapshotId(@Nullable TableEntry entry) {
        return entry == null ? 0 : entry.getSnapshotId();
    }
}
