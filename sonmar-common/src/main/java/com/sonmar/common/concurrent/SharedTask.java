package com.sonmar.common.concurrent;

import java.util.concurrent.FutureTask;
import java.util.function.Supplier;

/** A computation that runs on a thread of its own for as long as any caller waits for it. Thread-safe. */
public final class SharedTask<T> {
    private final FutureTask<T> task;
    private int waiterCount = 1;

    /** Starts {@code computation}. The creator is its first waiter, and must call {@link #awaitResult}. */
    public SharedTask(Supplier<T> computation) {
        task = new FutureTask<>(computation::get);
        Thread.startVirtualThread(task);
    }

    /** Returns false if the task has ended or was canceled. Otherwise the caller must call {@link #awaitResult}. */
    public synchronized boolean tryAddWaiter() {
        if (task.isDone()) {
            return false;
        }
        waiterCount++;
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
        if (--waiterCount == 0) {
            task.cancel(true);
        }
    }
}
