package com.sonmar.incremental.segment;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.codec.PackedLongs;
import com.sonmar.common.codec.StoredColumn;
import com.sonmar.common.memory.SpillableBytes;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.union.SignedRows;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Immutable rows, sorted by a cluster column and bit-packed in blocks of {@link Batch#TARGET_ROW_COUNT}.
 *
 * @param isRemoval whether the rows count negatively: they are versions that later changes superseded
 * @param weight as in {@link SegmentWriter#computeWeight}
 * @param maxTime inclusive
 * @param shards those of the rows, if the layout has {@link SegmentLayout#SHARD}; nobody changes the set
 * @param columns one for each column of {@code layout}
 */
public record Segment(
        SegmentLayout layout,
        boolean isRemoval,
        int rowCount,
        long weight,
        long minTime,
        long maxTime,
        BitSet shards,
        SpillableBytes data,
        List<SegmentColumn> columns,
        List<RunDirectory> directories) {
    private static final int OVERHEAD_BYTES_PER_COLUMN = 64;

    static long countRows(List<Segment> segments) {
        return segments.stream().mapToLong(Segment::rowCount).sum();
    }

    static long sumWeights(List<Segment> segments) {
        return segments.stream().mapToLong(Segment::weight).sum();
    }

    public static long countBytes(List<Segment> segments) {
        return segments.stream().mapToLong(Segment::getSizeInBytes).sum();
    }

    /** Returns all rows of {@code segments}. */
    public static SignedRows listRows(List<Segment> segments, List<Integer> columns) {
        return listRows(segments, columns, new BitSet());
    }

    static SignedRows listRows(List<Segment> segments, List<Integer> columns, BitSet excludedShards) {
        return SegmentRead.listRows(
                segments.stream()
                        .map(segment -> new SegmentRead(segment, segment.isRemoval, TimeRanges.ALL, null)
                                .excludeShards(excludedShards))
                        .toList(),
                columns);
    }

    /** Passes at least the rows within {@code bounds}, which name columns by their IDs, to {@code consumer}. */
    public static void scanRows(
            List<Segment> segments, List<Integer> columns, ScanBounds bounds, Consumer<EncodedBatch> consumer) {
        RowLookup lookup = new RowLookup(bounds);
        for (Segment segment : segments) {
            new SegmentRead(segment, false, TimeRanges.ALL, null)
                    .scanRows(columns, lookup.findRowRanges(segment), ArrayPool.createAllocating(), consumer);
        }
    }

    byte[] readData() {
        byte[] bytes = new byte[data.getSize()];
        data.readRange(0, bytes.length).get(bytes);
        return bytes;
    }

    Segment copyTo(Medium medium, SpillableMemory memory) {
        SpillableBytes copy = new SegmentWriter(layout, memory, medium).storeBytes(readData(), data.getSize());
        return new Segment(layout, isRemoval, rowCount, weight, minTime, maxTime, shards, copy, columns, directories);
    }

    int getBlockRowCount(int block) {
        return Math.min(Batch.TARGET_ROW_COUNT, rowCount - block * Batch.TARGET_ROW_COUNT);
    }

    /** The layout has a time column. */
    SegmentColumn getTimeColumn() {
        return columns.get(layout.columns().indexOf(layout.timeColumn()));
    }

    EncodedColumn getBlock(int column, int block) {
        return openBlock(layout.columns().indexOf(column), block);
    }

    EncodedColumn openBlock(int columnIndex, int block) {
        SegmentColumn column = columns.get(columnIndex);
        return column.isPacked()
                ? new PackedBlock(this, columnIndex, block)
                : StoredColumn.openRange(
                        data,
                        column.blockOffsets()[block],
                        column.blockOffsets()[block + 1],
                        getBlockRowCount(block),
                        column.summary());
    }

    PackedLongs openPackedBlock(int columnIndex, int block) {
        SegmentColumn column = columns.get(columnIndex);
        if (data.findResidentBytes() instanceof ByteBuffer resident) {
            return new PackedLongs(
                    resident,
                    column.getValuesOffset(block),
                    getBlockRowCount(block),
                    column.getBitWidth(block),
                    column.getBase(block));
        }
        int[] offsets = column.blockOffsets();
        return PackedLongs.openAt(data.readRange(offsets[block], offsets[block + 1]), 0, getBlockRowCount(block));
    }

    private record PackedBlock(Segment segment, int columnIndex, int block) implements EncodedColumn {
        @Override
        public Vector decodeRows(int @Nullable [] rows, int count, ArrayPool pool) {
            PackedLongs values = segment.openPackedBlock(columnIndex, block);
            int[] selected = count == segment.getBlockRowCount(block) ? null : rows;
            return segment.columns.get(columnIndex).dictionary() instanceof BytesVector dictionary
                    ? new DictionaryVector(dictionary, values.readInts(selected, count, pool), null, count)
                    : new LongVector(values.readLongs(selected, count, pool), null, count);
        }

        @Override
        public boolean isWithin(long low, long high) {
            SegmentColumn column = segment.columns.get(columnIndex);
            return column.dictionary() == null && column.summary().isWithin(low, high);
        }
    }

    /** Returns the size of the data of the columns other than {@code retained}. */
    long countBytesOutside(List<Integer> retained) {
        return IntStream.range(0, columns.size())
                .filter(index -> !retained.contains(layout.columns().get(index)))
                .mapToLong(index -> columns.get(index).getSizeInBytes())
                .sum();
    }

    private long getSizeInBytes() {
        return data.getSize()
                + (long) OVERHEAD_BYTES_PER_COLUMN * columns.size()
                + directories.stream().mapToLong(RunDirectory::getSizeInBytes).sum();
    }
}
