package com.sonmar.coordinator;

import com.sonmar.common.settings.Setting;
import java.time.Duration;
import java.util.List;

/** Settings of each user's queries. */
public final class CoordinatorSettings {

    public static final Setting<PerUserLimit> USER_MAX_SCAN_SIZE = new Setting<>(
            "query.user-max-scan-size",
            "0",
            "The archive bytes that one query may scan, with exceptions for users, such as \"100GiB, etl=0\"; 0 is no limit. A larger query fails with SQLSTATE 54000.",
            text -> PerUserLimit.parse(text, Setting::parseByteSize));
    public static final Setting<PerUserLimit> USER_MAX_LARGE_QUERIES = new Setting<>(
            "query.user-max-large-queries",
            "16",
            "How many large queries one user may run on one gateway, with exceptions for users, such as \"4, etl=16\"; 0 is no limit. Others wait in a queue.",
            text -> PerUserLimit.parse(text, count -> Integer.toUnsignedLong(Integer.parseUnsignedInt(count))));
    public static final Setting<Duration> MAX_BATCH_DELAY = Setting.ofDuration(
            "query.max-batch-delay",
            "2ms",
            "How long a query on a busy gateway may wait to start together with others, which saves CPU; 0s starts each at once.");

    public static final Setting<Long> LARGE_QUERY_SIZE = Setting.ofByteSize(
            "query.large-size",
            "256MiB",
            "A query that scans more archive bytes counts towards query.user-max-large-queries.");
    public static final Setting<Duration> USER_QUEUE_TIMEOUT = Setting.ofDuration(
            "query.user-queue-timeout",
            "5m",
            "How long a large query waits for its user's other ones before it fails with SQLSTATE 53000.");

    public static final Setting<Integer> SUMMARY_MIN_ROWS = Setting.ofInteger(
            "summary.min-rows",
            20_000_000,
            0,
            Integer.MAX_VALUE,
            "An aggregation that recurs over this many archived rows, older than 11 minutes, gets a summary; 0 creates none. The rows must also number 500M, or ten times those of the last ten minutes.");

    public static final List<Setting<?>> ALL = List.of(
            USER_MAX_SCAN_SIZE,
            USER_MAX_LARGE_QUERIES,
            MAX_BATCH_DELAY,
            LARGE_QUERY_SIZE,
            USER_QUEUE_TIMEOUT,
            SUMMARY_MIN_ROWS);

    private CoordinatorSettings() {}
}
