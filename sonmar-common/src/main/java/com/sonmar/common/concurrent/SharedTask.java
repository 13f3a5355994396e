package com.sonmar.common.concurrent;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** A computation that runs on a thread of its own until no caller has waited for it for a timeout. Thread-safe. */
public final class SharedTask<T> {
    private final FutureTask<T> task;
    private final Duration idleTimeout;
    private int waiterCount = 1;
    private int arrivalCount;

    /** Starts {@code computation}. The creator is its first waiter, and must call {@link #awaitResult}. */
    public SharedTask(Supplier<T> computation, Duration idleTimeout) {
        this.idleTimeout = idleTimeout;
        task = new FutureTask<>(computation::get);
        Thread.startVirtualThread(task);
    }

    /** Returns false if the task has ended or was canceled. Otherwise the caller must call {@link #awaitResult}. */
    public synchronized boolean tryAddWaiter() {
        if (task.isDone()) {
            return false;
        }
        waiterCount++;
        arrivalCount++;
        return true;
    }

    public T awaitResult() {
        try {
            return Futures.getResult(task);
        } finally {
            removeWaiter();
        }
    }

    private synchronized void removeWaiter() {
        if (--waiterCount == 0 && !task.isDone()) {
            int expectedCount = arrivalCount;
            CompletableFuture.delayedExecutor(idleTimeout.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(() -> cancelIfIdle(expectedCount));
        }
    }

    private synchronized void cancelIfIdle(int expectedArrivalCount) {
        if (arrivalCount == expectedArrivalCount) {
            task.cancel(true);
        }
    }
}
