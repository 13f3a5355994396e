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
 * Trims the log and deletes dropped tables, each time after a backup. Every trimmed position is thus offloaded or unneeded. Each step
 * is idempotent and safe on any number of nodes at once.
 */
record Expiry(TieringContext context) {
    /** Advances the horizon, backs up the cluster, and deletes what no catalog version from the horizon on and no saved cut needs. */
    void expireSharedState() {
        context.storeVerifier().verifyStore();
        context.advanceHorizon();
        LogRetention retention = context.backups().writeBackup(false);
        List<Integer> shards =
                IntStream.range(0, context.log().getShardCount()).boxed().toList();
        List<Long> trimPositions = TaskGroup.mapConcurrently(
                shards, shards.size(), shard -> Futures.getResult(context.log().readTrimPosition(shard)));
        List<Long> neededPositions = retention.findFirstNeededCut(trimPositions);
        if (!neededPositions.equals(trimPositions)) {
            Futures.getResult(context.log().trim(neededPositions));
        }
        try (TaskGroup deletions = new TaskGroup(LogOffloader.SHARD_PARALLELISM)) {
            shards.forEach(
                    shard -> deletions.submit(() -> context.offloadStore().deleteSegments(shard, retention)));
            deletions.awaitCompletion();
        }
        context.offloadStore().getCuts().deleteCutsBefore(retention.firstPositions());
        for (TableHistory history : context.backups().readBackedUpHistory()) {
            if (history.retained().isEmpty() && !history.expired().isEmpty() && !hasWriter(history.tableId())) {
                context.createCollector(history.tableId(), Optional::empty).sweepObjects();
            }
        }
    }

    /** Trims the log to an earlier cut, so that neither a stalled table nor {@code cut.retention} fills the log nodes' disks. */
    void trimOffloadedLog(List<Long> cutPositions) {
        context.backups().writeBackup(true);
        context.storeVerifier().verifyStore();
        Futures.getResult(context.log().trim(cutPositions));
    }

    private boolean hasWriter(long tableId) {
        return Stream.of(TaskNames.getTieringTask(tableId), TaskNames.getImportTask(tableId))
                .anyMatch(taskName ->
                        context.metadata().getTaskLeases().findHolder(taskName).isPresent());
    }
}
