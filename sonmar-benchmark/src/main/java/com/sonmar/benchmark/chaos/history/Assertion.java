package com.sonmar.benchmark.chaos.history;

/** A reply whose only correct value the client knew when it sent the request. */
public record Assertion(Subject subject, Interval interval, String request, String expected, String actual) {
    /** The promise that an assertion belongs to. */
    public enum Subject {
        IDEMPOTENCY,
        CATALOG,
        SCHEMA_CHANGE,
        SINGLE_CUT,
        TRANSFER,
        ERASURE,
        IMPORT,
        RETURNING,
        VERSION
    }

    @Override
    public String toString() {
        return "%s (%s) gave \"%s\", and \"%s\" was expected".formatted(request, interval, actual, expected);
    }
}
