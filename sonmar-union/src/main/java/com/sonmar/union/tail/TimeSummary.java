package com.sonmar.union.tail;

import com.google.common.math.LongMath;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.schema.LongBounds;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The times of a chunk, as a narrow range that holds most rows and a list of the others. One late event makes a
 * minimum and maximum useless; here it costs one entry.
 */
final class TimeSummary {
    private static final int SAMPLE_SIZE = 64;

    /** The samples that are ignored at each end. The range is found while about this share of the rows is late. */
    private static final int TRIMMED_COUNT = SAMPLE_SIZE / 4;

    private static final int MAX_OUTLIER_COUNT = TailChunk.CAPACITY / 8;

    private final LongSummary inliers;
    private final int[] outlierRows;
    private final long[] outlierTimes;

    private TimeSummary(LongSummary inliers, int[] outlierRows, long[] outlierTimes) {
        this.inliers = inliers;
        this.outlierRows = outlierRows;
        this.outlierTimes = outlierTimes;
    }

    /** Returns null if there is no outlier, or too many to list. */
    static @Nullable TimeSummary create(LongVector times) {
        long[] values = times.values();
        long[] sample = new long[SAMPLE_SIZE];
        Arrays.setAll(sample, i -> values[i * (times.size() - 1) / (SAMPLE_SIZE - 1)]);
        Arrays.sort(sample);
        long firstQuartile = sample[TRIMMED_COUNT];
        long thirdQuartile = sample[SAMPLE_SIZE - 1 - TRIMMED_COUNT];
        long margin = LongMath.saturatedMultiply(3, LongMath.saturatedSubtract(thirdQuartile, firstQuartile)) / 2;
        long low = LongMath.saturatedSubtract(firstQuartile, margin);
        long high = LongMath.saturatedAdd(thirdQuartile, margin);
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        int[] rows = new int[MAX_OUTLIER_COUNT];
        int count = 0;
        for (int row = 0; row < times.size(); row++) {
            if (times.isNull(row)) {
                continue;
            }
            if (values[row] >= low && values[row] <= high) {
                min = Math.min(min, values[row]);
                max = Math.max(max, values[row]);
            } else if (count == rows.length) {
                return null;
            } else {
                rows[count++] = row;
            }
        }
        return count == 0
                ? null
                : new TimeSummary(
                        new LongSummary(min, max, false),
                        Arrays.copyOf(rows, count),
                        times.select(rows, count).values());
    }

    /** Returns the ascending rows that are within {@code bounds}, or null if any row may be. */
    int @Nullable [] findRows(LongBounds bounds) {
        if (bounds.overlaps(inliers.min(), inliers.max())) {
            return null;
        }
        int[] rows = {};
        int count = 0;
        for (int i = 0; i < outlierTimes.length; i++) {
            if (bounds.overlaps(outlierTimes[i], outlierTimes[i])) {
                rows = count < rows.length ? rows : Arrays.copyOf(rows, 2 * count + 1);
                rows[count++] = outlierRows[i];
            }
        }
        return count == rows.length ? rows : Arrays.copyOf(rows, count);
    }
}
