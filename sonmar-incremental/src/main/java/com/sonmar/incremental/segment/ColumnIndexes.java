package com.sonmar.incremental.segment;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.memory.MemoryTree;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The {@link BitSlices} and the {@link SegmentRollup}s of the segment columns that many views read: at the head of the log and at the
 * edges of windows, or everywhere while views start. Thread-safe.
 */
final class ColumnIndexes {
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(8);

    /** Earlier reads build temporary slices, so that a single pass over many segments displaces nothing. */
    private static final int RETAINING_READ_COUNT = 3;

    /** Times are spread evenly, so their high bits decide a comparison for all but one row in about 200. */
    private static final int TIME_SLICE_COUNT = 8;

    private static final int BLOCK_BYTES = 128;

    private long maxBytes;

    /** The indexes that have slices, by the time at which they were added. Edges move, so the first are usually the least useful. */
    private final Queue<Entry> entries = new ArrayDeque<>();

    /** The indexes that have rollups. Those are smaller than the slices that they replace, so they are freed only when idle. */
    private final List<Index> rollupOwners = new ArrayList<>();

    private long byteCount;
    private long rollupByteCount;

    /** Counts the reads of all columns. Lost updates do no harm. */
    private long readClock;

    private record Entry(Index index, long sizeInBytes, long addedNanos) {}

    /** Each {@link SegmentColumn} has one, so that a read needs no lookup. A lost update of a plain field only delays the slices. */
    static final class Index {
        private int readCount;
        private long lastReadNanos;

        // Values of readClock, for the first and the last of the counted reads.
        private long firstReadClock;
        private long lastReadClock;

        private volatile @Nullable AtomicReferenceArray<@Nullable BitSlices> blocks;

        // The index of a segment's first column also has the segment's rollups.
        private volatile @Nullable RollupIndex rollups;
        private long lastRollupReadNanos;
        private long rollupBytes;
    }

    ColumnIndexes(long maxBytes) {
        this.maxBytes = maxBytes;
        MemoryTree.PROCESS
                .getCaches()
                .registerCache(this, maxBytes, ColumnIndexes::getSizeInBytes, ColumnIndexes::setLimit);
    }

    /** Returns the greatest number of slices of a block of the packed column at {@code columnIndex}. */
    static int countSlices(Segment segment, int columnIndex) {
        LongSummary range = segment.columns().get(columnIndex).summary();
        return Math.min(
                BitSlices.countBits(range.max() - range.min()),
                segment.layout().columns().get(columnIndex) == segment.layout().timeColumn()
                        ? TIME_SLICE_COUNT
                        : Long.SIZE);
    }

    /** Counts a read of the packed column at {@code columnIndex}. Returns the shared slices by block, for readers to fill, if it has any. */
    @Nullable
    AtomicReferenceArray<@Nullable BitSlices> findBlocks(Segment segment, int columnIndex) {
        SegmentColumn column = segment.columns().get(columnIndex);
        Index index = column.index();
        long nowNanos = System.nanoTime();
        index.readCount = nowNanos - index.lastReadNanos > IDLE_TIMEOUT.toNanos() ? 1 : index.readCount + 1;
        index.lastReadNanos = nowNanos;
        index.lastReadClock = ++readClock;
        if (index.readCount == 1) {
            index.firstReadClock = index.lastReadClock;
        }
        if (index.blocks == null && index.readCount >= RETAINING_READ_COUNT) {
            addEntry(index, column.blockOffsets().length - 1, countSlices(segment, columnIndex));
        }
        return index.blocks;
    }

    /**
     * Returns a rollup of {@code segment} that includes {@code required}, or null if the caller has to test {@code rowCount} rows
     * instead. It may build one, and then releases the arrays of {@code pool}.
     */
    @Nullable
    SegmentRollup findRollup(Segment segment, RollupColumns required, int rowCount, ArrayPool pool) {
        Index index = segment.columns().getFirst().index();
        index.lastRollupReadNanos = System.nanoTime();
        RollupIndex rollups = index.rollups instanceof RollupIndex known ? known : addRollupIndex(index);
        if (rollups == null) {
            return null;
        }
        return rollups.findRollup(required) instanceof SegmentRollup rollup
                ? rollup
                : rollups.recordMiss(
                        segment,
                        required,
                        rowCount,
                        sizeInBytes -> tryReserveRollup(index, rollups, sizeInBytes),
                        pool);
    }

    /** Frees the rollups and the slices that are idle or exceed the limit. */
    synchronized void evictIndexes() {
        long nowNanos = System.nanoTime();
        rollupOwners.removeIf(index -> {
            boolean isEvicted =
                    nowNanos - index.lastRollupReadNanos > IDLE_TIMEOUT.toNanos() || rollupByteCount > maxBytes;
            if (isEvicted) {
                index.rollups = null;
                addRollupBytes(index, -index.rollupBytes);
            }
            return isEvicted;
        });
        evictSlices();
    }

    private synchronized long getSizeInBytes() {
        return byteCount;
    }

    private synchronized void setLimit(long limitBytes) {
        maxBytes = limitBytes;
        evictIndexes();
    }

    /** Returns null if the rollups have no room. */
    private synchronized @Nullable RollupIndex addRollupIndex(Index index) {
        if (index.rollups == null && tryReserveRollup(index, null, RollupIndex.OVERHEAD_BYTES)) {
            index.rollups = new RollupIndex();
            rollupOwners.add(index);
        }
        return index.rollups;
    }

    /** Rollups take up to half of the limit. Returns false beyond that, or if {@code index} no longer has {@code expected}. */
    private synchronized boolean tryReserveRollup(Index index, @Nullable RollupIndex expected, long sizeInBytes) {
        if (index.rollups != expected || rollupByteCount + sizeInBytes > maxBytes / 2) {
            return false;
        }
        addRollupBytes(index, sizeInBytes);
        evictSlices();
        return true;
    }

    private void addRollupBytes(Index index, long sizeInBytes) {
        index.rollupBytes += sizeInBytes;
        rollupByteCount += sizeInBytes;
        byteCount += sizeInBytes;
    }

    /** Frees the slices that are idle or exceed the limit. */
    private void evictSlices() {
        long nowNanos = System.nanoTime();
        while (entries.peek() instanceof Entry first
                && (byteCount > maxBytes || nowNanos - first.addedNanos > IDLE_TIMEOUT.toNanos())) {
            entries.remove();
            if (byteCount > maxBytes || nowNanos - first.index.lastReadNanos > IDLE_TIMEOUT.toNanos()) {
                first.index.blocks = null;
                first.index.readCount = 0;
                byteCount -= first.sizeInBytes;
            } else {
                entries.add(new Entry(first.index, first.sizeInBytes, nowNanos));
            }
        }
    }

    private synchronized void addEntry(Index index, int blockCount, int sliceCount) {
        if (index.blocks == null) {
            long sizeInBytes = (long) blockCount * (BLOCK_BYTES + Batch.TARGET_ROW_COUNT / Byte.SIZE * sliceCount);
            if (byteCount + sizeInBytes > maxBytes && !canDisplaceFirstEntry(index)) {
                index.readCount = 0;
                return;
            }
            index.blocks = new AtomicReferenceArray<>(blockCount);
            entries.add(new Entry(index, sizeInBytes, System.nanoTime()));
            byteCount += sizeInBytes;
            evictSlices();
        }
    }

    /**
     * Returns whether all counted reads of {@code candidate} came after the last read of the first entry, and otherwise moves that entry to
     * the end. Repeated passes over more rows than fit would else evict all slices before their next use.
     */
    private boolean canDisplaceFirstEntry(Index candidate) {
        if (entries.peek() instanceof Entry first && first.index.lastReadClock > candidate.firstReadClock) {
            entries.add(new Entry(entries.remove().index, first.sizeInBytes, System.nanoTime()));
            return false;
        }
        return true;
    }
}
