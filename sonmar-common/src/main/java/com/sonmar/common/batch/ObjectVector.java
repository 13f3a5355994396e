package com.sonmar.common.batch;

import org.jspecify.annotations.Nullable;

/** Boxed values. The slot of a null row may be null. */
public record ObjectVector(Object[] values, boolean @Nullable [] nulls, int size) implements Vector {
    private static final long ESTIMATED_VALUE_BYTES = 64;

    @Override
    public @Nullable Object getObject(int row) {
        return isNull(row) ? null : values[row];
    }

    @Override
    public ObjectVector select(int[] rows, int count) {
        Object[] selected = new Object[count];
        for (int i = 0; i < count; i++) {
            selected[i] = values[rows[i]];
        }
        return new ObjectVector(selected, selectNulls(rows, count), count);
    }

    @Override
    public long getSizeInBytes() {
        return ESTIMATED_VALUE_BYTES * size;
    }
}
