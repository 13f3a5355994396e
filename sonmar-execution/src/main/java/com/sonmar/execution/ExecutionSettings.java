package com.sonmar.execution;

import com.sonmar.common.settings.Setting;
import java.util.List;

/** The settings of the executor. */
public final class ExecutionSettings {
    public static final Setting<Long> QUERY_MEMORY_LIMIT = Setting.ofByteSize(
            "query.memory-limit",
            "512MiB",
            "The memory that one query may hold on a gateway, and one fragment on a worker, before it fails with"
                    + " SQLSTATE 53200. At most a third of the heap is used.");

    public static final List<Setting<?>> ALL = List.of(QUERY_MEMORY_LIMIT);

    private ExecutionSettings() {}
}
