package com.sonmar.incremental.segment;

import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.type.ByteString;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.Positions;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A {@link Partition} as a message between workers. */
public record PartitionCopy(
        long start, long end, Positions positions, List<Integer> columns, List<SegmentCopy> segments) {
    static PartitionCopy of(Partition partition) {
        return new PartitionCopy(
                partition.start(),
                partition.end(),
                partition.positions(),
                partition.columns(),
                Transforms.mapList(partition.segments(), SegmentCopy::of));
    }

    Partition toPartition(SpillableMemory memory) {
        return new Partition(
                start,
                end,
                positions,
                columns,
                Transforms.mapList(segments, segment -> segment.toSegment(memory)),
                Medium.MEMORY,
                new AtomicLong(System.nanoTime()));
    }

    record SegmentCopy(
            SegmentLayout layout,
            boolean isRemoval,
            int rowCount,
            long weight,
            long minTime,
            long maxTime,
            long[] shards,
            byte[] data,
            List<ColumnCopy> columns,
            List<DirectoryCopy> directories) {
        static SegmentCopy of(Segment segment) {
            return new SegmentCopy(
                    segment.layout(),
                    segment.isRemoval(),
                    segment.rowCount(),
                    segment.weight(),
                    segment.minTime(),
                    segment.maxTime(),
                    segment.shards().toLongArray(),
                    segment.readData(),
                    Transforms.mapList(segment.columns(), ColumnCopy::of),
                    Transforms.mapList(segment.directories(), DirectoryCopy::of));
        }

        Segment toSegment(SpillableMemory memory) {
            return new Segment(
                    layout,
                    isRemoval,
                    rowCount,
                    weight,
                    minTime,
                    maxTime,
                    BitSet.valueOf(shards),
                    new SegmentWriter(layout, memory, Medium.MEMORY).storeBytes(data, data.length),
                    Transforms.mapList(columns, column -> column.toColumn(data)),
                    Transforms.mapList(directories, DirectoryCopy::toDirectory));
        }
    }

    record ColumnCopy(
            long[] blockOffsets,
            LongSummary summary,
            boolean isPacked,
            @Nullable List<ByteString> dictionary) {
        static ColumnCopy of(SegmentColumn column) {
            return new ColumnCopy(
                    toLongs(column.blockOffsets()),
                    column.summary(),
                    column.isPacked(),
                    column.dictionary() instanceof BytesVector entries
                            ? SegmentDictionaries.listEntries(entries)
                            : null);
        }

        SegmentColumn toColumn(byte[] data) {
            return SegmentColumn.create(
                    ByteSink.wrap(data),
                    toInts(blockOffsets),
                    summary,
                    isPacked,
                    dictionary == null ? null : SegmentDictionaries.internDictionary(dictionary));
        }
    }

    record DirectoryCopy(int column, long[] keys, long[] rows) {
        static DirectoryCopy of(RunDirectory directory) {
            return new DirectoryCopy(directory.column(), directory.keys(), toLongs(directory.rows()));
        }

        RunDirectory toDirectory() {
            return new RunDirectory(column, keys, toInts(rows));
        }
    }

    private static long[] toLongs(int[] values) {
        return Arrays.stream(values).asLongStream().toArray();
    }

    private static int[] toInts(long[] values) {
        return Arrays.stream(values).mapToInt(Math::toIntExact).toArray();
    }
}
