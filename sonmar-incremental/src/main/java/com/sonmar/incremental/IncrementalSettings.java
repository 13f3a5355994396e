package com.sonmar.incremental;

import com.sonmar.common.settings.Setting;
import java.util.List;

/** Settings of views and the rows that they read. */
public final class IncrementalSettings {
    public static final Setting<Double> HEAP_FRACTION = Setting.ofFraction(
            "cache.heap-fraction",
            0.35,
            "Fraction of a worker's heap for views, cubes, copies of small tables and the refreshes that are running.");

    public static final Setting<Integer> MAX_KEYED_ROWS = Setting.ofInteger(
            "cache.max-keyed-rows",
            200_000_000,
            0,
            Integer.MAX_VALUE,
            "How many of a keyed table's newest archived rows a worker indexes ahead for its views. The first change of a key in an older file waits for the object store.");

    public static final Setting<Long> DISK_SIZE = Setting.ofByteSize(
            "cache.disk-size",
            "64GiB",
            "Space in a worker's data directory for the history that many different panels read, and for recent rows that exceed its memory; at most a third of the space that is free when the worker starts.");
    public static final List<Setting<?>> ALL = List.of(HEAP_FRACTION, MAX_KEYED_ROWS, DISK_SIZE);

    private IncrementalSettings() {}
}
