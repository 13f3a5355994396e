package com.sonmar.keyed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.schema.ValueRange;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts between key values and the ranges that prune a scan. */
public final class KeyRanges {
    private static final int MAX_RANGE_COUNT = 1024;

    private static final int MAX_POINT_COUNT = 256;

    private KeyRanges() {}

    /** Returns every value of {@code keyColumns} within {@code bounds}, or null if they are not a short list of points. */
    public static @Nullable Batch listPoints(TableDefinition table, List<Integer> keyColumns, ScanBounds bounds) {
        List<List<ValueRange>> pointsByColumn = new ArrayList<>();
        long keyCount = 1;
        for (int column : keyColumns) {
            List<ValueRange> ranges = bounds.ranges().get(column);
            if (ranges == null
                    || !ranges.stream()
                            .allMatch(range ->
                                    range.low().object() != null && range.low().equals(range.high()))) {
                return null;
            }
            keyCount *= ranges.size();
            if (keyCount > MAX_POINT_COUNT) {
                return null;
            }
            pointsByColumn.add(ranges);
        }
        if (pointsByColumn.isEmpty()) {
            return null;
        }
        List<List<ValueRange>> keys = Lists.cartesianProduct(pointsByColumn);
        List<Vector> columns = new ArrayList<>();
        for (int index = 0; index < pointsByColumn.size(); index++) {
            VectorBuilder builder = new VectorBuilder(table.getColumnType(keyColumns.get(index)), keys.size());
            for (List<ValueRange> key : keys) {
                builder.appendObject(key.get(index).low().object());
            }
            columns.add(builder.build());
        }
        return new Batch(columns, keys.size());
    }

    /** Returns bounds that admit all {@code leadingKeys}, which are values of the primary key's first column. */
    public static ScanBounds findKeyBounds(TableDefinition table, List<Vector> leadingKeys) {
        int column = table.primaryKey().getFirst();
        return new ScanBounds(Map.of(column, findCoveringRanges(table.getColumnType(column), leadingKeys)));
    }

    /** Returns sorted, disjoint ranges that contain every value of {@code keys}, which have no nulls. */
    private static List<ValueRange> findCoveringRanges(DataType type, List<Vector> keys) {
        if (type.getRepresentation() == Representation.LONG) {
            return findClusters(
                    type,
                    keys.stream()
                            .flatMapToLong(key -> Arrays.stream(((LongVector) key).values(), 0, key.size()))
                            .sorted()
                            .toArray());
        }
        Object min = null;
        Object max = null;
        for (Vector key : keys) {
            for (int row = 0; row < key.size(); row++) {
                Object value = requireNonNull(key.getObject(row));
                min = min == null || Value.compare(value, min) < 0 ? value : min;
                max = max == null || Value.compare(value, max) > 0 ? value : max;
            }
        }
        return min == null ? List.of() : List.of(new ValueRange(new Value(type, min), new Value(type, max)));
    }

    /** Splits at the widest gaps, so that one change of an old key does not select every file since. */
    private static List<ValueRange> findClusters(DataType type, long[] sortedValues) {
        int[] countsByGapWidth = new int[Long.SIZE + 1];
        for (int i = 1; i < sortedValues.length; i++) {
            countsByGapWidth[getGapWidth(sortedValues, i)]++;
        }
        int maxJoinedWidth = Long.SIZE;
        for (int splitCount = 0;
                maxJoinedWidth > 1 && splitCount + countsByGapWidth[maxJoinedWidth] < MAX_RANGE_COUNT;
                maxJoinedWidth--) {
            splitCount += countsByGapWidth[maxJoinedWidth];
        }
        List<ValueRange> ranges = new ArrayList<>();
        int first = 0;
        for (int i = 1; i <= sortedValues.length; i++) {
            if (i == sortedValues.length || getGapWidth(sortedValues, i) > maxJoinedWidth) {
                ranges.add(new ValueRange(new Value(type, sortedValues[first]), new Value(type, sortedValues[i - 1])));
                first = i;
            }
        }
        return ranges;
    }

    /** Returns the number of bits in the unsigned difference between a value and its predecessor. */
    private static int getGapWidth(long[] sortedValues, int index) {
        return Long.SIZE - Long.numberOfLeadingZeros(sortedValues[index] - sortedValues[index - 1]);
    }
}
