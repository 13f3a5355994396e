package com.sonmar.tiering;

import com.sonmar.common.settings.Setting;
import java.time.Duration;
import java.util.List;

/** Settings of the tiering role. */
public final class TieringSettings {
    public static final Setting<Duration> INTERVAL =
            Setting.ofDuration("tiering.interval", "30s", "Time between the starts of a table's tiering rounds.");
    public static final Setting<Duration> IDLE_INTERVAL = Setting.ofDuration(
            "tiering.idle-interval",
            "1m",
            "Minimum time between the catalog versions that advance the log positions of all tables with no new rows, so that the log can be trimmed. A shorter cut.retention replaces it.");
    public static final Setting<Integer> ROUND_ROWS_PER_SHARD = Setting.ofInteger(
            "tiering.round-rows-per-shard",
            10_000_000,
            1,
            100_000_000,
            "Number of rows of a shard after which a tiering round ends at the next cut. A change of a keyed table counts as four.");
    public static final Setting<Integer> SHARED_ROUND_ROWS = Setting.ofInteger(
            "tiering.shared-round-rows",
            4_000_000,
            1,
            Integer.MAX_VALUE,
            "After a round with this many rows, all tiering nodes share the table's next rounds. Sharing smaller rounds would give small files.");

    public static final Setting<Integer> THREAD_COUNT = Setting.ofInteger(
            "tiering.threads",
            8,
            1,
            256,
            "Most threads that write Parquet files on a tiering node. Each needs 512 MiB of heap.");
    public static final Setting<Duration> EXPIRY_INTERVAL = Setting.ofDuration(
            "tiering.expiry-interval",
            "30s",
            "Time between backups, each followed by snapshot expiry and log retention, unless cut.retention is shorter.");
    public static final Setting<Duration> OFFLOAD_INTERVAL = Setting.ofDuration(
            "tiering.offload-interval",
            "2m",
            "Log nodes discard entries when they are between one and two intervals old, or earlier if a disk is three quarters full. The object store has those that a cut or an untiered table still needs.");

    public static final Setting<Duration> RETENTION_INTERVAL = Setting.ofDuration(
            "tiering.retention-interval",
            "1h",
            "Time between removals of the rows that are older than their table's retention option.");

    public static final Setting<Duration> PURGE_DELAY = Setting.ofDuration(
            "tiering.purge-delay",
            "30m",
            "Time from a DELETE or UPDATE of an append-only table until its files are rewritten without the old rows. The statements of that time share one rewrite.");
    public static final Setting<Duration> SWEEP_INTERVAL = Setting.ofDuration(
            "tiering.sweep-interval",
            "6h",
            "Time between listings of all of a table's objects, which delete those of failed commits and imports. A table is also swept when its task starts.");

    public static final Setting<Double> SUMMARY_MAX_CELL_FRACTION = Setting.ofFraction(
            "summary.max-cell-fraction",
            0.05,
            "Queries get a summary only if it has at most this many cells for each row of their times.");
    public static final Setting<Double> SUMMARY_MAX_SIZE_FRACTION = Setting.ofFraction(
            "summary.max-size-fraction",
            0.05,
            "The summaries that queries demand gain no further times once their files exceed this fraction of the table's size, and 1 GiB.");

    public static final List<Setting<?>> ALL = List.of(
            INTERVAL,
            IDLE_INTERVAL,
            ROUND_ROWS_PER_SHARD,
            SHARED_ROUND_ROWS,
            THREAD_COUNT,
            EXPIRY_INTERVAL,
            OFFLOAD_INTERVAL,
            RETENTION_INTERVAL,
            PURGE_DELAY,
            SWEEP_INTERVAL,
            SUMMARY_MAX_SIZE_FRACTION,
            SUMMARY_MAX_CELL_FRACTION);

    private TieringSettings() {}
}
