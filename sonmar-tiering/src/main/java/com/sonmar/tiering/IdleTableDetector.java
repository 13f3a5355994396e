package com.sonmar.tiering;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.log.LogClient;
import com.sonmar.log.TableActivity;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.TableEntry;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** Finds the unpaused tables that have no entries beyond their archive, with no remote call for each. Thread-safe. */
final class IdleTableDetector {
    private final LogClient log;
    private final Archive archive;
    private final RecentValue<Observation> observations;

    /** {@code activity} has every write that was acknowledged before {@code time}. */
    private record Observation(Instant time, TableActivity activity) {}

    IdleTableDetector(LogClient log, Archive archive) {
        this.log = log;
        this.archive = archive;
        observations = new RecentValue<>(
                new Observation(Instant.EPOCH, TableActivity.createEmpty(log.getShardCount())),
                previous -> new Observation(Instant.now(), previous.activity().readNewEntries(log)));
    }

    /** Returns a time, at most {@code maxAge} ago, at which the archive had all writes of {@code table}; nothing if it may lack one. */
    Optional<Instant> findIdleTime(TableEntry table, Duration maxAge) {
        Observation observation = observations.getValue(maxAge);
        return isIdle(table, observation.activity()) ? Optional.of(observation.time()) : Optional.empty();
    }

    /** Advances the coverage of all idle tables with at most one catalog version, so that the log can be trimmed. */
    void advanceIdleTables(CatalogStore catalogStore) {
        Catalog catalog = catalogStore.readLatest();
        // The observation reaches this cut in every shard, but its own ends are not a cut.
        List<Long> ends = Futures.getResult(log.runCutRound()).positions();
        Observation observation = observations.getValue(Duration.ZERO);
        List<TableEntry> idleTables = catalog.getTables().stream()
                .filter(table -> isIdle(table, observation.activity()))
                .toList();
        if (idleTables.stream().anyMatch(table -> !table.startPositions().equals(ends))) {
            catalogStore.advanceIdleTables(idleTables, ends, observation.time());
        }
    }

    /** A damaged offsets file must not stop the other tables from advancing. */
    private boolean isIdle(TableEntry table, TableActivity activity) {
        if (table.tieringPaused()) {
            return false;
        }
        long tableId = table.definition().id();
        try {
            return !activity.mayHaveEntries(tableId, table.startPositions())
                    || !activity.mayHaveEntries(
                            tableId, archive.loadCoverage(table).positions());
        } catch (SonmarException e) {
            if (!ObjectStore.isDamage(e)) {
                throw e;
            }
            return false;
        }
    }
}
