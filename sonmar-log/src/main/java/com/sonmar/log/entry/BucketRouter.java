package com.sonmar.log.entry;

import static com.google.common.base.Preconditions.checkArgument;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.VectorHashes;
import com.sonmar.common.schema.TableDefinition;

/** Maps rows to buckets and buckets to shards. {@code rows} has every column of the table. */
public final class BucketRouter {
    private BucketRouter() {}

    /** Returns the bucket of each row of a table that has a bucket key. */
    public static int[] getBuckets(TableDefinition table, Batch rows) {
        checkArgument(!table.bucketKey().isEmpty(), "table %s has no bucket key", table.name());
        return getBucketsOfKeys(table, rows.selectColumns(table.bucketKey()));
    }

    /** Returns the bucket of each row of {@code bucketKeys}, which has the bucket key's columns only. */
    public static int[] getBucketsOfKeys(TableDefinition table, Batch bucketKeys) {
        long[] hashes = VectorHashes.hashRows(bucketKeys.columns(), bucketKeys.rowCount());
        int[] buckets = new int[hashes.length];
        for (int row = 0; row < buckets.length; row++) {
            buckets[row] = (int) Math.unsignedMultiplyHigh(hashes[row], table.bucketCount());
        }
        return buckets;
    }

    /** Returns the hash of each row's primary key, for the conditions of commits. */
    public static long[] getKeyHashes(TableDefinition table, Batch rows) {
        return VectorHashes.hashRows(rows.selectColumns(table.primaryKey()).columns(), rows.rowCount());
    }

    public static int getShard(int bucket, int shardCount) {
        return bucket % shardCount;
    }

    /** Returns the number of shards, from shard 0, that hold a bucket of the table. */
    public static int getUsedShardCount(TableDefinition table, int shardCount) {
        return Math.min(table.bucketCount(), shardCount);
    }
}
