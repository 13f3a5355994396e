package com.sonmar.dispatch;

import com.google.common.collect.Iterables;
import com.sonmar.common.batch.Batch;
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
import com.sonmar.rpc.CoarseTimeouts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Divides one delta among the shard owners of a serving group. The calling thread sends the remote parts, computes the local one, and
 * is woken once for all replies. Only a part that is slow, large or unsuccessful gets a thread of its own.
 *
 * <p>A part that takes three times as long as half of the parts also goes to its worker's replica, which outruns a garbage collection or
 * a stalled host. A delta with many rows is slow on all workers, and is therefore not repeated. See journal/replica-choice.md.
 */
final class DeltaFanOut implements AutoCloseable {
    /** A reply that waits for the calling thread is not reserved. */
    private static final long MAX_UNRESERVED_REPLY_BYTES = 64 << 10;

    private static final long MIN_HEDGE_DELAY_NANOS = Duration.ofMillis(6).toNanos();
    private static final int MEDIANS_PER_HEDGE_DELAY = 2;

    /** Slower parts are costly to repeat, or show an overloaded group. */
    private static final long MAX_HEDGED_MEDIAN_NANOS = Duration.ofMillis(25).toNanos();

    /** In this time the other parts start the loads that they lack too. */
    private static final Duration COLD_CANCELLATION_DELAY = Duration.ofMillis(100);

    private final CacheCaller caller;
    private final WorkerClient workers;
    private final WorkerDirectory directory;
    private final PeerLoads loads;
    private final HedgeBudget hedgeBudget;
    private final ServingGroup group;
    private final MemoryBudget resultMemory;
    private final TaskGroup threads = new TaskGroup(ServingGroup.MAX_SIZE);
    private final List<RemotePart> remoteParts = new ArrayList<>();
    private final LongSupplier nanoClock;
    private final long startNanos;

    /** The number of further small outputs after which half of the parts have one. */
    private final AtomicInteger outputsUntilMedian = new AtomicInteger();

    /** Completes with true when the missing parts are due for hedges, or with false once all have ended. */
    private final CompletableFuture<Boolean> needsHedges = new CompletableFuture<>();

    /** Completes shortly after a part has lacked its rows, which makes the outputs of the others useless. */
    private final CompletableFuture<Boolean> coldTimeout = new CompletableFuture<>();

    DeltaFanOut(
            CacheCaller caller,
            PeerLoads loads,
            HedgeBudget hedgeBudget,
            ServingGroup group,
            MemoryBudget resultMemory,
            LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        startNanos = nanoClock.getAsLong();
        this.caller = caller;
        this.loads = loads;
        this.hedgeBudget = hedgeBudget;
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
        Map<Member, List<Integer>> shardsByOwner =
                allowsReplicas(request) ? assignToReadyHolders(request.shards()) : assignShards(request.shards());
        if (allowsReplicas(request) && hedgeBudget.recordCalls(shardsByOwner.size() - 1)) {
            outputsUntilMedian.set(Math.ceilDiv(shardsByOwner.size(), 2));
        }
        List<CacheRequest.Delta> localParts = new ArrayList<>();
        shardsByOwner.forEach((owner, shards) -> {
            CacheRequest.Delta part = request.withShards(shards);
            Member worker = allowsReplicas(part) ? loads.chooseWorker(owner, listReplicas(owner)) : owner;
            if (caller.isSelf(worker)) {
                localParts.add(part);
            } else {
                remoteParts.add(new RemotePart(owner, worker, part));
                remoteParts.getLast().watchReply();
            }
        });
        CompletableFuture<?> allReplies = CompletableFuture.allOf(
                remoteParts.stream().map(part -> part.reader).toArray(CompletableFuture<?>[]::new));
        CompletableFuture<?> remoteEnd = CompletableFuture.anyOf(allReplies, coldTimeout);
        var _ = remoteEnd.whenComplete((_, _) -> needsHedges.complete(false));

        List<CacheResult> results = new ArrayList<>();
        localParts.forEach(part -> results.add(computeLocalPart(part)));
        results.forEach(this::recordOutcome);
        if (Futures.getResult(needsHedges)) {
            remoteParts.forEach(RemotePart::startHedge);
        }
        Futures.getResult(remoteEnd);
        if (!allReplies.isDone()) {
            return CacheResult.of(CacheOutcome.COLD);
        }
        remoteParts.forEach(part -> results.add(part.reader.resultNow().get()));
        return CacheResult.addDeltas(results);
    }

    /** Cancels the parts that are still running. */
    @Override
    public void close() {
        needsHedges.complete(false);
        threads.close();
        remoteParts.forEach(RemotePart::releaseCall);
    }

    private CacheResult computeLocalPart(CacheRequest.Delta part) {
        CacheResult result = loads.recordCall(
                caller.self(), () -> caller.callWorker(caller.self(), part, Attempt.FIRST, resultMemory));
        if (result.hasOutput()
                && result.batches().stream().mapToLong(Batch::getSizeInBytes).sum() <= MAX_UNRESERVED_REPLY_BYTES) {
            recordSmallOutput();
        }
        return result;
    }

    private void recordOutcome(CacheResult result) {
        if (result.getOutcome() == CacheOutcome.COLD) {
            var _ = CoarseTimeouts.completeOnTimeout(coldTimeout, true, COLD_CANCELLATION_DELAY);
        }
    }

    private void recordSmallOutput() {
        long elapsedNanos = nanoClock.getAsLong() - startNanos;
        if (outputsUntilMedian.decrementAndGet() == 0 && elapsedNanos <= MAX_HEDGED_MEDIAN_NANOS) {
            var _ = CoarseTimeouts.completeOnTimeout(
                    needsHedges,
                    true,
                    Duration.ofNanos(Math.max(MIN_HEDGE_DELAY_NANOS, MEDIANS_PER_HEDGE_DELAY * elapsedNanos)));
        }
    }

    private final class RemotePart {
        private final Member owner;
        private final Member worker;
        private final CacheRequest.Delta request;
        private final WorkerClient.CacheCall call;

        /** The supplier does not block. */
        private final CompletableFuture<Supplier<CacheResult>> reader = new CompletableFuture<>();

        /** The call whose result is read: {@link #call} after any reply, or the hedge after an earlier one with output. */
        private final AtomicReference<WorkerClient.@Nullable CacheCall> winner = new AtomicReference<>();

        RemotePart(Member owner, Member worker, CacheRequest.Delta request) {
            this.owner = owner;
            this.worker = worker;
            this.request = request;
            call = callWorker(worker, request);
        }

        void watchReply() {
            var _ = call.getFirstReply().whenComplete((_, _) -> {
                if (!winner.compareAndSet(null, call)) {
                    call.abandonResult();
                } else if (call.hasOutputWithin(MAX_UNRESERVED_REPLY_BYTES)) {
                    reader.complete(() -> caller.readResult(call, resultMemory));
                    recordSmallOutput();
                } else {
                    threads.submit(() -> reader.completeAsync(
                            () -> {
                                CacheResult result = finishRemotePart(worker, request, call);
                                recordOutcome(result);
                                return () -> result;
                            },
                            Runnable::run));
                }
            });
        }

        void startHedge() {
            Member other = worker.equals(owner) ? Iterables.getFirst(listReplicas(owner), owner) : owner;
            if (winner.get() != null || other.equals(worker) || caller.isSelf(other) || !hedgeBudget.tryStartHedge()) {
                return;
            }
            WorkerClient.CacheCall hedge = callWorker(other, request);
            var _ = hedge.getFirstReply().whenComplete((_, _) -> {
                if (hedge.hasOutputWithin(MAX_UNRESERVED_REPLY_BYTES) && winner.compareAndSet(null, hedge)) {
                    reader.complete(() -> caller.readResult(hedge, resultMemory));
                } else {
                    hedge.abandonResult();
                }
            });
        }

        /** A call that has lost to its hedge ends by itself, which needs no message. */
        void releaseCall() {
            if (winner.get() == null) {
                call.cancelIfPending();
            }
        }
    }

    private WorkerClient.CacheCall callWorker(Member worker, CacheRequest.Delta part) {
        long callStartNanos = System.nanoTime();
        Runnable endListener = loads.startCall(worker);
        WorkerClient.CacheCall call = workers.startCacheCall(worker, part, Attempt.FIRST);
        var _ = call.getFirstReply().whenComplete((_, _) -> {
            endListener.run();
            RefreshStage.PEER_CALL.recordSince(callStartNanos);
        });
        return call;
    }

    /** What a replica cannot answer goes to the owner, and the shards of a failed owner go to its substitutes. */
    private CacheResult finishRemotePart(Member worker, CacheRequest.Delta part, WorkerClient.CacheCall call) {
        boolean isOwner = assignShards(part.shards()).keySet().equals(Set.of(worker));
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

    /** A substitute has to load the rows that no worker holds, so only a request that waits for rows goes to one. */
    private boolean canCallGroup(CacheRequest.Delta request) {
        return request.policy().waitsForRows() || group.canReadShards(directory::isAvailable);
    }

    private Map<Member, List<Integer>> assignShards(List<Integer> shards) {
        return shards.stream().collect(Collectors.groupingBy(shard -> group.findShardOwner(shard, directory::isAlive)));
    }

    /** Like {@link #assignShards}, but prefers another group's holder to one that is unresponsive or still ramps up. */
    private Map<Member, List<Integer>> assignToReadyHolders(List<Integer> shards) {
        WorkerAssignment assignment = directory.getAssignment();
        int rampKey = ThreadLocalRandom.current().nextInt();
        long nowNanos = System.nanoTime();
        Predicate<Member> isReady = holder -> directory.isAvailable(holder)
                && assignment.isResponsive(holder)
                && group.hasRampedUp(holder, rampKey, nowNanos);
        return shards.stream()
                .collect(Collectors.groupingBy(shard -> group.findHolder(shard, isReady) instanceof Member holder
                        ? holder
                        : group.findShardOwner(shard, directory::isAlive)));
    }

    /**
     * A refresh waits for its slowest shard owner, so the owner's replica in another group answers if that is less loaded. A request
     * whose purpose is to load rows stays in this group, as far as that holds the shards.
     */
    private static boolean allowsReplicas(CacheRequest.Delta request) {
        return !request.policy().waitsForRows() && request.medium() == Medium.MEMORY && !isPreload(request);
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
