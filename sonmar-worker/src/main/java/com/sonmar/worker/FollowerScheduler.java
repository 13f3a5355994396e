package com.sonmar.worker;

import com.google.common.collect.Maps;
import com.sonmar.archive.Archive;
import com.sonmar.common.concurrent.Loops;
import com.sonmar.common.concurrent.SingleFlight;
import com.sonmar.log.LogClient;
import com.sonmar.log.TableActivity;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.TableEntry;
import com.sonmar.node.NodeContext;
import com.sonmar.union.LogRange;
import com.sonmar.union.tail.TailStore;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;

/**
 * Runs a {@link TailFollower} for each table and owned shard that has entries beyond the archive, or whose tail a query has
 * used recently, and for each other shard that a segment store reads. Other tables cost no calls to the log.
 */
final class FollowerScheduler implements Runnable {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final CatalogStore catalogStore;
    private final Duration tailRetention;
    private final LogClient log;
    private final Archive archive;
    private final TailStore tails;
    private final Supplier<Set<Integer>> ownedShards;
    private final ToLongBiFunction<Long, Integer> requiredTailStart;
    private final Map<TableShard, Thread> followers = new LinkedHashMap<>();
    private final SingleFlight activityReads = new SingleFlight();
    private volatile TableActivity activity;

    private record TableShard(long tableId, int shard) {}

    FollowerScheduler(
            NodeContext context,
            LogClient log,
            Archive archive,
            TailStore tails,
            Supplier<Set<Integer>> ownedShards,
            ToLongBiFunction<Long, Integer> requiredTailStart) {
        this.requiredTailStart = requiredTailStart;
        this.log = log;
        this.archive = archive;
        this.tails = tails;
        this.ownedShards = ownedShards;
        catalogStore = context.metadata().getCatalogStore();
        tailRetention = context.settings().get(WorkerSettings.TAIL_RETENTION);
        activity = TableActivity.createEmpty(log.getShardCount());
    }

    /** Runs until the thread is interrupted. */
    @Override
    public void run() {
        Loops.repeatUntilInterrupted("The update of the followed tails", INTERVAL, () -> {
            readActivity();
            updateFollowers(findActiveShards());
        });
        updateFollowers(Set.of());
    }

    /** Returns false only if the committed {@code range} has no entry of the table. It creates no tail. */
    boolean mayHaveEntries(long tableId, LogRange range) {
        while (true) {
            TableActivity known = activity;
            boolean mayHaveEntries = known.mayHaveEntries(tableId, range.shard(), range.start());
            if (mayHaveEntries || known.getEndPositions().get(range.shard()) >= range.end()) {
                return mayHaveEntries;
            }
            readActivity();
        }
    }

    private void readActivity() {
        activityReads.runOrAwait(() -> activity = activity.readNewEntries(log));
    }

    private Set<TableShard> findActiveShards() {
        Set<Integer> shards = ownedShards.get();
        Set<TableShard> activeShards = new LinkedHashSet<>();
        for (TableEntry table : catalogStore.getCached().getTables()) {
            long tableId = table.definition().id();
            boolean isQueried = tails.isQueried(tableId);
            int usedShardCount = BucketRouter.getUsedShardCount(table.definition(), log.getShardCount());
            for (int shard = 0; shard < usedShardCount; shard++) {
                if (shards.contains(shard)
                        ? isQueried
                                || activity.mayHaveEntries(
                                        tableId, shard, table.startPositions().get(shard))
                        : isQueried && requiredTailStart.applyAsLong(tableId, shard) != Long.MAX_VALUE) {
                    activeShards.add(new TableShard(tableId, shard));
                }
            }
        }
        return activeShards;
    }

    private void updateFollowers(Set<TableShard> activeShards) {
        Map<TableShard, Thread> ended = Maps.filterEntries(
                followers,
                follower -> !activeShards.contains(follower.getKey())
                        || !follower.getValue().isAlive());
        ended.values().forEach(Thread::interrupt);
        ended.clear();
        for (TableShard active : activeShards) {
            followers.computeIfAbsent(
                    active,
                    _ -> Thread.startVirtualThread(new TailFollower(
                            active.tableId(),
                            active.shard(),
                            catalogStore,
                            archive,
                            tails,
                            tailRetention,
                            () -> requiredTailStart.applyAsLong(active.tableId(), active.shard()))));
        }
    }
}
