package com.sonmar.execution.bounds;

import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.ValueRange;
import com.sonmar.common.type.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Set operations on {@link ScanBounds}. Each result contains the exact result, and may be wider. */
final class ColumnRanges {
    /** More ranges than this for one column are coalesced, which bounds the size of a fragment. */
    private static final int MAX_RANGE_COUNT = 4096;

    private static final Comparator<ValueRange> LOW_ORDER = (left, right) -> compareLows(left.low(), right.low());

    /** Admits no row: any column with no range would do. */
    static final ScanBounds NONE = new ScanBounds(Map.of(0, List.of()));

    private ColumnRanges() {}

    static ScanBounds createRange(int column, Value low, Value high) {
        return new ScanBounds(Map.of(column, isAbove(low, high) ? List.of() : List.of(new ValueRange(low, high))));
    }

    static boolean isEmpty(ScanBounds bounds) {
        return bounds.ranges().containsValue(List.of());
    }

    static ScanBounds intersectBounds(ScanBounds left, ScanBounds right) {
        if (left.ranges().isEmpty() || right.ranges().isEmpty()) {
            return left.ranges().isEmpty() ? right : left;
        }
        Map<Integer, List<ValueRange>> ranges = new TreeMap<>(left.ranges());
        right.ranges().forEach((column, other) -> ranges.merge(column, other, ColumnRanges::intersectRanges));
        return new ScanBounds(ranges);
    }

    /** Returns the bounds of a disjunction, which has at least one alternative. */
    static ScanBounds uniteBounds(List<ScanBounds> alternatives) {
        List<ScanBounds> satisfiable =
                alternatives.stream().filter(bounds -> !isEmpty(bounds)).toList();
        if (satisfiable.isEmpty()) {
            return alternatives.getFirst();
        }
        Map<Integer, List<ValueRange>> ranges = new TreeMap<>();
        for (int column : satisfiable.getFirst().ranges().keySet()) {
            if (satisfiable.stream().allMatch(bounds -> bounds.ranges().containsKey(column))) {
                List<ValueRange> columnRanges = new ArrayList<>();
                satisfiable.forEach(
                        bounds -> columnRanges.addAll(bounds.ranges().getOrDefault(column, List.of())));
                ranges.put(column, limitRangeCount(mergeOverlaps(columnRanges)));
            }
        }
        return new ScanBounds(ranges);
    }

    private static List<ValueRange> intersectRanges(List<ValueRange> left, List<ValueRange> right) {
        List<ValueRange> result = new ArrayList<>();
        int leftIndex = 0;
        int rightIndex = 0;
        while (leftIndex < left.size() && rightIndex < right.size()) {
            ValueRange leftRange = left.get(leftIndex);
            ValueRange rightRange = right.get(rightIndex);
            Value low = LOW_ORDER.compare(leftRange, rightRange) > 0 ? leftRange.low() : rightRange.low();
            Value high = compareHighs(leftRange.high(), rightRange.high()) < 0
                    ? left.get(leftIndex++).high()
                    : right.get(rightIndex++).high();
            if (!isAbove(low, high)) {
                result.add(new ValueRange(low, high));
            }
        }
        return result;
    }

    private static List<ValueRange> mergeOverlaps(List<ValueRange> ranges) {
        ranges.sort(LOW_ORDER);
        List<ValueRange> merged = new ArrayList<>();
        for (ValueRange range : ranges) {
            if (merged.isEmpty() || isAbove(range.low(), merged.getLast().high())) {
                merged.add(range);
            } else if (compareHighs(range.high(), merged.getLast().high()) > 0) {
                merged.add(new ValueRange(merged.removeLast().low(), range.high()));
            }
        }
        return merged;
    }

    private static List<ValueRange> limitRangeCount(List<ValueRange> ranges) {
        int step = Math.ceilDiv(ranges.size(), MAX_RANGE_COUNT);
        List<ValueRange> coalesced = new ArrayList<>();
        for (int first = 0; first < ranges.size(); first += step) {
            ValueRange last = ranges.get(Math.min(first + step, ranges.size()) - 1);
            coalesced.add(new ValueRange(ranges.get(first).low(), last.high()));
        }
        return coalesced;
    }

    private static boolean isAbove(Value low, Value high) {
        return low.object() != null && high.object() != null && Value.compare(low.object(), high.object()) > 0;
    }

    private static int compareLows(Value left, Value right) {
        return left.object() == null || right.object() == null
                ? Boolean.compare(left.object() != null, right.object() != null)
                : Value.compare(left.object(), right.object());
    }

    private static int compareHighs(Value left, Value right) {
        return left.object() == null || right.object() == null
                ? Boolean.compare(left.object() == null, right.object() == null)
                : Value.compare(left.object(), right.object());
    }
}
