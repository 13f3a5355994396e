package com.sonmar.dispatch;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.metrics.RefreshStage;
import com.sonmar.dispatch.WorkerClient.Attempt;
import com.sonmar.execution.fragment.FragmentRunner;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CachePeers;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.SplitScan;
import com.sonmar.metadata.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/** Connects a worker's cache to those of the other serving workers. Thread-safe. */
public final class WorkerPeers implements CachePeers {
    private static final int MAX_DELTA_ATTEMPTS = 40;
    private static final Duration DELTA_RETRY_DELAY = Duration.ofMillis(200);

    private final WorkerClient workers;
    private final WorkerDirectory directory;
    private final PeerLoads loads = new PeerLoads(System::nanoTime);
    private final Member self;
    private final MemoryPool memory;
    private final BiFunction<CacheRequest, MemoryBudget, CacheResult> localCache;

    public WorkerPeers(
            WorkerClient workers,
            Member self,
            MemoryPool memory,
            BiFunction<CacheRequest, MemoryBudget, CacheResult> localCache) {
        this.workers = workers;
        this.self = self;
        this.memory = memory;
        this.localCache = localCache;
        directory = workers.getDirectory();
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

    /** A substitute has to load a lost worker's rows, so only a request that waits for rows goes to one. */
    private CacheResult callShardOwners(CacheRequest.Delta request, MemoryBudget resultMemory) {
        ServingGroup group = directory.getAssignment().findGroup(self);
        if (group.getMembers().size() == 1 && isSelf(group.getShardOwner(0))) {
            return localCache.apply(request, resultMemory);
        }
        return CacheResult.addDeltas(workers.runParts(
                request.shards(),
                (_, shards) -> shards.stream()
                        .collect(Collectors.groupingBy(shard -> group.findShardOwner(shard, directory::isAlive))),
                (worker, shards, _, attempt) ->
                        request.policy().waitsForRows() || group.isComplete(directory::isAvailable)
                                ? callShardOwner(worker, request.withShards(shards), attempt, resultMemory)
                                : CacheResult.of(CacheOutcome.COLD)));
    }

    /**
     * A refresh waits for its slowest shard owner, so the owner's replica in another group answers if that is less loaded. A request
     * whose purpose is to load rows stays in this group.
     */
    private CacheResult callShardOwner(
            Member owner, CacheRequest.Delta request, Attempt attempt, MemoryBudget resultMemory) {
        if (request.policy().waitsForRows() || request.medium() != Medium.MEMORY) {
            return callWorker(owner, request, attempt, resultMemory);
        }
        Member chosen = isPreload(request) ? owner : loads.chooseWorker(owner, listReplicas(owner));
        if (!chosen.equals(owner)) {
            try {
                CacheResult result = loads.recordCall(chosen, () -> callWorker(chosen, request, attempt, resultMemory));
                if (result.hasOutput()) {
                    return result;
                }
            } catch (SonmarException e) {
                workers.prepareRetry(chosen, attempt, e);
            }
        }
        return loads.recordCall(owner, () -> callWorker(owner, request, attempt, resultMemory));
    }

    private static boolean isPreload(CacheRequest.Delta request) {
        return request.addedTimes().isEmpty()
                && request.removal() == null
                && request.windows().stream()
                        .allMatch(window ->
                                window.positions().equals(request.cut().positions()));
    }

    private List<Member> listReplicas(Member owner) {
        return directory.getAssignment().getReplicas(owner).stream()
                .filter(directory::isAvailable)
                .toList();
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
                        (worker, _, _, attempt) -> callWorker(worker, request, attempt, resultMemory))
                .getFirst();
    }

    @Override
    public CacheResult runScan(SplitScan scan, MemoryBudget resultMemory) {
        try (MemoryBudget budget = memory.createRefreshBudget()) {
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
    public List<Member> listStandbys(int placementKey) {
        WorkerAssignment assignment = directory.getAssignment();
        ServingGroup own = assignment.findGroup(self);
        return assignment.getGroups().stream()
                .filter(group -> group != own)
                .map(group -> group.findViewOwner(placementKey, _ -> true))
                .toList();
    }

    @Override
    public void sendCheckpoint(Member standby, CacheRequest.Checkpoint checkpoint) {
        try (MemoryBudget resultMemory = memory.createRefreshBudget()) {
            callWorker(standby, checkpoint, Attempt.FIRST, resultMemory);
        }
    }

    private CacheResult callWorker(Member worker, CacheRequest request, Attempt attempt, MemoryBudget resultMemory) {
        if (isSelf(worker)) {
            return localCache.apply(request, resultMemory);
        }
        try (MemoryBudget budget = memory.createRefreshBudget()) {
            long startNanos = System.nanoTime();
            CacheResult result =
                    workers.startCacheCall(worker, request, attempt).awaitResult(budget);
            if (request instanceof CacheRequest.Delta) {
                RefreshStage.PEER_CALL.recordSince(startNanos);
            }
            return result.reserveBatches(resultMemory);
        }
    }

    private boolean isSelf(Member worker) {
        return worker.name().equals(self.name());
    }
}
