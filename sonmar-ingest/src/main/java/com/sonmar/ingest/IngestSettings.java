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
            "ingest.memory-timeout", "2m", "How long a write waits for memory before it is refused.");
    public static final Setting<Duration> CONFLICT_TIMEOUT = Setting.ofDuration(
            "ingest.conflict-timeout",
            "1m",
            "How long UPDATE, DELETE and ON CONFLICT retry conflicts without any progress.");
    public static final List<Setting<?>> ALL = List.of(MAX_REQUEST_SIZE, MEMORY, MEMORY_TIMEOUT, CONFLICT_TIMEOUT);

    private IngestSettings() {}
}
