package com.sonmar.worker;

import com.sonmar.common.settings.Setting;
import java.time.Duration;
import java.util.List;

/** Settings of the worker role. */
public final class WorkerSettings {
    public static final Setting<Duration> TAIL_RETENTION = Setting.ofDuration(
            "worker.tail-retention",
            "15s",
            "How long a worker keeps a tail in memory after the archive has taken it over; up to 8 times as long while scans arrive that late. An older cut rereads the log.");

    public static final Setting<Integer> MAX_LONG_SCANS = Setting.ofInteger(
            "worker.max-long-scans",
            8,
            1,
            1000,
            "How many scans may run on a worker beyond 250 ms of CPU time, and how many more beyond 10 s. Others wait in a queue.");

    public static final Setting<Duration> QUEUE_TIMEOUT = Setting.ofDuration(
            "worker.queue-timeout",
            "5m",
            "How long a scan waits in a worker's queue before it fails with SQLSTATE 53000.");

    public static final List<Setting<?>> ALL = List.of(MAX_LONG_SCANS, QUEUE_TIMEOUT, TAIL_RETENTION);

    private WorkerSettings() {}
}
