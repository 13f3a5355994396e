package com.sonmar.tiering;

import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.maintenance.TaskNames;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.TableHistory;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Deletes what no catalog version at or above the horizon and no saved cut needs: log entries, replaced files, dropped tables and the
 * uncommitted files of ended leases. Each step is idempotent and safe on any number of nodes at once.
 */
final class Expiry {
    private static final int DELETE_PARALLELISM = 32;

    private final TieringContext context;
    private final CatalogStore catalogStore;

    Expiry(TieringContext context) {
        this.context = context;
        catalogStore = context.metadata().getCatalogStore();
    }

    /** Advances the horizon, trims the log and deletes the dropped tables behind it, and backs up the catalog. */
    void expireSharedState() {
        long horizon = context.metadata().getPinRegistry().advanceHorizon();
        List<TableHistory> histories = context.readBackedUpHistory();
        trimLog(new LogRetention(horizon, histories, context.archive()));
        for (TableHistory history : histories) {
            if (history.retained().isEmpty() && !history.expired().isEmpty() && !hasWriter(history.tableId())) {
                deleteUnreferencedObjects(history.tableId(), Optional::empty);
            }
        }
        context.backUpLatestCatalog();
    }

    /**
     * Deletes a table's objects that no retained catalog version refers to and no lease can still commit.
     *
     * <p>The order makes this safe. A listed object's writer has finished, or its lease is held or has ended, before
     * the history is read; so if the object is ever committed, either the history has it or it is skipped.
     *
     * @param awaitIdleLease waits until the caller's writes so far are decided, and returns the ID of their lease
     */
    void deleteUnreferencedObjects(long tableId, Supplier<Optional<String>> awaitIdleLease) {
        String tableLocation = context.getTableLocation(tableId);
        ObjectStore store = context.archive().getStore();
        List<String> locations = store.list(tableLocation + "/");
        Optional<String> idleLeaseId = awaitIdleLease.get();
        Set<String> activeLeaseIds =
                new HashSet<>(context.metadata().getTaskLeases().readLeaseIds());
        idleLeaseId.ifPresent(activeLeaseIds::remove);
        Optional<TableHistory> history = context.readBackedUpHistory().stream()
                .filter(table -> table.tableId() == tableId)
                .findFirst();
        if (history.isEmpty()) {
            return;
        }
        Set<String> referencedLocations =
                context.archive().findReferencedLocations(history.get().retained());
        history.get()
                .saved()
                .forEach(saved ->
                        referencedLocations.addAll(context.archive().findReferencedLocations(List.of(saved.entry()))));
        List<String> garbage = locations.stream()
                .filter(location -> !referencedLocations.contains(location)
                        && !activeLeaseIds.contains(ObjectLocations.parseLeaseId(tableLocation, location)))
                .toList();
        try (TaskGroup deletions = new TaskGroup(DELETE_PARALLELISM)) {
            garbage.forEach(location -> deletions.submit(() -> store.delete(location)));
            deletions.awaitCompletion();
        }
        catalogStore.removeExpired(history.get());
    }

    /** Returns whether a catalog entry of the table has fallen behind the horizon since its last deletion pass. */
    boolean hasExpiredEntries(long tableId) {
        return catalogStore.readHistory().stream()
                .anyMatch(history ->
                        history.tableId() == tableId && !history.expired().isEmpty());
    }

    private boolean hasWriter(long tableId) {
        return Stream.of(TaskNames.getTieringTask(tableId), TaskNames.getImportTask(tableId))
                .anyMatch(taskName ->
                        context.metadata().getTaskLeases().findHolder(taskName).isPresent());
    }

    private void trimLog(LogRetention retention) {
        try (TaskGroup shards = new TaskGroup(LogOffloader.SHARD_PARALLELISM)) {
            IntStream.range(0, context.log().getShardCount())
                    .forEach(shard -> shards.submit(() -> {
                        long trimPosition = Futures.getResult(context.log().readTrimPosition(shard));
                        long position = retention.findFirstNeededPosition(shard, trimPosition);
                        if (position > trimPosition) {
                            Futures.getResult(context.log().trim(shard, position));
                        }
                        context.offloadStore().deleteSegments(shard, retention);
                    }));
            shards.awaitCompletion();
        }
    }
}
