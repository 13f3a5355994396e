package com.sonmar.dispatch;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.metrics.RefreshStage;
import com.sonmar.dispatch.WorkerClient.Attempt;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.Medium;
import com.sonmar.metadata.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Divides one delta among the shard owners of a serving group. The calling thread sends the remote parts, computes the local one, and
 * is woken once for all replies. Only a part that is slow, large or unsuccessful gets a thread of its own.
 */
final class DeltaFanOut implements AutoCloseable {
    /** A reply that waits for the calling thread is not reserved. */
    private static final long MAX_UNRESERVED_REPLY_BYTES = 64 << 10;

    private final CacheCaller caller;
    private final WorkerClient workers;
    private final WorkerDirectory directory;
    private final PeerLoads loads;
    private final ServingGroup group;
    private final MemoryBudget resultMemory;
    private final TaskGroup threads = new TaskGroup(ServingGroup.MAX_SIZE);
    private final List<WorkerClient.CacheCall> calls = new ArrayList<>();

    DeltaFanOut(CacheCaller caller, PeerLoads loads, ServingGroup group, MemoryBudget resultMemory) {
        this.caller = caller;
        this.loads = loads;
        this.group = group;
        this.resultMemory = resultMemory;
        workers = caller.workers();
        directory = workers.getDirectory();
    }

    /** Call it once. */
    CacheResult computeDelta(CacheRequest.Delta request) {
        if (!canCallGroup(request)) {
            return CacheResult.of(CacheOutcome.COLD);
        }
        List<CompletableFuture<Supplier<CacheResult>>> remoteParts = new ArrayList<>();
        List<Supplier<CacheResult>> localParts = new ArrayList<>();
        assignShards(request.shards()).forEach((owner, shards) -> {
            CacheRequest.Delta part = request.withShards(shards);
            Member worker = chooseWorker(owner, part);
            if (caller.isSelf(worker)) {
                localParts.add(() ->
                        loads.recordCall(worker, () -> caller.callWorker(worker, part, Attempt.FIRST, resultMemory)));
            } else {
                remoteParts.add(startRemotePart(worker, worker.equals(owner), part));
            }
        });
        List<CacheResult> results = new ArrayList<>();
        localParts.forEach(part -> results.add(part.get()));
        Futures.getResult(CompletableFuture.allOf(remoteParts.toArray(CompletableFuture<?>[]::new)));
        remoteParts.forEach(part -> results.add(part.resultNow().get()));
        return CacheResult.addDeltas(results);
    }

    /** Cancels the parts that are still running. */
    @Override
    public void close() {
        threads.close();
        calls.forEach(WorkerClient.CacheCall::cancelIfPending);
    }

    /** The supplier does not block. */
    private CompletableFuture<Supplier<CacheResult>> startRemotePart(
            Member worker, boolean isOwner, CacheRequest.Delta part) {
        long startNanos = System.nanoTime();
        Runnable endListener = loads.startCall(worker);
        WorkerClient.CacheCall call = workers.startCacheCall(worker, part, Attempt.FIRST);
        calls.add(call);
        CompletableFuture<Supplier<CacheResult>> reader = new CompletableFuture<>();
        var _ = call.getFirstReply().whenComplete((_, _) -> {
            endListener.run();
            RefreshStage.PEER_CALL.recordSince(startNanos);
            if (call.hasOutputWithin(MAX_UNRESERVED_REPLY_BYTES)) {
                reader.complete(() -> caller.readResult(call, resultMemory));
            } else {
                threads.submit(() -> reader.completeAsync(
                        () -> {
                            CacheResult result = finishRemotePart(worker, isOwner, part, call);
                            return () -> result;
                        },
                        Runnable::run));
            }
        });
        return reader;
    }

    /** What a replica cannot answer goes to the owner, and the shards of a failed owner go to its substitutes. */
    private CacheResult finishRemotePart(
            Member worker, boolean isOwner, CacheRequest.Delta part, WorkerClient.CacheCall call) {
        Attempt firstAttempt = Attempt.FIRST;
        try {
            CacheResult result = caller.readResult(call, resultMemory);
            if (isOwner || result.hasOutput()) {
                return result;
            }
        } catch (SonmarException e) {
            Attempt retry = workers.prepareRetry(worker, Attempt.FIRST, e);
            firstAttempt = isOwner ? retry : firstAttempt;
        }
        return CacheResult.addDeltas(workers.runParts(
                part.shards(),
                (_, shards) -> assignShards(shards),
                (owner, shards, _, attempt) -> canCallGroup(part)
                        ? caller.callWorker(owner, part.withShards(shards), attempt, resultMemory)
                        : CacheResult.of(CacheOutcome.COLD),
                firstAttempt));
    }

    /** A substitute has to load a lost worker's rows, so only a request that waits for rows goes to one. */
    private boolean canCallGroup(CacheRequest.Delta request) {
        return request.policy().waitsForRows() || group.isComplete(directory::isAvailable);
    }

    private Map<Member, List<Integer>> assignShards(List<Integer> shards) {
        return shards.stream().collect(Collectors.groupingBy(shard -> group.findShardOwner(shard, directory::isAlive)));
    }

    /**
     * A refresh waits for its slowest shard owner, so the owner's replica in another group answers if that is less loaded. A request
     * whose purpose is to load rows stays in this group.
     */
    private Member chooseWorker(Member owner, CacheRequest.Delta request) {
        return request.policy().waitsForRows() || request.medium() != Medium.MEMORY || isPreload(request)
                ? owner
                : loads.chooseWorker(owner, listReplicas(owner));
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
}
