package com.sonmar.log.runtime;

import com.sonmar.common.error.SonmarException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The single thread, and the monotonic clock, on which the log protocol runs. Protocol classes use no other source of
 * time or concurrency, so that a simulation can run them deterministically.
 */
public interface EventLoop extends Executor {
    /** A scheduled task. */
    interface Timer {
        /** Prevents the task from running. It must be called on the loop. */
        void cancel();
    }

    long getNanos();

    Timer schedule(Duration delay, Runnable task);

    /**
     * Like {@link #execute}, for a short task that may overtake queued ones. If the loop is idle, the task may run on the calling
     * thread in its place, which saves waking the loop's thread. No other task runs at the same time.
     */
    default void executeUnordered(Runnable task) {
        execute(task);
    }

    default boolean hasElapsed(long startNanos, Duration duration) {
        return getNanos() - startNanos >= duration.toNanos();
    }

    /** Runs one of the two callbacks on the loop once {@code future} has completed. */
    default <T> void handleResult(
            CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<SonmarException> onFailure) {
        future.whenComplete((result, failure) -> execute(() -> {
            if (failure == null) {
                onSuccess.accept(result);
            } else {
                onFailure.accept(SonmarException.from(failure));
            }
        }));
    }
}
