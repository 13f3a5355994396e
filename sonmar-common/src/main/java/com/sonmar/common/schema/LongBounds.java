package com.sonmar.common.schema;

import com.sonmar.common.type.Representation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The ranges of one column of {@link ScanBounds} whose values are longs, unboxed for tests on each block or row. */
public final class LongBounds {
    private final int column;
    private final long[] lows;
    private final long[] highs;

    private LongBounds(int column, List<ValueRange> ranges) {
        this.column = column;
        lows = ranges.stream()
                .mapToLong(range -> range.low().object() instanceof Long low ? low : Long.MIN_VALUE)
                .toArray();
        highs = ranges.stream()
                .mapToLong(range -> range.high().object() instanceof Long high ? high : Long.MAX_VALUE)
                .toArray();
    }

    /** Returns the bounds of each of the table's own columns of longs that {@code bounds} restricts. */
    public static List<LongBounds> listColumns(TableDefinition table, ScanBounds bounds) {
        List<LongBounds> columns = new ArrayList<>();
        bounds.ranges().forEach((column, ranges) -> {
            if (column >= 0 && table.getColumnType(column).getRepresentation() == Representation.LONG) {
                columns.add(new LongBounds(column, ranges));
            }
        });
        return columns;
    }

    public int getColumn() {
        return column;
    }

    /** Returns whether a range shares a value with {@code [min, max]}, which is empty if {@code min} exceeds {@code max}. */
    public boolean overlaps(long min, long max) {
        if (min > max || lows.length == 0 || max < lows[0] || min > highs[highs.length - 1]) {
            return false;
        }
        int index = Arrays.binarySearch(highs, min);
        return lows[index < 0 ? -index - 1 : index] <= max;
    }
}
