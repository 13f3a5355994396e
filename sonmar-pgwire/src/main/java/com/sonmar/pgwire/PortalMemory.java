package com.sonmar.pgwire;

import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimiter;
import com.sonmar.common.type.Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The heap of one portal's parameters and text, from its Bind message until its last row. */
public final class PortalMemory implements AutoCloseable {
    private static final HeapLimiter QUEUED_LIMITER = new HeapLimiter("large parameters", 0.125, Duration.ofMinutes(2));

    /** For what is held until the client continues, and for sessions that could deadlock if they waited. */
    private static final HeapLimiter IMMEDIATE_LIMITER = new HeapLimiter("open portals", 0.25, Duration.ZERO);

    /** A parameter, and its copies in vectors and requests during the execution. */
    private static final int HEAP_BYTES_PER_BYTE = 4;

    private final List<HeapLimiter.Reservation> reservations = new ArrayList<>();
    private HeapLimiter.@Nullable Reservation queuedReservation;

    /** The portal's bytes that {@code queuedReservation} covers. */
    private long queuedBytes;

    PortalMemory() {}

    /** Reserves memory for a cursor, or throws SQLSTATE 53200. */
    public static HeapLimiter.Reservation reserveForCursor(String sql, List<Value> parameters) {
        return reserveImmediately(estimateTextBytes(sql) + estimateBytes(parameters));
    }

    /** Throws SQLSTATE 53200 if there is no room. */
    static HeapLimiter.Reservation reserveImmediately(long byteCount) {
        HeapLimiter.Reservation reservation = IMMEDIATE_LIMITER.tryReserveBytes(byteCount);
        if (reservation == null) {
            throw SqlState.OUT_OF_MEMORY.toException(
                    "the portals, cursors and unexecuted statements of this gateway's sessions fill their %d bytes of heap; retry later",
                    IMMEDIATE_LIMITER.getCapacityBytes());
        }
        return reservation;
    }

    static long estimateBytes(List<Value> parameters) {
        long byteCount = 0;
        for (Value parameter : parameters) {
            byteCount += ObjectVector.estimateSize(parameter.object());
        }
        return byteCount;
    }

    /** The JVM stores a text of Latin-1 characters in one byte for each. */
    static long estimateTextBytes(String sql) {
        return sql.chars().allMatch(character -> character <= 0xff)
                ? sql.length()
                : (long) Character.BYTES * sql.length();
    }

    static boolean hasWaiters() {
        return QUEUED_LIMITER.hasWaiters();
    }

    /** Waits for room for a Bind message that has not been read. Call it at most once, and before {@link #reserveTotal}. */
    void waitForBytes(long byteCount, boolean mayOvercommit, BooleanSupplier isRead) {
        queuedBytes = HEAP_BYTES_PER_BYTE * byteCount;
        queuedReservation = QUEUED_LIMITER.reserveBytes(queuedBytes, mayOvercommit, isRead);
    }

    /** Grows to {@code byteCount} without waiting, or throws SQLSTATE 53200. Call it at most once. */
    void reserveTotal(long byteCount) {
        queuedBytes = Math.min(queuedBytes, byteCount);
        addReservation(reserveImmediately(byteCount - queuedBytes));
    }

    void addReservation(HeapLimiter.Reservation reservation) {
        reservations.add(reservation);
    }

    boolean hasQueuedReservation() {
        return queuedReservation != null;
    }

    /** Replaces the queued reservation by an immediate one if that fits, so that no session waits for an idle client. */
    void markIdle() {
        if (queuedReservation != null
                && IMMEDIATE_LIMITER.tryReserveBytes(queuedBytes) instanceof HeapLimiter.Reservation reservation) {
            addReservation(reservation);
            releaseQueuedReservation();
        }
    }

    void markSuspended() {
        if (queuedReservation != null) {
            queuedReservation.markSuspended();
        }
    }

    /** Is idempotent. */
    @Override
    public void close() {
        releaseQueuedReservation();
        reservations.forEach(HeapLimiter.Reservation::close);
        reservations.clear();
    }

    private void releaseQueuedReservation() {
        if (queuedReservation != null) {
            queuedReservation.close();
            queuedReservation = null;
        }
        queuedBytes = 0;
    }
}
