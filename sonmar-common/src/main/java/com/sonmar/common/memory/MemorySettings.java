package com.sonmar.common.memory;

import com.sonmar.common.settings.Setting;
import java.util.List;

/** Settings of off-heap memory. */
public final class MemorySettings {
    public static final Setting<Double> OFF_HEAP_FRACTION = Setting.ofRatio(
            "memory.off-heap-fraction",
            0.8,
            32,
            "Native memory for log tails, key indexes and the rows that views read, as a multiple of the JVM's direct memory limit, which by default equals its maximum heap. The rest spills to files. `configure` gives workers 1.4.");

    public static final Setting<Long> SPILL_LIMIT = Setting.ofByteSize(
            "memory.spill-limit",
            "128GiB",
            "The files of a worker or tiering node for what exceeds memory.off-heap-fraction, and for cache.disk-size; at most half of the data directory's disk, and 32 times the heap.");

    public static final List<Setting<?>> ALL = List.of(OFF_HEAP_FRACTION, SPILL_LIMIT);

    private MemorySettings() {}
}
