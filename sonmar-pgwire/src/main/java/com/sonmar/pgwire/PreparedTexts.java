package com.sonmar.pgwire;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryReservation;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** Reserves a text once for all statements that share it: those of one message, or of a pool's connections. Thread-safe. */
final class PreparedTexts {
    private static final Interner<String> INTERNER = Interners.newWeakInterner();

    private final MemoryAccount account;
    private final IdentityHashMap<String, SharedReservation> reservationsByText = new IdentityHashMap<>();

    PreparedTexts(MemoryAccount account) {
        this.account = account;
    }

    /** Call it before parsing {@code sql}, so that equal statements retain one instance. */
    static String internText(String sql) {
        return INTERNER.intern(sql);
    }

    /** Returns null if there is no room. */
    synchronized @Nullable MemoryReservation tryReserveText(String sql) {
        if (reservationsByText.get(sql) instanceof SharedReservation existing) {
            existing.addReference();
            return () -> releaseReference(existing);
        }
        MemoryReservation memory = account.tryReserveBytes(PortalMemory.estimateTextBytes(sql));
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
