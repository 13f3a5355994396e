package com.sonmar.node;

import com.sonmar.common.concurrent.Carriers;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Runs each task on a virtual thread or, if those have recently queued for their carriers, on a platform thread if one is free. A gateway's
 * health checks and writes would otherwise wait for seconds behind its queries and logins.
 */
final class BacklogBypassExecutor implements Executor {
    private static final int MAX_PLATFORM_THREAD_COUNT = 128;
    private static final long IDLE_SECONDS = 10;

    /**
     * A saturated gateway's queue is empty at some instants. A write that started on a virtual thread then would queue again after each
     * read of its body, also while it holds one of the cores that other writes wait for.
     */
    static final Duration BYPASS_PERIOD = Duration.ofSeconds(5);

    private final BooleanSupplier hasBacklog;
    private final LongSupplier nanoClock;
    private volatile long bypassEndNanos;

    /** The threads end when they are idle, so they need no shutdown. */
    private final Executor platformThreads = new ThreadPoolExecutor(
            0,
            MAX_PLATFORM_THREAD_COUNT,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("http-", 0).daemon().factory(),
            (task, _) -> Thread.startVirtualThread(task));

    BacklogBypassExecutor() {
        this(Carriers::hasBacklog, System::nanoTime);
    }

    BacklogBypassExecutor(BooleanSupplier hasBacklog, LongSupplier nanoClock) {
        this.hasBacklog = hasBacklog;
        this.nanoClock = nanoClock;
        bypassEndNanos = nanoClock.getAsLong();
    }

    @Override
    public void execute(Runnable task) {
        long nowNanos = nanoClock.getAsLong();
        if (hasBacklog.getAsBoolean()) {
            bypassEndNanos = nowNanos + BYPASS_PERIOD.toNanos();
        }
        if (nowNanos - bypassEndNanos < 0) {
            platformThreads.execute(task);
        } else {
            Thread.startVirtualThread(task);
        }
    }
}
