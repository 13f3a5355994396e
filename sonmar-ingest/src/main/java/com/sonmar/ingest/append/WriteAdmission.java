package com.sonmar.ingest.append;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import com.sonmar.ingest.IngestSettings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * Keeps a gateway's excess writes in queues, where they cost neither CPU nor the log's memory. Thread-safe.
 *
 * <p>Every write waits until its bytes fit in the window of unacknowledged appends. A load also waits before it reads its input, until
 * a core is free and no write waits for the window. Tables take turns. An HTTP load is refused instead if the queues are long.
 */
public final class WriteAdmission {
    /** This many writes may always wait, so that a few clients with one request each are only slowed down, also by a failover. */
    static final int MIN_QUEUE_LIMIT = 64;

    /** What a write counts in the window besides its rows, which also bounds the number of small writes. */
    private static final long WRITE_OVERHEAD_BYTES = 32 << 10;

    /** A large write stages a few parts at a time, so it counts as at most this fraction of the window. */
    private static final int MIN_WINDOW_WRITE_COUNT = 8;

    private final int coreCount;
    private final long windowBytes;
    private final Duration maxQueueDelay;
    private final Duration timeout;
    private final LongSupplier nanoClock;
    private final ReentrantLock lock = new ReentrantLock();
    private final SetMultimap<Long, Permit> coreQueuesByTableId =
            MultimapBuilder.linkedHashKeys().linkedHashSetValues().build();
    private final SequencedSet<Permit> windowQueue = new LinkedHashSet<>();
    private final Deque<Long> recentStartNanos = new ArrayDeque<>();
    private int computingCount;
    private int memoryWaiterCount;
    private long usedWindowBytes;

    public WriteAdmission(Settings settings, LongSupplier nanoClock) {
        int configuredCount = settings.get(IngestSettings.CORES);
        coreCount = configuredCount > 0
                ? configuredCount
                : Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2);
        windowBytes = settings.get(IngestSettings.MAX_IN_FLIGHT_SIZE);
        maxQueueDelay = settings.get(IngestSettings.MAX_QUEUE_DELAY);
        timeout = settings.get(IngestSettings.MEMORY_TIMEOUT);
        this.nanoClock = nanoClock;
    }

    public Permit createPermit() {
        return new Permit();
    }

    /** Returns the number of writes that wait for a core, for memory or for the window. */
    public int getQueuedCount() {
        lock.lock();
        try {
            return coreQueuesByTableId.size() + memoryWaiterCount + windowQueue.size();
        } finally {
            lock.unlock();
        }
    }

    private void updateState(Runnable update) {
        lock.lock();
        try {
            update.run();
        } finally {
            admitWaiters();
            lock.unlock();
        }
    }

    private void admitWaiters() {
        while (!windowQueue.isEmpty() && usedWindowBytes + windowQueue.getFirst().requestedBytes <= windowBytes) {
            Permit next = windowQueue.removeFirst();
            next.heldBytes += next.requestedBytes;
            usedWindowBytes += next.requestedBytes;
            next.admitted.signal();
        }
        while (windowQueue.isEmpty() && !coreQueuesByTableId.isEmpty() && computingCount < coreCount) {
            Permit next = removeNextLoad();
            next.setComputing(true);
            recentStartNanos.add(nanoClock.getAsLong());
            next.admitted.signal();
        }
    }

    /** Removes the oldest load of the first table, and moves that table behind the others. */
    private Permit removeNextLoad() {
        Permit next = coreQueuesByTableId.values().iterator().next();
        coreQueuesByTableId.remove(next.tableId, next);
        if (coreQueuesByTableId.keySet().size() > 1) {
            coreQueuesByTableId.putAll(next.tableId, coreQueuesByTableId.removeAll(next.tableId));
        }
        return next;
    }

    /** A table with less than half of the waiting loads has twice the limit, so that the table with the excess is refused first. */
    private boolean isQueueFull(long tableId) {
        boolean isMinority = 2 * coreQueuesByTableId.get(tableId).size() < coreQueuesByTableId.size();
        return getQueuedCount() >= computeQueueLimit() * (isMinority ? 2 : 1);
    }

    /** By Little's law, a queue of the loads that started within a period takes that period to drain. */
    private int computeQueueLimit() {
        long nowNanos = nanoClock.getAsLong();
        while (!recentStartNanos.isEmpty() && nowNanos - recentStartNanos.getFirst() > maxQueueDelay.toNanos()) {
            recentStartNanos.removeFirst();
        }
        return Math.max(MIN_QUEUE_LIMIT, recentStartNanos.size());
    }

    /** One transaction's share of the cores and of the window. One thread uses it at a time. */
    public final class Permit implements AutoCloseable {
        private final Condition admitted = lock.newCondition();
        private boolean isComputing;
        private long tableId;
        private long requestedBytes;
        private long heldBytes;

        /** Waits for a core. If {@code isRefusable} and the queues are full, it throws SQLSTATE 53000 at once. */
        void acquireCore(long loadedTableId, boolean isRefusable) {
            updateState(() -> {
                tableId = loadedTableId;
                setComputing(false);
                if (isQueueFull(tableId) && isRefusable) {
                    throw SqlState.INSUFFICIENT_RESOURCES.toException(
                            "the gateway is overloaded: its %d queued writes exceed %s (%d ms); retry later",
                            getQueuedCount(), IngestSettings.MAX_QUEUE_DELAY.key(), maxQueueDelay.toMillis());
                }
                waitInQueue(coreQueuesByTableId.get(tableId));
            });
        }

        /** Waits for a core again, behind the loads that are waiting. */
        void yieldCore() {
            acquireCore(tableId, false);
        }

        /** Counts as computing without waiting, even beyond the limit: a write that has started holds memory, so it finishes first. */
        public void resumeComputing() {
            updateState(() -> setComputing(true));
        }

        void releaseCore() {
            updateState(() -> setComputing(false));
        }

        /** Runs {@code wait} as a queued write, without a core. */
        void runMemoryWait(Runnable wait) {
            boolean wasComputing = isComputing;
            updateState(() -> {
                setComputing(false);
                memoryWaiterCount++;
            });
            try {
                wait.run();
            } finally {
                updateState(() -> {
                    setComputing(wasComputing);
                    memoryWaiterCount--;
                });
            }
        }

        /** Releases the core, and waits until parts of {@code byteCount} bytes may be appended. */
        public void acquireWindow(long byteCount) {
            updateState(() -> {
                setComputing(false);
                requestedBytes = Math.min(byteCount + WRITE_OVERHEAD_BYTES, windowBytes / MIN_WINDOW_WRITE_COUNT);
                waitInQueue(windowQueue);
            });
        }

        @Override
        public void close() {
            updateState(() -> {
                setComputing(false);
                usedWindowBytes -= heldBytes;
                heldBytes = 0;
            });
        }

        private void setComputing(boolean value) {
            computingCount += Boolean.compare(value, isComputing);
            isComputing = value;
        }

        private void waitInQueue(Set<Permit> queue) {
            queue.add(this);
            admitWaiters();
            try {
                long remainingNanos = timeout.toNanos();
                while (queue.contains(this)) {
                    if (remainingNanos <= 0) {
                        throw SqlState.INSUFFICIENT_RESOURCES.toException(
                                "the write waited behind other writes for %s (%d ms); retry later",
                                IngestSettings.MEMORY_TIMEOUT.key(), timeout.toMillis());
                    }
                    remainingNanos = admitted.awaitNanos(remainingNanos);
                }
            } catch (InterruptedException e) {
                throw Futures.toCancellation(e);
            } finally {
                queue.remove(this);
            }
        }
    }
}
