package com.sonmar.incremental.segment;

import com.sonmar.common.collect.Transforms;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.incremental.request.ChangeWindow;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps one segment store compact and current, so that a request reads few segments. */
final class StoreMaintenance {
    private static final int MAX_REWRITTEN_PARTITION_COUNT = 32;

    /** Each load has its own positions until it is folded, and every first execution reads the late rows once for each of those. */
    private static final int MAX_CONCURRENT_FOLD_COUNT = 16;

    /** A partition is rewritten once the columns that its times no longer need take this part of it. */
    private static final double MAX_OBSOLETE_FRACTION = 0.15;

    private static final Duration PRELOAD_INTERVAL = Duration.ofMinutes(1);

    private final StoreSource source;
    private final ChangeLog changes;
    private final PartitionMap partitions;

    /** Partitions stay one round behind the log, so that few cuts precede them. */
    private Positions nextFoldPositions;

    private volatile Positions foldedPositions;
    private @Nullable TableCut pendingSnapshot;
    private List<Integer> preloadedColumns = List.of();
    private long nextPreloadNanos = System.nanoTime();

    StoreMaintenance(SegmentStore store) {
        source = store.getSource();
        changes = store.getChanges();
        partitions = store.getPartitions();
        nextFoldPositions = changes.getEnd();
        foldedPositions = nextFoldPositions;
    }

    /** Reads the log up to {@code committed}, and adds the changes that the previous call read to the partitions. */
    void foldChanges(Positions committed) {
        changes.readUpTo(committed);
        Positions target = nextFoldPositions;
        nextFoldPositions = changes.getEnd();
        Collection<List<Partition>> groups = partitions.getPartitions().stream()
                .filter(partition -> partition.positions().isAtOrBefore(target)
                        && !partition.positions().equals(target))
                .collect(Collectors.groupingBy(
                        partition -> List.of(partition.positions(), partition.columns()),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values();
        TaskGroup.mapConcurrently(List.copyOf(groups), MAX_CONCURRENT_FOLD_COUNT, group -> {
            foldGroup(group, target);
            return group;
        });
        foldedPositions = target;
        rewritePartitions();
    }

    /**
     * Adopts a snapshot once the partitions have passed it. Newer ones are ignored until then, since each of them may
     * be replaced before it is passed. One thread calls it.
     */
    void offerSnapshot(TableCut newest) {
        TableCut candidate = pendingSnapshot == null || hasPassed(newest) ? newest : pendingSnapshot;
        if (!hasPassed(candidate)) {
            pendingSnapshot = candidate;
            return;
        }
        pendingSnapshot = newest;
        if (!candidate.entry().equals(source.getCut().entry())
                || !preloadedColumns.equals(source.getDemand().getColumns())
                || System.nanoTime() - nextPreloadNanos >= 0) {
            adoptSnapshot(candidate);
        }
    }

    /** Reads through the snapshot of {@code newest} from now on, once no change will wait for its files. */
    private void adoptSnapshot(TableCut newest) {
        StoreContext context = source.getContext();
        List<Integer> columns = source.getDemand().getColumns();
        if (source.getTable().isKeyed()) {
            context.changes()
                    .preloadFiles(
                            newest.entry(),
                            source.getShards(),
                            columns,
                            context.maxPreloadedRowCount(),
                            changes.createSearchFilter(),
                            context.scheduler()::runInBackground);
        }
        source.setCut(newest);
        preloadedColumns = columns;
        nextPreloadNanos = System.nanoTime() + PRELOAD_INTERVAL.toNanos();
    }

    /** Returns whether the tails before the snapshot of {@code newest} are no longer needed. */
    private boolean hasPassed(TableCut newest) {
        return source.getContext().snapshots().loadCoverage(newest.entry()).isAtOrBefore(foldedPositions);
    }

    private void foldGroup(List<Partition> group, Positions target) {
        Partition first = group.getFirst();
        // New changes lack the columns whose demand has expired.
        List<Integer> columns = source.getDemand().getColumns().containsAll(first.columns())
                ? first.columns()
                : source.getDemand().selectColumns(first.columns(), TimeRanges.MAX_TIME);
        List<SegmentRead> reads = new ArrayList<>();
        if (!changes.planReads(
                new ChangeWindow(Partition.uniteTimes(group), first.positions()), target, columns, reads)) {
            partitions.removePartitions(partition -> partition.positions().equals(first.positions()));
            return;
        }
        reads.replaceAll(read -> read.excludeShards(source.getExcludedShards()));
        List<List<Partition>> results = source.createPartitionWriter(columns)
                .addReads(Transforms.mapList(group, partition -> partition.withColumns(columns)), reads, target);
        partitions.replacePartitions(IntStream.range(0, group.size())
                .mapToObj(index -> new PartitionMap.Replacement(List.of(group.get(index)), results.get(index)))
                .toList());
    }

    /** Joins small neighbors, and writes some partitions again whose cluster column, shards or columns have changed. */
    private void rewritePartitions() {
        List<List<Partition>> runs = new ArrayList<>();
        long runWeight = 0;
        for (Partition partition : partitions.getPartitions()) {
            runWeight += partition.getWeight();
            if (runs.isEmpty()
                    || runWeight > PartitionWriter.TARGET_ROW_COUNT / 8
                    || !isContinuation(runs.getLast().getLast(), partition)) {
                runs.add(new ArrayList<>());
                runWeight = partition.getWeight();
            }
            runs.getLast().add(partition);
        }
        int clusterColumn = source.chooseClusterColumn();
        List<Supplier<PartitionMap.Replacement>> rewrites = Stream.concat(
                        runs.stream().filter(run -> run.size() > 1),
                        runs.reversed().stream()
                                .filter(run -> run.size() == 1
                                        && (needsReclustering(run.getFirst(), clusterColumn)
                                                || hasObsoleteData(run.getFirst())
                                                || hasErasedRows(run.getFirst())))
                                .limit(MAX_REWRITTEN_PARTITION_COUNT))
                .<Supplier<PartitionMap.Replacement>>map(
                        run -> () -> new PartitionMap.Replacement(run, List.of(rewriteRun(run))))
                .toList();
        if (!rewrites.isEmpty()) {
            partitions.replacePartitions(source.getContext().scheduler().runInBackground(rewrites));
        }
    }

    private static boolean isContinuation(Partition previous, Partition next) {
        return previous.end() == next.start()
                && previous.positions().equals(next.positions())
                && previous.columns().equals(next.columns());
    }

    private static boolean needsReclustering(Partition partition, int clusterColumn) {
        return partition.columns().contains(clusterColumn)
                && partition.segments().stream()
                        .anyMatch(segment -> segment.layout().clusterColumn() != clusterColumn);
    }

    private boolean hasErasedRows(Partition partition) {
        return !source.getTable().isKeyed() && partition.segments().stream().anyMatch(Segment::isRemoval);
    }

    private boolean hasObsoleteData(Partition partition) {
        List<Integer> retained = SegmentLayout.appendShardColumn(listRetainedColumns(partition));
        return partition.segments().stream()
                        .anyMatch(segment -> segment.shards().intersects(source.getExcludedShards()))
                || partition.segments().stream()
                                .mapToLong(segment -> segment.countBytesOutside(retained))
                                .sum()
                        > MAX_OBSOLETE_FRACTION * partition.getSizeInBytes();
    }

    private Partition rewriteRun(List<Partition> run) {
        List<Integer> columns = hasObsoleteData(run.getLast())
                ? listRetainedColumns(run.getLast())
                : run.getLast().columns();
        return source.createPartitionWriter(columns).rewritePartitions(run).withColumns(columns);
    }

    private List<Integer> listRetainedColumns(Partition partition) {
        return source.getDemand().selectColumns(partition.columns(), partition.end());
    }
}
