package com.sonmar.common.memory;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Admits work by the heap that it is estimated to take, in order of arrival. Thread-safe. */
public final class HeapLimiter {
    private static final int PERMIT_BYTES = 1024;

    /** No reservation takes more of the capacity, so that smaller ones proceed beside the largest. */
    private static final double MAX_RESERVATION_FRACTION = 0.75;

    private final String purpose;
    private final long capacityBytes;
    private final Duration timeout;
    private final Semaphore permits;

    /** @param purpose names the work in errors, as a plural noun */
    public HeapLimiter(String purpose, double heapFraction, Duration timeout) {
        this.purpose = purpose;
        this.timeout = timeout;
        capacityBytes = (long) (Runtime.getRuntime().maxMemory() * heapFraction);
        permits = new Semaphore(Math.toIntExact(capacityBytes / PERMIT_BYTES), true);
    }

    public long getCapacityBytes() {
        return capacityBytes;
    }

    /** Waits for room, and throws SQLSTATE 53200 after the timeout. The caller holds no other reservation of this limiter. */
    public Reservation reserveBytes(long byteCount) {
        int permitCount = toPermitCount(byteCount);
        try {
            if (permitCount > 0 && !permits.tryAcquire(permitCount, timeout.toNanos(), TimeUnit.NANOSECONDS)) {
                throw SqlState.OUT_OF_MEMORY.toException(
                        "other %s held their %d bytes of this node's heap for %d ms; retry later",
                        purpose, capacityBytes, timeout.toMillis());
            }
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
        return () -> permits.release(permitCount);
    }

    /** Returns null if there is no room now, or if other work waits for it. */
    public @Nullable Reservation tryReserveBytes(long byteCount) {
        int permitCount = toPermitCount(byteCount);
        return !hasWaiters() && permits.tryAcquire(permitCount) ? () -> permits.release(permitCount) : null;
    }

    public boolean hasWaiters() {
        return permits.hasQueuedThreads();
    }

    private int toPermitCount(long byteCount) {
        return Math.toIntExact(Math.min(byteCount, (long) (MAX_RESERVATION_FRACTION * capacityBytes)) / PERMIT_BYTES);
    }

    /** Is closed exactly once. */
    public interface Reservation extends AutoCloseable {
        @Override
        void close();
    }
}
