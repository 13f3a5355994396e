package com.sonmar.incremental.segment;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongSummary;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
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

    private static final int ENTRY_BYTES = 128;

    private final Cache<SegmentColumn, Index> indexes;

    ColumnIndexes(long maxBytes) {
        indexes = Caffeine.newBuilder()
                .executor(Runnable::run)
                .weakKeys()
                .expireAfterAccess(IDLE_TIMEOUT)
                .maximumWeight(maxBytes)
                .weigher((SegmentColumn _, Index index) -> index.sizeInBytes)
                .build();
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

    /** Counts a read of the packed column at {@code columnIndex}, and returns its index. */
    Index findIndex(Segment segment, int columnIndex) {
        SegmentColumn column = segment.columns().get(columnIndex);
        Index index = indexes.get(column, _ -> new Index(0, ENTRY_BYTES));
        if (index.isRetained() || index.readCount.incrementAndGet() != RETAINING_READ_COUNT) {
            return index;
        }
        int blockCount = column.blockOffsets().length - 1;
        int blockBytes = ENTRY_BYTES + Batch.TARGET_ROW_COUNT / Byte.SIZE * countSlices(segment, columnIndex);
        Index created = new Index(blockCount, blockCount * blockBytes);
        indexes.put(column, created);
        return created;
    }

    static final class Index {
        private final AtomicInteger readCount = new AtomicInteger();
        private final AtomicReferenceArray<@Nullable BitSlices> blocks;
        private final int sizeInBytes;

        private Index(int blockCount, int sizeInBytes) {
            this.sizeInBytes = sizeInBytes;
            blocks = new AtomicReferenceArray<>(blockCount);
        }

        /** Returns false if the index only counts the reads. */
        boolean isRetained() {
            return blocks.length() > 0;
        }

        BitSlices getOrCreateSlices(int block, Supplier<BitSlices> factory) {
            if (blocks.get(block) instanceof BitSlices slices) {
                return slices;
            }
            BitSlices created = factory.get();
            blocks.set(block, created);
            return created;
        }
    }
}
