package com.sonmar.producer;

/** An event was not acknowledged. */
public final class DeliveryException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final Outcome outcome;

    public enum Outcome {
        /** The event is invalid and was not written. Other events are unaffected. */
        INVALID,
        /** The event was not written for another reason, such as a missing table or privilege. */
        NOT_WRITTEN,
        /** The event may have been written, or may still be. */
        UNKNOWN
    }

    DeliveryException(Outcome outcome, String message) {
        super(message);
        this.outcome = outcome;
    }

    public Outcome getOutcome() {
        return outcome;
    }
}
