package com.sonmar.incremental.segment;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.BinarySearch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.SimdKernels;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.union.SignedRows;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects and divides encoded rows by their time. */
final class TimeFilter {
    /** A vectorized pass over a batch for each of this many parts costs less than one that branches on each row. */
    private static final int MAX_SELECTED_PART_COUNT = 6;

    private TimeFilter() {}

    /** Returns the time of each of {@code rows}, in an array that may be longer. Without a column, all are NULL. */
    static long[] readTimes(@Nullable EncodedColumn column, EncodedBatch rows, ArrayPool pool) {
        LongVector vector = column == null ? null : (LongVector) column.decodeRows(rows.rows(), rows.rowCount(), pool);
        if (vector != null && vector.nulls() == null) {
            return vector.values();
        }
        long[] times = new long[rows.rowCount()];
        Arrays.setAll(times, row -> vector == null || vector.isNull(row) ? TimeRanges.NULL_TIME : vector.values()[row]);
        return times;
    }

    static EncodedBatch selectRows(EncodedBatch rows, long[] rowTimes, TimeRanges times, ArrayPool pool) {
        int[] selected = pool.takeInts(rows.rowCount());
        if (times.getRangeCount() == 1) {
            return rows.selectRows(
                    selected,
                    SimdKernels.selectRange(
                            rowTimes, rows.rowCount(), times.getStart(0), times.getEnd(0) - 1, selected));
        }
        int count = 0;
        for (int row = 0; row < rows.rowCount(); row++) {
            selected[count] = row;
            count += times.contains(rowTimes[row]) ? 1 : 0;
        }
        return rows.selectRows(selected, count);
    }

    /** Returns the rows before each of the ascending {@code boundaries}, from the previous one on, and then the remaining rows. */
    static List<SignedRows> divideRows(SignedRows rows, SegmentLayout layout, long[] boundaries) {
        List<SignedRows> parts = Stream.generate(SignedRows::createEmpty)
                .limit(boundaries.length + 1L)
                .toList();
        ArrayPool pool = ArrayPool.createRecycling();
        for (boolean isRemoval : List.of(false, true)) {
            for (EncodedBatch batch : rows.getRows(isRemoval)) {
                divideBatch(
                        batch,
                        layout.readTimes(batch, pool),
                        boundaries,
                        pool,
                        (part, selected) -> parts.get(part).getRows(isRemoval).add(selected));
                pool.releaseArrays();
            }
        }
        return parts;
    }

    /** Returns about {@code sampleSize} evenly spaced times of {@code batches}, sorted. */
    static long[] sampleTimes(List<EncodedBatch> batches, SegmentLayout layout, int sampleSize) {
        int stride = (int) Math.max(1, EncodedBatch.countRows(batches) / sampleSize);
        LongStream.Builder sample = LongStream.builder();
        ArrayPool pool = ArrayPool.createAllocating();
        int next = 0;
        for (EncodedBatch batch : batches) {
            int[] rows = IntStream.iterate(next, row -> row < batch.rowCount(), row -> row + stride)
                    .toArray();
            next += rows.length * stride - batch.rowCount();
            if (rows.length > 0) {
                Arrays.stream(layout.readTimes(batch.selectRows(rows, rows.length), pool), 0, rows.length)
                        .forEach(sample);
            }
        }
        return sample.build().sorted().toArray();
    }

    private static void divideBatch(
            EncodedBatch batch,
            long[] times,
            long[] boundaries,
            ArrayPool pool,
            BiConsumer<Integer, EncodedBatch> consumer) {
        LongSummary range = LongSummary.of(new LongVector(times, null, batch.rowCount()));
        int firstPart = findPart(boundaries, range.min());
        int lastPart = findPart(boundaries, range.max());
        if (lastPart <= firstPart) {
            consumer.accept(lastPart, batch);
        } else if (lastPart - firstPart < MAX_SELECTED_PART_COUNT) {
            int[] selected = pool.takeInts(batch.rowCount());
            for (int part = firstPart; part <= lastPart; part++) {
                int count = SimdKernels.selectRange(
                        times,
                        batch.rowCount(),
                        part == firstPart ? range.min() : boundaries[part - 1],
                        part == lastPart ? range.max() : boundaries[part] - 1,
                        selected);
                // Equal boundaries make a range that wraps around.
                if (count > 0 && (part == firstPart || part == lastPart || boundaries[part - 1] < boundaries[part])) {
                    consumer.accept(part, batch.selectRows(Arrays.copyOf(selected, count), count));
                }
            }
        } else {
            distributeRows(batch, times, boundaries, consumer);
        }
    }

    private static int findPart(long[] boundaries, long time) {
        return BinarySearch.findPartitionPoint(0, boundaries.length, index -> boundaries[index] <= time);
    }

    private static void distributeRows(
            EncodedBatch batch, long[] times, long[] boundaries, BiConsumer<Integer, EncodedBatch> consumer) {
        int[] rowParts = new int[batch.rowCount()];
        int[] counts = new int[boundaries.length + 1];
        int part = 0;
        for (int row = 0; row < rowParts.length; row++) {
            long time = times[row];
            if ((part > 0 && time < boundaries[part - 1]) || (part < boundaries.length && time >= boundaries[part])) {
                part = findPart(boundaries, time);
            }
            rowParts[row] = part;
            counts[part]++;
        }
        int[][] selections = new int[counts.length][];
        for (int row = rowParts.length - 1; row >= 0; row--) {
            int index = rowParts[row];
            if (selections[index] == null) {
                selections[index] = new int[counts[index]];
            }
            selections[index][--counts[index]] = row;
            if (counts[index] == 0) {
                consumer.accept(index, batch.selectRows(selections[index], selections[index].length));
            }
        }
    }
}
