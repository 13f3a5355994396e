package com.sonmar.worker;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the number of long scans on a worker. No estimate is needed: a scan runs until it has used a level's CPU time,
 * and then waits in that level's queue for one of its slots. So short scans never wait, and medium ones wait only for
 * each other. Beside refreshes, a scan of many rows also needs a bulk slot until its first level: more of them would share the same few
 * threads, and each would add its read-ahead and its groups to the collector's pauses.
 */
final class ScanAdmission {
    private static final List<Duration> LEVEL_CPU_TIMES = List.of(Duration.ofMillis(250), Duration.ofSeconds(10));

    static final int BULK_SLOT_COUNT = 3;

    /** The holders of the bulk slots may be waiting for the object store, so a scan continues without one after this. */
    private static final Duration MAX_BULK_WAIT = Duration.ofSeconds(10);

    private final Semaphore bulkSlots = new Semaphore(BULK_SLOT_COUNT, true);
    private final int slotCount;
    private final Duration queueTimeout;
    private final List<Semaphore> levels;

    ScanAdmission(int slotCount, Duration queueTimeout) {
        this.slotCount = slotCount;
        this.queueTimeout = queueTimeout;
        levels = LEVEL_CPU_TIMES.stream()
                .map(_ -> new Semaphore(slotCount, true))
                .toList();
    }

    int getQueuedCount() {
        return bulkSlots.getQueueLength()
                + levels.stream().mapToInt(Semaphore::getQueueLength).sum();
    }

    /** The slot of one scan, shared by its threads. */
    final class Ticket implements AutoCloseable {
        private volatile int nextLevel;
        private @Nullable Semaphore heldLevel;
        private boolean isClosed;
        private boolean hasRequestedBulkSlot;

        /** Waits until a scan that has used {@code usedNanos} of CPU time may continue, or throws SQLSTATE 53000. */
        void awaitAdmission(long usedNanos) {
            if (hasReachedNextLevel(usedNanos)) {
                enterLevels(usedNanos);
            }
        }

        /** Waits for a bulk slot, unless the scan has done so before or has reached a level. */
        synchronized void awaitBulkSlot() {
            if (isClosed || hasRequestedBulkSlot || nextLevel > 0) {
                return;
            }
            hasRequestedBulkSlot = true;
            try {
                heldLevel = bulkSlots.tryAcquire(MAX_BULK_WAIT.toNanos(), TimeUnit.NANOSECONDS) ? bulkSlots : null;
            } catch (InterruptedException e) {
                throw Futures.toCancellation(e);
            }
        }

        /** Call it after interrupting the scan's threads, one of which may be waiting. */
        @Override
        public synchronized void close() {
            isClosed = true;
            releaseSlot();
        }

        private synchronized void enterLevels(long usedNanos) {
            for (; !isClosed && hasReachedNextLevel(usedNanos); nextLevel++) {
                releaseSlot();
                Semaphore level = levels.get(nextLevel);
                try {
                    if (!level.tryAcquire(queueTimeout.toNanos(), TimeUnit.NANOSECONDS)) {
                        throw SqlState.INSUFFICIENT_RESOURCES.toException(
                                "the scan waited %d ms (%s) for one of a worker's %d slots (%s); retry later",
                                queueTimeout.toMillis(),
                                WorkerSettings.QUEUE_TIMEOUT.key(),
                                slotCount,
                                WorkerSettings.MAX_LONG_SCANS.key());
                    }
                } catch (InterruptedException e) {
                    throw Futures.toCancellation(e);
                }
                heldLevel = level;
            }
        }

        private boolean hasReachedNextLevel(long usedNanos) {
            int level = nextLevel;
            return level < levels.size()
                    && usedNanos >= LEVEL_CPU_TIMES.get(level).toNanos();
        }

        private void releaseSlot() {
            if (heldLevel != null) {
                heldLevel.release();
                heldLevel = null;
            }
        }
    }
}
