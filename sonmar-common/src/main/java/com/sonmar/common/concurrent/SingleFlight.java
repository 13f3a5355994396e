package com.sonmar.common.concurrent;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs one action at a time for many callers that need its effect. Those that wait resume together, whereas the waiters of
 * a lock resume one after the other, each after its own wait for a core. Thread-safe.
 */
public final class SingleFlight {
    private final AtomicReference<@Nullable CompletableFuture<Boolean>> running = new AtomicReference<>();

    /** Like {@link #runOrAwait}, on a thread of its own, so that canceling this caller does not waste the others' wait. */
    public void startOrAwait(Runnable action) {
        Future<?> other = running.get();
        Future<?> awaited = other != null
                ? other
                : CompletableFuture.runAsync(() -> runOrAwait(action), Thread::startVirtualThread);
        Futures.getResult(awaited);
    }

    /** Runs {@code action}, or instead waits for the end of another caller's, whether or not that succeeds. */
    public void runOrAwait(Runnable action) {
        CompletableFuture<Boolean> own = new CompletableFuture<>();
        CompletableFuture<Boolean> other = running.compareAndExchange(null, own);
        if (other != null) {
            Futures.getResult(other);
            return;
        }
        try {
            action.run();
        } finally {
            running.set(null);
            own.complete(true);
        }
    }
}
