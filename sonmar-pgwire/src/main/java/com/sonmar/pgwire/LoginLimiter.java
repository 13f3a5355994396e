package com.sonmar.pgwire;

import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Bounds the logins that compete with established sessions. The others wait in the kernel's backlog, where they hold no file descriptor,
 * and where a client that gives up costs no handshake. Thread-safe.
 */
final class LoginLimiter {
    private static final long BACKLOG_CHECK_NANOS = Duration.ofMillis(1).toNanos();

    private final Semaphore permits;
    private final Duration maxHoldTime;
    private final Duration maxBacklogDelay;
    private final BooleanSupplier hasBacklog;
    private final ScheduledExecutorService timer;

    /**
     * @param maxHoldTime for which a login counts, so that silent or distant clients cannot keep others out
     * @param maxBacklogDelay for which a login waits while {@code hasBacklog} returns true. Clients open a connection for each late
     *     statement, so their handshakes would take more of a gateway the more it is behind.
     */
    LoginLimiter(
            int maxLoginCount,
            Duration maxHoldTime,
            Duration maxBacklogDelay,
            BooleanSupplier hasBacklog,
            ScheduledExecutorService timer) {
        this.maxBacklogDelay = maxBacklogDelay;
        this.hasBacklog = hasBacklog;
        permits = new Semaphore(maxLoginCount);
        this.maxHoldTime = maxHoldTime;
        this.timer = timer;
    }

    /** Waits until a login may start, and returns the action that ends it, which may run more than once. */
    Runnable startLogin() {
        long deadlineNanos = System.nanoTime() + maxBacklogDelay.toNanos();
        while (hasBacklog.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(BACKLOG_CHECK_NANOS);
        }
        permits.acquireUninterruptibly();
        AtomicBoolean isHeld = new AtomicBoolean(true);
        Runnable release = () -> {
            if (isHeld.getAndSet(false)) {
                permits.release();
            }
        };
        Future<?> timeout = timer.schedule(release, maxHoldTime.toNanos(), TimeUnit.NANOSECONDS);
        return () -> {
            timeout.cancel(false);
            release.run();
        };
    }
}
