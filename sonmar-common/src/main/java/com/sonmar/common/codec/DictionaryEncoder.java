package com.sonmar.common.codec;

import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.DictionaryBuilder;
import com.sonmar.common.batch.DictionaryVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds the distinct values of a column, unless they are too many to gain from a dictionary. */
public final class DictionaryEncoder {
    private static final int MAX_ENTRY_COUNT = 4096;
    private static final int ABSENT = -1;

    private DictionaryEncoder() {}

    /** The distinct values in order of first use, and each row's index into them. */
    public record Encoding(BinaryVector dictionary, long[] indexes) {}

    /** Returns null if over half of the rows, or over 4,096, are distinct. The result, in {@code indexes}, depends only on the values. */
    static @Nullable Encoding encode(BinaryVector vector, long[] indexes) {
        if (vector.nulls() != null) {
            Arrays.fill(indexes, 0, vector.size(), 0);
        }
        return encode(vector, MAX_ENTRY_COUNT, indexes);
    }

    /** Returns null if over half of the rows, or over {@code maxEntryCount}, are distinct. It overwrites {@code indexes}, except at null rows. */
    public static @Nullable Encoding encode(BinaryVector vector, int maxEntryCount, long[] indexes) {
        DictionaryBuilder dictionary = new DictionaryBuilder(Math.min(maxEntryCount, vector.size() / 2));
        boolean isComplete =
                vector instanceof DictionaryVector source && source.dictionary().size() <= vector.size()
                        ? renumberEntries(source, dictionary, indexes)
                        : numberValues(vector, dictionary, indexes);
        return isComplete && dictionary.size() > 0 ? new Encoding(dictionary.build(), indexes) : null;
    }

    private static boolean numberValues(BinaryVector vector, DictionaryBuilder dictionary, long[] indexes) {
        for (int row = 0; row < vector.size(); row++) {
            if (!vector.isNull(row)) {
                indexes[row] = dictionary.findOrAddEntry(vector.data(), vector.getStart(row), vector.getEnd(row));
                if (indexes[row] == DictionaryBuilder.FULL) {
                    return false;
                }
            }
        }
        return true;
    }

    private static boolean renumberEntries(DictionaryVector source, DictionaryBuilder dictionary, long[] indexes) {
        int[] sourceIndexes = source.indexes();
        boolean[] nulls = source.nulls();
        int[] entriesBySourceIndex = new int[source.dictionary().size()];
        Arrays.fill(entriesBySourceIndex, ABSENT);
        int row = 0;
        for (int unusedCount = entriesBySourceIndex.length;
                row < source.size() && (unusedCount > 0 || nulls != null);
                row++) {
            if (nulls != null && nulls[row]) {
                continue;
            }
            int entry = entriesBySourceIndex[sourceIndexes[row]];
            if (entry == ABSENT) {
                entry = dictionary.findOrAddEntry(source.data(), source.getStart(row), source.getEnd(row));
                if (entry == DictionaryBuilder.FULL) {
                    return false;
                }
                entriesBySourceIndex[sourceIndexes[row]] = entry;
                unusedCount--;
            }
            indexes[row] = entry;
        }
        for (; row < source.size(); row++) {
            indexes[row] = entriesBySourceIndex[sourceIndexes[row]];
        }
        return true;
    }
}
