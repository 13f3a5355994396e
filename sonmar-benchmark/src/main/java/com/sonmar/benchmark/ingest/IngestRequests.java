package com.sonmar.benchmark.ingest;

/** A numbered sequence of requests, and the state in which it must leave the table. Thread-safe. */
public interface IngestRequests {
    /** Returns the action that sends a request and waits for its acknowledgement. */
    Runnable prepareRequest(long request);

    /** Reads a total of the table after {@code acknowledgedRowCount} rows, which are those of all prepared requests. */
    Total readTotal(long acknowledgedRowCount);

    record Total(String name, long actual, long expected) {}
}
