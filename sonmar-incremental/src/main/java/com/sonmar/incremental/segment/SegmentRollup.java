package com.sonmar.incremental.segment;

import com.sonmar.common.batch.ArrayPool;
import java.util.Arrays;

/**
 * The row count and the sums of one segment for each combination of the values of some columns. It evaluates no expression, so all
 * views can share it, whatever their literals, time zones and row policies. Immutable.
 *
 * @param dimensions the indexes of {@link RollupColumns#dimensions}; a cell's number has one digit for each, the first most significant
 * @param totals for each cell, its row count, then the sums, and then the sums of squares, of the distances from each column's minimum
 */
record SegmentRollup(RollupColumns columns, int[] dimensions, long[] totals) {
    /** The totals of {@code columns} do not overflow. It releases the arrays of {@code pool}. */
    static SegmentRollup create(Segment segment, RollupColumns columns, ArrayPool pool) {
        int totalCount = columns.countTotals();
        SegmentRollup rollup = new SegmentRollup(
                columns,
                RollupColumns.listIndexes(columns.dimensions()),
                new long[columns.countCells(segment) * totalCount]);
        int[] summedColumns = RollupColumns.listIndexes(columns.sums());
        for (int block = 0; segment.getBlockRowCount(block) > 0; block++) {
            pool.releaseArrays();
            rollup.addBlock(segment, block, summedColumns, pool);
        }
        return rollup;
    }

    /** Returns the offset of a column's sum from the row count of a cell. */
    int findSumOffset(int columnIndex) {
        return 1 + Long.bitCount(columns.sums() & ((1L << columnIndex) - 1));
    }

    /** Like {@link #findSumOffset}, for the sum of the squares. */
    int findSquareOffset(int columnIndex) {
        return 1 + Long.bitCount(columns.sums()) + Long.bitCount(columns.squares() & ((1L << columnIndex) - 1));
    }

    private void addBlock(Segment segment, int block, int[] summedColumns, ArrayPool pool) {
        int rowCount = segment.getBlockRowCount(block);
        int[] offsets = pool.takeInts(rowCount);
        Arrays.fill(offsets, 0, rowCount, 0);
        int stride = totals.length;
        for (int index : dimensions) {
            SegmentColumn column = segment.columns().get(index);
            stride /= RollupColumns.countValues(column);
            int[] values = segment.openPackedBlock(index, block).readInts(null, rowCount, pool);
            addDigits(values, (int) column.summary().min(), stride, offsets, rowCount);
        }
        countRows(offsets, rowCount);
        for (int index : summedColumns) {
            long[] values = segment.openPackedBlock(index, block).readLongs(null, rowCount, pool);
            long min = segment.columns().get(index).summary().min();
            addDistances(values, min, offsets, findSumOffset(index), rowCount);
            if ((columns.squares() >>> index & 1) != 0) {
                for (int row = 0; row < rowCount; row++) {
                    values[row] = (values[row] - min) * (values[row] - min);
                }
                addDistances(values, 0, offsets, findSquareOffset(index), rowCount);
            }
        }
    }

    /** The low half of each value has the same distance from that of the minimum. */
    private static void addDigits(int[] values, int min, int stride, int[] offsets, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            offsets[row] += (values[row] - min) * stride;
        }
    }

    private void countRows(int[] offsets, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            totals[offsets[row]]++;
        }
    }

    private void addDistances(long[] values, long min, int[] offsets, int totalOffset, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            totals[offsets[row] + totalOffset] += values[row] - min;
        }
    }
}
