package com.sonmar.incremental.rows;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorHashes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a column grouped by the hash of their value, each group in row order. */
public final class HashIndex {
    private static final int MAX_BUCKET_COUNT = 1 << 14;
    private static final int BUCKETS_PER_RUN = 32;

    private final int[] bucketStarts;

    /** Null if the rows are in the order of their buckets. */
    private final int @Nullable [] rows;

    public HashIndex(Vector column) {
        long[] hashes = VectorHashes.hashRows(List.of(column), column.size());
        int runCount = 1;
        for (int row = 1; row < hashes.length; row++) {
            runCount += hashes[row] == hashes[row - 1] ? 0 : 1;
        }
        int bucketCount = (int) Long.highestOneBit(
                Math.min(Math.min(MAX_BUCKET_COUNT, column.size() + 1), (long) BUCKETS_PER_RUN * runCount));
        // The counts are two elements ahead, so that placing the rows leaves each bucket's start at its index.
        bucketStarts = new int[bucketCount + 2];
        for (long hash : hashes) {
            bucketStarts[getBucket(hash) + 2]++;
        }
        for (int bucket = 2; bucket < bucketStarts.length; bucket++) {
            bucketStarts[bucket] += bucketStarts[bucket - 1];
        }
        int[] order = new int[hashes.length];
        boolean isClustered = true;
        for (int row = 0; row < hashes.length; row++) {
            int index = bucketStarts[getBucket(hashes[row]) + 1]++;
            order[index] = row;
            isClustered &= index == row;
        }
        rows = isClustered ? null : order;
    }

    /** Reorders rows so that those with equal values of {@code column} are adjacent, and their index takes little memory. */
    public static Batch clusterRows(Batch batch, int column) {
        int[] order = new HashIndex(batch.getColumn(column)).rows;
        return order == null ? batch : batch.select(order, order.length);
    }

    /** Returns one of {@code partitionCount} partitions, independently of the bucket. */
    public static int getPartition(long hash, int partitionCount) {
        return (int) Math.unsignedMultiplyHigh(hash, partitionCount);
    }

    /** Adds the rows of {@code range} that may have one of {@code hashes}, each once. */
    void selectRows(long[] hashes, RowSelection range, List<RowSelection> selections) {
        if (hashes.length == 1) {
            selectBucket(getBucket(hashes[0]), range, selections);
        } else {
            Arrays.stream(hashes)
                    .mapToInt(this::getBucket)
                    .distinct()
                    .forEach(bucket -> selectBucket(bucket, range, selections));
        }
    }

    private void selectBucket(int bucket, RowSelection range, List<RowSelection> selections) {
        int start = findFirstIndex(bucket, range.start());
        int end = findFirstIndex(bucket, range.end());
        if (start < end) {
            selections.add(new RowSelection(range.columns(), range.sign(), rows, start, end));
        }
    }

    private int findFirstIndex(int bucket, int row) {
        if (rows == null || row == 0 || row == rows.length) {
            return Math.clamp(row, bucketStarts[bucket], bucketStarts[bucket + 1]);
        }
        int index = Arrays.binarySearch(rows, bucketStarts[bucket], bucketStarts[bucket + 1], row);
        return index >= 0 ? index : -index - 1;
    }

    /** Rows in the order of many buckets are also in the order of fewer. */
    private int getBucket(long hash) {
        return (int) (Integer.toUnsignedLong((int) hash) * (bucketStarts.length - 2) >>> Integer.SIZE);
    }

    long getSizeInBytes() {
        return (long) Integer.BYTES * ((rows == null ? 0 : rows.length) + bucketStarts.length);
    }
}
