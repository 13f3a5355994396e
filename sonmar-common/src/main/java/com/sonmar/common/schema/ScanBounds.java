package com.sonmar.common.schema;

import com.sonmar.common.batch.BinarySearch;
import com.sonmar.common.type.Value;
import java.util.List;
import java.util.Map;

/**
 * A necessary condition for a row to be used by a query: each named column is non-null and inside one of its ranges,
 * which have the column's type. A scan may skip rows outside the bounds, and may also return them.
 *
 * @param ranges by column index; sorted and disjoint; an empty list admits no row
 */
public record ScanBounds(Map<Integer, List<ValueRange>> ranges) {
    public static final ScanBounds ALL = new ScanBounds(Map.of());

    /** Returns false only if no row whose {@code column} is within {@code [min, max]} is needed. */
    public boolean overlaps(int column, Object min, Object max) {
        List<ValueRange> columnRanges = ranges.get(column);
        if (columnRanges == null) {
            return true;
        }
        int first = BinarySearch.findPartitionPoint(0, columnRanges.size(), index -> {
            Object high = columnRanges.get(index).high().object();
            return high != null && Value.compare(high, min) < 0;
        });
        return first < columnRanges.size() && columnRanges.get(first).overlaps(min, max);
    }
}
