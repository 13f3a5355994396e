package com.sonmar.execution;

import com.sonmar.common.settings.Setting;
import java.util.List;

/** The settings of the executor. */
public final class ExecutionSettings {
    public static final Setting<Double> HEAP_FRACTION = Setting.ofFraction(
            "query.heap-fraction",
            0.25,
            "Fraction of a gateway's or worker's heap that all its queries may hold together.");

    public static final Setting<Long> QUERY_MEMORY_LIMIT = Setting.ofByteSize(
            "query.memory-limit",
            "2GiB",
            "The memory that one query may hold on a gateway, and one fragment on a worker; at most three quarters of"
                    + " query.heap-fraction. Aggregations, equality joins and sorts spill; anything else fails with SQLSTATE 53200.");

    public static final Setting<Long> SPILL_LIMIT = Setting.ofByteSize(
            "query.spill-limit",
            "16GiB",
            "The temporary files of all queries on one node. A query that needs more fails with SQLSTATE 53100.");

    public static final List<Setting<?>> ALL = List.of(HEAP_FRACTION, QUERY_MEMORY_LIMIT, SPILL_LIMIT);

    private ExecutionSettings() {}
}
