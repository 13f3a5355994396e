package com.sonmar.common.batch;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Variable-length values stored one after another; {@code offsets} has {@code size + 1} elements. */
public record BytesVector(byte[] data, int[] offsets, boolean @Nullable [] nulls, int size) implements BinaryVector {
    @Override
    public int getStart(int row) {
        return offsets[row];
    }

    @Override
    public int getEnd(int row) {
        return offsets[row + 1];
    }

    @Override
    public BytesVector select(int[] rows, int count) {
        int[] selectedOffsets = new int[count + 1];
        for (int i = 0; i < count; i++) {
            selectedOffsets[i + 1] = Math.addExact(selectedOffsets[i], getEnd(rows[i]) - getStart(rows[i]));
        }
        byte[] selected = new byte[selectedOffsets[count]];
        for (int i = 0; i < count; i++) {
            System.arraycopy(
                    data, offsets[rows[i]], selected, selectedOffsets[i], selectedOffsets[i + 1] - selectedOffsets[i]);
        }
        return new BytesVector(selected, selectedOffsets, selectNulls(rows, count), count);
    }

    @Override
    public DictionaryVector selectShared(int[] rows, int count) {
        return new DictionaryVector(
                nulls == null ? this : new BytesVector(data, offsets, null, size),
                Arrays.copyOf(rows, count),
                selectNulls(rows, count),
                count);
    }

    @Override
    public long getSizeInBytes() {
        return (long) Integer.BYTES * size + offsets[size] - offsets[0];
    }
}
