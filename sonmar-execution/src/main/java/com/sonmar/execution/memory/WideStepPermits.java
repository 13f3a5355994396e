package com.sonmar.execution.memory;

import com.sonmar.common.batch.GrowthLimit;
import com.sonmar.common.batch.WideValues;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.memory.HeapLimit;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Bounds the steps that compute {@link WideValues}, which no memory budget counts. A waiting step may hold a lock that the
 * holders of the permits need, so one step proceeds without a permit for each {@code stallTimeout} in which no holder makes
 * progress. Thread-safe.
 */
public final class WideStepPermits {
    /** A step's wide values take a few times {@link GrowthLimit#MAX_GROWTH_BYTES}. */
    public static final WideStepPermits PROCESS = new WideStepPermits(
            Math.clamp(HeapLimit.WIDE_VALUES.getBytes() / GrowthLimit.MAX_GROWTH_BYTES, 1, 1024),
            Duration.ofSeconds(2));

    private final Semaphore permits;
    private final Duration stallTimeout;
    private final Lock queue = new ReentrantLock(true);

    /** Virtual threads enter {@link #queue} one at a time, because the others block a pool that small scans need. */
    private final Lock virtualThreadQueue = new ReentrantLock(true);

    private volatile boolean hasProgress;

    WideStepPermits(int permitCount, Duration stallTimeout) {
        permits = new Semaphore(permitCount);
        this.stallTimeout = stallTimeout;
    }

    /** Runs {@code step}, which holds a permit from its first wide values until its next cancellation check. */
    public void runStep(Runnable step) {
        try (Ticket ticket = new Ticket()) {
            WideValues.runWithListener(
                    () -> Cancellation.runWithListener(step, ticket::close), _ -> ticket.awaitAdmission());
        }
    }

    /** The permit of one thread. It may be admitted again after it was closed. */
    public final class Ticket implements AutoCloseable {
        private boolean isAdmitted;
        private boolean hasPermit;

        public boolean isAdmitted() {
            return isAdmitted;
        }

        /** Waits for a permit or, if the thread is already admitted, records its progress. */
        public void awaitAdmission() {
            if (isAdmitted) {
                hasProgress = true;
                return;
            }
            try {
                hasPermit = Thread.currentThread().isVirtual() ? acquireOnVirtualThread() : acquirePermit();
            } catch (InterruptedException e) {
                throw Futures.toCancellation(e);
            }
            isAdmitted = true;
        }

        @Override
        public void close() {
            if (hasPermit) {
                permits.release();
            }
            hasPermit = false;
            isAdmitted = false;
        }
    }

    private boolean acquireOnVirtualThread() throws InterruptedException {
        virtualThreadQueue.lockInterruptibly();
        try {
            return acquirePermit();
        } finally {
            virtualThreadQueue.unlock();
        }
    }

    /** Returns false if the holders have stalled. */
    private boolean acquirePermit() throws InterruptedException {
        queue.lockInterruptibly();
        try {
            do {
                hasProgress = false;
                if (permits.tryAcquire(stallTimeout.toNanos(), TimeUnit.NANOSECONDS)) {
                    return true;
                }
            } while (hasProgress);
            return false;
        } finally {
            queue.unlock();
        }
    }
}
