package com.sonmar.incremental.segment;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.codec.StoredColumn;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.union.SignedRows;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Immutable rows, sorted by a cluster column and bit-packed in blocks of {@link Batch#TARGET_ROW_COUNT}.
 *
 * @param isRemoval whether the rows count negatively: they are versions that later changes superseded
 * @param weight as in {@link SegmentWriter#computeWeight}
 * @param maxTime inclusive
 * @param shards those of the rows, if the layout has {@link SegmentLayout#SHARD}; nobody changes the set
 * @param blockOffsets in {@code data}, by column and then by block
 */
public record Segment(
        SegmentLayout layout,
        boolean isRemoval,
        int rowCount,
        long weight,
        long minTime,
        long maxTime,
        BitSet shards,
        ByteBuffer data,
        int[] blockOffsets,
        List<LongSummary> summaries,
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

    int getBlockRowCount(int block) {
        return Math.min(Batch.TARGET_ROW_COUNT, rowCount - block * Batch.TARGET_ROW_COUNT);
    }

    EncodedColumn getBlock(int column, int block) {
        int index = layout.columns().indexOf(column);
        return new StoredColumn(
                data,
                blockOffsets[index * Math.ceilDiv(rowCount, Batch.TARGET_ROW_COUNT) + block],
                getBlockRowCount(block),
                summaries.get(index));
    }

    /** Returns the size of the data of the columns other than {@code columns}. */
    long countBytesOutside(List<Integer> columns) {
        int blockCount = Math.ceilDiv(rowCount, Batch.TARGET_ROW_COUNT);
        long byteCount = 0;
        for (int index = 0; index < layout.columns().size(); index++) {
            if (!columns.contains(layout.columns().get(index))) {
                int end = (index + 1) * blockCount;
                byteCount += (end < blockOffsets.length ? blockOffsets[end] : data.capacity())
                        - blockOffsets[index * blockCount];
            }
        }
        return byteCount;
    }

    private long getSizeInBytes() {
        return data.capacity()
                + (long) OVERHEAD_BYTES_PER_COLUMN * summaries.size()
                + directories.stream().mapToLong(RunDirectory::getSizeInBytes).sum();
    }
}
