package com.sonmar.worker;

import com.google.common.collect.Maps;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.dispatch.ServingGroup;
import com.sonmar.dispatch.WorkerProtocol;
import com.sonmar.dispatch.WorkerProtocol.ViewTransfer;
import com.sonmar.dispatch.WorkerProtocol.WorkingSet;
import com.sonmar.incremental.FragmentCache;
import com.sonmar.incremental.view.ViewRecovery;
import com.sonmar.log.LogClient;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.metadata.Member;
import com.sonmar.node.NodeContext;
import com.sonmar.rpc.RpcMethod;
import com.sonmar.union.ChangeReader;
import com.sonmar.union.tail.TailStore;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the other workers' working sets: it loads the same tails and rows for this worker's shards, and receives its views. If they have none, it restores the saved views. */
record WarmUp(
        NodeContext context,
        LogClient log,
        TailStore tails,
        ChangeReader changes,
        FragmentCache cache,
        ViewRecovery recovery) {
    private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
    private static final Duration DESCRIPTION_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RECENT_START_PERIOD = Duration.ofSeconds(30);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration COMPILATION_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration COMPILATION_CHECK_INTERVAL = Duration.ofSeconds(2);

    /** Fewer views send too few checkpoints to make the JVM compile anything. */
    private static final int MIN_COMPILED_VIEW_COUNT = 200;

    private static final int MAX_CONCURRENT_LOAD_COUNT = 16;

    /** The errors of an outage of the object store, the log or a load. */
    private static final Set<SqlState> TRANSIENT_STATES =
            Set.of(SqlState.IO_ERROR, SqlState.CANNOT_CONNECT_NOW, SqlState.SYSTEM_ERROR);

    /** Returns the input of another worker's warm-up. While this one loads the saved views' rows, it has nothing that the other cannot restore. */
    WorkingSet describeWorkingSet() {
        if (cache.isReloading()) {
            return new WorkingSet(List.of(), List.of(), true);
        }
        return new WorkingSet(
                cache.describeRows(),
                context.metadata().getCatalogStore().getCached().getTables().stream()
                        .map(table -> table.definition().id())
                        .filter(tails::isQueried)
                        .toList(),
                ManagementFactory.getRuntimeMXBean().getUptime() < RECENT_START_PERIOD.toMillis());
    }

    int sendViews(ViewTransfer transfer) {
        if (cache.isReloading()) {
            return 0;
        }
        return cache.sendViews(
                transfer.recipient(),
                placementKey -> ServingGroup.findPlannedViewOwner(placementKey, transfer.plannedMembers())
                        .equals(transfer.recipient()));
    }

    /**
     * Waits through outages. It omits the workers that do not reply, and the tables that cannot be
     * read for another reason.
     *
     * @param isTakeover given the peers that reply, whether this worker would replace a lost one. The rows must then fit in its memory,
     *     or another group serves them faster.
     */
    ShardOwnership.LoadResult loadShards(
            Set<Integer> shards,
            List<Member> plannedMembers,
            List<Member> peers,
            Predicate<Set<Member>> isTakeover,
            boolean isNewProcess) {
        long startNanos = System.nanoTime();

        Map<Member, WorkingSet> workingSets =
                callPeers(peers, WorkerProtocol.GET_WORKING_SET, true, DESCRIPTION_TIMEOUT);
        boolean hasOnlyNewPeers = workingSets.values().stream()
                .allMatch(workingSet -> workingSet.rows().isEmpty() || workingSet.isRecentlyStarted());
        if (hasOnlyNewPeers) {
            cache.restoreViews(
                    recovery,
                    shards,
                    placementKey -> ServingGroup.findPlannedViewOwner(placementKey, plannedMembers)
                            .equals(context.self()));
        }
        cache.skipRestore();
        boolean overflowsToDisk = !isTakeover.test(workingSets.keySet());
        if (!overflowsToDisk && !cache.hasRoomForShards(shards)) {
            LOGGER.warn(
                    "This worker does not take over shards {}: their rows would not fit beside its own",
                    new TreeSet<>(shards));
            return ShardOwnership.LoadResult.REFUSED;
        }
        Set<String> refusedTables = new ConcurrentSkipListSet<>();
        List<Runnable> loads = new ArrayList<>();
        workingSets.values().stream()
                .flatMap(workingSet -> workingSet.tailTableIds().stream())
                .distinct()
                .forEach(tableId -> loads.add(() -> loadTails(tableId, shards)));
        workingSets
                .values()
                .forEach(workingSet -> workingSet
                        .rows()
                        .forEach(rows -> loads.add(() -> {
                            if (!cache.loadRows(rows, shards, overflowsToDisk)) {
                                refusedTables.add(rows.cut().getDefinition().name());
                            }
                        })));
        try (TaskGroup tasks = new TaskGroup(MAX_CONCURRENT_LOAD_COUNT)) {
            loads.forEach(load -> tasks.submit(() -> runLoad(load)));
            tasks.awaitCompletion();
        }
        if (!refusedTables.isEmpty()) {
            LOGGER.warn(
                    "This worker is not warm for shards {}: the rows of tables {} do not fit",
                    new TreeSet<>(shards),
                    refusedTables);
            return ShardOwnership.LoadResult.REFUSED;
        }
        if (workingSets.values().stream()
                .anyMatch(workingSet -> !workingSet.rows().isEmpty())) {
            // The next worker of a rolling restart copies from this one.
            cache.awaitReload();
        }
        // The views come last, so that their first steps are short.
        int viewCount = callPeers(
                        List.copyOf(workingSets.keySet()),
                        WorkerProtocol.SEND_VIEWS,
                        new ViewTransfer(context.self(), plannedMembers),
                        TRANSFER_TIMEOUT)
                .values()
                .stream()
                .mapToInt(Integer::intValue)
                .sum();
        // Peers that are still compiling too would only have to serve this worker's views as well.
        boolean needsRamp = isNewProcess && viewCount >= MIN_COMPILED_VIEW_COUNT && !hasOnlyNewPeers;
        if (needsRamp) {
            cache.runWithStandbySteps(WarmUp::awaitIdleCompiler);
        }
        LOGGER.info(
                "This worker is warm for shards {} after {} ms, with {} checkpoints from {} workers",
                new TreeSet<>(shards),
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                viewCount,
                workingSets.size());
        return needsRamp ? ShardOwnership.LoadResult.LOADED_WITH_RAMP : ShardOwnership.LoadResult.LOADED;
    }

    /** Returns once the JIT compiler has been busy for less than half of an interval, or at the timeout. */
    private static void awaitIdleCompiler() {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        long deadlineNanos = System.nanoTime() + COMPILATION_TIMEOUT.toNanos();
        while (compiler != null && System.nanoTime() - deadlineNanos < 0) {
            long startMillis = compiler.getTotalCompilationTime();
            Futures.sleep(COMPILATION_CHECK_INTERVAL);
            if (compiler.getTotalCompilationTime() - startMillis < COMPILATION_CHECK_INTERVAL.toMillis() / 2) {
                return;
            }
        }
    }

    private void loadTails(long tableId, Set<Integer> shards) {
        context.metadata().getCatalogStore().getCached().findTable(tableId).ifPresent(table -> {
            int usedShardCount = BucketRouter.getUsedShardCount(table.definition(), log.getShardCount());
            changes.preloadTails(
                    table,
                    shards.stream().filter(shard -> shard < usedShardCount).toList(),
                    Futures.getResult(log.runCutRound()).positions());
        });
    }

    private static void runLoad(Runnable load) {
        while (true) {
            try {
                load.run();
                return;
            } catch (SonmarException e) {
                Futures.checkInterrupted();
                if (!TRANSIENT_STATES.contains(e.getState())) {
                    LOGGER.warn("The warm-up omits a table: {}", e.getMessage());
                    return;
                }
                Futures.sleep(RETRY_DELAY);
            }
        }
    }

    /** Returns the reply of each peer that has sent one within {@code timeout}. */
    private <Q, R> Map<Member, R> callPeers(List<Member> peers, RpcMethod<Q, R> method, Q request, Duration timeout) {
        Map<Member, CompletableFuture<Optional<R>>> calls = Maps.toMap(
                peers,
                peer -> context.rpcClient()
                        .call(peer.rpcAddress(), method, request, timeout)
                        .thenApply(Optional::of)
                        .exceptionally(failure -> {
                            LOGGER.info("The warm-up omits worker {}: {}", peer.name(), failure.getMessage());
                            return Optional.empty();
                        }));
        Map<Member, R> replies = new LinkedHashMap<>();
        calls.forEach((peer, call) -> Futures.getResult(call).ifPresent(reply -> replies.put(peer, reply)));
        return replies;
    }
}
