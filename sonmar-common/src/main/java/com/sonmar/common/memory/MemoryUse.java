package com.sonmar.common.memory;

import java.time.Duration;

/** The accounts of a {@link MemoryTree}. Their limits sum to more than the heap, and the tree bounds their total. */
public enum MemoryUse {
    MESSAGES("large messages", 0.125, Duration.ofMinutes(2)),
    PARAMETERS("large parameters", 0.125, Duration.ofMinutes(2)),
    ARRAY_PARAMETERS("array parameters", 0.125, Duration.ofMinutes(2)),
    STATEMENTS("large statements", 0.25, Duration.ofMinutes(2)),

    /** What is held until the client continues, and what sessions need that could deadlock if they waited. */
    PORTALS("open portals", 0.25, Duration.ZERO),
    NAMED_STATEMENTS("prepared statements", 0.125, Duration.ZERO),
    UNNAMED_STATEMENTS("unnamed statements", 0.0625, Duration.ZERO),

    LOG_ENTRIES("large log entries", 0.125, Duration.ofMinutes(2)),
    CHANGE_BATCHES("large batches of changes", 0.125, Duration.ofSeconds(30)),
    LARGE_VALUES("loads of large values", 0.125, Duration.ofSeconds(30)),
    ROW_GROUPS("large row groups", 0.125, 0.6, Duration.ofMinutes(10)),
    MANIFESTS("manifest rewrites", 0.25, Duration.ofMinutes(10)),
    KEY_INDEXES("key index builds", 0.05, Duration.ofMinutes(10)),
    /** The files that summaries have fetched, and their merges outside the writers' threads. */
    SUMMARIES("summaries", 0.125, Duration.ofMinutes(2)),
    JSONB("jsonb values", 0.0625, Duration.ZERO),

    /** The fixed cost of each tail and of each of its chunks. */
    TAILS("tails", 0.25, Duration.ZERO),
    KAFKA_BATCHES("Kafka batches", 0.125, Duration.ZERO),
    /** The fixed cost of each SQL connection. */
    CONNECTIONS("connections", 0.25, Duration.ZERO),
    /** The fixed cost of each HTTP request that a gateway is reading or serving. */
    HTTP_REQUESTS("HTTP requests", 0.25, Duration.ZERO),
    /** The buffers of the HTTP connections that wait for their next request. */
    IDLE_HTTP_CONNECTIONS("idle HTTP connections", 0.125, Duration.ZERO),
    SAVEPOINTS("savepoints", 0.125, Duration.ZERO),
    /** The buffers and builders that the reader of a COPY or an upload has before its first row. */
    LOAD_READERS("open loads", 0.25, Duration.ofMinutes(2)),
    /** The bodies that uploads keep in order to decode them again after DDL. */
    UPLOAD_BODIES("upload bodies", 0.0625, Duration.ZERO),
    // These grow while they run, so their pools apply the limits and the timeouts of the node's settings.
    QUERIES("queries", 1, Duration.ZERO),
    WRITES("writes", 1, Duration.ZERO),
    VIEWS("views", 1, Duration.ZERO);

    /** A plural noun, for errors. */
    final String description;

    /** Of the heap. */
    final double limitFraction;

    /** Of the heap. A larger request counts as this much. One above the limit runs alone. */
    final double maxRequestFraction;

    final Duration timeout;

    /** Smaller requests proceed beside the largest. */
    MemoryUse(String description, double limitFraction, Duration timeout) {
        this(description, limitFraction, 0.75 * limitFraction, timeout);
    }

    MemoryUse(String description, double limitFraction, double maxRequestFraction, Duration timeout) {
        this.description = description;
        this.limitFraction = limitFraction;
        this.maxRequestFraction = maxRequestFraction;
        this.timeout = timeout;
    }
}
