package com.sonmar.benchmark.data;

import java.util.Arrays;

/** A table's live changes. Each is a pure function of its index, and is due at a constant rate. */
public sealed interface ChangeStream permits EventStream, OrderStream {
    Table getTable();

    double getRowsPerSecond();

    long getKey(long index);

    void appendChange(Rows rows, long index);

    /** Returns the buckets of the changes from {@code start} to {@code end}, exclusive. */
    default int[] getBuckets(long start, long end) {
        long[] keys = new long[Math.toIntExact(end - start)];
        Arrays.setAll(keys, offset -> getKey(start + offset));
        return Table.getBuckets(keys);
    }
}
