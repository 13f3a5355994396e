package com.sonmar.execution;

import com.sonmar.common.settings.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of the executor. */
public final class ExecutionSettings {
    public static final Setting<Double> HEAP_FRACTION = Setting.ofFraction(
            "query.heap-fraction",
            0.25,
            "Fraction of a gateway's or worker's heap that its queries share. Refreshes and one large query may exceed it until the others have given way.");

    public static final Setting<Long> QUERY_MEMORY_LIMIT = Setting.ofByteSize(
            "query.memory-limit",
            "2GiB",
            "The memory that one query may hold on a gateway, and one fragment on a worker; at most three quarters of"
                    + " query.heap-fraction. Aggregations, equality joins, sorts and windows spill; anything else,"
                    + " such as one window partition above the limit, fails with SQLSTATE 53200.");

    public static final Setting<Long> SPILL_LIMIT = Setting.ofByteSize(
            "query.spill-limit",
            "16GiB",
            "The temporary files of all queries on one node. A query that needs more fails with SQLSTATE 53100.");

    public static final Setting<Integer> MAX_SPILLING_QUERIES = Setting.ofInteger(
            "query.max-spilling-queries",
            4,
            1,
            1000,
            "How many queries of one gateway may have a temporary file above 1/512 of query.spill-limit on any node. Others wait in a queue.");

    public static final Setting<Duration> MEMORY_TIMEOUT = Setting.ofDuration(
            "query.memory-timeout",
            "30m",
            "How long a query waits for memory, or for its turn to spill, before it fails with SQLSTATE 53000.");

    public static final List<Setting<?>> ALL =
            List.of(HEAP_FRACTION, QUERY_MEMORY_LIMIT, SPILL_LIMIT, MAX_SPILLING_QUERIES, MEMORY_TIMEOUT);

    private ExecutionSettings() {}
}
