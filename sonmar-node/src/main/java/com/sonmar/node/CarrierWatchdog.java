package com.sonmar.node;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sonmar.common.concurrent.Futures;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;

/**
 * Adds carriers while long computations occupy all of them. Virtual threads are not preempted, so the node would otherwise stop
 * answering until one of the computations blocks or ends. {@link Thread#yield} does not prevent that: the scheduler has several
 * queues, a carrier stays with one until it is empty, and a thread that yields returns to its carrier's queue.
 */
final class CarrierWatchdog {
    private static final long CHECK_INTERVAL_MILLIS = 25;
    private static final int STALLED_CHECK_COUNT = 3;
    private static final int CHECKS_PER_REMOVAL = 20;
    private static final int MAX_PARALLELISM = 256;

    /** The scheduler belongs to the process, which may have several nodes. */
    private static final AtomicBoolean IS_STARTED = new AtomicBoolean();

    private final VirtualThreadSchedulerMXBean scheduler =
            ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    private final int minParallelism = scheduler.getParallelism();
    private @Nullable Thread probe;
    private long lastQueuedCount;
    private int stalledCheckCount;
    private long checkCount;

    private CarrierWatchdog() {}

    static void startOnce() {
        if (!IS_STARTED.getAndSet(true)) {
            Thread.ofPlatform().name("carrier-watchdog").daemon().start(() -> new CarrierWatchdog().runChecks());
        }
    }

    private void runChecks() {
        while (true) {
            Futures.sleep(Duration.ofMillis(CHECK_INTERVAL_MILLIS));
            int parallelism = scheduler.getParallelism();
            stalledCheckCount = checkProgress() ? 0 : stalledCheckCount + 1;
            if (stalledCheckCount >= STALLED_CHECK_COUNT && parallelism < MAX_PARALLELISM) {
                scheduler.setParallelism(Math.min(MAX_PARALLELISM, parallelism + minParallelism));
                // The pool starts carriers only when a task is submitted.
                startProbe();
            } else if (++checkCount % CHECKS_PER_REMOVAL == 0 && parallelism > minParallelism) {
                scheduler.setParallelism(parallelism - 1);
            }
        }
    }

    /** Returns false if an empty task is still queued, and the queue has not shrunk since the last check. */
    private boolean checkProgress() {
        long queuedCount = scheduler.getQueuedVirtualThreadCount();
        boolean isProbeQueued = probe != null && probe.isAlive();
        boolean hasProgress = !isProbeQueued || queuedCount < lastQueuedCount;
        lastQueuedCount = queuedCount;
        if (queuedCount > 0 && !isProbeQueued) {
            startProbe();
        }
        return hasProgress;
    }

    /** The submitting thread determines a task's queue, so each probe has a new one. */
    private void startProbe() {
        Thread newProbe = Thread.ofVirtual().unstarted(() -> {});
        Uninterruptibles.joinUninterruptibly(Thread.ofPlatform().daemon().start(newProbe::start));
        probe = newProbe;
    }
}
