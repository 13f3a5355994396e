package com.sonmar.incremental.segment;

import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.SimdSlices;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** The count and the sums of each cell of a {@link CellPlan} in one read of a segment. Used by one thread. */
final class SegmentCells {
    private static final int MAX_CELL_COUNT = 1024;

    /** All sums of a cell together stay below this, so that no weight overflows. */
    private static final double MAX_TOTAL = 0x1p60;

    /** A pass over one slice of a block costs about as much as aggregating this many rows. */
    private static final int ROWS_PER_PASS = SimdSlices.getLaneCount() >= 8 ? 2 : 4;

    /** A sum of squares sums all slices once for each slice, whose rows it selects first at the cost of this many passes. */
    private static final int SQUARE_PASSES_PER_SLICE = 6;

    /** The columns that have several intervals. A cell's number has one digit for each. */
    private final List<Column> dimensions = new ArrayList<>();

    private final List<Column> summedColumns = new ArrayList<>();

    /** The first value of each column's interval in the current cell. */
    private final long[] origins;

    /** For each cell, its count, and then the sums of the powers of each summed column's distances from its origin. */
    private final long[] totals;

    private final int totalsPerCell;
    private final long[][] rowsByDimension;

    /**
     * @param scanIndex its index among the scan's columns
     * @param index its index in the segment
     * @param starts the first value of each interval
     */
    record Column(int scanIndex, int index, long[] starts, int degree, int sliceCount) {
        int findInterval(long value) {
            return Math.max(0, Math.abs(Arrays.binarySearch(starts, value) + 1) - 1);
        }

        long getLastValue(int interval) {
            return interval + 1 < starts.length ? starts[interval + 1] - 1 : Long.MAX_VALUE;
        }
    }

    private SegmentCells(List<Column> columns, int cellCount) {
        origins = new long[columns.size()];
        int totalCount = 1;
        for (Column column : columns) {
            origins[column.scanIndex] = column.starts[0];
            totalCount += column.degree;
            if (column.starts.length > 1) {
                dimensions.add(column);
            }
            if (column.degree > 0) {
                summedColumns.add(column);
            }
        }
        totalsPerCell = totalCount;
        totals = new long[cellCount * totalsPerCell];
        rowsByDimension = new long[dimensions.size()][SimdSlices.WORD_COUNT];
    }

    /** Returns null if the cells are too many or their sums too large. The scan's columns are at {@code columnIndexes}, and packed. */
    static @Nullable SegmentCells create(CellPlan plan, Segment segment, int[] columnIndexes) {
        List<Column> columns = new ArrayList<>();
        int cellCount = 1;
        double maxTotal = 0;
        for (int index : columnIndexes) {
            ColumnUse use = plan.uses().get(columns.size());
            LongSummary range = segment.columns().get(index).summary();
            boolean isTime =
                    segment.layout().columns().get(index) == segment.layout().timeColumn();
            long[] starts = use.findIntervalStarts(range.min(), range.max());
            // The index of the time lacks its low bits.
            if (starts == null || cellCount * starts.length > MAX_CELL_COUNT || (isTime && use.getDegree() > 0)) {
                return null;
            }
            cellCount *= starts.length;
            int sliceCount = ColumnIndexes.countSlices(segment, index);
            maxTotal += Math.scalb((double) segment.rowCount(), sliceCount * use.getDegree());
            columns.add(new Column(columns.size(), index, starts, use.getDegree(), sliceCount));
        }
        return maxTotal > MAX_TOTAL ? null : new SegmentCells(columns, cellCount);
    }

    List<Column> getDimensions() {
        return dimensions;
    }

    List<Column> getSummedColumns() {
        return summedColumns;
    }

    /** Returns the array itself, to which a {@link RollupReader} adds. */
    long[] getTotals() {
        return totals;
    }

    int getTotalsPerCell() {
        return totalsPerCell;
    }

    /** Adds the {@code rowCount} {@code rows} of the current block, or returns false if aggregating each of them costs less. */
    boolean tryAddRows(BlockSlices block, long[] rows, int rowCount) {
        int passesPerCell = 1;
        for (Column column : summedColumns) {
            int sliceCount = column.sliceCount;
            passesPerCell += column.degree == 1 ? sliceCount : sliceCount * (sliceCount + SQUARE_PASSES_PER_SLICE);
        }
        long passCount = passesPerCell;
        for (Column column : dimensions) {
            // A small selection must not build slices only to find that it is too small.
            if (passCount * ROWS_PER_PASS > rowCount) {
                return false;
            }
            BitSlices slices = block.getSlices(column.index);
            passCount *= column.findInterval(slices.max()) - column.findInterval(slices.min()) + 1;
        }
        if (passCount * ROWS_PER_PASS > rowCount) {
            return false;
        }
        addRows(block, 0, 0, rows, rowCount);
        return true;
    }

    /**
     * Passes rows and their weights to {@code consumer}, which must copy the values. With a column's distances {@code d} from its origin,
     * any polynomial of degree 2 is {@code p(0) + d (p(1) - p(0)) + d (d - 1) / 2 (p(2) - 2 p(1) + p(0))}. A row whose weight is not 0 is
     * within the cell, because some real row is at least as far from the origin.
     */
    void emitRows(ObjLongConsumer<long[]> consumer) {
        for (int cell = 0; cell < totals.length / totalsPerCell; cell++) {
            int index = cell * totalsPerCell;
            long originWeight = totals[index++];
            if (originWeight == 0) {
                continue;
            }
            int digits = cell;
            for (Column column : dimensions.reversed()) {
                origins[column.scanIndex] = column.starts[digits % column.starts.length];
                digits /= column.starts.length;
            }
            for (Column column : summedColumns) {
                long sum = totals[index++];
                long secondWeight = column.degree == 2 ? (totals[index++] - sum) / 2 : 0;
                emitRow(column, 1, sum - 2 * secondWeight, consumer);
                emitRow(column, 2, secondWeight, consumer);
                originWeight -= sum - secondWeight;
            }
            consumer.accept(origins, originWeight);
        }
    }

    private void emitRow(Column column, int distance, long weight, ObjLongConsumer<long[]> consumer) {
        if (weight != 0) {
            origins[column.scanIndex] += distance;
            consumer.accept(origins, weight);
            origins[column.scanIndex] -= distance;
        }
    }

    /** Divides {@code rows} by the dimensions from {@code depth} on. {@code cellPrefix} has the digits of the earlier ones. */
    private void addRows(BlockSlices block, int depth, int cellPrefix, long[] rows, int rowCount) {
        if (depth == dimensions.size()) {
            addToCell(block, cellPrefix * totalsPerCell, rows, rowCount);
            return;
        }
        Column column = dimensions.get(depth);
        BitSlices slices = block.getSlices(column.index);
        long[] selected = rowsByDimension[depth];
        int remainingCount = rowCount;
        for (int interval = column.findInterval(slices.min()); remainingCount > 0; interval++) {
            Arrays.fill(selected, 0);
            block.selectRange(column.index, column.starts[interval], column.getLastValue(interval), rows, selected);
            int count = SimdSlices.countRows(selected);
            if (count > 0) {
                origins[column.scanIndex] = column.starts[interval];
                addRows(block, depth + 1, cellPrefix * column.starts.length + interval, selected, count);
                remainingCount -= count;
            }
        }
    }

    private void addToCell(BlockSlices block, int firstIndex, long[] rows, int rowCount) {
        int index = firstIndex;
        totals[index++] += rowCount;
        for (Column column : summedColumns) {
            long origin = origins[column.scanIndex];
            long sum = block.sumDistances(column.index, origin, rows, rowCount);
            totals[index++] += sum;
            if (column.degree == 2) {
                totals[index++] += block.sumSquaredDistances(column.index, origin, rows, rowCount, sum);
            }
        }
    }
}
