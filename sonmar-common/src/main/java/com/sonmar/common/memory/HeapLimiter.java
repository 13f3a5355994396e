package com.sonmar.common.memory;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits work by the heap that it is estimated to take. A request overtakes the oldest waiting one only within the capacity
 * which that one does not need, so neither starves the other. Thread-safe.
 *
 * <p>A write keeps its reservations while it waits for another transaction, whose client may be waiting for a read. During such a wait,
 * reads are also admitted to a reserve beyond the capacity.
 */
public final class HeapLimiter {
    /** Smaller requests are not counted. */
    private static final int MIN_RESERVATION_BYTES = 1024;

    /** No reservation takes more of the capacity, so that smaller ones proceed beside the largest. */
    private static final double MAX_RESERVATION_FRACTION = 0.75;

    /** Of the capacity. A larger read takes the reserve alone. */
    private static final double READ_RESERVE_FRACTION = 0.5;

    /** How often a waiting read checks {@link #BLOCKED_WRITE_COUNT}. */
    private static final Duration READ_POLL_INTERVAL = Duration.ofMillis(50);

    /** Of the process, since the holders of one limiter wait for those of another. */
    private static final AtomicInteger BLOCKED_WRITE_COUNT = new AtomicInteger();

    private final String purpose;
    private final long capacityBytes;
    private final Duration timeout;
    private final Set<Request> waiters = new LinkedHashSet<>();

    /** The holders that were admitted while an older request was waiting. */
    private final Set<Request> overtakers = new HashSet<>();

    private long requestCount;
    private long usedBytes;
    private long suspendedBytes;
    private long readReserveBytes;

    /** @param purpose names the work in errors, as a plural noun */
    public HeapLimiter(String purpose, double heapFraction, Duration timeout) {
        this.purpose = purpose;
        this.timeout = timeout;
        capacityBytes = (long) (Runtime.getRuntime().maxMemory() * heapFraction);
    }

    /** Runs a write's {@code wait} for another transaction, and opens every limiter's reserve for reads meanwhile. */
    public static void runBlockedWrite(Runnable wait) {
        BLOCKED_WRITE_COUNT.incrementAndGet();
        try {
            wait.run();
        } finally {
            BLOCKED_WRITE_COUNT.decrementAndGet();
        }
    }

    public long getCapacityBytes() {
        return capacityBytes;
    }

    /** Waits for room, and throws SQLSTATE 53200 after the timeout. The caller holds no other reservation of this limiter. */
    public Reservation reserveBytes(long byteCount) {
        return reserveBytes(byteCount, false);
    }

    /** @param mayOvercommit whether to exceed the capacity instead of waiting, for a caller on which the holders may depend */
    public Reservation reserveBytes(long byteCount, boolean mayOvercommit) {
        return reserveBytes(byteCount, mayOvercommit, () -> false);
    }

    /** @param isRead whether the work may use the reserve for reads; is evaluated only before a wait */
    public Reservation reserveBytes(long byteCount, boolean mayOvercommit, BooleanSupplier isRead) {
        if (byteCount < MIN_RESERVATION_BYTES) {
            return () -> {};
        }
        Request request = submitRequest(byteCount, mayOvercommit);
        try {
            if (request.waitForAdmission(isRead)) {
                return request;
            }
        } catch (InterruptedException e) {
            request.close();
            throw Futures.toCancellation(e);
        }
        request.close();
        throw SqlState.OUT_OF_MEMORY.toException(
                "other %s held their %d bytes of this node's heap for %d ms; retry later",
                purpose, capacityBytes, timeout.toMillis());
    }

    /** Returns null if there is no room now, or if other work waits for it. */
    public synchronized @Nullable Reservation tryReserveBytes(long byteCount) {
        if (hasWaiters()) {
            return null;
        }
        if (byteCount < MIN_RESERVATION_BYTES) {
            return () -> {};
        }
        return usedBytes + clampBytes(byteCount) <= capacityBytes ? submitRequest(byteCount, true) : null;
    }

    public synchronized boolean hasWaiters() {
        return !waiters.isEmpty();
    }

    private long clampBytes(long byteCount) {
        return Math.min(byteCount, (long) (MAX_RESERVATION_FRACTION * capacityBytes));
    }

    private synchronized Request submitRequest(long byteCount, boolean skipsQueue) {
        Request request = new Request(requestCount++, byteCount);
        if (skipsQueue) {
            request.grantBytes();
        } else {
            waiters.add(request);
            admitWaiters();
        }
        return request;
    }

    private void admitWaiters() {
        long freeBytes = capacityBytes - usedBytes;
        boolean isOvertaking = false;
        for (Iterator<Request> iterator = waiters.iterator(); freeBytes > 0 && iterator.hasNext(); ) {
            Request waiter = iterator.next();
            long byteCount = clampBytes(waiter.requestedBytes);
            if (byteCount <= freeBytes) {
                iterator.remove();
                waiter.grantBytes();
                freeBytes -= byteCount;
                if (isOvertaking) {
                    overtakers.add(waiter);
                }
            } else if (!isOvertaking) {
                isOvertaking = true;
                long newerBytes = overtakers.stream()
                        .filter(holder -> holder.sequence > waiter.sequence)
                        .mapToLong(holder -> holder.heldBytes)
                        .sum();
                freeBytes = Math.min(freeBytes, capacityBytes - byteCount - newerBytes);
            }
        }
        admitReads();
    }

    private synchronized void admitReads() {
        if (BLOCKED_WRITE_COUNT.get() == 0) {
            return;
        }
        for (Iterator<Request> iterator = waiters.iterator(); iterator.hasNext(); ) {
            Request waiter = iterator.next();
            if (waiter.isRead) {
                long totalBytes = readReserveBytes + clampBytes(waiter.requestedBytes);
                if (readReserveBytes > 0 && totalBytes > READ_RESERVE_FRACTION * capacityBytes) {
                    return;
                }
                iterator.remove();
                readReserveBytes = totalBytes;
                waiter.usesReadReserve = true;
                waiter.grantBytes();
            }
        }
    }

    /** Is closed exactly once. */
    public interface Reservation extends AutoCloseable {
        /**
         * Declares that the work has only its result left to send, at a client's pace, and retains at most half of its estimate.
         * That half moves to a second budget of the same capacity if it fits, so that no request waits for the client.
         */
        default void markSuspended() {}

        @Override
        void close();
    }

    private final class Request implements Reservation {
        private final long sequence;
        private final long requestedBytes;
        private final CountDownLatch admission = new CountDownLatch(1);
        private long heldBytes;
        private long retainedBytes;
        private volatile boolean isRead;
        private boolean usesReadReserve;

        Request(long sequence, long requestedBytes) {
            this.sequence = sequence;
            this.requestedBytes = requestedBytes;
        }

        /** Returns false after the timeout. */
        boolean waitForAdmission(BooleanSupplier readCheck) throws InterruptedException {
            isRead = admission.getCount() > 0 && readCheck.getAsBoolean();
            long deadlineNanos = System.nanoTime() + timeout.toNanos();
            while (!admission.await((isRead ? READ_POLL_INTERVAL : timeout).toNanos(), TimeUnit.NANOSECONDS)) {
                if (System.nanoTime() - deadlineNanos >= 0) {
                    return false;
                }
                admitReads();
            }
            return true;
        }

        void grantBytes() {
            heldBytes = clampBytes(requestedBytes);
            usedBytes += heldBytes;
            admission.countDown();
        }

        @Override
        public void markSuspended() {
            synchronized (HeapLimiter.this) {
                if (heldBytes > 0 && suspendedBytes + requestedBytes / 2 <= capacityBytes) {
                    close();
                    retainedBytes = requestedBytes / 2;
                    suspendedBytes += retainedBytes;
                }
            }
        }

        @Override
        public void close() {
            synchronized (HeapLimiter.this) {
                waiters.remove(this);
                overtakers.remove(this);
                usedBytes -= heldBytes;
                readReserveBytes -= usesReadReserve ? heldBytes : 0;
                suspendedBytes -= retainedBytes;
                heldBytes = 0;
                retainedBytes = 0;
                admitWaiters();
            }
        }
    }
}
