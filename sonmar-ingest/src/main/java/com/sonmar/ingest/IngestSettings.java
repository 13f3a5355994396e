package com.sonmar.ingest;

import com.sonmar.common.settings.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of the write path. */
public final class IngestSettings {
    public static final Setting<Long> MAX_REQUEST_SIZE = Setting.ofByteSize(
            "ingest.max-request-size",
            "1GiB",
            "Memory that one request or transaction may hold, mostly as compressed rows; at most half of the heap is used.");
    public static final Setting<Long> MEMORY = Setting.ofByteSize(
            "ingest.memory",
            "512MiB",
            "Memory shared by all writes in flight except one large request; at most a fifth of the heap is used.");
    public static final Setting<Duration> MEMORY_TIMEOUT = Setting.ofDuration(
            "ingest.memory-timeout",
            "2m",
            "How long a write waits for memory, or behind other writes, before it is refused.");

    public static final Setting<Integer> CORES = Setting.ofInteger(
            "ingest.cores",
            0,
            0,
            4096,
            "The number of computing writes at which further HTTP and COPY loads wait; 0 means half of the cores.");

    public static final Setting<Long> MAX_IN_FLIGHT_SIZE = Setting.ofByteSize(
            "ingest.max-in-flight-size",
            "16MiB",
            "The compressed rows that a gateway sends to the log before further writes wait for acknowledgements.");

    public static final Setting<Duration> MAX_QUEUE_DELAY = Setting.ofDuration(
            "ingest.max-queue-delay",
            "500ms",
            "The expected wait at which an HTTP write is refused, if at least 64 writes are waiting.");
    public static final Setting<Duration> CONFLICT_TIMEOUT = Setting.ofDuration(
            "ingest.conflict-timeout",
            "1m",
            "How long UPDATE, DELETE and ON CONFLICT retry conflicts without any progress.");
    public static final List<Setting<?>> ALL = List.of(
            MAX_REQUEST_SIZE, MEMORY, MEMORY_TIMEOUT, CORES, MAX_IN_FLIGHT_SIZE, MAX_QUEUE_DELAY, CONFLICT_TIMEOUT);

    private IngestSettings() {}
}
