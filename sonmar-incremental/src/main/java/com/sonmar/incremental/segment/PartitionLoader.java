package com.sonmar.incremental.segment;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.RankedQueue;
import com.sonmar.common.concurrent.SingleFlight;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.time.ArchivedTimes;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads the times that a segment store lacks, once however many requests need them. Thread-safe. */
final class PartitionLoader implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartitionLoader.class);

    /** Descending. A load covers whole periods of one of these lengths, so that a moving bound rarely needs another. */
    private static final List<Duration> ALIGNMENTS =
            List.of(Duration.ofDays(1), Duration.ofHours(1), Duration.ofMinutes(5), Duration.ofSeconds(10));

    /** A longer alignment may add this many rows to a load. */
    private static final int MAX_ADDED_ROW_COUNT = PartitionWriter.TARGET_ROW_COUNT / 8;

    private static final double ESTIMATED_VALUE_BYTES = 1.2;

    private static final Duration PEER_RETRY_DELAY = Duration.ofMillis(200);

    /** How long a load waits for a peer's read of the same times. */
    private static final Duration PEER_READ_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration DROPPED_SIZE_RETENTION = Duration.ofMinutes(2);

    private final StoreSource source;
    private final PartitionMap partitions;
    private final ChangeLog changes;
    private final SegmentBudget budget;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final SingleFlight planning = new SingleFlight();
    private final List<Load> loads = new CopyOnWriteArrayList<>();

    /** The positions at which the running loads read their rows. */
    private final List<Positions> loadPositions = new CopyOnWriteArrayList<>();

    /** The times that the running loads read from the archive. */
    private final List<TimeRanges> readTimes = new CopyOnWriteArrayList<>();

    /** The sizes of partitions that the budget has displaced. A lower estimate would admit them again and again. */
    private final Cache<TimeRanges, Long> droppedBytesByTimes = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(DROPPED_SIZE_RETENTION)
            .build();

    /**
     * @param addedBytes {@code estimatedBytes}, less those of the active partitions that it replaces
     * @param rank the least number of bytes that a request for this load waits for
     */
    private record Load(
            TimeRanges times,
            List<Integer> requiredColumns,
            Medium medium,
            long estimatedBytes,
            long addedBytes,
            AtomicLong rank,
            CompletableFuture<Boolean> completion) {}

    PartitionLoader(StoreSource source, PartitionMap partitions, ChangeLog changes, SegmentBudget budget) {
        this.source = source;
        this.partitions = partitions;
        this.changes = changes;
        this.budget = budget;
    }

    long getPendingBytes(Medium medium) {
        return loads.stream()
                .filter(load -> load.medium == medium)
                .mapToLong(Load::addedBytes)
                .sum();
    }

    boolean hasLoads() {
        return !loads.isEmpty();
    }

    TimeRanges listLoadTimes() {
        return loads.stream().map(Load::times).reduce(TimeRanges.NONE, TimeRanges::unite);
    }

    List<Positions> listLoadPositions() {
        return List.copyOf(loadPositions);
    }

    boolean isClosed() {
        return threads.isShutdown();
    }

    void recordDrop(Partition partition) {
        droppedBytesByTimes.put(partition.getTimes(), partition.getSizeInBytes());
    }

    /** Starts to load {@code rows} without waiting, unless they are resident or do not fit. */
    void prefetchTimes(RequiredRows rows) {
        if (findUnrequestedTimes(rows.times(), rows.columns(), PartitionMap::recordUse)
                .isEmpty()) {
            return;
        }
        tryExecute(new FutureTask<>(() -> startLoads(rows, List.of(), true)));
    }

    /**
     * Starts to load those of {@code rows} that are missing or lack a column. Returns false if the budget refuses them. The request's
     * {@code resident} partitions then do not count as used, since a part of a window serves no request.
     */
    boolean startLoads(RequiredRows rows, List<Partition> resident, boolean overflowsToDisk) {
        AtomicBoolean fits = new AtomicBoolean(true);
        while (fits.get()
                && !findUnrequestedTimes(rows.times(), rows.columns(), _ -> {}).isEmpty()) {
            planning.runOrAwait(() -> fits.set(planLoads(rows, resident, overflowsToDisk)));
        }
        if (fits.get()) {
            PartitionMap.recordUse(resident);
        }
        return fits.get();
    }

    /** Waits for the running loads of {@code times}, and throws the failure of any. The loads of the request that lacks the least start first. */
    void awaitLoads(TimeRanges times) {
        List<Load> awaited = loads.stream()
                .filter(load -> !load.times.intersect(times).isEmpty())
                .toList();
        long byteCount = awaited.stream().mapToLong(Load::estimatedBytes).sum();
        awaited.forEach(load -> load.rank.accumulateAndGet(byteCount, Math::min));
        awaited.forEach(load -> Futures.getResult(load.completion));
    }

    PartitionPeers.Reply answerPeer(PartitionPeers.Request request) {
        return readTimes.stream()
                        .anyMatch(times -> !times.intersect(request.times()).isEmpty())
                ? PartitionPeers.Reply.READING
                : PartitionCopier.createReply(partitions, request);
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    /** A load leaves the list after it has added its partitions, so the list is read first. */
    private TimeRanges findUnrequestedTimes(
            TimeRanges times, List<Integer> columns, Consumer<List<Partition>> residentListener) {
        Iterator<Load> running = loads.iterator();
        List<Partition> resident = partitions.findPartitions(times, columns);
        residentListener.accept(resident);
        TimeRanges missing = times.subtract(Partition.uniteTimes(resident));
        while (!missing.isEmpty() && running.hasNext()) {
            missing = missing.subtract(running.next().times);
        }
        return missing;
    }

    private boolean planLoads(RequiredRows rows, List<Partition> resident, boolean overflowsToDisk) {
        TableCut cut = source.getCut();
        TableDefinition table = cut.getDefinition();
        ArchiveSnapshot snapshot = source.getContext().snapshots().archive().loadSnapshot(cut.entry());
        TimeRanges aligned = alignTimes(snapshot, rows);
        // A partition that lacks a column is replaced whole.
        TimeRanges missing = findUnrequestedTimes(
                aligned.unite(Partition.uniteTimes(partitions.findPartitions(aligned))), rows.columns(), _ -> {});
        ArchivedTimes archived = ArchivedTimes.planFiles(snapshot, missing);
        List<Integer> columns = source.listColumns(rows.columns(), missing);
        double excessRowBytes = source.estimateExcessRowBytes(cut, columns, archived.files());
        double rowBytes = (ESTIMATED_VALUE_BYTES * columns.size() + excessRowBytes + (table.isKeyed() ? Long.BYTES : 0))
                * source.getShards().size()
                / cut.listShards().size();
        ToLongFunction<TimeRanges> estimator =
                times -> Math.max((long) (rowBytes * archived.estimateRowCount(times)), countDroppedBytes(times));
        long nowNanos = System.nanoTime();
        SegmentBudget.LoadSize size = new SegmentBudget.LoadSize(
                estimator.applyAsLong(missing),
                estimator.applyAsLong(missing.intersect(TimeColumn.getHistory(table, rows.nowMicros()))),
                partitions.getPartitions().stream()
                                .mapToLong(Partition::getSizeInBytes)
                                .sum()
                        + loads.stream().mapToLong(Load::addedBytes).sum(),
                medium -> countBytes(resident, medium, false, nowNanos)
                        - countBytes(partitions.findPartitions(missing), medium, true, nowNanos));
        if (!(budget.admitLoad(rows, size, overflowsToDisk).orElse(null) instanceof Medium medium)) {
            return false;
        }
        long rowWeight = SegmentWriter.computeWeight(1, columns.size(), (long) excessRowBytes);
        ArchivedTimes downloaded = new ArchivedTimes(
                table,
                archived.files().stream()
                        .filter(file -> RangeReader.mayHaveRows(source, file.shard()))
                        .toList(),
                missing);
        List<TimeRanges> parts =
                new ArrayList<>(downloaded.divideTimes(Math.ceilDiv(RangeReader.MAX_BUFFERED_ROW_COUNT, rowWeight)));
        // Peers that start together then read different parts, and copy the others.
        Collections.shuffle(parts, ThreadLocalRandom.current());
        for (TimeRanges part : parts) {
            for (TimeRanges unit : List.of(part.subtract(TimeRanges.NULLS), part.intersect(TimeRanges.NULLS))) {
                if (!unit.isEmpty()) {
                    long estimatedBytes = estimator.applyAsLong(unit);
                    Load load = new Load(
                            unit,
                            rows.columns(),
                            medium,
                            estimatedBytes,
                            Math.max(
                                    0,
                                    estimatedBytes
                                            - countBytes(partitions.findPartitions(unit), medium, true, nowNanos)),
                            new AtomicLong(Long.MAX_VALUE),
                            new CompletableFuture<>());
                    loads.add(load);
                    if (!tryExecute(
                            () -> runLoad(load, budget.getLoadQueue(downloaded.estimateRowCount(unit) * rowWeight)))) {
                        load.completion.completeExceptionally(createClosedError());
                    }
                }
            }
        }
        return true;
    }

    private long countDroppedBytes(TimeRanges times) {
        return droppedBytesByTimes.asMap().entrySet().stream()
                .filter(entry -> !entry.getKey().intersect(times).isEmpty())
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    private static long countBytes(List<Partition> counted, Medium medium, boolean isActive, long nowNanos) {
        return counted.stream()
                .filter(partition -> partition.medium() == medium
                        && partition.isUsedWithin(Partition.ACTIVE_PERIOD, nowNanos) == isActive)
                .mapToLong(Partition::getSizeInBytes)
                .sum();
    }

    /** The archive does not show how many recent rows there are, so only history gets a longer alignment. */
    private static TimeRanges alignTimes(ArchiveSnapshot snapshot, RequiredRows rows) {
        TableDefinition table = snapshot.getTable();
        List<TimeRanges> candidates = ALIGNMENTS.stream()
                .map(length -> rows.times().alignOutward(Math.max(1, TimeColumn.fromDuration(table, length))))
                .toList();
        TimeRanges shortest = candidates.getLast();
        return candidates.stream()
                .map(candidate ->
                        candidate.subtract(shortest).intersect(TimeColumn.getHistory(table, rows.nowMicros())))
                .filter(added -> ArchivedTimes.planFiles(snapshot, added).estimateRowCount() <= MAX_ADDED_ROW_COUNT)
                .findFirst()
                .orElseThrow()
                .unite(shortest);
    }

    /** Returns false if the loader is closed. Requests that found its store before that may still use it. */
    private boolean tryExecute(Runnable task) {
        try {
            threads.execute(task);
            return true;
        } catch (RejectedExecutionException _) {
            return false;
        }
    }

    private SonmarException createClosedError() {
        return SqlState.SYSTEM_ERROR.toException(
                "the rows of table %s were dropped while they loaded",
                source.getTable().name());
    }

    private void runLoad(Load load, RankedQueue queue) {
        try {
            // The timeout starts with the first attempt.
            Supplier<Long> deadlineNanos = Suppliers.memoize(() -> System.nanoTime() + PEER_READ_TIMEOUT.toNanos());
            while (!queue.runTask(
                    load.rank::get, () -> attemptLoad(load, System.nanoTime() - deadlineNanos.get() < 0))) {
                Futures.sleep(PEER_RETRY_DELAY);
            }
            loads.remove(load);
            load.completion.complete(true);
        } catch (RuntimeException | Error e) {
            LOGGER.warn("Cannot load rows of table {}: {}", source.getTable().name(), e.toString());
            load.completion.completeExceptionally(threads.isShutdown() ? createClosedError() : e);
            // Until the load leaves the list, requests get its failure instead of starting another.
            LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
            loads.remove(load);
        }
    }

    /** Copies what a peer has, and reads the other times. If {@code waitsForPeer}, it returns false instead while a peer reads some. */
    private boolean attemptLoad(Load load, boolean waitsForPeer) {
        List<Integer> columns = source.listColumns(load.requiredColumns, load.times);
        List<Positions> retained = new ArrayList<>();
        List<Partition> loaded = new ArrayList<>();
        TimeRanges missing = TimeRanges.NONE;
        try {
            boolean isPeerReading = load.medium == Medium.MEMORY
                    && !PartitionCopier.copyPartitions(source, load.times, columns, copy -> {
                        retainChanges(copy.positions(), retained);
                        if (changes.reaches(copy.positions())) {
                            loaded.add(copy.toPartition(source.getContext().memory()));
                        }
                    });
            if (isPeerReading && waitsForPeer) {
                return false;
            }
            missing = load.times.subtract(Partition.uniteTimes(loaded));
            if (!missing.isEmpty()) {
                readTimes.add(missing);
                TableCut cut = source.getCut().withPositions(changes.getEnd());
                retainChanges(cut.positions(), retained);
                loaded.addAll(new RangeReader(source, cut, missing, columns, load.medium).readPartitions());
                loaded.sort(Comparator.comparingLong(Partition::start));
            }
            // The first partitions of a long load would be idle on arrival.
            PartitionMap.recordUse(loaded);
            partitions.putPartitions(loaded);
            droppedBytesByTimes
                    .asMap()
                    .keySet()
                    .removeIf(times -> !times.intersect(load.times).isEmpty());
            return true;
        } finally {
            readTimes.remove(missing);
            retained.forEach(loadPositions::remove);
        }
    }

    /** Keeps the changes after {@code positions} until the load removes the elements of {@code retained} from {@link #loadPositions}. */
    private void retainChanges(Positions positions, List<Positions> retained) {
        if (!retained.contains(positions)) {
            retained.add(positions);
            loadPositions.add(positions);
        }
    }
}
