package com.sonmar.common.batch;

import org.jspecify.annotations.Nullable;

/** Values held as 64-bit integers. */
public record LongVector(long[] values, boolean @Nullable [] nulls, int size) implements Vector {
    public static LongVector of(long... values) {
        return new LongVector(values, null, values.length);
    }

    @Override
    public @Nullable Object getObject(int row) {
        return isNull(row) ? null : values[row];
    }

    @Override
    public LongVector select(int[] rows, int count) {
        return select(rows, count, ArrayPool.UNPOOLED);
    }

    @Override
    public LongVector select(int[] rows, int count, ArrayPool pool) {
        return new LongVector(selectValues(rows, count, pool.takeLongs(count)), selectNulls(rows, count, pool), count);
    }

    /** Like {@link #select}, with {@code selected} as the result's array. */
    public LongVector selectInto(int[] rows, int count, long[] selected) {
        return new LongVector(selectValues(rows, count, selected), selectNulls(rows, count), count);
    }

    private long[] selectValues(int[] rows, int count, long[] selected) {
        for (int i = 0; i < count; i++) {
            selected[i] = values[rows[i]];
        }
        return selected;
    }

    @Override
    public long getSizeInBytes() {
        return (long) Long.BYTES * size;
    }

    /** Returns these unscaled values of a narrow {@code numeric} in the representation of a wide one. */
    public ObjectVector toWideNumeric(int scale) {
        return new UnboxedDecimals(this, scale).toVector();
    }
}
