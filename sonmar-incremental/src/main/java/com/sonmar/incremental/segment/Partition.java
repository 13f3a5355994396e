package com.sonmar.incremental.segment;

import com.sonmar.common.collect.Transforms;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** The rows whose time is from {@code start} to {@code end}, exclusive, as they are at {@code positions}. Each segment has {@code columns} and the shard. */
record Partition(
        long start,
        long end,
        Positions positions,
        List<Integer> columns,
        List<Segment> segments,
        Medium medium,
        AtomicLong lastUseNanos) {
    /** No load displaces a partition that a request has read within this period. */
    static final Duration ACTIVE_PERIOD = Duration.ofSeconds(30);

    static TimeRanges uniteTimes(List<Partition> sortedPartitions) {
        TimeRanges.Builder times = new TimeRanges.Builder();
        sortedPartitions.forEach(partition -> times.addRange(partition.start, partition.end));
        return times.build();
    }

    Partition withRows(Positions newPositions, List<Segment> newSegments) {
        return new Partition(start, end, newPositions, columns, newSegments, medium, lastUseNanos);
    }

    Partition withColumns(List<Integer> newColumns) {
        return new Partition(start, end, positions, newColumns, segments, medium, lastUseNanos);
    }

    /** Returns a partition with a copy of each segment in {@code newMedium}. */
    Partition copyTo(Medium newMedium, SpillableMemory memory) {
        List<Segment> copies = Transforms.mapList(segments, segment -> segment.copyTo(newMedium, memory));
        return new Partition(start, end, positions, columns, copies, newMedium, lastUseNanos);
    }

    TimeRanges getTimes() {
        return TimeRanges.of(start, end);
    }

    boolean isUsedWithin(Duration period, long nowNanos) {
        return nowNanos - lastUseNanos.get() < period.toNanos();
    }

    long getRowCount() {
        return Segment.countRows(segments);
    }

    long getWeight() {
        return Segment.sumWeights(segments);
    }

    long getSizeInBytes() {
        return Segment.countBytes(segments);
    }
}
