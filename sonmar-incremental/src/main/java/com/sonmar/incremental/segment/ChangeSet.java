package com.sonmar.incremental.segment;

import com.google.common.math.LongMath;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.union.SignedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a window of the log adds and removes.
 *
 * @param columns those of the segments, beside the shard and the position
 * @param discardedTimes the times of the segments that have been freed
 * @param lookups the searches of old files for removed versions, which {@code segments} lack
 * @param createdNanos when the newest changes were read
 */
record ChangeSet(
        LogWindow window,
        List<Integer> columns,
        List<Segment> segments,
        TimeRanges discardedTimes,
        List<Lookup> lookups,
        long createdNanos) {
    /** Reading a smaller set whole costs less than keeping its late rows apart. */
    private static final int MIN_DIVIDED_ROW_COUNT = 2 * Batch.TARGET_ROW_COUNT;

    private static final int SAMPLE_SIZE = 64;

    /**
     * A search for the versions that the set removes from some files, all of whose rows are within {@code times}.
     *
     * @param removals null if the search was skipped or has failed
     */
    record Lookup(TimeRanges times, @Nullable CompletableFuture<ChangeSet> removals) {
        static Lookup createSkipped(TimeRanges times) {
            return new Lookup(times, null);
        }

        boolean overlaps(TimeRanges other) {
            return !times.intersect(other).isEmpty();
        }
    }

    static ChangeSet create(
            LogWindow window, List<Integer> columns, List<Segment> segments, TimeRanges discardedTimes) {
        return new ChangeSet(window, columns, segments, discardedTimes, List.of(), System.nanoTime());
    }

    static ChangeSet createDiscarded(LogWindow window) {
        return create(window, List.of(), List.of(), TimeRanges.ALL);
    }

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

    /** Returns a set that also has the rows and the lookups of {@code batch}, which has the same window and columns. */
    ChangeSet appendBatch(ChangeSet batch) {
        return create(
                        window,
                        columns,
                        Stream.concat(segments.stream(), batch.segments.stream())
                                .toList(),
                        discardedTimes.unite(batch.discardedTimes))
                .withLookups(
                        Stream.concat(lookups.stream(), batch.lookups.stream()).toList());
    }

    /** Replaces the lookups, and unites the skipped ones. */
    ChangeSet withLookups(List<Lookup> newLookups) {
        List<Lookup> united = new ArrayList<>(
                newLookups.stream().filter(lookup -> lookup.removals != null).toList());
        newLookups.stream()
                .filter(lookup -> lookup.removals == null)
                .map(Lookup::times)
                .reduce(TimeRanges::unite)
                .ifPresent(times -> united.add(Lookup.createSkipped(times)));
        return new ChangeSet(window, columns, segments, discardedTimes, List.copyOf(united), createdNanos);
    }

    /** Returns a set whose segments include the results of the lookups that have ended. */
    ChangeSet absorbLookups() {
        if (lookups.stream().noneMatch(lookup -> lookup.removals != null && lookup.removals.isDone())) {
            return this;
        }
        List<Segment> allSegments = new ArrayList<>(segments);
        TimeRanges discarded = discardedTimes;
        List<Lookup> remaining = new ArrayList<>();
        for (Lookup lookup : lookups) {
            if (lookup.removals == null || !lookup.removals.isDone()) {
                remaining.add(lookup);
            } else if (lookup.removals.isCompletedExceptionally()) {
                remaining.add(Lookup.createSkipped(lookup.times));
            } else {
                allSegments.addAll(lookup.removals.resultNow().segments);
                discarded = discarded.unite(
                        lookup.removals.resultNow().discardedTimes.intersect(lookup.times));
            }
        }
        return new ChangeSet(window, columns, allSegments, discarded, List.of(), createdNanos).withLookups(remaining);
    }

    /** Returns whether the set has rows, or a running lookup may add some. */
    boolean mayHaveRows() {
        return !segments.isEmpty() || lookups.stream().anyMatch(lookup -> lookup.removals != null);
    }

    /** Returns whether the window must be read again for a request of {@code requiredColumns} at {@code times}. */
    boolean lacksRows(List<Integer> requiredColumns, TimeRanges times) {
        for (Lookup lookup : lookups) {
            if (lookup.removals == null && lookup.overlaps(times)) {
                return true;
            }
        }
        return mayHaveRows() && !columns.containsAll(requiredColumns);
    }

    boolean isTrimmed() {
        return !discardedTimes.isEmpty();
    }

    boolean hasDiscarded(TimeRanges times) {
        return isTrimmed() && !discardedTimes.intersect(times).isEmpty();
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
        return new ChangeSet(window, columns, retained, discarded, lookups, createdNanos);
    }

    /** Returns the start and the end of the times that are not outliers by Tukey's rule. */
    static long[] findUsualTimes(List<EncodedBatch> batches, SegmentLayout layout) {
        long[] sample = TimeFilter.sampleTimes(batches, layout, SAMPLE_SIZE);
        long firstQuartile = sample[sample.length / 4];
        long thirdQuartile = sample[sample.length * 3 / 4];
        long margin = LongMath.saturatedMultiply(3, LongMath.saturatedSubtract(thirdQuartile, firstQuartile));
        return new long[] {
            LongMath.saturatedSubtract(firstQuartile, margin), LongMath.saturatedAdd(thirdQuartile + 1, margin)
        };
    }
}
