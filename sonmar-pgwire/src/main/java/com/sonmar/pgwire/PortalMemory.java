package com.sonmar.pgwire;

import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import com.sonmar.common.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The heap of one portal's parameters and text, from its Bind message until its last row. */
public final class PortalMemory implements AutoCloseable {
    private static final MemoryAccount QUEUED_ACCOUNT = MemoryTree.PROCESS.getAccount(MemoryUse.PARAMETERS);

    private static final MemoryAccount IMMEDIATE_ACCOUNT = MemoryTree.PROCESS.getAccount(MemoryUse.PORTALS);

    /** A parameter, and its copies in vectors and requests during the execution. */
    private static final int HEAP_BYTES_PER_BYTE = 4;

    private final List<MemoryReservation> reservations = new ArrayList<>();
    private @Nullable MemoryReservation queuedReservation;

    /** The portal's bytes that {@code queuedReservation} covers. */
    private long queuedBytes;

    PortalMemory() {}

    /** Reserves memory for a cursor, or throws SQLSTATE 53200. */
    public static MemoryReservation reserveForCursor(long statementBytes, List<Value> parameters) {
        return reserveImmediately(statementBytes + estimateBytes(parameters));
    }

    /** Throws SQLSTATE 53200 if there is no room. */
    static MemoryReservation reserveImmediately(long byteCount) {
        MemoryReservation reservation = IMMEDIATE_ACCOUNT.tryReserveBytes(byteCount);
        if (reservation == null) {
            throw SqlState.OUT_OF_MEMORY.toException(
                    "the portals, cursors and unexecuted statements of this gateway's sessions fill their %d bytes of heap; retry later",
                    IMMEDIATE_ACCOUNT.getLimitBytes());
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
        int characterBits = 0;
        for (int index = 0; index < sql.length(); index++) {
            characterBits |= sql.charAt(index);
        }
        return characterBits <= 0xff ? sql.length() : (long) Character.BYTES * sql.length();
    }

    static boolean hasWaiters() {
        return QUEUED_ACCOUNT.hasWaiters();
    }

    /** Waits for room for a Bind message that has not been read. Call it at most once, and before {@link #reserveTotal}. */
    void waitForBytes(long byteCount, boolean mayOvercommit, BooleanSupplier isRead) {
        queuedBytes = HEAP_BYTES_PER_BYTE * byteCount;
        queuedReservation = QUEUED_ACCOUNT.reserveBytes(queuedBytes, mayOvercommit, isRead);
    }

    /** Grows to {@code byteCount} without waiting, or throws SQLSTATE 53200. Call it at most once. */
    void reserveTotal(long byteCount) {
        queuedBytes = Math.min(queuedBytes, byteCount);
        addReservation(reserveImmediately(byteCount - queuedBytes));
    }

    void addReservation(MemoryReservation reservation) {
        reservations.add(reservation);
    }

    boolean hasQueuedReservation() {
        return queuedReservation != null;
    }

    /** Replaces the queued reservation by an immediate one if that fits, so that no session waits for an idle client. */
    void markIdle() {
        if (queuedReservation != null
                && IMMEDIATE_ACCOUNT.tryReserveBytes(queuedBytes) instanceof MemoryReservation reservation) {
            addReservation(reservation);
            releaseQueuedReservation();
        }
    }

    boolean trySuspend() {
        return queuedReservation == null || queuedReservation.trySuspend();
    }

    /** Is idempotent. */
    @Override
    public void close() {
        releaseQueuedReservation();
        reservations.forEach(MemoryReservation::close);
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
