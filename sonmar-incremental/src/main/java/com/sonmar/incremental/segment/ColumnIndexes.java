package com.sonmar.incremental.segment;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.common.batch.ArrayPool;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The {@link BitSlices} of the segment columns that many views filter: at the head of the log and at the edges of windows, or
 * everywhere while views start. A column gets them once its filters have cost about as much as building them. Thread-safe.
 */
final class ColumnIndexes {
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(8);
    /** Building this many slices costs about as much as decoding and testing the values once. */
    private static final int SLICES_PER_READ = 3;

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

    /** Counts a read of the packed column at {@code columnIndex}, and returns its index unless that would not pay yet. */
    @Nullable
    Index findIndex(Segment segment, int columnIndex) {
        SegmentColumn column = segment.columns().get(columnIndex);
        Index index = indexes.get(column, _ -> new Index(0, ENTRY_BYTES));
        if (index.blocks.length() > 0) {
            return index;
        }
        int sliceCount = BitSlices.countSlices(column.summary());
        if (index.readCount.incrementAndGet() != 2 + sliceCount / SLICES_PER_READ) {
            return null;
        }
        Index created =
                new Index(column.blockOffsets().length - 1, ENTRY_BYTES + segment.rowCount() / Byte.SIZE * sliceCount);
        indexes.put(column, created);
        return created;
    }

    /** Without blocks, it only counts the reads. */
    static final class Index {
        private final AtomicInteger readCount = new AtomicInteger();
        private final AtomicReferenceArray<@Nullable BitSlices> blocks;
        private final int sizeInBytes;

        private Index(int blockCount, int sizeInBytes) {
            this.sizeInBytes = sizeInBytes;
            blocks = new AtomicReferenceArray<>(blockCount);
        }

        /** {@code segment} and {@code columnIndex} are those of {@link #findIndex}. */
        BitSlices getOrCreateSlices(Segment segment, int columnIndex, int block, ArrayPool pool) {
            if (blocks.get(block) instanceof BitSlices slices) {
                return slices;
            }
            int rowCount = segment.getBlockRowCount(block);
            BitSlices created = BitSlices.create(
                    segment.openPackedBlock(columnIndex, block).readLongs(null, rowCount, pool), rowCount);
            blocks.set(block, created);
            return created;
        }
    }
}
