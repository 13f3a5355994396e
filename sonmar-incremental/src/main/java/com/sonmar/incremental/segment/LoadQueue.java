package com.sonmar.incremental.segment;

import com.google.common.annotations.VisibleForTesting;
import com.sonmar.common.concurrent.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Bounds the running loads, and starts the waiting one with the least rank next. Ranks may change while loads wait. Thread-safe. */
final class LoadQueue {
    private final List<Waiter> waiters = new ArrayList<>();
    private int freeCount;

    private record Waiter(LongSupplier rank, CompletableFuture<Boolean> admission) {}

    LoadQueue(int maxRunningCount) {
        freeCount = maxRunningCount;
    }

    /** Returns the result of {@code load}. Loads of equal rank start in the order of their calls. */
    boolean runLoad(LongSupplier rank, BooleanSupplier load) {
        Waiter waiter = new Waiter(rank, new CompletableFuture<>());
        addWaiter(waiter);
        try {
            Futures.getResult(waiter.admission);
            return load.getAsBoolean();
        } finally {
            removeWaiter(waiter);
        }
    }

    @VisibleForTesting
    synchronized int countWaiters() {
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
