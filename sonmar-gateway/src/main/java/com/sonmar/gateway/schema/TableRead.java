package com.sonmar.gateway.schema;

import com.sonmar.coordinator.PinnedCut;
import com.sonmar.metadata.TableEntry;
import com.sonmar.union.Cut;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A committed table at the cut of a statement.
 *
 * @param logVersion see {@link com.sonmar.log.TableVersions}; null unless the cut was fresh
 */
record TableRead(Cut cut, TableEntry entry, @Nullable Long logVersion) {
    static Optional<TableRead> findTable(PinnedCut cut, long tableId) {
        Long logVersion = cut.findTableVersion(tableId)
                .map(version -> version.logVersion())
                .orElse(null);
        return cut.getCatalog().findTable(tableId).map(entry -> new TableRead(cut.getCut(), entry, logVersion));
    }

    long getTableId() {
        return entry.definition().id();
    }
}
