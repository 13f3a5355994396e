package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;

/** Assembles one vector from the results of branches. A later branch overwrites an earlier one's rows. */
final class BranchMerger {
    private final VectorBuilder entries;
    private final int[] entryIndexes;

    BranchMerger(DataType type, int count) {
        entries = new VectorBuilder(type, type.getRepresentation() == Representation.BYTES ? 0 : count);
        entryIndexes = new int[count];
    }

    /** Records {@code values} as the results of the rows of {@code selection}. */
    void add(Selection selection, Vector values) {
        int base = entries.size();
        if (values instanceof DictionaryVector encoded && encoded.dictionary().size() < selection.size()) {
            entries.appendAll(encoded.dictionary());
            int nullEntry = entries.size();
            if (encoded.nulls() != null) {
                entries.appendNull();
            }
            for (int i = 0; i < selection.size(); i++) {
                entryIndexes[selection.getOutputIndex(i)] = encoded.isNull(i) ? nullEntry : base + encoded.indexes()[i];
            }
            return;
        }
        entries.appendAll(values);
        for (int i = 0; i < selection.size(); i++) {
            entryIndexes[selection.getOutputIndex(i)] = base + i;
        }
    }

    Vector build() {
        Vector values = entries.build();
        int count = entryIndexes.length;
        return values.size() < count ? values.selectShared(entryIndexes, count) : values.select(entryIndexes, count);
    }
}
