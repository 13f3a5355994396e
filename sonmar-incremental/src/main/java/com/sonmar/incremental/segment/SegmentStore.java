package com.sonmar.incremental.segment;

import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.ChangeWindow;
import com.sonmar.incremental.request.DeltaInput;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.ResidentRows;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * A table's rows in some shards, clustered for views: recent changes by log position, and the times that views read as
 * partitions. The rows at any cut are a partition's, plus or minus the changes between its positions and the cut's. Thread-safe.
 */
final class SegmentStore implements AutoCloseable {
    private static final int MAX_LOAD_ATTEMPTS = 3;

    private final StoreSource source;
    private final ChangeLog changes;
    private final PartitionMap partitions = new PartitionMap();
    private final PartitionLoader loader;
    private volatile long lastUseNanos = System.nanoTime();
    private volatile boolean isSuperseded;

    SegmentStore(StoreSource source, SegmentBudget budget) {
        this.source = source;
        changes = new ChangeLog(source, this::listRequiredTimes, budget);
        loader = new PartitionLoader(source, partitions, changes, budget);
    }

    /**
     * Takes over the rows and columns that an import, a removal or an ALTER TABLE has not touched, less the rows of erasures. Call it before any other method, and after the changes of
     * {@code predecessor} have reached this store's cut.
     */
    void inheritRows(SegmentStore predecessor) {
        TimeRanges changedTimes = predecessor.source.getCut().findChangedTimes(source.getCut());
        ColumnTranslation translation = new ColumnTranslation(predecessor.source.getTable(), source.getTable());
        source.inheritDemand(predecessor.source);
        Map<Boolean, List<Partition>> byIsChanged = predecessor.partitions.getPartitions().stream()
                .map(partition -> partition
                        .withRows(partition.positions(), translation.translateSegments(partition.segments()))
                        .withColumns(translation.retainColumns(partition.columns())))
                .collect(Collectors.partitioningBy(
                        partition -> changedTimes.overlaps(partition.start(), partition.end() - 1)));
        partitions.putPartitions(byIsChanged.getOrDefault(false, List.of()));
        partitions.putPartitions(ErasedRows.subtractRows(
                source, predecessor.source.getCut(), byIsChanged.getOrDefault(true, List.of())));
        // A change of a key removes its archived version, which depends on the content.
        changes.inheritSets(
                predecessor.changes, translation, source.getTable().isKeyed() ? changedTimes : TimeRanges.NONE);
        lastUseNanos = predecessor.lastUseNanos;
    }

    StoreSource getSource() {
        return source;
    }

    ChangeLog getChanges() {
        return changes;
    }

    PartitionMap getPartitions() {
        return partitions;
    }

    PartitionLoader getLoader() {
        return loader;
    }

    /** Records that another store has inherited the rows of this one. */
    void markSuperseded() {
        isSuperseded = true;
    }

    boolean isSuperseded() {
        return isSuperseded;
    }

    boolean isClosed() {
        return loader.isClosed();
    }

    /** Returns the time since the last request, or since the last call that found a load unfinished. */
    long measureIdleNanos() {
        if (loader.hasLoads()) {
            lastUseNanos = System.nanoTime();
        }
        return System.nanoTime() - lastUseNanos;
    }

    /** Frees the oldest changes beyond {@code maxBytes}, apart from those that loads and partitions have yet to take in. */
    void trimChanges(long maxBytes) {
        // A load adds its partitions before it ends, so the loads are read first.
        List<Positions> required = new ArrayList<>(loader.listLoadPositions());
        partitions.getPartitions().forEach(partition -> required.add(partition.positions()));
        changes.trimSets(maxBytes, required.stream().reduce(changes.getEnd(), Positions::min));
    }

    /** See {@link StoreSource#recordFragment}. */
    boolean recordUse(DeltaInput input, List<Integer> columns, long startTime, boolean isRepeated) {
        lastUseNanos = System.nanoTime();
        return source.recordFragment(input, columns, startTime, isRepeated);
    }

    /** Returns whether {@code partition} has recent times that views read, so that its eviction would soon cause a load. */
    boolean isInWindow(Partition partition) {
        return source.getDemand().getTimes().subtract(findHistory()).overlaps(partition.start(), partition.end() - 1);
    }

    /** Describes the partitions in memory that are recent, or were used within {@code activePeriod}. */
    ResidentRows describeRows(Duration activePeriod) {
        ColumnDemand demand = source.getDemand();

        List<Partition> resident = partitions.getPartitions().stream()
                .filter(partition -> partition.medium() == Medium.MEMORY)
                .toList();
        TimeRanges activeTimes = Partition.uniteTimes(resident.stream()
                .filter(partition -> partition.isUsedWithin(activePeriod, System.nanoTime()))
                .toList());
        return new ResidentRows(
                source.getCut().withPositions(changes.getEnd()),
                Partition.uniteTimes(resident)
                        .subtract(findHistory())
                        .unite(activeTimes)
                        .intersect(demand.getTimes()),
                demand.getAges(),
                demand.getNow(),
                source.getFilters().exportBitmaps());
    }

    /**
     * Returns once this store has another worker's {@code rows}, without any history that does not fit, and the changes up to
     * {@code committed}. Returns false instead if the recent rows do not fit.
     */
    boolean loadRows(ResidentRows rows, boolean overflowsToDisk, Supplier<Positions> committed) {
        lastUseNanos = System.nanoTime();
        source.recordResidentRows(rows);
        long nowMicros = TimeColumn.toMicros(source.getTable(), rows.now());
        TimeRanges history = TimeColumn.getHistory(source.getTable(), nowMicros);
        Predicate<TimeRanges> starter = times -> loader.startLoads(
                new RequiredRows(times, List.of(), nowMicros, Medium.MEMORY, true),
                partitions.findPartitions(times),
                overflowsToDisk);
        if (!starter.test(rows.times().subtract(history))) {
            return false;
        }
        loader.awaitLoads(
                starter.test(rows.times().intersect(history))
                        ? rows.times()
                        : rows.times().subtract(history));
        changes.readUpTo(committed.get());
        return true;
    }

    /** Adds the reads of {@code required} at {@code positions}. Returns why it cannot, or nothing. */
    Optional<CacheOutcome> planRows(
            RequiredRows required, Positions positions, boolean waitsForRows, List<SegmentRead> reads) {
        TimeRanges times = required.times();
        for (int attempt = 0; attempt <= MAX_LOAD_ATTEMPTS; attempt++) {
            List<Partition> found = partitions.findPartitions(times, required.columns());
            TimeRanges missing = times.subtract(Partition.uniteTimes(found));
            if (missing.isEmpty()) {
                PartitionMap.recordUse(found);
                return planPartitions(found, new ChangeWindow(times, positions), required.columns(), reads)
                        ? Optional.empty()
                        : Optional.of(CacheOutcome.CHANGES_UNAVAILABLE);
            }
            // A cut that the changes do not reach would load the rows for nothing.
            if (!changes.reaches(positions)) {
                return Optional.of(CacheOutcome.CHANGES_UNAVAILABLE);
            }
            if (!loader.startLoads(required.withTimes(missing), found, true)) {
                break;
            }
            if (!waitsForRows) {
                return Optional.of(CacheOutcome.COLD);
            }
            loader.awaitLoads(missing);
        }
        return Optional.of(required.isRepeated() ? CacheOutcome.TOO_MANY_ROWS : CacheOutcome.FIRST_EXECUTION);
    }

    @Override
    public void close() {
        loader.close();
    }

    private TimeRanges findHistory() {
        return TimeColumn.getHistory(
                source.getTable(),
                TimeColumn.toMicros(source.getTable(), source.getDemand().getNow()));
    }

    /** Returns the times whose changes a view or a partition takes in. */
    private TimeRanges listRequiredTimes() {
        return source.getDemand()
                .getTimes()
                .unite(loader.listLoadTimes())
                .unite(Partition.uniteTimes(partitions.getPartitions()));
    }

    private boolean planPartitions(
            List<Partition> found, ChangeWindow rows, List<Integer> columns, List<SegmentRead> reads) {
        Map<Positions, TimeRanges.Builder> timesByPositions = new LinkedHashMap<>();
        for (Partition partition : found) {
            timesByPositions
                    .computeIfAbsent(partition.positions(), _ -> new TimeRanges.Builder())
                    .addRange(partition.start(), partition.end());
            for (Segment segment : partition.segments()) {
                if (rows.times().overlaps(segment.minTime(), segment.maxTime())) {
                    reads.add(new SegmentRead(segment, segment.isRemoval(), rows.times(), null));
                }
            }
        }
        return timesByPositions.entrySet().stream()
                .allMatch(group -> changes.planReads(
                        new ChangeWindow(group.getValue().build().intersect(rows.times()), group.getKey()),
                        rows.positions(),
                        columns,
                        reads));
    }
}
