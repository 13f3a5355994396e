package com.sonmar.incremental.segment;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.union.ExcessBytes;
import com.sonmar.union.LogRange;
import com.sonmar.union.RowRun;
import com.sonmar.union.SignedRows;
import com.sonmar.union.Split;
import com.sonmar.union.SplitPlanner;
import java.util.ArrayList;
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

    List<Partition> readPartitions() {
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
        for (List<RowRun> runs :
                Batching.divideByWeight(openRuns(), this::computeWeight, 2L * MAX_BUFFERED_ROW_COUNT)) {
            List<EncodedBatch> rows = mapConcurrently(runs, this::readRun);
            partitions = new PartitionWriter(
                            source.createWriter(columns), source.getContext().scheduler())
                    .addRows(partitions, new SignedRows(rows, List.of()), cut.positions()).stream()
                            .flatMap(List::stream)
                            .toList();
        }
        return partitions;
    }

    private long computeWeight(RowRun run) {
        long excessBytes = ExcessBytes.estimateExcess(cut.getDefinition(), run, columns);
        source.checkExcessBytes(excessBytes);
        return SegmentWriter.computeWeight(run.estimateRowCount(), columns.size(), excessBytes);
    }

    private List<RowRun> openRuns() {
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
                        .map(RowRun.class::cast)
                        .toList());
    }

    private boolean isRequired(Split split) {
        return switch (split) {
            case Split.Tail tail -> source.getShards().contains(tail.range().shard());
            case Split.File(ArchiveFile file, LogRange _) ->
                (file.shard() == ArchiveFile.ANY_SHARD || source.getShards().contains(file.shard()))
                        && (file.day() == null || !times.equals(TimeRanges.NULLS));
        };
    }

    private List<EncodedBatch> readRun(RowRun run) {
        // The files of an append-only table mix all shards.
        boolean filtersShards = !cut.getDefinition().isKeyed()
                && source.getShards().size() < cut.listShards().size();
        List<Integer> readColumns = filtersShards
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
                    batches.add(filtersShards ? selectOwnShards(rows, timePool) : rows);
                }
                timePool.releaseArrays();
            });
            return batches;
        });
    }

    private EncodedBatch selectOwnShards(EncodedBatch rows, ArrayPool pool) {
        int[] isOwned = new int[cut.positions().values().length];
        source.getShards().forEach(shard -> isOwned[shard] = 1);
        LongVector buckets = (LongVector) rows.decodeColumn(columns.size(), pool);
        int[] selected = new int[rows.rowCount()];
        int count = 0;
        for (int row = 0; row < selected.length; row++) {
            selected[count] = row;
            count += isOwned[
                    buckets.isNull(row) ? 0 : BucketRouter.getShard((int) buckets.values()[row], isOwned.length)];
        }
        return rows.selectRows(selected, count);
    }

    private static <T, R> List<R> mapConcurrently(List<T> inputs, Function<T, List<R>> function) {
        return TaskGroup.mapConcurrently(inputs, MAX_CONCURRENT_REQUESTS, function).stream()
                .flatMap(List::stream)
                .toList();
    }
}
