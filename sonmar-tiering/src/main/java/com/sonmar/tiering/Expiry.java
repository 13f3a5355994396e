package com.sonmar.tiering;

import com.sonmar.archive.maintenance.TaskNames;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.metadata.TableHistory;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Deletes the log entries and dropped tables that no catalog version at or above the horizon and no saved cut needs.
 * Each step is idempotent and safe on any number of nodes at once.
 */
final class Expiry {

    private final TieringContext context;

    Expiry(TieringContext context) {
        this.context = context;
    }

    /** Advances the horizon, backs up the catalog, and trims the log and deletes the dropped tables behind the horizon. */
    void expireSharedState() {
        context.storeVerifier().verifyStore();
        long horizon = context.advanceHorizon();
        List<TableHistory> histories = context.backups().readBackedUpHistory(context.metadata());
        // The backup precedes the steps that one shard or table can fail.
        context.backUpLatestCatalog();
        trimLog(new LogRetention(horizon, histories, context.archive()));
        for (TableHistory history : histories) {
            if (history.retained().isEmpty() && !history.expired().isEmpty() && !hasWriter(history.tableId())) {
                context.createCollector(history.tableId(), Optional::empty).sweepObjects();
            }
        }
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
