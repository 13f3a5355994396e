package com.sonmar.pgwire;

import com.sonmar.common.memory.HeapLimiter;

/** A reference-counted reservation, which starts with one reference. Not thread-safe. */
final class SharedReservation implements HeapLimiter.Reservation {
    private final HeapLimiter.Reservation reservation;
    private int referenceCount = 1;

    SharedReservation(HeapLimiter.Reservation reservation) {
        this.reservation = reservation;
    }

    SharedReservation addReference() {
        referenceCount++;
        return this;
    }

    @Override
    public void close() {
        if (--referenceCount == 0) {
            reservation.close();
        }
    }
}
