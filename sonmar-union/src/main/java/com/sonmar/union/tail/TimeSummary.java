package com.sonmar.union.tail;

import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.memory.SpillableLongs;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.LongBounds;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The times of a chunk, as a narrow range that holds most rows and an off-heap list of the others. One late event makes a
 * minimum and maximum useless; here it costs one entry.
 */
final class TimeSummary {
    private static final int SAMPLE_SIZE = 64;

    /** The samples that are ignored at each end. The range is found while about this share of the rows is late. */
    private static final int TRIMMED_COUNT = SAMPLE_SIZE / 4;

    private static final int MAX_OUTLIER_COUNT = TailChunk.CAPACITY / 8;

    private final LongSummary inliers;
    private final long minOutlierTime;
    private final long maxOutlierTime;

    /** The time and the row of each outlier, in order of time. */
    private final SpillableLongs outliers;

    private TimeSummary(LongSummary inliers, int[] outlierRows, long[] times, SpillableMemory memory) {
        this.inliers = inliers;
        Ints.asList(outlierRows).sort(Comparator.comparingLong(row -> times[row]));
        outliers = memory.allocateLongs(2L * outlierRows.length);
        for (int index = 0; index < outlierRows.length; index++) {
            outliers.setLong(2L * index, times[outlierRows[index]]);
            outliers.setLong(2L * index + 1, outlierRows[index]);
        }
        minOutlierTime = times[outlierRows[0]];
        maxOutlierTime = times[outlierRows[outlierRows.length - 1]];
    }

    /** Returns null if there is no outlier, or too many to list. */
    static @Nullable TimeSummary create(LongVector times, SpillableMemory memory) {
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
                : new TimeSummary(new LongSummary(min, max, false), Arrays.copyOf(rows, count), values, memory);
    }

    /** Returns the ascending rows that are within {@code bounds}, or null if any row may be. */
    int @Nullable [] findRows(LongBounds bounds) {
        if (bounds.overlaps(inliers.min(), inliers.max())) {
            return null;
        }
        if (!bounds.overlaps(minOutlierTime, maxOutlierTime)) {
            return new int[0];
        }
        IntStream.Builder rows = IntStream.builder();
        collectRows(bounds, 0, (int) outliers.getLength() / 2 - 1, rows);
        int[] ascendingRows = rows.build().toArray();
        Arrays.sort(ascendingRows);
        return ascendingRows;
    }

    private void collectRows(LongBounds bounds, int firstIndex, int lastIndex, IntStream.Builder rows) {
        if (!bounds.overlaps(getOutlierTime(firstIndex), getOutlierTime(lastIndex))) {
            return;
        }
        if (firstIndex == lastIndex) {
            rows.add((int) outliers.getLong(2L * firstIndex + 1));
        } else {
            int middleIndex = (firstIndex + lastIndex) >>> 1;
            collectRows(bounds, firstIndex, middleIndex, rows);
            collectRows(bounds, middleIndex + 1, lastIndex, rows);
        }
    }

    private long getOutlierTime(int index) {
        return outliers.getLong(2L * index);
    }
}
