package com.sonmar.log;

import java.time.Duration;

/**
 * Asks a leader that refuses a conditional append to delay other writers of its keys until the next append of {@code
 * ownerId}, or for {@code timeout}. Only progress depends on it.
 */
public record KeyReservation(long ownerId, Duration timeout) {
    /** The longest that a writer that fails can delay others. */
    private static final Duration MAX_TIMEOUT = Duration.ofSeconds(1);

    public KeyReservation {
        timeout = timeout.compareTo(MAX_TIMEOUT) < 0 ? timeout : MAX_TIMEOUT;
    }
}
