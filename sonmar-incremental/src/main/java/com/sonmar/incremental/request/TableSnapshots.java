package com.sonmar.incremental.request;

import com.sonmar.archive.Archive;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import java.util.Optional;
import java.util.function.Supplier;

/** Finds newer snapshots of a table's content, for work that outlasts the query that pinned an older one. */
public record TableSnapshots(Archive archive, Supplier<Catalog> cachedCatalog) {
    /**
     * Returns {@code cut} with the newest known snapshot, and with positions that do not precede it. Returns nothing if
     * the table has been dropped, or its key has changed.
     */
    public Optional<TableCut> findNewest(TableCut cut) {
        return findNewestContent(cut).filter(newest -> newest.createKey().equals(cut.createKey()));
    }

    /** Like {@link #findNewest}, also across imports, removals of expired rows and changes of the columns. */
    public Optional<TableCut> findNewestContent(TableCut cut) {
        Catalog catalog = cachedCatalog.get();
        if (catalog.getVersion() <= cut.catalogVersion()) {
            return Optional.of(cut);
        }
        return catalog.findTable(cut.getDefinition().id())
                .map(entry -> TableCut.create(
                        archive, entry, catalog.getVersion(), cut.positions().max(loadCoverage(entry))))
                .filter(cut::precedesCut);
    }

    public Positions loadCoverage(TableEntry entry) {
        return Positions.of(archive.loadCoverage(entry).positions());
    }
}
