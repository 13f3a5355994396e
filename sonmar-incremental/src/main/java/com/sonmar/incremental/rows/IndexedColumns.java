package com.sonmar.incremental.rows;

import com.sonmar.common.batch.Batch;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Columns that are computed, and indexed, when they are first used. Thread-safe. */
public final class IndexedColumns {
    /** A filter over this few rows is cheaper than building an index. */
    private static final int MIN_INDEXED_ROW_COUNT = 8;

    private final IntFunction<PackedColumn> loader;
    private final AtomicReferenceArray<PackedColumn> columns;
    private final AtomicReferenceArray<HashIndex> indexes;

    public IndexedColumns(int columnCount, IntFunction<PackedColumn> loader) {
        this.loader = loader;
        columns = new AtomicReferenceArray<>(columnCount);
        indexes = new AtomicReferenceArray<>(columnCount);
    }

    public static IndexedColumns packColumns(Batch batch) {
        PackedColumn[] packed = new PackedColumn[batch.columns().size()];
        IndexedColumns result = new IndexedColumns(packed.length, column -> packed[column]);
        for (int column = 0; column < packed.length; column++) {
            packed[column] = new PackedColumn(batch.getColumn(column));
            result.columns.setRelease(column, packed[column]);
        }
        return result;
    }

    public PackedColumn getColumn(int column) {
        PackedColumn value = columns.get(column);
        return value != null ? value : computeOnce(columns, column, loader);
    }

    /** Adds the rows from {@code start} to {@code end}, exclusive, that {@code lookup} may admit, if there are any. */
    public void selectRows(
            TimeRows.Sign sign, int start, int end, @Nullable Lookup lookup, List<RowSelection> selections) {
        RowSelection range = new RowSelection(this, sign, null, start, end);
        if (lookup != null && end - start >= MIN_INDEXED_ROW_COUNT) {
            getIndex(lookup.column()).selectRows(lookup.hashes(), range, selections);
        } else if (start < end) {
            selections.add(range);
        }
    }

    /** Returns the size of what has been computed so far. */
    public long getSizeInBytes() {
        long size = 0;
        for (int column = 0; column < columns.length(); column++) {
            PackedColumn values = columns.get(column);
            HashIndex index = indexes.get(column);
            size += (values == null ? 0 : values.getSizeInBytes()) + (index == null ? 0 : index.getSizeInBytes());
        }
        return size;
    }

    void releaseColumns() {
        for (int column = 0; column < columns.length(); column++) {
            columns.setRelease(column, null);
            indexes.setRelease(column, null);
        }
    }

    HashIndex getIndex(int column) {
        HashIndex index = indexes.get(column);
        return index != null
                ? index
                : computeOnce(
                        indexes, column, _ -> new HashIndex(getColumn(column).readAll()));
    }

    private synchronized <T> T computeOnce(AtomicReferenceArray<T> values, int column, IntFunction<T> function) {
        T value = values.get(column);
        if (value == null) {
            value = function.apply(column);
            values.set(column, value);
        }
        return value;
    }
}
