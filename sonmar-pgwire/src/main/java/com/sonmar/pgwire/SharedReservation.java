package com.sonmar.pgwire;

import com.sonmar.common.memory.MemoryReservation;

/** A reference-counted reservation, which starts with one reference. Not thread-safe. */
final class SharedReservation implements MemoryReservation {
    private final MemoryReservation reservation;
    private int referenceCount = 1;

    SharedReservation(MemoryReservation reservation) {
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
