package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The {@code keyCount} integers from {@code firstKey} on, which may wrap around. A key's group is its offset in the range. */
record KeyRange(long firstKey, int keyCount) {
    private static final int MAX_KEY_COUNT = 1 << 25;

    /** Each end has one spare key for this many, because later rows extend the range of a sample. */
    private static final int KEYS_PER_SPARE_KEY = 64;

    /** Returns a range that has all {@code keys} other than NULL, or null if there is none or it is too wide. */
    static @Nullable KeyRange encloseKeys(LongVector keys) {
        LongSummary summary = LongSummary.of(keys);
        long distance = summary.max() - summary.min();
        if (summary.min() > summary.max() || Long.compareUnsigned(distance, MAX_KEY_COUNT) >= 0) {
            return null;
        }
        long margin = distance / KEYS_PER_SPARE_KEY;
        return new KeyRange(summary.min() - margin, (int) (distance + 1 + 2 * margin));
    }

    /** Writes the group of each of {@code keys} that is in the range to {@code groups}, and returns the rows of the others. */
    int[] findGroups(LongVector keys, int[] groups) {
        long[] values = keys.values();
        int rowCount = keys.size();
        long first = firstKey;
        long lastOffset = keyCount - 1;
        long signs = 0;
        for (int row = 0; row < rowCount; row++) {
            long offset = values[row] - first;
            signs |= offset | (lastOffset - offset);
            groups[row] = (int) offset;
        }
        return signs >= 0 && keys.nulls() == null ? new int[0] : findOutsideRows(keys);
    }

    private int[] findOutsideRows(LongVector keys) {
        return IntStream.range(0, keys.size())
                .filter(row -> keys.isNull(row) || Long.compareUnsigned(keys.values()[row] - firstKey, keyCount) >= 0)
                .toArray();
    }

    /** Returns the keys of {@code groups}. Those from {@link #keyCount} on have the rows of {@code outsideKeys}. */
    LongVector createKeys(int[] groups, LongVector outsideKeys) {
        long[] values = new long[groups.length];
        boolean[] nulls = outsideKeys.nulls() == null ? null : new boolean[groups.length];
        for (int row = 0; row < groups.length; row++) {
            int outsideRow = groups[row] - keyCount;
            values[row] = outsideRow < 0 ? firstKey + groups[row] : outsideKeys.values()[outsideRow];
            if (nulls != null && outsideRow >= 0) {
                nulls[row] = outsideKeys.isNull(outsideRow);
            }
        }
        return new LongVector(values, nulls, groups.length);
    }
}
