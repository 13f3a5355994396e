package com.sonmar.incremental.segment;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.SimdSlices;
import com.sonmar.common.collect.Transforms;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.union.SignedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

    /**
     * Joins the reads that differ only in their disjoint times. A window whose end moves needs the newest changes both for its earlier
     * times and for the added ones.
     */
    static List<SegmentRead> uniteReads(List<SegmentRead> reads) {
        List<SegmentRead> united = new ArrayList<>(reads.size());
        Map<Segment, Integer> indexesBySegment = new IdentityHashMap<>(reads.size());
        for (SegmentRead read : reads) {
            Integer index = indexesBySegment.putIfAbsent(read.segment, united.size());
            if (index != null && read.canJoin(united.get(index))) {
                TimeRanges times = read.times.unite(united.get(index).times);
                united.set(
                        index, new SegmentRead(read.segment, read.isRemoval, times, read.window, read.excludedShards));
            } else {
                united.add(read);
            }
        }
        return united;
    }

    private boolean canJoin(SegmentRead other) {
        return isRemoval == other.isRemoval
                && Objects.equals(window, other.window)
                && Objects.equals(excludedShards, other.excludedShards)
                && times.intersect(other.times).isEmpty();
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
        TimeRanges filter = findTimeFilter();
        for (RowRanges ranges = new RowRanges(segment, rowRanges); ranges.advanceBlock(); ) {
            pool.releaseArrays();
            EncodedBatch rows = filterRows(ranges.selectRows(pool), ranges.getBlock(), filter, pool);
            if (rows.rowCount() > 0) {
                consumer.accept(rows.withColumns(
                        Transforms.mapList(columns, column -> segment.getBlock(column, ranges.getBlock()))));
            }
        }
    }

    /** Returns null if all of the segment's rows are within the times. */
    @Nullable
    TimeRanges findTimeFilter() {
        return times.encloses(segment.minTime(), segment.maxTime())
                ? null
                : times.intersect(TimeRanges.of(segment.minTime(), segment.maxTime() + 1));
    }

    /** Returns those {@code candidates} of {@code block} that are in the shards and the window and, unless it is null, within {@code filter}. */
    EncodedBatch filterRows(EncodedBatch candidates, int block, @Nullable TimeRanges filter, ArrayPool pool) {
        EncodedBatch rows = selectTimes(candidates, block, filter, pool);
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

    /** The first step of {@link #filterRows}. */
    EncodedBatch selectTimes(EncodedBatch rows, int block, @Nullable TimeRanges filter, ArrayPool pool) {
        return filter == null || rows.rowCount() == 0
                ? rows
                : TimeFilter.selectRows(
                        rows,
                        TimeFilter.readTimes(segment.getBlock(segment.layout().timeColumn(), block), rows, pool),
                        filter,
                        pool);
    }

    /** Returns a bitmap of those {@code candidates} of the current block that are in the shards and the window. */
    long[] selectChanges(BlockSlices block, long[] candidates) {
        if (window == null && excludedShards == null) {
            return candidates;
        }
        int shardIndex = segment.layout().columns().indexOf(SegmentLayout.SHARD);
        int positionIndex = segment.layout().columns().indexOf(SegmentLayout.POSITION);
        long[] selected = block.takeBitmap();
        long[] shardRows = block.takeBitmap();
        BitSet shards = segment.shards();
        for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
            if (excludedShards != null && excludedShards.get(shard)) {
                continue;
            }
            if (window == null) {
                block.selectRange(shardIndex, shard, shard, candidates, selected);
            } else {
                Arrays.fill(shardRows, 0, SimdSlices.WORD_COUNT, 0);
                block.selectRange(shardIndex, shard, shard, candidates, shardRows);
                block.selectRange(positionIndex, window.getStart(shard), window.getEnd(shard) - 1, shardRows, selected);
            }
        }
        return selected;
    }
}
