package com.sonmar.incremental.segment;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.incremental.time.TimeRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers reads of whole segments from their {@link SegmentRollup}s, as the input of a {@link CellPlan}. Used by one thread. */
final class RollupScanner {
    /** Testing fewer rows costs less than planning the read of a rollup. */
    private static final int MIN_CANDIDATE_COUNT = 4096;

    private final List<Integer> columns;
    private final ScanPlan plan;
    private final ColumnIndexes indexes;
    private final ArrayPool pool;
    private final Consumer<EncodedBatch> cellConsumer;
    private @Nullable WeightedRows weightedRows;
    private long rowCount;

    /** The arguments are those of a {@link SegmentScanner}. */
    RollupScanner(
            List<Integer> columns,
            ScanPlan plan,
            ColumnIndexes indexes,
            ArrayPool pool,
            Consumer<EncodedBatch> cellConsumer) {
        this.columns = columns;
        this.plan = plan;
        this.indexes = indexes;
        this.pool = pool;
        this.cellConsumer = cellConsumer;
    }

    /** Returns false if the caller has to scan the {@code candidateCount} rows of {@code read} that may pass the plan's filters. */
    boolean tryScanRollup(SegmentRead read, int candidateCount) {
        Segment segment = read.segment();
        if (candidateCount < MIN_CANDIDATE_COUNT
                || !plan.products().isEmpty()
                || read.window() != null
                || read.excludedShards() != null
                || !read.times().encloses(segment.minTime(), segment.maxTime())
                || segment.columns().size() > Long.SIZE
                || !(plan.cells().get() instanceof CellPlan cellPlan)) {
            return false;
        }
        int[] columnIndexes = new int[columns.size()];
        for (int column = 0; column < columnIndexes.length; column++) {
            columnIndexes[column] = segment.layout().columns().indexOf(columns.get(column));
            if (!segment.columns().get(columnIndexes[column]).isPacked()) {
                return false;
            }
        }
        if (!(listConditions(segment, columnIndexes) instanceof List<List<RollupReader.ValueTest>> conditions
                && SegmentCells.create(cellPlan, segment, columnIndexes) instanceof SegmentCells cells
                && findRequiredColumns(segment, conditions, cells) instanceof RollupColumns required
                && indexes.findRollup(segment, required, candidateCount, pool) instanceof SegmentRollup rollup)) {
            return false;
        }
        rowCount +=
                new RollupReader(segment, rollup, conditions, cells).addCells() / SegmentScanner.SLICED_ROWS_PER_ROW;
        if (weightedRows == null) {
            weightedRows = new WeightedRows(columns.size(), rows -> cellConsumer.accept(EncodedBatch.of(rows)));
        }
        weightedRows.addCells(cells, segment, columnIndexes);
        return true;
    }

    /** Passes on the remaining cells, and returns the cost of all in rows. */
    long finishScan() {
        if (weightedRows != null) {
            weightedRows.flushRows();
        }
        return rowCount;
    }

    /** Returns the conjuncts that some row may fail, or null if one tests a column that cannot be a dimension. */
    private @Nullable List<List<RollupReader.ValueTest>> listConditions(Segment segment, int[] columnIndexes) {
        List<List<RollupReader.ValueTest>> conditions = new ArrayList<>();
        for (List<ColumnPredicate> alternatives : plan.conjuncts()) {
            List<RollupReader.ValueTest> tests = new ArrayList<>();
            boolean isAlwaysTrue = false;
            boolean isSupported = conditions.size() < Long.SIZE;
            for (ColumnPredicate predicate : alternatives) {
                int index = columnIndexes[predicate.getScanColumn()];
                SegmentColumn column = segment.columns().get(index);
                if (!(predicate.findPackedValues(column) instanceof TimeRanges values)) {
                    return null;
                }
                LongSummary range = column.summary();
                isAlwaysTrue |= values.encloses(range.min(), range.max());
                isSupported &= RollupColumns.canBeDimension(column);
                tests.add(new RollupReader.ValueTest(index, values));
            }
            if (!isAlwaysTrue) {
                if (!isSupported) {
                    return null;
                }
                conditions.add(tests);
            }
        }
        return conditions;
    }

    /** Returns null if no rollup can have them. */
    private static @Nullable RollupColumns findRequiredColumns(
            Segment segment, List<List<RollupReader.ValueTest>> conditions, SegmentCells cells) {
        RollupColumns required = RollupColumns.NONE;
        for (SegmentCells.Column column : cells.getDimensions()) {
            if (!RollupColumns.canBeDimension(segment.columns().get(column.index()))) {
                return null;
            }
            required = required.unite(RollupColumns.ofDimension(column.index()));
        }
        for (SegmentCells.Column column : cells.getSummedColumns()) {
            required = required.unite(RollupColumns.ofSum(column.index(), column.degree()));
        }
        for (List<RollupReader.ValueTest> tests : conditions) {
            for (RollupReader.ValueTest test : tests) {
                required = required.unite(RollupColumns.ofDimension(test.columnIndex()));
            }
        }
        return RollupIndex.isAffordable(segment, required) ? required : null;
    }
}
