package com.sonmar.logserver;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.settings.Setting;
import com.sonmar.common.settings.Settings;
import com.sonmar.logserver.replication.KeyOptions;
import com.sonmar.logserver.replication.ReplicationOptions;
import com.sonmar.logserver.wal.WalOptions;
import java.time.Duration;
import java.util.List;

/** The settings of log nodes. */
public final class LogServerSettings {
    public static final Setting<Duration> FAILURE_TIMEOUT = Setting.ofDuration(
            "log.failure-timeout", "1s", "How long a log node may miss heartbeats before its shards get new leaders.");
    public static final Setting<Duration> REBALANCE_DELAY = Setting.ofDuration(
            "log.rebalance-delay", "10s", "How long the live log nodes must be unchanged before shards are balanced.");
    public static final Setting<Duration> IDEMPOTENCY_RETENTION =
            Setting.ofDuration("log.idempotency-retention", "65m", "How long an idempotency key is remembered.");
    public static final Setting<Duration> STAGING_TIMEOUT = Setting.ofDuration(
            "log.staging-timeout",
            "1m",
            "How long trimming keeps the staged rows of a transaction that has not committed.");
    public static final Setting<Long> CACHE_SIZE = Setting.ofByteSize(
            "log.cache-size", "64MiB", "The cache of a log node's newest entries, at most an eighth of its heap.");
    public static final Setting<Long> SEGMENT_SIZE =
            Setting.ofByteSize("log.segment-size", "32MiB", "The size of a write-ahead log file, at most 1GiB.");
    public static final Setting<Long> MAX_SPARE_SIZE = Setting.ofByteSize(
            "log.max-spare-size", "2GiB", "The trimmed write-ahead log files that a node keeps for reuse.");
    public static final Setting<Long> MIN_FREE_SIZE = Setting.ofByteSize(
            "log.min-free-size",
            "128MiB",
            "The free disk space, besides two write-ahead log files, below which a log node refuses appends.");
    public static final Setting<Duration> SCRUB_INTERVAL = Setting.ofDuration(
            "log.scrub-interval",
            "1m",
            "The pause between a log node's checks of its disk for corrupt entries, which read up to 8 MiB a second.");

    public static final List<Setting<?>> ALL = List.of(
            FAILURE_TIMEOUT,
            REBALANCE_DELAY,
            IDEMPOTENCY_RETENTION,
            STAGING_TIMEOUT,
            CACHE_SIZE,
            SEGMENT_SIZE,
            MAX_SPARE_SIZE,
            MIN_FREE_SIZE,
            SCRUB_INTERVAL);

    private static final long MIN_SEGMENT_BYTES = 1 << 10;
    private static final long MAX_SEGMENT_BYTES = 1 << 30;
    private static final long MAX_QUEUED_BYTES = 64 << 20;
    private static final long MAX_RUN_HEAP_BYTES = 2 << 20;
    private static final long MAX_BYTES_PER_HASH = 64;
    private static final long MAX_CONFLICT_HASH_COUNT = 4 << 20;

    private LogServerSettings() {}

    static WalOptions getWalOptions(Settings settings) {
        long segmentBytes = settings.get(SEGMENT_SIZE);
        if (segmentBytes < MIN_SEGMENT_BYTES || segmentBytes > MAX_SEGMENT_BYTES) {
            throw SqlState.CONFIG_FILE_ERROR.toException(
                    "%s is %d bytes, expected 1KiB to 1GiB", SEGMENT_SIZE.key(), segmentBytes);
        }
        return new WalOptions(
                (int) segmentBytes,
                settings.get(MAX_SPARE_SIZE),
                settings.get(MIN_FREE_SIZE),
                Math.min(MAX_QUEUED_BYTES, HeapLimit.LOG_QUEUE.getBytes()),
                settings.get(SCRUB_INTERVAL));
    }

    static long getCacheBytes(Settings settings) {
        return Math.min(settings.get(CACHE_SIZE), HeapLimit.LOG_CACHE.getBytes());
    }

    /** Up to twice as much is on the heap, because the loop holds a burst's requests until it has handled the last. */
    static long getMaxPendingEntryBytes() {
        return HeapLimit.LOG_ADMISSION.getBytes();
    }

    /** The limit of the idempotency keys includes the entry indexes. */
    static ReplicationOptions getReplicationOptions(Settings settings) {
        return new ReplicationOptions(
                settings.get(FAILURE_TIMEOUT),
                settings.get(REBALANCE_DELAY),
                settings.get(STAGING_TIMEOUT),
                new KeyOptions(
                        settings.get(IDEMPOTENCY_RETENTION), MAX_RUN_HEAP_BYTES, HeapLimit.IDEMPOTENCY_KEYS.getBytes()),
                Math.min(MAX_CONFLICT_HASH_COUNT, HeapLimit.CONFLICT_HASHES.getBytes() / MAX_BYTES_PER_HASH));
    }
}
