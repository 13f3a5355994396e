package com.sonmar.incremental.rows;

import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorHashes;
import java.util.Arrays;
import java.util.List;

/** The rows of a column grouped by the hash of their value, each group in row order. */
public final class HashIndex {
    private static final int MAX_BUCKET_COUNT = 1 << 14;

    private final int[] bucketStarts;
    private final int[] rows;

    public HashIndex(Vector column) {
        long[] hashes = VectorHashes.hashRows(List.of(column), column.size());
        int bucketCount = Math.min(MAX_BUCKET_COUNT, Integer.highestOneBit(column.size() + 1));
        // The counts are two elements ahead, so that placing the rows leaves each bucket's start at its index.
        bucketStarts = new int[bucketCount + 2];
        for (long hash : hashes) {
            bucketStarts[getBucket(hash) + 2]++;
        }
        for (int bucket = 2; bucket < bucketStarts.length; bucket++) {
            bucketStarts[bucket] += bucketStarts[bucket - 1];
        }
        rows = new int[hashes.length];
        for (int row = 0; row < hashes.length; row++) {
            rows[bucketStarts[getBucket(hashes[row]) + 1]++] = row;
        }
    }

    /** Returns the rows from {@code start} to {@code end}, exclusive, that may have one of {@code hashes}, each once. */
    public int[] findRows(long[] hashes, int start, int end) {
        if (hashes.length == 1) {
            return findRows(getBucket(hashes[0]), start, end);
        }
        return Arrays.stream(hashes)
                .mapToInt(this::getBucket)
                .distinct()
                .flatMap(bucket -> Arrays.stream(findRows(bucket, start, end)))
                .toArray();
    }

    private int[] findRows(int bucket, int start, int end) {
        return Arrays.copyOfRange(rows, findFirstIndex(bucket, start), findFirstIndex(bucket, end));
    }

    private int findFirstIndex(int bucket, int row) {
        int index = Arrays.binarySearch(rows, bucketStarts[bucket], bucketStarts[bucket + 1], row);
        return index >= 0 ? index : -index - 1;
    }

    private int getBucket(long hash) {
        return (int) hash & (bucketStarts.length - 3);
    }
}
