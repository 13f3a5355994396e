package com.sonmar.tiering.summary;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.primitives.Ints;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.key.GroupIndex;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * How often the keys of a sample occur, from which the distinct keys of any number of rows follow.
 *
 * @param frequencies has each key's number of rows
 */
record KeyFrequencies(ImmutableMultiset<Integer> frequencies, long rowCount) {
    /** Counts the rows of {@code batches}, whose columns are the key and have {@code keyTypes}. */
    static KeyFrequencies countKeys(List<DataType> keyTypes, Iterator<Batch> batches) {
        GroupIndex index = new GroupIndex(keyTypes);
        int[] counts = {};
        while (batches.hasNext()) {
            Batch keys = batches.next();
            int[] ids = new int[keys.rowCount()];
            index.addAll(keys, ids);
            counts = Ints.ensureCapacity(counts, index.size(), index.size());
            for (int id : ids) {
                counts[id]++;
            }
        }
        return new KeyFrequencies(
                ImmutableMultiset.copyOf(Ints.asList(counts).subList(0, Math.min(counts.length, index.size()))),
                Arrays.stream(counts).asLongStream().sum());
    }

    /** Beyond the sample's size, the result approaches the Chao1 estimate of all keys, which is too low for a long tail. */
    double estimateKeyCount(double targetRowCount) {
        if (targetRowCount <= rowCount) {
            return frequencies.entrySet().stream()
                    .mapToDouble(entry ->
                            entry.getCount() * (1 - Math.pow(1 - targetRowCount / rowCount, entry.getElement())))
                    .sum();
        }
        double singletonCount = frequencies.count(1);
        double unseenCount = singletonCount * (singletonCount - 1) / (2 * (frequencies.count(2) + 1));
        double newSingletonCount = singletonCount * (targetRowCount - rowCount) / rowCount;
        return frequencies.size()
                + (unseenCount <= 0 ? 0 : unseenCount * -Math.expm1(-newSingletonCount / unseenCount));
    }
}
