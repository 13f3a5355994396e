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
import org.jspecify.annotations.Nullable;

/**
 * Admits work by the heap that it is estimated to take. A request overtakes the oldest waiting one only within the capacity
 * which that one does not need, so neither starves the other. Thread-safe.
 */
public final class HeapLimiter {
    /** Smaller requests are not counted. */
    private static final int MIN_RESERVATION_BYTES = 1024;

    /** No reservation takes more of the capacity, so that smaller ones proceed beside the largest. */
    private static final double MAX_RESERVATION_FRACTION = 0.75;

    private final String purpose;
    private final long capacityBytes;
    private final Duration timeout;
    private final Set<Request> waiters = new LinkedHashSet<>();

    /** The holders that were admitted while an older request was waiting. */
    private final Set<Request> overtakers = new HashSet<>();

    private long requestCount;
    private long usedBytes;
    private long suspendedBytes;

    /** @param purpose names the work in errors, as a plural noun */
    public HeapLimiter(String purpose, double heapFraction, Duration timeout) {
        this.purpose = purpose;
        this.timeout = timeout;
        capacityBytes = (long) (Runtime.getRuntime().maxMemory() * heapFraction);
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
        if (byteCount < MIN_RESERVATION_BYTES) {
            return () -> {};
        }
        Request request = submitRequest(byteCount, mayOvercommit);
        try {
            if (request.admission.await(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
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

        Request(long sequence, long requestedBytes) {
            this.sequence = sequence;
            this.requestedBytes = requestedBytes;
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
                suspendedBytes -= retainedBytes;
                heldBytes = 0;
                retainedBytes = 0;
                admitWaiters();
            }
        }
    }
}
