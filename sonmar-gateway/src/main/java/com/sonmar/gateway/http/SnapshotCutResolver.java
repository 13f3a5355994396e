package com.sonmar.gateway.http;

import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.LogCoverage;
import com.sonmar.archive.erasure.ArchiveEraser;
import com.sonmar.common.error.SqlState;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.log.LogReader;
import com.sonmar.log.TableLogReader;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TaskLease;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Finds a fresh cut at which a table's snapshot alone has rows that the table had at some cut. A reload, an import, an erasure and
 * retention change the archive at once, so the rows that the log has up to their commit are tiered first.
 */
record SnapshotCutResolver(CutResolver cutResolver, LogReader log, ArchiveEraser eraser, Duration leaseTimeout) {
    /** The rounds that run beside erasures. For as many more, the table's erasures wait. */
    private static final int ROUND_COUNT = 3;

    /** What has changed a table's archive apart from its log. */
    private record Content(long tableId, long truncateVersion, long contentId) {}

    /** Returns a cut that the caller closes. {@code getTable} selects the table in each catalog, and may throw. */
    PinnedCut resolveCut(Function<Catalog, TableEntry> getTable) {
        return tryResolveCut(getTable).orElseGet(() -> {
            TableEntry table = getTable.apply(cutResolver.getCatalog());
            try (TaskLease _ = eraser.acquireLease(table.definition(), leaseTimeout)) {
                return tryResolveCut(getTable)
                        .orElseThrow(() -> SqlState.SERIALIZATION_FAILURE.toException(
                                "table \"%s\" was reloaded or changed by an import during each of %d tiering rounds",
                                table.definition().name(), 2 * ROUND_COUNT));
            }
        });
    }

    private Optional<PinnedCut> tryResolveCut(Function<Catalog, TableEntry> getTable) {
        Content tieredContent = null;
        for (int roundCount = 0; ; roundCount++) {
            PinnedCut cut = cutResolver.resolveFreshCut();
            boolean isReturned = false;
            try {
                TableEntry table = getTable.apply(cut.getCatalog());
                ArchiveSnapshot snapshot = eraser.archive().loadSnapshot(table);
                Content content = new Content(
                        table.definition().id(),
                        table.definition().truncateVersion(),
                        snapshot.getContentVersion().id());
                List<Long> positions = cut.getCut().positions();
                if (content.equals(tieredContent) || !needsRound(table, snapshot, positions)) {
                    isReturned = true;
                    return Optional.of(cut);
                }
                if (roundCount == ROUND_COUNT) {
                    return Optional.empty();
                }
                eraser.maintenance().tier(table.definition().id(), positions);
                tieredContent = content;
            } finally {
                if (!isReturned) {
                    cut.close();
                }
            }
            cutResolver.publish(eraser.metadata().getCatalogStore().readLatest().getVersion());
        }
    }

    /** The first rows may belong to the transaction that has created, truncated or renamed the table, which was then never empty. */
    private boolean needsRound(TableEntry table, ArchiveSnapshot snapshot, List<Long> positions) {
        LogCoverage coverage = eraser.archive().loadCoverage(table);
        return (snapshot.mayBeAheadOfLog() || !coverage.hasRows())
                && TableLogReader.hasRowChanges(log, table.definition(), coverage.positions(), positions);
    }
}
