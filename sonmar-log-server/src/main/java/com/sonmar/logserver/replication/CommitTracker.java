package com.sonmar.logserver.replication;

import com.sonmar.common.error.SonmarException;
import com.sonmar.log.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A committed end, and the requests that wait for it to advance. */
public final class CommitTracker {
    private final EventLoop loop;
    private final NavigableMap<Long, List<CompletableFuture<Void>>> waitersByEnd = new TreeMap<>();

    private long committedEnd;

    public CommitTracker(EventLoop loop, long startPosition) {
        this.loop = loop;
        committedEnd = startPosition;
    }

    public long getCommittedEnd() {
        return committedEnd;
    }

    /** Returns a future that completes, on the loop, once the committed end is at least {@code endPosition}. */
    public CompletableFuture<Void> awaitCommit(long endPosition) {
        return addWaiter(endPosition);
    }

    private CompletableFuture<Void> addWaiter(long endPosition) {
        if (endPosition <= committedEnd) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> waiter = new CompletableFuture<>();
        waitersByEnd.computeIfAbsent(endPosition, _ -> new ArrayList<>()).add(waiter);
        return waiter;
    }

    /** Like {@link #awaitCommit(long)}, but the future also completes after {@code maxWait}. */
    public CompletableFuture<Void> awaitCommitOrTimeout(long endPosition, Duration maxWait) {
        CompletableFuture<Void> waiter = addWaiter(endPosition);
        if (!waiter.isDone()) {
            EventLoop.Timer timer = loop.schedule(maxWait, () -> {
                waitersByEnd.computeIfPresent(endPosition, (_, waiters) -> {
                    waiters.remove(waiter);
                    return waiters.isEmpty() ? null : waiters;
                });
                waiter.complete(null);
            });
            waiter.whenComplete((_, _) -> timer.cancel());
        }
        return waiter;
    }

    public void advanceTo(long endPosition) {
        committedEnd = Math.max(committedEnd, endPosition);
        while (!waitersByEnd.isEmpty() && waitersByEnd.firstKey() <= committedEnd) {
            waitersByEnd.pollFirstEntry().getValue().forEach(waiter -> waiter.complete(null));
        }
    }

    public void failWaiters(SonmarException failure) {
        while (!waitersByEnd.isEmpty()) {
            waitersByEnd.pollFirstEntry().getValue().forEach(waiter -> waiter.completeExceptionally(failure));
        }
    }
}
