package com.sonmar.dispatch;

import com.sonmar.common.settings.Setting;
import java.time.Duration;
import java.util.List;

/** Settings of the calls to workers. */
public final class DispatchSettings {
    public static final Setting<Duration> WORKER_TIMEOUT = Setting.ofDuration(
            "query.worker-timeout",
            "1500ms",
            "How long a gateway waits for a sign of life from a worker before it moves a scan to another one. Each further attempt doubles it.");
    public static final Setting<Duration> RETRY_TIMEOUT = Setting.ofDuration(
            "query.retry-timeout",
            "30s",
            "How long a scan is retried after its first worker failure before the query fails. A worker that has replied since then gets six attempts.");
    public static final Setting<Integer> GROUP_COUNT = Setting.ofInteger(
            "cache.replica-count",
            2,
            1,
            16,
            "The number of serving groups, each of which holds the rows that views read and a copy of every view. See node.serving-group.");
    public static final Setting<Integer> MAX_GROUP_SIZE = Setting.ofInteger(
            "cache.worker-count",
            8,
            1,
            ServingGroup.MAX_SIZE,
            "The most workers in one serving group. Further workers only scan archive files.");

    public static final List<Setting<?>> ALL = List.of(GROUP_COUNT, MAX_GROUP_SIZE, WORKER_TIMEOUT, RETRY_TIMEOUT);

    private DispatchSettings() {}
}
