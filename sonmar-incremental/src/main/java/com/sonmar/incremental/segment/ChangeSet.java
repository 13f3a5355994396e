package com.sonmar.incremental.segment;

import com.google.common.math.LongMath;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.union.SignedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The rows that a window of the log adds and removes.
 *
 * @param columns those of the segments, beside the shard and the position
 * @param discardedTimes the times of the segments that have been freed
 * @param createdNanos when the newest changes were read
 */
record ChangeSet(
        LogWindow window, List<Integer> columns, List<Segment> segments, TimeRanges discardedTimes, long createdNanos) {
    /** Reading a smaller set whole costs less than keeping its late rows apart. */
    private static final int MIN_DIVIDED_ROW_COUNT = 2 * Batch.TARGET_ROW_COUNT;

    private static final int SAMPLE_SIZE = 64;

    /** Returns {@code columns} as the rows of a set have them. */
    static List<Integer> appendLogColumns(List<Integer> columns) {
        return Stream.concat(columns.stream(), Stream.of(SegmentLayout.SHARD, SegmentLayout.POSITION))
                .toList();
    }

    /** Writes late rows to segments of their own, so that a read of older times skips all others. */
    static List<Segment> writeSegments(SignedRows rows, SegmentWriter writer, RowScheduler scheduler) {
        List<List<EncodedBatch>> addedParts = List.of(rows.added());
        if (EncodedBatch.countRows(rows.added()) >= MIN_DIVIDED_ROW_COUNT
                && writer.layout().timeColumn() != SegmentLayout.NONE) {
            List<SignedRows> parts = TimeFilter.divideRows(
                    new SignedRows(rows.added(), List.of()),
                    writer.layout(),
                    findUsualTimes(rows.added(), writer.layout()));
            parts.getFirst().addAll(parts.getLast());
            addedParts = List.of(parts.get(1).added(), parts.getFirst().added());
        }
        List<Supplier<Segment>> tasks = new ArrayList<>();
        for (List<EncodedBatch> added : addedParts) {
            writer.divideBatches(added).forEach(part -> tasks.add(() -> writer.writeSegment(part, false)));
        }
        writer.divideBatches(rows.removed()).forEach(part -> tasks.add(() -> writer.writeSegment(part, true)));
        return scheduler.runFirst(RowScheduler.WRITE_COST * rows.countRows(), tasks);
    }

    long getWeight() {
        return Segment.sumWeights(segments);
    }

    /** Frees the segments that hold most rows. Late rows stay, so that states of older times can still catch up. */
    ChangeSet discardLargeSegments() {
        long minWeight = Math.min(getWeight() / 4, SegmentWriter.MAX_ROW_COUNT);
        TimeRanges discarded = discardedTimes;
        List<Segment> retained = new ArrayList<>();
        for (Segment segment : segments) {
            if (segment.weight() < minWeight) {
                retained.add(segment);
            } else {
                discarded = discarded.unite(TimeRanges.of(segment.minTime(), segment.maxTime() + 1));
            }
        }
        return new ChangeSet(window, columns, retained, discarded, createdNanos);
    }

    /** Returns the start and the end of the times that are not outliers by Tukey's rule. */
    private static long[] findUsualTimes(List<EncodedBatch> batches, SegmentLayout layout) {
        long[] sample = TimeFilter.sampleTimes(batches, layout, SAMPLE_SIZE);
        long firstQuartile = sample[sample.length / 4];
        long thirdQuartile = sample[sample.length * 3 / 4];
        long margin = LongMath.saturatedMultiply(3, LongMath.saturatedSubtract(thirdQuartile, firstQuartile));
        return new long[] {
            LongMath.saturatedSubtract(firstQuartile, margin), LongMath.saturatedAdd(thirdQuartile + 1, margin)
        };
    }
}
