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
        double[] selected = new double[count];
        for (int i = 0; i < count; i++) {
            selected[i] = values[rows[i]];
        }
        return new DoubleVector(selected, selectNulls(rows, count), count);
    }

    @Override
    public long getSizeInBytes() {
        return (long) Double.BYTES * size;
    }
}
