package com.sonmar.common.concurrent;

import com.google.common.annotations.VisibleForTesting;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Bounds the running tasks, and starts the waiting one with the least rank next. Ranks may change while tasks wait. Thread-safe. */
public final class RankedQueue {
    private final List<Waiter> waiters = new ArrayList<>();
    private int freeCount;

    private record Waiter(LongSupplier rank, CompletableFuture<Boolean> admission) {}

    public RankedQueue(int maxRunningCount) {
        freeCount = maxRunningCount;
    }

    /** Returns the result of {@code task}. Tasks of equal rank start in the order of their calls. */
    public <T> T runTask(LongSupplier rank, Supplier<T> task) {
        Waiter waiter = new Waiter(rank, new CompletableFuture<>());
        addWaiter(waiter);
        try {
            Futures.getResult(waiter.admission);
            return task.get();
        } finally {
            removeWaiter(waiter);
        }
    }

    @VisibleForTesting
    public synchronized int countWaiters() {
        return waiters.size();
    }

    private synchronized void addWaiter(Waiter waiter) {
        waiters.add(waiter);
        admitWaiter();
    }

    private synchronized void removeWaiter(Waiter waiter) {
        if (!waiters.remove(waiter)) {
            freeCount++;
            admitWaiter();
        }
    }

    private void admitWaiter() {
        if (freeCount > 0 && !waiters.isEmpty()) {
            Waiter next = waiters.stream()
                    .reduce((first, second) -> second.rank.getAsLong() < first.rank.getAsLong() ? second : first)
                    .orElseThrow();
            waiters.remove(next);
            freeCount--;
            next.admission.complete(true);
        }
    }
}
