package com.sonmar.dispatch;

import com.google.common.base.Ticker;
import com.sonmar.common.error.SonmarException;
import com.sonmar.dispatch.WorkerClient.Attempt;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.metadata.Member;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Sends a gateway's refreshes to the owners of their views. A view has an owner in each serving group; the first one
 * answers unless it is slow, lacks the rows, or its group has lost a worker. Thread-safe.
 */
public final class CacheClient {
    /** The misses with which every group would answer. */
    private static final Set<CacheOutcome> SCAN_OUTCOMES =
            Set.of(CacheOutcome.FIRST_EXECUTION, CacheOutcome.TOO_MANY_ROWS);

    private static final int MAX_SILENCE_CHECK_COUNT = 4;
    private static final Duration COPY_TIMEOUT = Duration.ofMillis(50);

    private final WorkerClient workers;
    private final WorkerDirectory directory;
    private final EarlyHedges earlyHedges;

    private record Route(
            Member worker,
            Member standby,
            int placementKey,
            boolean hedgesEarly,
            Attempt attempt,
            MemoryBudget budget) {}

    public CacheClient(WorkerClient workers) {
        this(workers, new EarlyHedges(Ticker.systemTicker()));
    }

    CacheClient(WorkerClient workers, EarlyHedges earlyHedges) {
        this.earlyHedges = earlyHedges;
        this.workers = workers;
        directory = workers.getDirectory();
    }

    public CacheResult refreshView(CacheRequest.ViewRead request, int placementKey, MemoryBudget budget) {
        return refreshView(request, request, placementKey, false, budget);
    }

    /**
     * A worker that answers {@link CacheOutcome#UNKNOWN_PANEL} to {@code shortRequest} gets the equivalent {@code request}.
     *
     * @param hedgesEarly whether {@link EarlyHedges} apply, whose results count the rows that a standby has read
     */
    public CacheResult refreshView(
            CacheRequest.ViewRead shortRequest,
            CacheRequest.ViewRead request,
            int placementKey,
            boolean hedgesEarly,
            MemoryBudget budget) {
        for (Attempt attempt = Attempt.FIRST; ; ) {
            WorkerAssignment assignment = directory.getAssignment();
            List<Member> owners = assignment.listViewOwners(placementKey, directory::isAvailable, System.nanoTime());
            Member worker = owners.getFirst();
            try {
                if (!assignment.isResponsive(worker) && assignment.isResponsive(owners.getLast())) {
                    // An owner that still warms up is ranked last, since it would answer other requests with a scan.
                    worker = owners.getLast();
                    CacheResult result = callOwner(
                            new Route(worker, owners.getFirst(), placementKey, false, attempt, budget),
                            shortRequest.withEffort(CacheRequest.Effort.EXISTING_VIEW),
                            request.withEffort(CacheRequest.Effort.EXISTING_VIEW));
                    if (result.hasOutput()) {
                        return result;
                    }
                }
                for (int index = 0; owners.size() > 1 && index < owners.size(); index++) {
                    worker = owners.get(index);
                    CacheResult result = callOwner(
                            new Route(
                                    worker,
                                    owners.get((index + 1) % owners.size()),
                                    placementKey,
                                    hedgesEarly,
                                    attempt,
                                    budget),
                            shortRequest.withEffort(CacheRequest.Effort.RESIDENT_ROWS),
                            request.withEffort(CacheRequest.Effort.RESIDENT_ROWS));
                    if (index == 0 ? result.getOutcome() != CacheOutcome.COLD : result.hasOutput()) {
                        return result;
                    }
                }
                worker = owners.getFirst();
                return callOwner(
                        new Route(worker, owners.get(1 % owners.size()), placementKey, hedgesEarly, attempt, budget),
                        shortRequest,
                        request);
            } catch (SonmarException e) {
                attempt = workers.prepareRetry(worker, attempt, e);
            }
        }
    }

    /** A group whose workers all reply to other calls is only busy, and a hedge would add to the load. */
    private boolean hasSilentMember(Member worker) {
        return !directory.getAssignment().findGroup(worker).isComplete(member -> !directory.isSilent(member));
    }

    private CacheResult callOwner(Route route, CacheRequest.ViewRead shortRequest, CacheRequest.ViewRead request) {
        CacheResult result = callWithHedge(route, shortRequest, request);
        return result.getOutcome() == CacheOutcome.UNKNOWN_PANEL ? callWithHedge(route, request, request) : result;
    }

    private CacheResult callWithHedge(Route route, CacheRequest.ViewRead request, CacheRequest.ViewRead hedge) {
        WorkerClient.CacheCall call = workers.startCacheCall(route.worker, request, route.attempt);
        if (route.hedgesEarly
                && hedge instanceof CacheRequest.PanelRefresh refresh
                && !route.standby.equals(route.worker)
                && hedgeEarly(route, call, refresh).orElse(null) instanceof CacheResult copied) {
            call.abandonResult();
            return copied;
        }
        boolean hasSeed = request instanceof CacheRequest.Refresh refresh && refresh.seed() != null;
        return Hedging.runCall(
                call.getFirstReply(),
                () -> call.awaitResult(route.budget),
                () -> !hasSeed && !route.standby.equals(route.worker) && hasSilentMember(route.worker),
                () -> callStandby(route.worker, route.standby, hedge, route.budget));
    }

    /** Returns the standby's answer, if {@code call} is late and that comes first. The reader of {@code call} handles an interrupt. */
    private Optional<CacheResult> hedgeEarly(
            Route route, WorkerClient.CacheCall call, CacheRequest.PanelRefresh request) {
        long tableId = request.cut().getDefinition().id();
        long startNanos = System.nanoTime();
        CompletableFuture<?> reply = call.getFirstReply()
                .whenComplete((_, _) -> earlyHedges.recordReply(route.worker, tableId, System.nanoTime() - startNanos));
        if (!(earlyHedges.startCall(tableId, route.placementKey).orElse(null) instanceof Duration delay)
                || !awaitSilence(route.worker, tableId, reply, delay)
                || !earlyHedges.tryStartHedge()) {
            return Optional.empty();
        }
        WorkerClient.CacheCall copy = workers.startCacheCall(
                route.standby, request.withEffort(CacheRequest.Effort.SMALL_COPY), Attempt.FIRST);
        if (Hedging.isPendingAfter(CompletableFuture.anyOf(reply, copy.getFirstReply()), COPY_TIMEOUT)
                || !copy.isComplete()) {
            copy.abandonResult();
            return Optional.empty();
        }
        try {
            CacheResult result = copy.awaitResult(route.budget);
            if (!result.hasOutput()) {
                earlyHedges.recordRefusal(route.placementKey);
            }
            return Optional.of(result).filter(CacheResult::hasOutput);
        } catch (SonmarException e) {
            call.abandonResult();
            throw e;
        }
    }

    /** Returns true once {@code owner} has answered no refresh of the table for {@code period}, and false if {@code reply} comes first or it keeps answering. */
    private boolean awaitSilence(Member owner, long tableId, CompletableFuture<?> reply, Duration period) {
        Duration remaining = period;
        for (int check = 0; check < MAX_SILENCE_CHECK_COUNT && Hedging.isPendingAfter(reply, remaining); check++) {
            remaining = period.minus(earlyHedges.measureSilence(owner, tableId));
            if (!remaining.isPositive()) {
                return true;
            }
        }
        return false;
    }

    /** A first execution costs more than a refresh, so the standby computes one only if the pause of {@code worker} continues. */
    private Optional<CacheResult> callStandby(
            Member worker, Member standby, CacheRequest.ViewRead request, MemoryBudget budget) {
        CacheResult result = workers.startCacheCall(
                        standby, request.withEffort(CacheRequest.Effort.EXISTING_VIEW), Attempt.FIRST)
                .awaitResult(budget);
        if (result.getOutcome() == CacheOutcome.COLD && hasSilentMember(worker)) {
            result = workers.startCacheCall(standby, request, Attempt.FIRST).awaitResult(budget);
        }
        return result.hasOutput() || SCAN_OUTCOMES.contains(result.getOutcome())
                ? Optional.of(result)
                : Optional.empty();
    }
}
