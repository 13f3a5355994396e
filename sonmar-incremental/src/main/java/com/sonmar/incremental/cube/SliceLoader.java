package com.sonmar.incremental.cube;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.incremental.time.Slice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Collects the slices that a table's cubes lack, and scans them together, so that rows are fetched and decoded once for
 * all cubes. The time between scans grows exponentially with the number that are running, so a cold start takes a few
 * scans, and a long scan delays a short one only a little. Thread-safe.
 */
final class SliceLoader {
    private static final long MIN_SPACING_NANOS = Duration.ofMillis(50).toNanos();
    private static final int SPACING_FACTOR = 6;
    private static final long HEAP_BYTES_PER_LARGE_SCAN = 3L << 30;

    /** Bounds the memory of the tables that large scans fill. */
    private final Semaphore largeScanPermits =
            new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_LARGE_SCAN, 2, 8), true);

    /** The start times of the running scans, oldest first. */
    private final List<Long> runningNanos = new ArrayList<>();

    private @Nullable SharedScan nextScan;
    private long nextDueNanos;

    enum Urgency {
        NEEDED(2),
        READ_AHEAD(1000);

        private final long delayNanos;

        Urgency(long delayMillis) {
            delayNanos = TimeUnit.MILLISECONDS.toNanos(delayMillis);
        }
    }

    /** Returns a node whose base is complete when its scan has ended. */
    synchronized SliceNode<StateRun> loadSlice(CubeAggregator cube, Slice slice, ReadContext context, Urgency urgency) {
        if (nextScan == null) {
            nextScan = new SharedScan(context, largeScanPermits);
            nextDueNanos = System.nanoTime() + urgency.delayNanos;
            Thread.startVirtualThread(this::runNextScan);
        }
        return nextScan.addSlice(cube, slice, context);
    }

    /** Records that a query waits for {@code node}. */
    synchronized void expediteNode(SliceNode<StateRun> node) {
        long dueNanos = System.nanoTime() + Urgency.NEEDED.delayNanos;
        if (nextScan != null && dueNanos < nextDueNanos && nextScan.containsNode(node)) {
            nextDueNanos = dueNanos;
            notifyAll();
        }
    }

    private void runNextScan() {
        SharedScan scan;
        Long startNanos;
        synchronized (this) {
            awaitDueTime();
            scan = requireNonNull(nextScan);
            nextScan = null;
            startNanos = System.nanoTime();
            runningNanos.add(startNanos);
        }
        scan.run();
        synchronized (this) {
            runningNanos.remove(startNanos);
            notifyAll();
        }
    }

    private synchronized void awaitDueTime() {
        try {
            while (computeWaitNanos() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, computeWaitNanos());
            }
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
    }

    private long computeWaitNanos() {
        long dueNanos = runningNanos.isEmpty()
                ? nextDueNanos
                : Math.max(
                        nextDueNanos,
                        runningNanos.getLast()
                                + MIN_SPACING_NANOS * LongMath.pow(SPACING_FACTOR, runningNanos.size() - 1));
        return dueNanos - System.nanoTime();
    }
}
