package com.sonmar.common.batch;

import org.jspecify.annotations.Nullable;

/** Floating-point values. */
public record DoubleVector(double[] values, boolean @Nullable [] nulls, int size) implements Vector {
    @Override
    public @Nullable Object getObject(int row) {
        return isNull(row) ? null : values[row];
    }

    @Override
    public DoubleVector select(int[] rows, int count) {
        return select(rows, count, ArrayPool.UNPOOLED);
    }

    @Override
    public DoubleVector select(int[] rows, int count, ArrayPool pool) {
        double[] selected = pool.takeDoubles(count);
        for (int i = 0; i < count; i++) {
            selected[i] = values[rows[i]];
        }
        return new DoubleVector(selected, selectNulls(rows, count, pool), count);
    }

    @Override
    public long getSizeInBytes() {
        return (long) Double.BYTES * size;
    }

    /** Returns longs in SQL's order of doubles. Unless {@code mergesZeros}, -0 is below 0. */
    public LongVector toSortableLongs(boolean mergesZeros) {
        double zero = mergesZeros ? 0.0 : -0.0;
        long[] bits = SharedArrays.getPool().takeLongs(size);
        for (int row = 0; row < size; row++) {
            bits[row] = toSortableBits(values[row] + zero);
        }
        return new LongVector(bits, nulls, size);
    }

    /** Returns bits whose signed order is SQL's order of doubles, except that -0 is below 0. */
    public static long toSortableBits(double value) {
        long bits = Double.doubleToLongBits(value);
        return bits ^ (bits >> 63 >>> 1);
    }

    public static double fromSortableBits(long bits) {
        return Double.longBitsToDouble(bits ^ (bits >> 63 >>> 1));
    }
}
