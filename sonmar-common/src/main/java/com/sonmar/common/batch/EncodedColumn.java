package com.sonmar.common.batch;

import org.jspecify.annotations.Nullable;

/** A column of which only the rows that a scan selects are decoded. Used by one thread at a time. */
@FunctionalInterface
public interface EncodedColumn {
    /** Returns the first {@code count} of {@code rows}, which ascend, or all {@code count} rows if {@code rows} is null. */
    Vector decodeRows(int @Nullable [] rows, int count, ArrayPool pool);

    /** Appends the first {@code count} of {@code rows} to {@code output}, if they are few and short and that is faster than decoding them. */
    default boolean tryAppendRows(int[] rows, int count, VectorBuilder output) {
        return false;
    }

    /** Returns true only if every row is a non-null long from {@code low} to {@code high}. */
    default boolean isWithin(long low, long high) {
        return false;
    }

    static EncodedColumn of(Vector vector) {
        return (rows, count, pool) -> rows == null ? vector : vector.select(rows, count, pool);
    }
}
