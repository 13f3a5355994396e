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

    public static final List<Setting<?>> ALL = List.of(OFF_HEAP_FRACTION);

    private MemorySettings() {}
}
