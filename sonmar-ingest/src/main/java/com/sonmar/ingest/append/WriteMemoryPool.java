package com.sonmar.ingest.append;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimiter;
import com.sonmar.common.settings.Settings;
import com.sonmar.ingest.IngestSettings;
import java.time.Duration;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of the writes in flight. A request holds all its rows until they are validated, so requests that
 * wait for each other's memory could deadlock. Therefore one request at a time leaves the shared pool and may grow to
 * the request limit; the others wait.
 */
public final class WriteMemoryPool {
    /** The last eighth of the pool is only for requests up to this size, so that bulk loads cannot block them. */
    private static final long SMALL_REQUEST_BYTES = 1 << 20;

    private final long poolBytes;
    private final long maxRequestBytes;
    private final Duration timeout;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition released = lock.newCondition();
    private long usedPoolBytes;
    private volatile @Nullable Reservation largeRequest;

    public WriteMemoryPool(Settings settings) {
        this(settings, 5, 2);
    }

    private WriteMemoryPool(Settings settings, int poolHeapDivisor, int requestHeapDivisor) {
        this(
                Math.min(
                        settings.get(IngestSettings.MEMORY),
                        Runtime.getRuntime().maxMemory() / poolHeapDivisor),
                Math.min(
                        settings.get(IngestSettings.MAX_REQUEST_SIZE),
                        Runtime.getRuntime().maxMemory() / requestHeapDivisor),
                settings.get(IngestSettings.MEMORY_TIMEOUT));
    }

    private WriteMemoryPool(long poolBytes, long maxRequestBytes, Duration timeout) {
        this.poolBytes = poolBytes;
        this.maxRequestBytes = maxRequestBytes;
        this.timeout = timeout;
    }

    /** Returns a reservation without a limit, for rows whose memory another one covers. */
    public static Reservation createUnlimitedReservation() {
        return new WriteMemoryPool(Long.MAX_VALUE, Long.MAX_VALUE, Duration.ZERO).createReservation();
    }

    /**
     * Returns a pool for the rows that are evaluated again after a conflict. That happens under key locks, for which the
     * holders of the first pool may be waiting.
     */
    public static WriteMemoryPool createForReplays(Settings settings) {
        return new WriteMemoryPool(settings, 16, 3);
    }

    public Reservation createReservation(WriteAdmission.Permit permit) {
        return new Reservation(permit::runMemoryWait, null);
    }

    /** Returns a reservation for a write that has no core's permit to give up while it waits. */
    public Reservation createReservation() {
        return new Reservation(Runnable::run, null);
    }

    /** Returns whether the calling thread has created the request that has left the shared pool. */
    public boolean ownsLargeRequest() {
        return largeRequest instanceof Reservation request && request.owner.equals(Thread.currentThread());
    }

    /** The memory of one request, or a part of it that can be released by itself. */
    public final class Reservation implements AutoCloseable {
        private final Consumer<Runnable> waitRunner;
        private final @Nullable Reservation parent;
        private final Thread owner = Thread.currentThread();
        private long heldBytes;

        private Reservation(Consumer<Runnable> waitRunner, @Nullable Reservation parent) {
            this.waitRunner = waitRunner;
            this.parent = parent;
        }

        public Reservation createChild() {
            return new Reservation(waitRunner, this);
        }

        public long getSizeInBytes() {
            return heldBytes;
        }

        /** Blocks until the memory is available. */
        public void reserve(long bytes) {
            if (parent != null) {
                parent.reserve(bytes);
                heldBytes += bytes;
                return;
            }
            if (bytes > maxRequestBytes - heldBytes) {
                throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                        "the write needs more than %d bytes of memory (%s, or its share of the heap); split it into smaller writes",
                        maxRequestBytes, IngestSettings.MAX_REQUEST_SIZE.key());
            }
            lock.lock();
            try {
                if (!tryReserve(bytes)) {
                    waitRunner.accept(() -> HeapLimiter.runBlockedWrite(() -> waitForMemory(bytes)));
                }
            } finally {
                lock.unlock();
            }
        }

        public void release(long bytes) {
            if (parent != null) {
                parent.release(bytes);
                heldBytes -= bytes;
                return;
            }
            lock.lock();
            try {
                usedPoolBytes -= largeRequest == this ? 0 : bytes;
                heldBytes -= bytes;
                if (heldBytes == 0 && largeRequest == this) {
                    largeRequest = null;
                }
                released.signalAll();
            } finally {
                lock.unlock();
            }
        }

        /** Lets another request become the large one, if this one fits in the shared pool again. */
        public void returnToPool() {
            lock.lock();
            try {
                if (largeRequest == this && usedPoolBytes + heldBytes <= poolBytes - poolBytes / 8) {
                    largeRequest = null;
                    usedPoolBytes += heldBytes;
                    released.signalAll();
                }
            } finally {
                lock.unlock();
            }
        }

        public void releaseAll() {
            release(heldBytes);
        }

        @Override
        public void close() {
            releaseAll();
        }

        private boolean tryReserve(long bytes) {
            long limit = heldBytes + bytes <= SMALL_REQUEST_BYTES ? poolBytes : poolBytes - poolBytes / 8;
            if (largeRequest != this && usedPoolBytes + bytes > limit) {
                if (largeRequest != null) {
                    return false;
                }
                largeRequest = this;
                usedPoolBytes -= heldBytes;
                released.signalAll();
            }
            usedPoolBytes += largeRequest == this ? 0 : bytes;
            heldBytes += bytes;
            return true;
        }

        private void waitForMemory(long bytes) {
            try {
                long remainingNanos = timeout.toNanos();
                while (!tryReserve(bytes)) {
                    if (remainingNanos <= 0) {
                        throw SqlState.OUT_OF_MEMORY.toException(
                                "other writes held the gateway's %d bytes of %s for %d ms; retry later",
                                poolBytes, IngestSettings.MEMORY.key(), timeout.toMillis());
                    }
                    remainingNanos = released.awaitNanos(remainingNanos);
                }
            } catch (InterruptedException e) {
                throw Futures.toCancellation(e);
            }
        }
    }
}
