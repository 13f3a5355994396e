package com.sonmar.union;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.LogCoverage;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.keyed.KeyRanges;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.metadata.TableEntry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** The union read: a table at a cut is its snapshot's files plus, in each shard, the log from that snapshot's coverage to the cut. */
public final class SplitPlanner {

    private SplitPlanner() {}

    /** Returns the splits that may have rows within {@code bounds}. The snapshot and its coverage are those of the cut's catalog version. */
    public static List<Split> planSplits(
            TableDefinition table,
            ArchiveSnapshot snapshot,
            LogCoverage coverage,
            List<Long> positions,
            ScanBounds bounds) {
        return createSplits(table, snapshot.planFiles(bounds), coverage, positions, bounds);
    }

    /** Returns the splits of the table's snapshot, and of the log from there to {@code positions}. */
    public static List<Split> planSplits(Archive archive, TableEntry table, List<Long> positions, ScanBounds bounds) {
        return planSplits(
                table.definition(), archive.loadSnapshot(table), archive.loadCoverage(table), positions, bounds);
    }

    /** Like {@link #planSplits}, for {@code files} that the caller has selected from the snapshot. */
    public static List<Split> createSplits(
            TableDefinition table,
            Iterable<ArchiveFile> files,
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
        for (ArchiveFile file : files) {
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
        checkCoverage(table, coverage, positions);
        return IntStream.range(0, BucketRouter.getUsedShardCount(table, positions.size()))
                .mapToObj(shard -> new LogRange(shard, coverage.positions().get(shard), positions.get(shard)))
                .toList();
    }

    /** Throws SQLSTATE 22023 if the cut ends before the snapshot's coverage: the token is impossible, or the log has lost entries. */
    public static void checkCoverage(TableDefinition table, LogCoverage coverage, List<Long> positions) {
        for (int shard = 0; shard < BucketRouter.getUsedShardCount(table, positions.size()); shard++) {
            long start = coverage.positions().get(shard);
            long end = positions.get(shard);
            if (end < start) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException(
                        "the cut ends at position %d of shard %d, before its snapshot of table %s at %d",
                        end, shard, table.name(), start);
            }
        }
    }

    /** Returns the shards that can hold the bucket keys within {@code bounds}. */
    private static BitSet findShards(TableDefinition table, ScanBounds bounds, int shardCount) {
        BitSet shards = new BitSet();
        Batch keys = KeyRanges.listPoints(table, table.bucketKey(), bounds);
        if (keys == null) {
            shards.set(0, shardCount);
        } else {
            for (int bucket : BucketRouter.getBucketsOfKeys(table, keys)) {
                shards.set(BucketRouter.getShard(bucket, shardCount));
            }
        }
        return shards;
    }
}
