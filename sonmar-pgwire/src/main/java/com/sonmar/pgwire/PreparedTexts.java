package com.sonmar.pgwire;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.sonmar.common.memory.HeapLimiter;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** Reserves a text once for all statements that share it: those of one message, or of a pool's connections. Thread-safe. */
final class PreparedTexts {
    private static final Interner<String> INTERNER = Interners.newWeakInterner();

    private final HeapLimiter limiter;
    private final IdentityHashMap<String, SharedReservation> reservationsByText = new IdentityHashMap<>();

    PreparedTexts(HeapLimiter limiter) {
        this.limiter = limiter;
    }

    /** Call it before parsing {@code sql}, so that equal statements retain one instance. */
    static String internText(String sql) {
        return INTERNER.intern(sql);
    }

    /** Returns null if there is no room. */
    synchronized HeapLimiter.@Nullable Reservation tryReserveText(String sql) {
        if (reservationsByText.get(sql) instanceof SharedReservation existing) {
            existing.addReference();
            return () -> releaseReference(existing);
        }
        HeapLimiter.Reservation memory = limiter.tryReserveBytes(PortalMemory.estimateTextBytes(sql));
        if (memory == null) {
            return null;
        }
        SharedReservation shared = new SharedReservation(() -> {
            reservationsByText.remove(sql);
            memory.close();
        });
        reservationsByText.put(sql, shared);
        return () -> releaseReference(shared);
    }

    private synchronized void releaseReference(SharedReservation reservation) {
        reservation.close();
    }
}
