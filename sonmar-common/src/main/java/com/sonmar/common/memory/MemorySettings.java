package com.sonmar.common.memory;

import com.sonmar.common.settings.Setting;
import java.util.List;

/** Settings of off-heap memory. */
public final class MemorySettings {
    public static final Setting<Double> OFF_HEAP_FRACTION = Setting.ofFraction(
            "memory.off-heap-fraction",
            0.5,
            "Native memory for log tails and key indexes, as a fraction of the process's maximum heap. The rest spills to files.");

    public static final List<Setting<?>> ALL = List.of(OFF_HEAP_FRACTION);

    private MemorySettings() {}
}
