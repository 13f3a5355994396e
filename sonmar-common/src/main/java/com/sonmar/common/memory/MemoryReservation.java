package com.sonmar.common.memory;

/** Bytes of a {@link MemoryAccount}. It is closed exactly once. */
@FunctionalInterface
public interface MemoryReservation extends AutoCloseable {
    MemoryReservation NONE = () -> {};

    /**
     * Declares that the work has only its result left to send, at a client's pace, and retains at most half of its estimate.
     * That half moves to a second limit of the same size if it fits, so that no request waits for the client.
     *
     * @return false if the work keeps bytes for which requests may wait
     */
    default boolean trySuspend() {
        return true;
    }

    @Override
    void close();
}
