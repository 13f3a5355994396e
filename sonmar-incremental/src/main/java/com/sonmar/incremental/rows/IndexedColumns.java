package com.sonmar.incremental.rows;

import com.sonmar.common.batch.Vector;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;

/** Columns that are computed, and indexed, when they are first used. Thread-safe. */
public final class IndexedColumns {
    private final IntFunction<Vector> loader;
    private final AtomicReferenceArray<Vector> columns;
    private final AtomicReferenceArray<HashIndex> indexes;

    public IndexedColumns(int columnCount, IntFunction<Vector> loader) {
        this.loader = loader;
        columns = new AtomicReferenceArray<>(columnCount);
        indexes = new AtomicReferenceArray<>(columnCount);
    }

    public Vector getColumn(int column) {
        return getOrCompute(columns, column, loader);
    }

    public HashIndex getIndex(int column) {
        return getOrCompute(indexes, column, index -> new HashIndex(getColumn(index)));
    }

    private <T> T getOrCompute(AtomicReferenceArray<T> values, int column, IntFunction<T> function) {
        T value = values.get(column);
        if (value == null) {
            synchronized (this) {
                value = values.get(column);
                if (value == null) {
                    value = function.apply(column);
                    values.set(column, value);
                }
            }
        }
        return value;
    }
}
