package com.sonmar.dispatch;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.rpc.CoarseTimeouts;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Repeats a late call on another worker, and takes the first result. */
final class Hedging {
    /** A call that replies within this delay costs no thread. */
    private static final Duration DELAY = Duration.ofMillis(100);

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(25);

    private Hedging() {}

    /**
     * Returns the result of {@code primary} or of {@code hedge}, and interrupts the other. A failure of {@code hedge} is ignored.
     *
     * @param firstReply of the request whose result {@code primary} reads
     * @param needsHedge tested repeatedly while the call is late
     * @param hedge runs at most once, and returns nothing if the other worker cannot answer
     */
    static <R> R runCall(
            CompletableFuture<?> firstReply,
            Supplier<R> primary,
            BooleanSupplier needsHedge,
            Supplier<Optional<R>> hedge) {
        if (!isPendingAfter(firstReply, DELAY)) {
            return primary.get();
        }
        CompletableFuture<R> result = new CompletableFuture<>();
        try (TaskGroup calls = new TaskGroup(2)) {
            calls.submit(() -> result.completeAsync(primary, Runnable::run));
            calls.submit(() -> CompletableFuture.runAsync(
                    () -> {
                        while (!needsHedge.getAsBoolean()) {
                            Futures.sleep(CHECK_INTERVAL);
                        }
                        hedge.get().ifPresent(result::complete);
                    },
                    Runnable::run));
            return Futures.getResult(result);
        }
    }

    /** Returns false at once if the thread is interrupted. The reader of {@code reply} handles that and its failure, and cancels the request. */
    static boolean isPendingAfter(CompletableFuture<?> reply, Duration timeout) {
        try {
            return !reply.isDone()
                    && Futures.getResult(
                            CoarseTimeouts.completeOnTimeout(reply.handle((_, _) -> false), true, timeout));
        } catch (SonmarException _) {
            return false;
        }
    }
}
