package com.sonmar.incremental.request;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import java.util.List;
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

    /**
     * Returns files with the rows that {@code earlier} has and {@code later} lacks, if only erasures that have copied their rows
     * distinguish the two contents. At any positions, the rows of {@code later} are then those of {@code earlier} minus these; a row that
     * is logged beyond the positions counts negatively until a step adds it. The files may have expired.
     */
    public Optional<List<ArchiveFile>> findErasedRows(TableCut earlier, TableCut later) {
        return later.getDefinition().isKeyed()
                        || earlier.content().id() == later.content().id()
                ? Optional.empty()
                : archive.loadErasures(later.entry())
                        .findRowFiles(earlier.content().id(), later.content().id());
    }

    public Positions loadCoverage(TableEntry entry) {
        return Positions.of(archive.loadCoverage(entry).positions());
    }
}
