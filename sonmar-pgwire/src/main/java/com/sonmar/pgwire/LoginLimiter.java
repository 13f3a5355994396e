package com.sonmar.pgwire;

import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Bounds the logins that compete with established sessions. The others wait in the kernel's backlog, where they hold no file descriptor,
 * and where a client that gives up costs no handshake. Thread-safe.
 */
final class LoginLimiter {
    private final Semaphore permits;
    private final Duration maxHoldTime;
    private final ScheduledExecutorService timer;

    /** A login counts for {@code maxHoldTime} at most, so that silent or distant clients cannot keep others out. */
    LoginLimiter(int maxLoginCount, Duration maxHoldTime, ScheduledExecutorService timer) {
        permits = new Semaphore(maxLoginCount);
        this.maxHoldTime = maxHoldTime;
        this.timer = timer;
    }

    /** Waits until a login may start, and returns the action that ends it, which may run more than once. */
    Runnable startLogin() {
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
