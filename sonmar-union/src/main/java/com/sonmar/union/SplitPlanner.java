package com.sonmar.union;

import com.google.common.collect.Lists;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.LogCoverage;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.schema.ValueRange;
import com.sonmar.log.entry.BucketRouter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The union read: a table at a cut is its snapshot's files plus, in each shard, the log from that snapshot's coverage to the cut. */
public final class SplitPlanner {
    private static final int MAX_ROUTED_KEY_COUNT = 256;

    private SplitPlanner() {}

    /** Returns the splits that may have rows within {@code bounds}. The snapshot and its coverage are those of the cut's catalog version. */
    public static List<Split> planSplits(
            TableDefinition table,
            ArchiveSnapshot snapshot,
            LogCoverage coverage,
            List<Long> positions,
            ScanBounds bounds) {
        List<LogRange> tails = getTailRanges(table, coverage, positions);
        BitSet shards = findShards(table, bounds, positions.size());
        List<Split> splits = new ArrayList<>();
        for (LogRange tail : tails) {
            if (!tail.isEmpty() && shards.get(tail.shard())) {
                splits.add(new Split.Tail(tail));
            }
        }
        for (ArchiveFile file : snapshot.planFiles(bounds)) {
            if (!table.isKeyed()) {
                splits.add(new Split.File(file, null));
            } else if (shards.get(file.shard())) {
                splits.add(new Split.File(file, tails.get(file.shard())));
            }
        }
        return splits;
    }

    /** Returns, for each shard that holds a bucket of the table, the log from the coverage to the cut. */
    public static List<LogRange> getTailRanges(TableDefinition table, LogCoverage coverage, List<Long> positions) {
        List<LogRange> ranges = new ArrayList<>();
        for (int shard = 0; shard < BucketRouter.getUsedShardCount(table, positions.size()); shard++) {
            long start = coverage.positions().get(shard);
            long end = positions.get(shard);
            if (end < start) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException(
                        "the cut ends at position %d of shard %d, before its snapshot of table %s at %d",
                        end, shard, table.name(), start);
            }
            ranges.add(new LogRange(shard, start, end));
        }
        return ranges;
    }

    /** Returns the shards that can hold the bucket keys within {@code bounds}. */
    private static BitSet findShards(TableDefinition table, ScanBounds bounds, int shardCount) {
        BitSet shards = new BitSet();
        Batch keys = listBucketKeys(table, bounds);
        if (keys == null) {
            shards.set(0, shardCount);
        } else {
            for (int bucket : BucketRouter.getBucketsOfKeys(table, keys)) {
                shards.set(BucketRouter.getShard(bucket, shardCount));
            }
        }
        return shards;
    }

    /** Returns every bucket key within {@code bounds}, or null if they are not a short list of points. */
    private static @Nullable Batch listBucketKeys(TableDefinition table, ScanBounds bounds) {
        List<List<ValueRange>> pointsByColumn = new ArrayList<>();
        long keyCount = 1;
        for (int column : table.bucketKey()) {
            List<ValueRange> ranges = bounds.ranges().get(column);
            if (ranges == null
                    || !ranges.stream()
                            .allMatch(range ->
                                    range.low().object() != null && range.low().equals(range.high()))) {
                return null;
            }
            keyCount *= ranges.size();
            if (keyCount > MAX_ROUTED_KEY_COUNT) {
                return null;
            }
            pointsByColumn.add(ranges);
        }
        if (pointsByColumn.isEmpty()) {
            return null;
        }
        List<List<ValueRange>> keys = Lists.cartesianProduct(pointsByColumn);
        List<Vector> columns = new ArrayList<>();
        for (int index = 0; index < pointsByColumn.size(); index++) {
            VectorBuilder builder =
                    new VectorBuilder(table.getColumnType(table.bucketKey().get(index)), keys.size());
            for (List<ValueRange> key : keys) {
                builder.appendObject(key.get(index).low().object());
            }
            columns.add(builder.build());
        }
        return new Batch(columns, keys.size());
    }
}
