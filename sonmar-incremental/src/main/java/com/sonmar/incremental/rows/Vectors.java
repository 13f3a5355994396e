package com.sonmar.incremental.rows;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.key.GroupIndex;
import java.util.List;

/** Concatenates columns and keeps their dictionaries, so that later filters and groupings need not compare strings. */
public final class Vectors {
    private Vectors() {}

    public static Vector concatenate(DataType type, List<Vector> parts) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        int rowCount = parts.stream().mapToInt(Vector::size).sum();
        if (parts.stream().anyMatch(DictionaryVector.class::isInstance)
                && parts.stream().allMatch(part -> part.nulls() == null)) {
            return concatenateDictionaries(type, parts, rowCount);
        }
        VectorBuilder builder = new VectorBuilder(type, rowCount);
        parts.forEach(builder::appendAll);
        return builder.build();
    }

    /** Returns text as a dictionary vector, unless it has a NULL. */
    public static Vector encodeDictionary(DataType type, Vector vector) {
        return vector instanceof BytesVector && vector.nulls() == null
                ? concatenateDictionaries(type, List.of(vector), vector.size())
                : vector;
    }

    private static Vector concatenateDictionaries(DataType type, List<Vector> parts, int rowCount) {
        GroupIndex entryIndex = new GroupIndex(List.of(type));
        VectorBuilder dictionary = new VectorBuilder(type, 0);
        int[] indexes = new int[rowCount];
        int start = 0;
        for (Vector part : parts) {
            int[] entries = new int[part.size()];
            entryIndex.addAll(Batch.of(part), entries);
            for (int row = 0; dictionary.size() < entryIndex.size(); row++) {
                if (entries[row] == dictionary.size()) {
                    dictionary.appendRow(part, row);
                }
            }
            System.arraycopy(entries, 0, indexes, start, entries.length);
            start += entries.length;
        }
        return new DictionaryVector((BytesVector) dictionary.build(), indexes, null, rowCount);
    }
}
