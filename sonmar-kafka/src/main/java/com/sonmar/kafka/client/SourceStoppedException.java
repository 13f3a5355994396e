package com.sonmar.kafka.client;

import com.google.errorprone.annotations.FormatMethod;

/** A failure after which the table may be wrong. The task stores it, and never continues. */
public final class SourceStoppedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public SourceStoppedException(String reason) {
        super(reason);
    }

    /** Adds the remedy for a Debezium source to the reason. */
    @FormatMethod
    public static SourceStoppedException requireReload(String format, Object... arguments) {
        return new SourceStoppedException(
                format.formatted(arguments) + "; truncate the table, and create the source again with a new snapshot");
    }
}
