package com.sonmar.incremental.segment;

import com.sonmar.execution.fragment.Fragment;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.ChangeWindow;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.time.TimeRanges;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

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

    SegmentStore(StoreSource source, SegmentBudget budget) {
        this.source = source;
        changes = new ChangeLog(source);
        loader = new PartitionLoader(source, partitions, () -> source.getCut().withPositions(changes.getEnd()), budget);
    }

    /**
     * Takes over the rows that an import or a removal has not touched. Call it before any other method, and after the changes of
     * {@code predecessor} have reached this store's cut.
     */
    void inheritRows(SegmentStore predecessor) {
        TimeRanges changedTimes = predecessor.source.getCut().findChangedTimes(source.getCut());
        partitions.putPartitions(predecessor.partitions.getPartitions().stream()
                .filter(partition -> !changedTimes.overlaps(partition.start(), partition.end() - 1))
                .toList());
        // A change of a key removes its archived version, which depends on the content.
        changes.inheritSets(predecessor.changes, source.getTable().isKeyed() ? changedTimes : TimeRanges.NONE);
        source.inheritDemand(predecessor.source);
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

    /** Makes the store hold the columns of {@code fragment}, and counts its filters. */
    void recordUse(Fragment fragment) {
        lastUseNanos = System.nanoTime();
        source.recordFragment(fragment);
    }

    /** Adds the reads of {@code required} at {@code positions}. Returns why it cannot, or nothing. */
    Optional<CacheOutcome> planRows(
            RequiredRows required, Positions positions, boolean waitsForRows, List<SegmentRead> reads) {
        TimeRanges times = required.times();
        for (int attempt = 0; attempt <= MAX_LOAD_ATTEMPTS; attempt++) {
            List<Partition> found = partitions.usePartitions(times, required.columns());
            TimeRanges missing = times.subtract(Partition.uniteTimes(found));
            if (missing.isEmpty()) {
                return planPartitions(found, new ChangeWindow(times, positions), required.columns(), reads)
                        ? Optional.empty()
                        : Optional.of(CacheOutcome.CHANGES_UNAVAILABLE);
            }
            // A cut that the changes do not reach would load the rows for nothing.
            if (!changes.reaches(positions)) {
                return Optional.of(CacheOutcome.CHANGES_UNAVAILABLE);
            }
            if (!loader.startLoads(required.withTimes(missing))) {
                break;
            }
            if (!waitsForRows) {
                return Optional.of(CacheOutcome.COLD);
            }
            loader.awaitLoads(missing);
        }
        return Optional.of(CacheOutcome.TOO_MANY_ROWS);
    }

    @Override
    public void close() {
        loader.close();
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
