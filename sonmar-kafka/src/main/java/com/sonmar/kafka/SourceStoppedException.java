package com.sonmar.kafka;

/** A failure that a retry could hide, or that is too costly to detect again. The task stores it, and never continues. */
final class SourceStoppedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    SourceStoppedException(String reason) {
        super(reason);
    }
}
