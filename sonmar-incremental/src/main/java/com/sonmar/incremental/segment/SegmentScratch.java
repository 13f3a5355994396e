package com.sonmar.incremental.segment;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.memory.WeakPool;
import java.util.function.Function;

/** The temporary arrays of writing one segment. Each replaceable one has at least one element for each row, with arbitrary contents. */
final class SegmentScratch {
    private static final WeakPool<SegmentScratch> POOL = new WeakPool<>(SegmentScratch::new);

    /** For one decoded batch at a time. */
    final ArrayPool batchPool = ArrayPool.createRecycling();

    final long[] blockValues = new long[Batch.TARGET_ROW_COUNT];

    long[] values = {};
    byte[] indexes = {};
    int[] runsByRow = {};
    int[] targetRows = {};

    private SegmentScratch() {}

    static <R> R borrowScratch(int rowCount, Function<SegmentScratch, R> action) {
        return POOL.borrowObject(scratch -> {
            scratch.ensureCapacity(rowCount);
            return action.apply(scratch);
        });
    }

    private void ensureCapacity(int rowCount) {
        if (values.length < rowCount) {
            // The next segment is often slightly larger.
            int capacity = rowCount + rowCount / 4;
            values = new long[capacity];
            // Packing reads whole words.
            indexes = new byte[capacity + Long.BYTES];
            runsByRow = new int[capacity];
            targetRows = new int[capacity];
        }
    }
}
