package com.sonmar.incremental.segment;

import com.sonmar.common.batch.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Groups small pieces of work. */
final class Batching {
    private Batching() {}

    /** Divides {@code elements}, in order, into lists that end once their weight reaches {@code targetWeight}. */
    static <T> List<List<T>> divideByWeight(List<T> elements, ToLongFunction<T> weigher, long targetWeight) {
        List<List<T>> parts = new ArrayList<>();
        long weight = targetWeight;
        for (T element : elements) {
            if (weight >= targetWeight) {
                parts.add(new ArrayList<>());
                weight = 0;
            }
            parts.getLast().add(element);
            weight += weigher.applyAsLong(element);
        }
        return parts;
    }

    /**
     * Returns the index from which the last of {@code runs} should be merged with {@code newRowCount} rows. Sizes then
     * fall geometrically, so a row is rewritten only a few times. A run of {@code finalRowCount} rows is left alone.
     */
    static <T> int findMergeStart(List<T> runs, ToLongFunction<T> rowCounter, long newRowCount, long finalRowCount) {
        int start = runs.size();
        for (long rowCount = newRowCount; start > 0; start--) {
            long previousCount = rowCounter.applyAsLong(runs.get(start - 1));
            if (previousCount >= finalRowCount || previousCount > Math.max(2 * rowCount, Batch.TARGET_ROW_COUNT / 4)) {
                break;
            }
            rowCount += previousCount;
        }
        return start;
    }
}
