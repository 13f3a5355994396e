package com.sonmar.execution.memory;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.execution.ExecutionSettings;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The permits of a node's large queries: a few for those that spill, and one for the pool's exclusive share. Thread-safe. */
final class LargeQueryQueue {
    private final Semaphore spillPermits;
    private final Semaphore exclusivePermit = new Semaphore(1, true);
    private final Duration timeout;

    LargeQueryQueue(int spillPermitCount, Duration timeout) {
        spillPermits = new Semaphore(spillPermitCount, true);
        this.timeout = timeout;
    }

    int getQueuedCount() {
        return spillPermits.getQueueLength() + exclusivePermit.getQueueLength();
    }

    /** The permits that one query has needed in any of its attempts. */
    final class Ticket implements AutoCloseable {
        private final Set<Semaphore> required = new HashSet<>();
        private final Set<Semaphore> held = new HashSet<>();
        private boolean isWaiting;
        private boolean isClosed;

        void requireSpillPermit() {
            requirePermit(spillPermits);
        }

        void requireExclusivePermit() {
            requirePermit(exclusivePermit);
        }

        /** Returns false if the last attempt lacked no permit. Throws SQLSTATE 53000 after the timeout. */
        boolean acquireMissingPermits() {
            List<Semaphore> missing;
            synchronized (this) {
                if (held.containsAll(required)) {
                    return false;
                }
                // All queries acquire in the same order.
                missing = Stream.of(spillPermits, exclusivePermit)
                        .filter(required::contains)
                        .toList();
                releasePermits();
                isWaiting = true;
            }
            for (Semaphore permits : missing) {
                acquirePermit(permits);
                synchronized (this) {
                    held.add(permits);
                    isWaiting = held.size() < missing.size();
                }
            }
            return true;
        }

        @Override
        public synchronized void close() {
            isClosed = true;
            releasePermits();
        }

        /** Ends the attempt unless a permit is free. A result that is being read cannot run again, so it needs none. */
        private synchronized void requirePermit(Semaphore permits) {
            if (isClosed || held.contains(permits)) {
                return;
            }
            required.add(permits);
            if (isWaiting || permits.hasQueuedThreads() || !permits.tryAcquire()) {
                throw SqlState.INSUFFICIENT_RESOURCES.toException("the query has to wait for other large queries");
            }
            held.add(permits);
        }

        private void releasePermits() {
            held.forEach(Semaphore::release);
            held.clear();
        }
    }

    private void acquirePermit(Semaphore permits) {
        try {
            if (!permits.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
                throw SqlState.INSUFFICIENT_RESOURCES.toException(
                        "the query waited %d ms (%s) for other large queries to end; retry later",
                        timeout.toMillis(), ExecutionSettings.MEMORY_TIMEOUT.key());
            }
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
    }
}
