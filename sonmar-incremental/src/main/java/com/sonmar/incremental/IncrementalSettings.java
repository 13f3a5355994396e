package com.sonmar.incremental;

import com.sonmar.common.settings.Setting;
import java.util.List;

/** Settings of shared partial aggregates. */
public final class IncrementalSettings {
    public static final Setting<Double> HEAP_FRACTION = Setting.ofFraction(
            "cache.heap-fraction",
            0.4,
            "Fraction of a worker's heap for shared partial aggregates and the rows at the edges of time windows.");
    public static final Setting<Integer> MAX_KEYED_ROWS = Setting.ofInteger(
            "cache.max-keyed-rows",
            200_000_000,
            0,
            Integer.MAX_VALUE,
            "Aggregates of a keyed table are cached only if its archive has at most this many rows, because a worker then keeps a copy of them off heap.");

    public static final List<Setting<?>> ALL = List.of(HEAP_FRACTION, MAX_KEYED_ROWS);

    private IncrementalSettings() {}
}
