package com.sonmar.incremental.segment;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.union.ExcessBytes;
import com.sonmar.union.RowRun;
import com.sonmar.union.SignedRows;
import com.sonmar.union.Split;
import com.sonmar.union.SplitPlanner;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads a store's rows within some times through the union read, and writes them as partitions. */
record RangeReader(StoreSource source, TableCut cut, TimeRanges times, List<Integer> columns, Medium medium) {
    /** This many rows are held on the heap, encoded, until they are written. */
    static final int MAX_BUFFERED_ROW_COUNT = 8 * SegmentWriter.MAX_ROW_COUNT;

    private static final int MAX_CONCURRENT_REQUESTS = 32;

    /** Late rows are archived in row groups up to this size, whose times many loads overlap. */
    private static final int MAX_CACHED_RUN_ROW_COUNT = 1 << 15;

    /** @param shard that of every row, or {@link ArchiveFile#ANY_SHARD} */
    private record ShardRun(RowRun rows, int shard) {}

    /** Reads through the store's current snapshot. The partitions are at the cut's positions, or at that snapshot's if they are later. */
    List<Partition> readPartitions() {
        return SnapshotReads.runRead(source, snapshot -> {
            Positions coverage = source.getContext().snapshots().loadCoverage(snapshot.entry());
            return new RangeReader(
                            source, snapshot.withPositions(cut.positions().max(coverage)), times, columns, medium)
                    .readAtCut();
        });
    }

    private List<Partition> readAtCut() {
        List<Partition> partitions = IntStream.range(0, times.getRangeCount())
                .mapToObj(range -> new Partition(
                        times.getStart(range),
                        times.getEnd(range),
                        cut.positions(),
                        columns,
                        List.of(),
                        medium,
                        new AtomicLong(System.nanoTime())))
                .toList();
        for (List<ShardRun> runs :
                Batching.divideByWeight(openRuns(), run -> computeWeight(run.rows), 2L * MAX_BUFFERED_ROW_COUNT)) {
            long excessBytes = runs.stream()
                    .mapToLong(run -> ExcessBytes.estimateExcess(cut.getDefinition(), run.rows, columns))
                    .sum();
            try (MemoryReservation _ =
                    MemoryTree.PROCESS.getAccount(MemoryUse.LARGE_VALUES).reserveBytes(excessBytes)) {
                List<EncodedBatch> rows = mapConcurrently(runs, run -> readRun(run.rows, run.shard));
                partitions = source
                        .createPartitionWriter(columns)
                        .addRows(partitions, new SignedRows(rows, List.of()), cut.positions())
                        .stream()
                        .flatMap(List::stream)
                        .toList();
            }
        }
        return partitions;
    }

    /** Returns the rows of {@code files}, which are no part of the snapshot, within the times. They have the columns and then their shard. */
    List<EncodedBatch> readFiles(List<ArchiveFile> files) {
        ScanBounds bounds = TimeColumn.toBounds(cut.getDefinition(), times);
        List<RowRun> runs = mapConcurrently(
                files,
                file -> List.<RowRun>copyOf(source.getContext()
                        .splits()
                        .open(cut.entry(), new Split.File(file, null), bounds)
                        .runs()));
        return mapConcurrently(runs, run -> readRun(run, ArchiveFile.ANY_SHARD));
    }

    private long computeWeight(RowRun run) {
        long excessBytes = ExcessBytes.estimateExcess(cut.getDefinition(), run, columns);
        source.checkExcessBytes(excessBytes);
        return SegmentWriter.computeWeight(run.estimateRowCount(), columns.size(), excessBytes);
    }

    private List<ShardRun> openRuns() {
        ScanBounds bounds = TimeColumn.toBounds(cut.getDefinition(), times);
        List<Split> splits = SplitPlanner.planSplits(
                source.getContext().snapshots().archive(),
                cut.entry(),
                cut.positions().toList(),
                bounds);
        return mapConcurrently(
                splits.stream().filter(this::isRequired).toList(),
                split -> source.getContext().splits().open(cut.entry(), split, bounds).runs().stream()
                        // No bounds select NULL, but a row group that has one has no maximum.
                        .filter(run -> !times.equals(TimeRanges.NULLS)
                                || split instanceof Split.Tail
                                || run.getMaxTime() == Long.MAX_VALUE)
                        .map(run -> new ShardRun(run, getShard(split)))
                        .toList());
    }

    private static int getShard(Split split) {
        return switch (split) {
            case Split.Tail tail -> tail.range().shard();
            case Split.File file -> file.file().shard();
        };
    }

    /** Returns whether a tail or a file of {@code shard}, which may be {@link ArchiveFile#ANY_SHARD}, can have rows of {@code source}. */
    static boolean mayHaveRows(StoreSource source, int shard) {
        return shard == ArchiveFile.ANY_SHARD || source.getShards().contains(shard);
    }

    private boolean isRequired(Split split) {
        return mayHaveRows(source, getShard(split))
                && !(split instanceof Split.File file && file.file().day() != null && times.equals(TimeRanges.NULLS));
    }

    /** Returns rows that have {@code columns}, and then their shard. */
    private List<EncodedBatch> readRun(RowRun run, int shard) {
        List<Integer> readColumns = shard == ArchiveFile.ANY_SHARD
                ? Stream.concat(columns.stream(), Stream.of(HiddenColumn.BUCKET.getIndex()))
                        .toList()
                : columns;
        RowRun.FetchedRows fetched = run.estimateRowCount() > MAX_CACHED_RUN_ROW_COUNT
                ? run.fetchRowsOnce(readColumns)
                : run.fetchRows(readColumns);
        SegmentLayout layout = SegmentLayout.forTable(cut.getDefinition(), columns, SegmentLayout.NONE, List.of());
        return source.getContext().scheduler().runInBackground(() -> {
            List<EncodedBatch> batches = new ArrayList<>();
            ArrayPool timePool = ArrayPool.createRecycling();
            fetched.scanRows(block -> {
                EncodedBatch rows = block.rowCount() == 0
                        ? block
                        : TimeFilter.selectRows(
                                block, layout.readTimes(block, timePool), times, ArrayPool.createAllocating());
                if (rows.rowCount() > 0) {
                    batches.add(selectOwnShards(rows, shard));
                }
                timePool.releaseArrays();
            });
            return batches;
        });
    }

    private EncodedBatch selectOwnShards(EncodedBatch rows, int shard) {
        boolean isMixed = shard == ArchiveFile.ANY_SHARD;
        EncodedColumn shards = isMixed
                ? deriveShards(rows.columns().getLast(), cut.positions().values().length)
                : (_, count, pool) -> {
                    long[] values = pool.takeLongs(count);
                    Arrays.fill(values, 0, count, shard);
                    return new LongVector(values, null, count);
                };
        EncodedBatch result =
                rows.withColumns(Stream.concat(rows.columns().stream().limit(columns.size()), Stream.of(shards))
                        .toList());
        return isMixed && !source.getExcludedShards().isEmpty()
                ? SegmentRead.selectShards(result, shards, source.getExcludedShards(), ArrayPool.createAllocating())
                : result;
    }

    /** An imported row has no bucket, and belongs to shard 0. */
    private static EncodedColumn deriveShards(EncodedColumn bucketColumn, int shardCount) {
        return (rows, count, pool) -> {
            LongVector buckets = (LongVector) bucketColumn.decodeRows(rows, count, pool);
            long[] shards = pool.takeLongs(count);
            for (int row = 0; row < count; row++) {
                shards[row] = buckets.isNull(row) ? 0 : BucketRouter.getShard((int) buckets.values()[row], shardCount);
            }
            return new LongVector(shards, null, count);
        };
    }

    private static <T, R> List<R> mapConcurrently(List<T> inputs, Function<T, List<R>> function) {
        return TaskGroup.mapConcurrently(inputs, MAX_CONCURRENT_REQUESTS, function).stream()
                .flatMap(List::stream)
                .toList();
    }
}
