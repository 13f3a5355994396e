package com.sonmar.common.batch;

import org.jspecify.annotations.Nullable;

/**
 * Variable-length values as indexes into a dictionary, which has no nulls but may have duplicate and unused entries.
 * A null row has a valid index too.
 */
public record DictionaryVector(BytesVector dictionary, int[] indexes, boolean @Nullable [] nulls, int size)
        implements BinaryVector {
    @Override
    public byte[] data() {
        return dictionary.data();
    }

    @Override
    public int getStart(int row) {
        return dictionary.getStart(indexes[row]);
    }

    @Override
    public int getEnd(int row) {
        return dictionary.getEnd(indexes[row]);
    }

    @Override
    public DictionaryVector select(int[] rows, int count) {
        return select(rows, count, ArrayPool.UNPOOLED);
    }

    @Override
    public DictionaryVector select(int[] rows, int count, ArrayPool pool) {
        int[] selected = pool.takeInts(count);
        for (int i = 0; i < count; i++) {
            selected[i] = indexes[rows[i]];
        }
        return new DictionaryVector(dictionary, selected, selectNulls(rows, count, pool), count);
    }

    /** Returns the length of the dictionary's longest entry. */
    public int findMaxEntryLength() {
        int maxLength = 0;
        for (int entry = 0; entry < dictionary.size(); entry++) {
            maxLength = Math.max(maxLength, dictionary.getEnd(entry) - dictionary.getStart(entry));
        }
        return maxLength;
    }

    @Override
    public long getSizeInBytes() {
        return (long) Integer.BYTES * size + dictionary.getSizeInBytes();
    }

    @Override
    public long getFlatSizeInBytes() {
        long byteCount = 0;
        for (int row = 0; row < size; row++) {
            byteCount += Integer.BYTES + getEnd(row) - getStart(row);
        }
        return byteCount;
    }
}
