package com.sonmar.incremental.segment;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongVector;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.union.SignedRows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a segment that are within {@code times} and, unless it is null, {@code window}.
 *
 * @param isRemoval whether they count negatively; a backward step inverts the segment's own sign
 * @param excludedShards unless it is null, those whose rows are left out
 */
record SegmentRead(
        Segment segment,
        boolean isRemoval,
        TimeRanges times,
        @Nullable LogWindow window,
        @Nullable BitSet excludedShards) {
    SegmentRead(Segment segment, boolean isRemoval, TimeRanges times, @Nullable LogWindow window) {
        this(segment, isRemoval, times, window, null);
    }

    SegmentRead excludeShards(BitSet shards) {
        return segment.shards().intersects(shards) ? new SegmentRead(segment, isRemoval, times, window, shards) : this;
    }

    static SignedRows listRows(List<SegmentRead> reads, List<Integer> columns) {
        SignedRows rows = SignedRows.createEmpty();
        ArrayPool pool = ArrayPool.createAllocating();
        reads.forEach(read -> read.scanRows(
                columns, new int[] {0, read.segment.rowCount()}, pool, rows.getRows(read.isRemoval)::add));
        return rows;
    }

    /** Returns those of {@code rows} whose value in {@code shardColumn} is not among {@code excludedShards}. */
    static EncodedBatch selectShards(
            EncodedBatch rows, EncodedColumn shardColumn, BitSet excludedShards, ArrayPool pool) {
        long[] shards = ((LongVector) shardColumn.decodeRows(rows.rows(), rows.rowCount(), pool)).values();
        int[] selected = pool.takeInts(rows.rowCount());
        int count = 0;
        for (int row = 0; row < rows.rowCount(); row++) {
            selected[count] = row;
            count += excludedShards.get((int) shards[row]) ? 0 : 1;
        }
        return rows.selectRows(selected, count);
    }

    /** Passes one batch for each block to {@code consumer}. {@code rowRanges} has the start and the end of each range to read. */
    void scanRows(List<Integer> columns, int[] rowRanges, ArrayPool pool, Consumer<EncodedBatch> consumer) {
        TimeRanges filter = times.encloses(segment.minTime(), segment.maxTime())
                ? null
                : times.intersect(TimeRanges.of(segment.minTime(), segment.maxTime() + 1));
        int range = 0;
        for (int block = 0; range < rowRanges.length; block++) {
            block = Math.max(block, rowRanges[range] / Batch.TARGET_ROW_COUNT);
            pool.releaseArrays();
            EncodedBatch rows = filterRows(selectRanges(block, rowRanges, range, pool), block, filter, pool);
            if (rows.rowCount() > 0) {
                List<EncodedColumn> blocks = new ArrayList<>(columns.size());
                for (int column : columns) {
                    blocks.add(segment.getBlock(column, block));
                }
                consumer.accept(rows.withColumns(blocks));
            }
            while (range < rowRanges.length && rowRanges[range + 1] <= (block + 1) * Batch.TARGET_ROW_COUNT) {
                range += 2;
            }
        }
    }

    /** Returns the block's rows within the ranges from {@code firstRange} on, without columns. */
    private EncodedBatch selectRanges(int block, int[] rowRanges, int firstRange, ArrayPool pool) {
        int firstRow = block * Batch.TARGET_ROW_COUNT;
        int endRow = firstRow + segment.getBlockRowCount(block);
        if (rowRanges[firstRange] <= firstRow && rowRanges[firstRange + 1] >= endRow) {
            return new EncodedBatch(List.of(), null, endRow - firstRow);
        }
        int[] rows = pool.takeInts(
                Math.min(endRow, rowRanges[rowRanges.length - 1]) - Math.max(firstRow, rowRanges[firstRange]));
        int count = 0;
        for (int range = firstRange; range < rowRanges.length && rowRanges[range] < endRow; range += 2) {
            int end = Math.min(endRow, rowRanges[range + 1]);
            for (int row = Math.max(firstRow, rowRanges[range]); row < end; row++) {
                rows[count++] = row - firstRow;
            }
        }
        return new EncodedBatch(List.of(), rows, count);
    }

    private EncodedBatch filterRows(EncodedBatch candidates, int block, @Nullable TimeRanges filter, ArrayPool pool) {
        EncodedBatch rows = candidates;
        if (filter != null) {
            rows = TimeFilter.selectRows(
                    rows,
                    TimeFilter.readTimes(segment.getBlock(segment.layout().timeColumn(), block), rows, pool),
                    filter,
                    pool);
        }
        if (excludedShards != null && rows.rowCount() > 0) {
            rows = selectShards(rows, segment.getBlock(SegmentLayout.SHARD, block), excludedShards, pool);
        }
        return window == null || rows.rowCount() == 0
                ? rows
                : window.selectRows(
                        rows,
                        segment.getBlock(SegmentLayout.SHARD, block),
                        segment.getBlock(SegmentLayout.POSITION, block),
                        pool);
    }
}
