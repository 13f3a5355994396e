package com.sonmar.incremental.segment;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.collect.Transforms;
import com.sonmar.execution.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses and keeps the {@link SegmentRollup}s of all segments, within one budget. A new rollup has the dimensions that its first reader
 * needs, and as many of the table's other popular ones as leave it far smaller than the segment. So a few rollups serve all shapes and
 * all literals. Thread-safe.
 */
final class SegmentRollups {
    /** A read of fewer rows costs about as much as opening cells. */
    static final int MIN_ROW_COUNT = Batch.TARGET_ROW_COUNT / 2;

    /** With the dimensions that are added ahead of need, cells remain at least this many times cheaper than rows. */
    private static final int MIN_PLANNED_GAIN = 3;

    /** The needed dimensions may have this many times more combinations, of which many may not occur, as of a store and a region. */
    private static final int MAX_SPARSENESS = 12;

    /** Filtering this many cells costs as much as aggregating a row. */
    private static final int FILTERED_CELLS_PER_ROW = 2;

    private static final int TESTED_ROWS_PER_ROW = 4;
    private static final Duration PROFIT_PERIOD = Duration.ofSeconds(10);
    private static final int MAX_PROFITABLE_COUNT = 4096;

    private static final int MAX_CODE_COUNT = 1 << 17;
    private static final int MAX_UNNEEDED_VALUE_COUNT = 64;
    private static final int MAX_ROLLUP_COUNT = 24;

    /** Changes are read by the next refresh of each view, and partitions by first executions as long as they are in a window. */
    private static final Duration CHANGE_IDLE_TIMEOUT = Duration.ofSeconds(12);

    private static final Duration PARTITION_IDLE_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration DEMAND_PERIOD = Duration.ofMinutes(10);
    private static final double CHANGE_FRACTION = 0.25;

    private final Cache<Segment, List<SegmentRollup>> changeRollups;
    private final Cache<Segment, List<SegmentRollup>> partitionRollups;
    private final Cache<TableColumn, LongAdder> dimensionDemands =
            CacheBuilder.newBuilder().expireAfterWrite(DEMAND_PERIOD).build();

    private final Cache<MeasureClass, Boolean> profitableMeasures = CacheBuilder.newBuilder()
            .expireAfterWrite(PROFIT_PERIOD)
            .maximumSize(MAX_PROFITABLE_COUNT)
            .build();

    private record TableColumn(long tableId, int column) {}

    /** A measure of similar segments. Small ones are merged before many views have read them, so the size is a part of it. */
    private record MeasureClass(
            long tableId,
            boolean isChangeSet,
            int minRowCount,
            List<Integer> dimensions,
            SegmentRollup.Measure measure) {}

    /** The eviction order is LRU, since a frequency filter would not admit the newest segments, which are read next. */
    SegmentRollups(long maxBytes) {
        changeRollups = createCache((long) (CHANGE_FRACTION * maxBytes), CHANGE_IDLE_TIMEOUT);
        partitionRollups = createCache((long) ((1 - CHANGE_FRACTION) * maxBytes), PARTITION_IDLE_TIMEOUT);
    }

    /** Returns the plan of {@code scan}, whose dimensions count as more popular. */
    @Nullable
    RollupPlan planFragment(PreparedScan scan) {
        RollupPlan plan = scan.findRollupPlan();
        for (int column : plan == null ? List.<Integer>of() : plan.dimensions()) {
            dimensionDemands
                    .asMap()
                    .computeIfAbsent(new TableColumn(scan.getStoreTable().id(), column), _ -> new LongAdder())
                    .increment();
        }
        return plan;
    }

    /** Returns the rollup that can replace a scan of {@code scannedRowCount} rows of the whole {@code segment}. It may lack measures. */
    @Nullable
    SegmentRollup chooseRollup(long tableId, Segment segment, RollupPlan plan, int scannedRowCount) {
        if (!plan.hasOneGranule(segment)) {
            return null;
        }
        int maxCellCount = Math.min(segment.rowCount() / plan.cellCost(), FILTERED_CELLS_PER_ROW * scannedRowCount);
        SegmentRollup best = null;
        for (SegmentRollup rollup : listRollups(segment)) {
            if (rollup.estimateCellCount() <= maxCellCount && rollup.hasDimensions(plan.dimensions())) {
                if (rollup.hasMeasures(plan.measures())) {
                    return rollup;
                }
                best = best == null ? rollup : best;
            }
        }
        best = best == null ? addRollup(tableId, segment, plan) : best;
        return best != null && (!best.hasCells() || best.estimateCellCount() <= maxCellCount) ? best : null;
    }

    /**
     * Computes the missing measures of {@code plan} if they pay, and returns whether {@code rollup} has all. A measure pays once the scans
     * that it would have replaced have cost as much as computing it.
     *
     * @param isEdge whether the views that have just read similar segments will read this one too, so that a measure that paid there pays here
     */
    boolean prepareMeasures(
            long tableId, Segment segment, SegmentRollup rollup, RollupPlan plan, boolean isEdge, ArrayPool pool) {
        if (rollup.hasMeasures(plan.measures())) {
            return true;
        }
        for (SegmentRollup.Measure measure : plan.measures()) {
            if (!rollup.hasMeasure(measure)
                    && rollup.addBenefit(measure, 0) < computeBuildCost(segment, measure)
                    && !(isEdge
                            && profitableMeasures.getIfPresent(classify(tableId, segment, rollup, measure)) != null)) {
                return false;
            }
        }
        rollup.computeMeasures(segment, plan.measures(), pool);
        // This weighs the entry again.
        selectCache(segment).asMap().computeIfPresent(segment, (_, rollups) -> new ArrayList<>(rollups));
        return true;
    }

    /** Records a read that has tested {@code scannedRowCount} rows and aggregated {@code selectedRowCount}, or would have without cells. */
    void recordRead(
            long tableId,
            Segment segment,
            SegmentRollup rollup,
            RollupPlan plan,
            long scannedRowCount,
            long selectedRowCount) {
        long scanCost = scannedRowCount / TESTED_ROWS_PER_ROW + selectedRowCount;
        for (SegmentRollup.Measure measure : plan.measures()) {
            long missingCost = computeBuildCost(segment, measure) - rollup.addBenefit(measure, scanCost);
            if (missingCost <= 0 && missingCost + scanCost > 0) {
                profitableMeasures.put(classify(tableId, segment, rollup, measure), true);
            }
        }
    }

    private static long computeBuildCost(Segment segment, SegmentRollup.Measure measure) {
        return (long) (measure.buildCost() * segment.rowCount());
    }

    private static MeasureClass classify(
            long tableId, Segment segment, SegmentRollup rollup, SegmentRollup.Measure measure) {
        return new MeasureClass(
                tableId,
                isChangeSet(segment),
                Integer.highestOneBit(segment.rowCount()),
                Transforms.mapList(rollup.getDimensions(), SegmentRollup.Dimension::column),
                measure);
    }

    /** Returns the rollup with the dimensions that {@code plan} would choose, which may exist, or null if they have too many values. */
    private @Nullable SegmentRollup addRollup(long tableId, Segment segment, RollupPlan plan) {
        List<SegmentRollup.Dimension> dimensions = chooseDimensions(tableId, segment, plan);
        if (dimensions == null) {
            return null;
        }
        Predicate<SegmentRollup> isEqual = rollup -> rollup.getDimensions().equals(dimensions);
        return requireNonNull(selectCache(segment).asMap().compute(segment, (_, existing) -> {
                    List<SegmentRollup> rollups = Objects.requireNonNullElse(existing, List.of());
                    return rollups.size() == MAX_ROLLUP_COUNT
                                    || rollups.stream().anyMatch(isEqual)
                            ? rollups
                            : Lists.concatenate(rollups, List.of(new SegmentRollup(dimensions)));
                }))
                .stream()
                .filter(isEqual)
                .findFirst()
                .orElse(null);
    }

    private @Nullable List<SegmentRollup.Dimension> chooseDimensions(long tableId, Segment segment, RollupPlan plan) {
        int plannedCodeCount = Math.min(MAX_CODE_COUNT, segment.rowCount() / plan.cellCost() / MIN_PLANNED_GAIN);
        int maxCodeCount = Math.min(MAX_CODE_COUNT, MAX_SPARSENESS * plannedCodeCount);
        List<SegmentRollup.Dimension> dimensions = new ArrayList<>();
        int codeCount = 1;
        for (int column : plan.dimensions()) {
            SegmentRollup.Dimension dimension = SegmentRollup.Dimension.find(segment, column, maxCodeCount / codeCount);
            if (dimension == null) {
                return null;
            }
            dimensions.add(dimension);
            codeCount *= dimension.valueCount();
        }
        for (int column : listPopularColumns(tableId, segment)) {
            int maxValueCount = Math.min(MAX_UNNEEDED_VALUE_COUNT, plannedCodeCount / codeCount);
            if (!plan.dimensions().contains(column)
                    && SegmentRollup.Dimension.find(segment, column, maxValueCount)
                            instanceof SegmentRollup.Dimension dimension) {
                dimensions.add(dimension);
                codeCount *= dimension.valueCount();
            }
        }
        dimensions.sort(Comparator.comparingInt(SegmentRollup.Dimension::column));
        return dimensions;
    }

    /** Returns those columns of {@code segment} that plans have had as dimensions, the most frequent first. */
    private List<Integer> listPopularColumns(long tableId, Segment segment) {
        Map<Integer, Long> counts = new TreeMap<>();
        for (int column : segment.layout().columns()) {
            if (dimensionDemands.getIfPresent(new TableColumn(tableId, column)) instanceof LongAdder demand) {
                counts.put(column, demand.sum());
            }
        }
        return counts.entrySet().stream()
                .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
                .map(Map.Entry::getKey)
                .toList();
    }

    private List<SegmentRollup> listRollups(Segment segment) {
        return Objects.requireNonNullElse(selectCache(segment).getIfPresent(segment), List.of());
    }

    private Cache<Segment, List<SegmentRollup>> selectCache(Segment segment) {
        return isChangeSet(segment) ? changeRollups : partitionRollups;
    }

    static boolean isChangeSet(Segment segment) {
        return segment.layout().columns().contains(SegmentLayout.POSITION);
    }

    private static Cache<Segment, List<SegmentRollup>> createCache(long maxBytes, Duration idleTimeout) {
        return CacheBuilder.newBuilder()
                .weakKeys()
                .expireAfterAccess(idleTimeout)
                .maximumWeight(maxBytes)
                .weigher((Segment _, List<SegmentRollup> rollups) -> Ints.saturatedCast(rollups.stream()
                        .mapToLong(SegmentRollup::getSizeInBytes)
                        .sum()))
                .build();
    }
}
