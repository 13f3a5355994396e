package com.sonmar.common.codec;

import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.VectorHashes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds the distinct values of a column, unless they are too many to gain from a dictionary. */
public final class DictionaryEncoder {
    private static final int MAX_ENTRY_COUNT = 4096;
    private static final int ABSENT = -1;

    private final BinaryVector vector;
    private final int[] firstRows;
    /** Open addressing; holds an entry index plus one. */
    private final int[] slots;

    private int entryCount;

    private DictionaryEncoder(BinaryVector vector, int maxEntryCount) {
        this.vector = vector;
        firstRows = new int[Math.min(maxEntryCount, vector.size() / 2)];
        slots = new int[Integer.highestOneBit(firstRows.length + 1) * 4];
    }

    /** The distinct values in order of first use, and each row's index into them. */
    public record Encoding(BinaryVector dictionary, long[] indexes) {}

    /** Returns null if over half of the rows, or over 4,096, are distinct. The result depends only on the values. */
    static @Nullable Encoding encode(BinaryVector vector) {
        return encode(vector, MAX_ENTRY_COUNT);
    }

    /** Returns null if over half of the rows, or over {@code maxEntryCount}, are distinct. */
    public static @Nullable Encoding encode(BinaryVector vector, int maxEntryCount) {
        return new DictionaryEncoder(vector, maxEntryCount).encodeRows();
    }

    private @Nullable Encoding encodeRows() {
        long[] indexes = new long[vector.size()];
        DictionaryVector source = vector instanceof DictionaryVector encoded
                        && encoded.dictionary().size() <= vector.size()
                ? encoded
                : null;
        int[] entriesBySourceIndex =
                new int[source == null ? 0 : source.dictionary().size()];
        Arrays.fill(entriesBySourceIndex, ABSENT);
        for (int row = 0; row < indexes.length; row++) {
            if (vector.isNull(row)) {
                continue;
            }
            int entry = source == null ? ABSENT : entriesBySourceIndex[source.indexes()[row]];
            if (entry == ABSENT) {
                entry = findOrAddEntry(row);
                if (entry == ABSENT) {
                    return null;
                }
                if (source != null) {
                    entriesBySourceIndex[source.indexes()[row]] = entry;
                }
            }
            indexes[row] = entry;
        }
        return entryCount == 0 ? null : new Encoding((BinaryVector) vector.select(firstRows, entryCount), indexes);
    }

    private int findOrAddEntry(int row) {
        byte[] data = vector.data();
        int start = vector.getStart(row);
        int end = vector.getEnd(row);
        int mask = slots.length - 1;
        int slot = (int) VectorHashes.hashBytes(data, start, end) & mask;
        for (; slots[slot] != 0; slot = (slot + 1) & mask) {
            int firstRow = firstRows[slots[slot] - 1];
            if (Arrays.equals(data, start, end, data, vector.getStart(firstRow), vector.getEnd(firstRow))) {
                return slots[slot] - 1;
            }
        }
        if (entryCount == firstRows.length) {
            return ABSENT;
        }
        firstRows[entryCount++] = row;
        slots[slot] = entryCount;
        return entryCount - 1;
    }
}
