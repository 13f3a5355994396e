package com.sonmar.dispatch;

import com.sonmar.archive.maintenance.MaintenanceRequest;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.schema.SummaryDefinition;
import com.sonmar.dispatch.WorkerClient.Attempt;
import com.sonmar.execution.fragment.FragmentRunner;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CachePeers;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.SplitScan;
import com.sonmar.metadata.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Connects a worker's cache to those of the other serving workers. Thread-safe. */
public final class WorkerPeers implements CachePeers {
    private static final int MAX_DELTA_ATTEMPTS = 40;
    private static final Duration DELTA_RETRY_DELAY = Duration.ofMillis(200);

    /** A preload is for rows that are needed up to 30 s later. */
    private static final Duration MAX_PRELOAD_DELAY = Duration.ofMillis(500);

    private final WorkerClient workers;
    private final WorkerDirectory directory;
    private final PeerLoads loads = new PeerLoads(System::nanoTime);
    private final HedgeBudget hedgeBudget = new HedgeBudget(System::nanoTime);
    private final CacheCaller caller;
    private final PreloadBatcher preloads;
    private final Consumer<MaintenanceRequest> hintSender;

    public WorkerPeers(
            WorkerClient workers,
            Member self,
            MemoryPool memory,
            BiFunction<CacheRequest, MemoryBudget, CacheResult> localCache,
            Consumer<MaintenanceRequest> hintSender) {
        this.hintSender = hintSender;
        this.workers = workers;
        caller = new CacheCaller(workers, self, memory, localCache);
        directory = workers.getDirectory();
        preloads = new PreloadBatcher(
                workers::sendPreloads,
                CompletableFuture.delayedExecutor(
                        MAX_PRELOAD_DELAY.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread));
    }

    /** A request that waits for rows misses them only while shards change owners, and is then divided again. */
    @Override
    public CacheResult computeDelta(CacheRequest.Delta request, MemoryBudget resultMemory) {
        for (int attempt = 1; ; attempt++) {
            CacheResult result = callShardOwners(request, resultMemory);
            if (result.getOutcome() != CacheOutcome.COLD
                    || !request.policy().waitsForRows()
                    || attempt == MAX_DELTA_ATTEMPTS) {
                return result;
            }
            Futures.sleep(DELTA_RETRY_DELAY);
        }
    }

    private CacheResult callShardOwners(CacheRequest.Delta request, MemoryBudget resultMemory) {
        ServingGroup group = directory.getAssignment().findGroup(caller.self());
        // The standby steps of a worker that warms up alone read its own rows.
        if (group.getMembers().size() == 1
                && caller.isSelf(group.getShardOwner(0))
                && (group.isWarm() || !group.hasViews(caller.self()))) {
            return caller.localCache().apply(request, resultMemory);
        }
        try (DeltaFanOut fanOut = new DeltaFanOut(caller, loads, hedgeBudget, group, resultMemory, System::nanoTime)) {
            return fanOut.computeDelta(request);
        }
    }

    /** Returns the result of this worker's own part. No substitute gets the part of a lost worker. */
    @Override
    public CacheResult schedulePreload(CacheRequest.Delta request, MemoryBudget resultMemory) {
        ServingGroup group = directory.getAssignment().findGroup(caller.self());
        if (!group.canReadShards(directory::isAvailable)) {
            return CacheResult.of(CacheOutcome.COLD);
        }
        CacheResult result = CacheResult.of(CacheOutcome.REFRESHED);
        for (Map.Entry<Member, List<Integer>> part : request.shards().stream()
                .collect(Collectors.groupingBy(shard -> group.findShardOwner(shard, directory::isAvailable)))
                .entrySet()) {
            CacheRequest.Delta preload = request.withShards(part.getValue());
            if (caller.isSelf(part.getKey())) {
                result = caller.localCache().apply(preload, resultMemory);
            } else {
                preloads.addPreload(part.getKey(), preload);
            }
        }
        return result;
    }

    /** One worker has all cubes of a table, so that they share their scans. */
    @Override
    public CacheResult readCube(CacheRequest.CubeRead request, MemoryBudget resultMemory) {
        return workers.runParts(
                        List.of(request),
                        (assignment, requests) -> Map.of(
                                assignment.findCubeOwner(
                                        request.cut().getDefinition().id(), directory::isAlive),
                                requests),
                        (worker, _, _, attempt) -> caller.callWorker(worker, request, attempt, resultMemory))
                .getFirst();
    }

    @Override
    public CacheResult runScan(SplitScan scan, MemoryBudget resultMemory) {
        try (MemoryBudget budget = caller.memory().createRefreshBudget()) {
            FragmentRunner.TracedOutput output = workers.scan(
                    scan.table(), scan.fragment(), scan.splits(), WorkerProtocol.ScanPurpose.CACHE_FILL, budget);
            List<Batch> batches = new ArrayList<>();
            MemoryBudget.Reservation reservation = resultMemory.createReservation();
            output.batches().forEach(batch -> {
                reservation.grow(batch.getSizeInBytes());
                batches.add(batch);
            });
            return CacheResult.of(CacheOutcome.FROM_SUMMARY, output.readCounts().archiveRowCount(), batches);
        }
    }

    @Override
    public void reportDamagedSummary(long tableId, SummaryDefinition definition) {
        hintSender.accept(new MaintenanceRequest.DropSummary(tableId, definition));
    }

    @Override
    public List<Member> listStandbys(int placementKey) {
        WorkerAssignment assignment = directory.getAssignment();
        ServingGroup own = assignment.findGroup(caller.self());
        return assignment.getGroups().stream()
                .filter(group -> group != own)
                .map(group -> group.findViewOwner(placementKey, _ -> true))
                .toList();
    }

    @Override
    public void sendCheckpoint(Member standby, CacheRequest.Checkpoint checkpoint) {
        try (MemoryBudget resultMemory = caller.memory().createRefreshBudget()) {
            caller.callWorker(standby, checkpoint, Attempt.FIRST, resultMemory);
        }
    }
}
