package com.sonmar.archive.parquet;

import com.sonmar.common.type.Value;
import org.jspecify.annotations.Nullable;

/**
 * The statistics of a column chunk or a file.
 *
 * @param min boxed; null, as is {@code max}, if all values are null or the type has no bounds
 */
public record ColumnStatistics(
        long nullCount,
        long valueCount,
        @Nullable Object min,
        @Nullable Object max) {
    boolean isAllNull() {
        return nullCount == valueCount;
    }

    ColumnStatistics merge(ColumnStatistics other) {
        ColumnStatistics left = isAllNull() ? other : this;
        ColumnStatistics right = other.isAllNull() ? left : other;
        long mergedNullCount = nullCount + other.nullCount;
        long mergedValueCount = valueCount + other.valueCount;
        if (left.min == null || left.max == null || right.min == null || right.max == null) {
            return new ColumnStatistics(mergedNullCount, mergedValueCount, null, null);
        }
        return new ColumnStatistics(
                mergedNullCount,
                mergedValueCount,
                Value.compare(left.min, right.min) <= 0 ? left.min : right.min,
                Value.compare(left.max, right.max) >= 0 ? left.max : right.max);
    }
}
