package com.sonmar.incremental.rows;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable column with random access, whose integers and dictionary indexes take about a third of a vector's memory. */
public final class PackedColumn {
    private static final int MIN_BULK_ROW_COUNT = 16;

    private final int size;
    private final boolean @Nullable [] nulls;

    /** The values of a column of integers, or the indexes into {@link #entries}; null if there is one entry for each row. */
    private final @Nullable PackedIntegers integers;

    private final @Nullable Vector entries;

    public PackedColumn(Vector vector) {
        size = vector.size();
        nulls = vector.nulls();
        if (vector instanceof LongVector longs) {
            integers = new PackedIntegers(longs.values(), size);
            entries = null;
        } else if (vector instanceof DictionaryVector dictionary) {
            long[] indexes = new long[size];
            for (int row = 0; row < size; row++) {
                indexes[row] = dictionary.indexes()[row];
            }
            integers = new PackedIntegers(indexes, size);
            entries = dictionary.dictionary();
        } else {
            integers = null;
            entries = vector;
        }
    }

    public Vector readAll() {
        return readRows(null, 0, size, ArrayPool.createAllocating());
    }

    /** Returns the rows from {@code start} to {@code end}, exclusive, or those at that range of {@code rows}. */
    public Vector readRows(int @Nullable [] rows, int start, int end, ArrayPool pool) {
        int count = end - start;
        PackedIntegers packed = integers;
        if (packed == null) {
            Vector vector = requireNonNull(entries);
            return rows == null && count == size ? vector : vector.select(listRows(rows, start, end), count);
        }
        boolean[] selectedNulls = readNulls(rows, start, end);
        if (entries instanceof BytesVector dictionary) {
            int[] indexes = pool.takeInts(count);
            packed.copyInts(rows, start, count, indexes);
            return new DictionaryVector(dictionary, indexes, selectedNulls, count);
        }
        long[] values = pool.takeLongs(count);
        copyLongs(rows, start, end, values, 0);
        return new LongVector(values, selectedNulls, count);
    }

    boolean hasNulls() {
        return nulls != null;
    }

    /** Copies the rows that {@link #readRows} returns from a column of integers. */
    void copyLongs(int @Nullable [] rows, int start, int end, long[] target, int offset) {
        requireNonNull(integers).copyLongs(rows, start, end - start, target, offset);
    }

    /** Appends the rows that {@link #readRows} returns. */
    public void appendRows(int @Nullable [] rows, int start, int end, VectorBuilder builder) {
        if (end - start >= MIN_BULK_ROW_COUNT) {
            builder.appendAll(readRows(rows, start, end, ArrayPool.createAllocating()));
            return;
        }
        for (int i = start; i < end; i++) {
            int row = rows == null ? i : rows[i];
            if (nulls != null && nulls[row]) {
                builder.appendNull();
            } else if (entries == null) {
                builder.appendLong(requireNonNull(integers).getValue(row));
            } else {
                builder.appendRow(entries, integers == null ? row : (int) integers.getValue(row));
            }
        }
    }

    public long getSizeInBytes() {
        return (integers == null ? 0 : integers.getSizeInBytes()) + (entries == null ? 0 : entries.getSizeInBytes());
    }

    private boolean @Nullable [] readNulls(int @Nullable [] rows, int start, int end) {
        if (nulls == null) {
            return null;
        }
        boolean[] selected = new boolean[end - start];
        for (int i = start; i < end; i++) {
            selected[i - start] = nulls[rows == null ? i : rows[i]];
        }
        return selected;
    }

    private static int[] listRows(int @Nullable [] rows, int start, int end) {
        return rows == null ? IntStream.range(start, end).toArray() : Arrays.copyOfRange(rows, start, end);
    }
}
