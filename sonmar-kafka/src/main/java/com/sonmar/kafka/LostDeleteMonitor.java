package com.sonmar.kafka;

import com.google.common.collect.Sets;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.kafka.client.SourceOptions;
import com.sonmar.kafka.client.SourceStoppedException;
import com.sonmar.kafka.debezium.apply.GenerationScanner;
import com.sonmar.kafka.debezium.apply.GenerationScanner.StoredRow;
import com.sonmar.kafka.debezium.check.NewRowCheck;
import com.sonmar.kafka.debezium.check.SourceKeyProbe;
import com.sonmar.kafka.debezium.check.TableIdentity;
import com.sonmar.kafka.debezium.check.UpstreamCheck;
import com.sonmar.metadata.Catalog;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a checked Debezium source whose table keeps rows that were deleted without an event, as before a snapshot of an empty table.
 * Such rows are the least recently written ones of their buckets, so those are looked up in the source table, as are those that the
 * {@link NewRowCheck} of a partitioned table finds. A delete is lost if the key is absent at an LSN, the connector has confirmed that LSN, the topic is then consumed, and the row is still unchanged.
 */
final class LostDeleteMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(LostDeleteMonitor.class);
    private static final Duration INTERVAL = Duration.ofMinutes(1);

    /** While a key is absent, or only the consumption of the topic is pending. */
    private static final Duration SUSPECT_INTERVAL = Duration.ofSeconds(5);

    /** Twice the default interval in which Kafka Connect confirms an LSN. */
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofMinutes(2);

    /** The time until the next round is at least this multiple of a round's duration, because a round may scan the table. */
    private static final int PAUSE_FACTOR = 20;

    private final TaskId task;
    private final TaskServices services;
    private final SourceOptions options;
    private final GenerationScanner scanner;
    private volatile boolean isRunning;
    private volatile long dueNanos = System.nanoTime();
    private volatile @Nullable String stopReason;
    private volatile @Nullable String error;

    // Only the thread of the current round uses the remaining fields.
    private final NewRowCheck newRows;
    private Set<StoredRow> candidateRows = Set.of();
    private @Nullable Map<Integer, Long> scannedOffsets;
    private @Nullable Observation observation;

    private int runHash;

    /** Whether {@link #candidateRows} were shown, within the connector's run {@link #runHash}, to be neither stale nor about to change. */
    private boolean isVerified;

    /** @param endOffsets the topic's ends after the connector had confirmed {@code lsn}; null until then */
    private record Observation(
            Set<StoredRow> rows,
            Set<StoredRow> absentRows,
            String lsn,
            long timeNanos,
            @Nullable Map<Integer, Long> endOffsets) {}

    LostDeleteMonitor(TaskId task, TaskServices services, SourceOptions options) {
        this.task = task;
        this.services = services;
        this.options = options;
        scanner = new GenerationScanner(
                services.cuts(), services.queries(), task.source().tableId());
        newRows = new NewRowCheck(scanner);
    }

    /** Throws if a delete is lost, and starts the next round if it is due. {@code committed} is a progress whose rows the table has. */
    void pollCheck(TaskProgress committed, Supplier<Map<Integer, Long>> readEndOffsets) {
        if (stopReason instanceof String reason) {
            throw SourceStoppedException.requireReload("%s", reason);
        }
        if (!isRunning
                && System.nanoTime() - dueNanos >= 0
                && options.isChecked()
                && (options.stopsAtRejectedEvents() || committed.rejectedCount() == 0)
                && !options.keepsRowsAfterSnapshot()
                && committed.snapshots().generation() == null
                && committed.recordCount() > 0) {
            isRunning = true;
            Thread.ofPlatform().name("kafka-probe").daemon().start(() -> runRound(committed, readEndOffsets));
        }
    }

    /** Returns why the table cannot be shown to be right, although the source may continue. */
    @Nullable
    String getError() {
        return error;
    }

    private void runRound(TaskProgress progress, Supplier<Map<Integer, Long>> readEndOffsets) {
        long startNanos = System.nanoTime();
        Duration interval = INTERVAL;
        try {
            Catalog catalog = services.readFreshCatalog();
            long tableId = task.source().tableId();
            if (catalog.getKafkaSources().stream()
                            .filter(source -> source.tableId() == tableId)
                            .count()
                    == 1) {
                TableDefinition table = catalog.getTable(tableId).definition();
                new UpstreamCheck(options, services.secrets())
                        .runWithProbe(probe -> compareRows(probe, table, progress, readEndOffsets));
                if (observation != null
                        && (observation.endOffsets() != null
                                || !observation.absentRows().isEmpty())) {
                    interval = SUSPECT_INTERVAL;
                }
            }
        } catch (SonmarException e) {
            LOGGER.warn("Cannot look up keys in the source table of {}: {}", options, e.getMessage());
            if (e.getState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
                error = e.getMessage();
            }
        } finally {
            long nowNanos = System.nanoTime();
            dueNanos = nowNanos + Math.max(interval.toNanos(), PAUSE_FACTOR * (nowNanos - startNanos));
            isRunning = false;
        }
    }

    private void compareRows(
            SourceKeyProbe probe,
            TableDefinition table,
            TaskProgress progress,
            Supplier<Map<Integer, Long>> readEndOffsets)
            throws SQLException {
        if (progress.snapshots().runHash() != runHash) {
            runHash = progress.snapshots().runHash();
            isVerified = false;
            // An absent key stays a proof, but a present one may have been loaded again since.
            if (observation != null && observation.absentRows().isEmpty()) {
                observation = null;
            }
        }
        Observation previous = observation;
        Set<StoredRow> absentRows = probe.findAbsentRows(table, candidateRows);
        TableIdentity partitioned =
                progress.sourceTable() instanceof TableIdentity identity && identity.hasPartitioning()
                        ? identity
                        : null;
        boolean hasNewRows = !progress.offsets().equals(scannedOffsets);
        boolean hasUnverifiedRows = partitioned != null && (hasNewRows || !newRows.isComplete());
        if (absentRows.isEmpty() && !candidateRows.isEmpty() && isVerified && !hasUnverifiedRows) {
            error = null;
            return;
        }
        isVerified = false;
        boolean isConsumed =
                previous != null && previous.endOffsets() != null && progress.coversOffsets(previous.endOffsets());
        if (isConsumed || hasNewRows || hasUnverifiedRows) {
            candidateRows = Sets.union(
                    scanner.readOldestRows(),
                    partitioned == null ? Set.of() : newRows.findAbsentRows(probe, table, partitioned));
            scannedOffsets = progress.offsets();
            absentRows = probe.findAbsentRows(table, candidateRows);
        }
        boolean staysAbsent = previous != null && !Collections.disjoint(absentRows, previous.absentRows());
        boolean isUnchanged =
                previous != null && candidateRows.equals(previous.rows()) && absentRows.equals(previous.absentRows());
        if (isConsumed && staysAbsent) {
            stopReason = "the table has rows that were deleted in the source table without an event";
        } else if (isConsumed && isUnchanged) {
            isVerified = true;
            observation = null;
        } else {
            Observation next = previous != null && (staysAbsent || isUnchanged)
                    ? previous
                    : new Observation(candidateRows, absentRows, probe.readCurrentLsn(), System.nanoTime(), null);
            observation = next.endOffsets() == null && probe.isConfirmed(next.lsn())
                    ? new Observation(
                            next.rows(), next.absentRows(), next.lsn(), next.timeNanos(), readEndOffsets.get())
                    : next;
        }
        error = staysAbsent
                        && observation instanceof Observation pending
                        && pending.endOffsets() == null
                        && System.nanoTime() - pending.timeNanos() > CONFIRMATION_TIMEOUT.toNanos()
                ? "the table has rows that the source table lacks at LSN %s, which the connector has not confirmed: it is behind, or has lost their deletes"
                        .formatted(pending.lsn())
                : null;
    }
}
