package com.sonmar.worker;

import com.sonmar.common.settings.Setting;
import java.time.Duration;
import java.util.List;

/** Settings of the worker role. */
public final class WorkerSettings {
    public static final Setting<Duration> TAIL_RETENTION = Setting.ofDuration(
            "worker.tail-retention",
            "15s",
            "How long a worker keeps a tail in memory after the archive has taken it over. An older cut rereads the log.");

    public static final List<Setting<?>> ALL = List.of(TAIL_RETENTION);

    private WorkerSettings() {}
}
