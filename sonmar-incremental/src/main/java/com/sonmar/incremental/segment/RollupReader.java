package com.sonmar.incremental.segment;

import com.google.common.primitives.Ints;
import com.sonmar.incremental.time.TimeRanges;
import java.util.List;

/** Adds the cells of a {@link SegmentRollup} that pass one read's conditions to that read's {@link SegmentCells}. Used by one thread. */
final class RollupReader {
    private final SegmentRollup rollup;
    private final int rollupTotalCount;
    private final long[] readTotals;
    private final Dimension[] dimensions;
    private final Total[] totals;

    /** The current value of each dimension, as its distance from the column's minimum. */
    private final int[] digits;

    private int visitedCellCount;

    /** Admits the rows whose packed value of the column at {@code columnIndex} is among {@code values}. */
    record ValueTest(int columnIndex, TimeRanges values) {}

    /**
     * Each array has one element for each value, and each set of conditions has one bit for each.
     *
     * @param passedConditions those that a row with the value passes
     * @param decidedConditions those that test no later dimension
     * @param readOffsets the value's part of the index of a cell in the read's totals
     */
    private record Dimension(long[] passedConditions, long decidedConditions, int[] readOffsets) {}

    /**
     * One of a read's totals after the row count: the rollup's at {@code rollupOffset}, or a multiple of the row count.
     *
     * @param factors empty unless the summed column is the dimension at {@code depth}; one for each of its values
     */
    private record Total(int rollupOffset, int depth, long[] factors) {}

    /** Each of the at most 64 {@code conditions} is a disjunction. {@code rollup} has their columns and those of {@code cells}. */
    RollupReader(Segment segment, SegmentRollup rollup, List<List<ValueTest>> conditions, SegmentCells cells) {
        this.rollup = rollup;
        rollupTotalCount = rollup.columns().countTotals();
        readTotals = cells.getTotals();
        digits = new int[rollup.dimensions().length];
        dimensions = new Dimension[digits.length];
        for (int depth = 0; depth < dimensions.length; depth++) {
            dimensions[depth] = createDimension(segment, rollup.dimensions()[depth], conditions, cells);
        }
        totals = new Total[cells.getTotalsPerCell() - 1];
        int totalCount = 0;
        for (SegmentCells.Column column : cells.getSummedColumns()) {
            for (int power = 1; power <= column.degree(); power++) {
                totals[totalCount++] = createTotal(segment, column, power);
            }
        }
    }

    /** Returns the number of the rollup's cells that it has read. */
    int addCells() {
        addCells(0, 0, 0, 0);
        return visitedCellCount;
    }

    /** {@code cellPrefix} has the digits before {@code depth}, whose values pass {@code passedConditions}. */
    private void addCells(int depth, int cellPrefix, int readOffset, long passedConditions) {
        if (depth == dimensions.length) {
            addCell(cellPrefix * rollupTotalCount, readOffset);
            return;
        }
        Dimension dimension = dimensions[depth];
        int valueCount = dimension.readOffsets.length;
        for (int digit = 0; digit < valueCount; digit++) {
            long passed = passedConditions | dimension.passedConditions[digit];
            if ((dimension.decidedConditions & ~passed) == 0) {
                digits[depth] = digit;
                addCells(depth + 1, cellPrefix * valueCount + digit, readOffset + dimension.readOffsets[digit], passed);
            }
        }
    }

    private void addCell(int rollupOffset, int readOffset) {
        visitedCellCount++;
        long rowCount = rollup.totals()[rollupOffset];
        readTotals[readOffset] += rowCount;
        for (int index = 0; index < totals.length; index++) {
            Total total = totals[index];
            readTotals[readOffset + 1 + index] += total.factors.length == 0
                    ? rollup.totals()[rollupOffset + total.rollupOffset]
                    : rowCount * total.factors[digits[total.depth]];
        }
    }

    private static Dimension createDimension(
            Segment segment, int columnIndex, List<List<ValueTest>> conditions, SegmentCells cells) {
        SegmentColumn column = segment.columns().get(columnIndex);
        long min = column.summary().min();
        long[] passedConditions = new long[RollupColumns.countValues(column)];
        long decidedConditions = 0;
        for (int condition = 0; condition < conditions.size(); condition++) {
            boolean isDecided = true;
            for (ValueTest test : conditions.get(condition)) {
                isDecided &= test.columnIndex <= columnIndex;
                for (int digit = 0; test.columnIndex == columnIndex && digit < passedConditions.length; digit++) {
                    passedConditions[digit] |= test.values.encloses(min + digit, min + digit) ? 1L << condition : 0;
                }
            }
            decidedConditions |= isDecided ? 1L << condition : 0;
        }
        int[] readOffsets = new int[passedConditions.length];
        int stride = cells.getTotals().length;
        for (SegmentCells.Column divided : cells.getDimensions()) {
            stride /= divided.starts().length;
            for (int digit = 0; divided.index() == columnIndex && digit < readOffsets.length; digit++) {
                readOffsets[digit] += stride * divided.findInterval(min + digit);
            }
        }
        return new Dimension(passedConditions, decidedConditions, readOffsets);
    }

    /** A column that is no dimension of the rollup has one interval in the read, so both measure distances from its minimum. */
    private Total createTotal(Segment segment, SegmentCells.Column column, int power) {
        int depth = Ints.indexOf(rollup.dimensions(), column.index());
        if (depth < 0) {
            return new Total(
                    power == 1 ? rollup.findSumOffset(column.index()) : rollup.findSquareOffset(column.index()),
                    depth,
                    new long[0]);
        }
        long min = segment.columns().get(column.index()).summary().min();
        long[] factors = new long[dimensions[depth].readOffsets.length];
        for (int digit = 0; digit < factors.length; digit++) {
            long distance = min + digit - column.starts()[column.findInterval(min + digit)];
            factors[digit] = power == 1 ? distance : distance * distance;
        }
        return new Total(0, depth, factors);
    }
}
