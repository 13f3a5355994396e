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
 * each other.
 */
final class ScanAdmission {
    private static final List<Duration> LEVEL_CPU_TIMES = List.of(Duration.ofMillis(250), Duration.ofSeconds(10));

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
        return levels.stream().mapToInt(Semaphore::getQueueLength).sum();
    }

    /** The slot of one scan, shared by its threads. */
    final class Ticket implements AutoCloseable {
        private volatile int nextLevel;
        private @Nullable Semaphore heldLevel;
        private boolean isClosed;

        /** Waits until a scan that has used {@code usedNanos} of CPU time may continue, or throws SQLSTATE 53000. */
        void awaitAdmission(long usedNanos) {
            if (hasReachedNextLevel(usedNanos)) {
                enterLevels(usedNanos);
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
