package com.sonmar.benchmark.model;

import com.sonmar.benchmark.data.ChangeStream;
import com.sonmar.benchmark.data.RowChunk;
import com.sonmar.benchmark.data.Table;
import java.util.Arrays;

/**
 * For each producer of a stream, the exclusive end of the indexes that it has handled. The producers own equal,
 * consecutive ranges of buckets, so each bucket receives its changes in index order.
 */
public record StreamProgress(long[] endIndexes) {
    public static int getProducer(int bucket, int producerCount) {
        return bucket * producerCount / Table.BUCKET_COUNT;
    }

    public long getEndIndex(int bucket) {
        return endIndexes[getProducer(bucket, endIndexes.length)];
    }

    public long getMinIndex() {
        return Arrays.stream(endIndexes).min().orElseThrow();
    }

    public long getMaxIndex() {
        return Arrays.stream(endIndexes).max().orElseThrow();
    }

    /** Returns each bucket's end offset after exactly these changes of {@code stream}. */
    public long[] computeEndOffsets(ChangeStream stream) {
        long[] offsets = new long[Table.BUCKET_COUNT];
        for (long start = 0; start < getMaxIndex(); start += RowChunk.MAX_ROW_COUNT) {
            int[] buckets = stream.getBuckets(start, start + RowChunk.MAX_ROW_COUNT);
            for (int row = 0; row < buckets.length; row++) {
                offsets[buckets[row]] += start + row < getEndIndex(buckets[row]) ? 1 : 0;
            }
        }
        return offsets;
    }
}
