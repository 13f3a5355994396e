package com.sonmar.incremental.segment;

import com.sonmar.common.batch.LongSummary;
import java.util.stream.IntStream;

/**
 * The columns that a {@link SegmentRollup} has, or that a read needs of one. Each component is a set of indexes of packed columns in
 * one segment, with one bit for each.
 *
 * @param dimensions the columns whose values divide the rows into cells
 * @param sums the other columns that are summed in each cell
 * @param squares those of {@code sums} whose squares are summed too
 */
record RollupColumns(long dimensions, long sums, long squares) {
    static final RollupColumns NONE = new RollupColumns(0, 0, 0);

    private static final int MAX_VALUE_COUNT = 64;

    RollupColumns {
        sums &= ~dimensions;
        squares &= sums;
    }

    static RollupColumns ofDimension(int columnIndex) {
        return new RollupColumns(1L << columnIndex, 0, 0);
    }

    /** {@code degree} is that of {@link ColumnUse#getDegree}. */
    static RollupColumns ofSum(int columnIndex, int degree) {
        return new RollupColumns(0, degree > 0 ? 1L << columnIndex : 0, degree > 1 ? 1L << columnIndex : 0);
    }

    static boolean canBeDimension(SegmentColumn column) {
        LongSummary range = column.summary();
        return column.isPacked() && Long.compareUnsigned(range.max() - range.min(), MAX_VALUE_COUNT) < 0;
    }

    /** {@code column} can be a dimension. */
    static int countValues(SegmentColumn column) {
        return (int) (column.summary().max() - column.summary().min()) + 1;
    }

    /** Returns the ascending indexes in one of the components. */
    static int[] listIndexes(long columns) {
        return IntStream.range(0, Long.SIZE)
                .filter(index -> (columns >>> index & 1) != 0)
                .toArray();
    }

    RollupColumns unite(RollupColumns other) {
        return new RollupColumns(dimensions | other.dimensions, sums | other.sums, squares | other.squares);
    }

    /** The sums of a dimension follow from the counts of the cells. */
    boolean includes(RollupColumns other) {
        return (other.dimensions & ~dimensions
                        | other.sums & ~(dimensions | sums)
                        | other.squares & ~(dimensions | squares))
                == 0;
    }

    /** Returns the number of totals of each cell, with its row count. */
    int countTotals() {
        return 1 + Long.bitCount(sums) + Long.bitCount(squares);
    }

    /** The result saturates at {@link Integer#MAX_VALUE}. */
    int countCells(Segment segment) {
        double cellCount = 1;
        for (long remaining = dimensions; remaining != 0; remaining &= remaining - 1) {
            cellCount *= countValues(segment.columns().get(Long.numberOfTrailingZeros(remaining)));
        }
        return (int) cellCount;
    }
}
