package com.sonmar.dispatch;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.dispatch.WorkerClient.Attempt;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.metadata.Member;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends a gateway's refreshes to the owners of their views. A view has an owner in each serving group; the first one
 * answers unless it is slow, lacks the rows, or its group has lost a worker. Thread-safe.
 */
public final class CacheClient {
    private static final Duration HEDGE_DELAY = Duration.ofMillis(200);

    private final WorkerClient workers;
    private final WorkerDirectory directory;

    public CacheClient(WorkerClient workers) {
        this.workers = workers;
        directory = workers.getDirectory();
    }

    public CacheResult refreshView(CacheRequest.Refresh request, int placementKey, MemoryBudget budget) {
        for (Attempt attempt = Attempt.FIRST; ; ) {
            List<Member> owners =
                    directory.getAssignment().listViewOwners(placementKey, directory::isAvailable, System.nanoTime());
            Member worker = owners.getFirst();
            try {
                for (int index = 0; owners.size() > 1 && index < owners.size(); index++) {
                    worker = owners.get(index);
                    CacheResult result = callWithHedge(
                            worker,
                            owners.get((index + 1) % owners.size()),
                            request.withEffort(CacheRequest.Effort.RESIDENT_ROWS),
                            attempt,
                            budget);
                    if (index == 0 ? result.getOutcome() != CacheOutcome.COLD : result.hasOutput()) {
                        return result;
                    }
                }
                worker = owners.getFirst();
                return workers.startCacheCall(worker, request, attempt).awaitResult(budget);
            } catch (SonmarException e) {
                attempt = workers.prepareRetry(worker, attempt, e);
            }
        }
    }

    /** A group whose workers all reply to other calls is only busy, and a hedge would add to the load. */
    private boolean hasSilentMember(Member worker) {
        return !directory
                .getAssignment()
                .findGroup(worker)
                .isComplete(member -> directory.hasRepliedWithin(member, HEDGE_DELAY.dividedBy(2)));
    }

    private CacheResult callWithHedge(
            Member worker, Member standby, CacheRequest.Refresh request, Attempt attempt, MemoryBudget budget) {
        WorkerClient.CacheCall call = workers.startCacheCall(worker, request, attempt);
        if (request.seed() == null && !call.awaitReply(HEDGE_DELAY) && hasSilentMember(worker)) {
            WorkerClient.CacheCall hedge = workers.startCacheCall(
                    standby, request.withEffort(CacheRequest.Effort.EXISTING_VIEW), Attempt.FIRST);
            CompletableFuture<CacheResult> first = new CompletableFuture<>();
            try (TaskGroup calls = new TaskGroup(2)) {
                calls.submit(() -> first.completeAsync(() -> call.awaitResult(budget), Runnable::run));
                calls.submit(() -> CompletableFuture.supplyAsync(() -> hedge.awaitResult(budget), Runnable::run)
                        .thenAccept(result -> {
                            if (result.hasOutput()) {
                                first.complete(result);
                            }
                        }));
                return Futures.getResult(first);
            } finally {
                call.cancel();
                hedge.cancel();
            }
        }
        return call.awaitResult(budget);
    }
}
