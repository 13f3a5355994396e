package com.sonmar.incremental.segment;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongSummary;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The {@link BitSlices} of the segment columns that many views read: at the head of the log and at the edges of windows, or
 * everywhere while views start. Thread-safe.
 */
final class ColumnIndexes {
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(8);

    /** Earlier reads build temporary slices, so that a single pass over many segments displaces nothing. */
    private static final int RETAINING_READ_COUNT = 3;

    /** Times are spread evenly, so their high bits decide a comparison for all but one row in about 200. */
    private static final int TIME_SLICE_COUNT = 8;

    private static final int BLOCK_BYTES = 128;

    private final long maxBytes;

    /** The indexes that have slices, by the time at which they were added. Edges move, so the first are usually the least useful. */
    private final Queue<Entry> entries = new ArrayDeque<>();

    private long byteCount;

    private record Entry(Index index, long sizeInBytes, long addedNanos) {}

    /** Each {@link SegmentColumn} has one, so that a read needs no lookup. A lost update of a plain field only delays the slices. */
    static final class Index {
        private int readCount;
        private long lastReadNanos;
        private volatile @Nullable AtomicReferenceArray<@Nullable BitSlices> blocks;
    }

    ColumnIndexes(long maxBytes) {
        this.maxBytes = maxBytes;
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
        if (index.blocks == null && index.readCount >= RETAINING_READ_COUNT) {
            addEntry(index, column.blockOffsets().length - 1, countSlices(segment, columnIndex));
        }
        return index.blocks;
    }

    /** Frees the slices that are idle or exceed the limit. */
    synchronized void evictIndexes() {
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
            index.blocks = new AtomicReferenceArray<>(blockCount);
            entries.add(new Entry(index, sizeInBytes, System.nanoTime()));
            byteCount += sizeInBytes;
            evictIndexes();
        }
    }
}
