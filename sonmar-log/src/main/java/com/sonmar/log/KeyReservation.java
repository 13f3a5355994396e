package com.sonmar.log;

import java.time.Duration;

/**
 * Asks a leader that refuses a commit for a conflict to delay other writers of the keys of its conditions until the next commit
 * of {@code ownerId}, or for {@code timeout}. Only progress depends on it.
 */
public record KeyReservation(long ownerId, Duration timeout) {
    /** The longest that a writer that fails can delay others. */
    private static final Duration MAX_TIMEOUT = Duration.ofMillis(250);

    public KeyReservation {
        timeout = timeout.compareTo(MAX_TIMEOUT) < 0 ? timeout : MAX_TIMEOUT;
    }
}
