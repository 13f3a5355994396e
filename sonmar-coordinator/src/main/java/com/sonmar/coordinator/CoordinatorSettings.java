package com.sonmar.coordinator;

import com.sonmar.common.settings.Setting;
import java.time.Duration;
import java.util.List;

/** Settings of distributed scans. */
public final class CoordinatorSettings {
    public static final Setting<Duration> WORKER_TIMEOUT = Setting.ofDuration(
            "query.worker-timeout",
            "1500ms",
            "How long a gateway waits for a sign of life from a worker before it moves a scan to another one. Each further attempt doubles it.");
    public static final Setting<Duration> RETRY_TIMEOUT = Setting.ofDuration(
            "query.retry-timeout",
            "30s",
            "How long a scan is retried after its first worker failure before the query fails.");

    public static final Setting<Integer> CACHE_WORKERS = Setting.ofInteger(
            "cache.worker-count",
            2,
            1,
            16,
            "The number of workers that hold shared partial aggregates. Each of them reads the whole log.");

    public static final List<Setting<?>> ALL = List.of(CACHE_WORKERS, WORKER_TIMEOUT, RETRY_TIMEOUT);

    private CoordinatorSettings() {}
}
