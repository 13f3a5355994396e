package com.sonmar.rpc;

import io.netty.util.HashedWheelTimer;
import io.netty.util.Timeout;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Timeouts that nearly never expire. The JDK's timers wake their thread when one is set or canceled, which costs a short call as
 * much as its encoding. These wake it only once a tick.
 */
public final class CoarseTimeouts {
    private static final long TICK_MILLIS = 20;

    private static final HashedWheelTimer TIMER =
            new HashedWheelTimer(new DefaultThreadFactory("timeouts", true), TICK_MILLIS, TimeUnit.MILLISECONDS);

    private CoarseTimeouts() {}

    /** Like {@link CompletableFuture#completeOnTimeout}, up to a tick later. The dependents of {@code future} must not block. */
    public static <T> CompletableFuture<T> completeOnTimeout(CompletableFuture<T> future, T value, Duration timeout) {
        Timeout task = TIMER.newTimeout(_ -> future.complete(value), timeout.toNanos(), TimeUnit.NANOSECONDS);
        var _ = future.whenComplete((_, _) -> task.cancel());
        return future;
    }
}
