package com.sonmar.incremental.view;

import com.google.common.math.LongMath;
import com.sonmar.incremental.plan.ViewPlan;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import java.util.stream.IntStream;

/**
 * How the times of a view differ between two of its fragments. Lengths stand for row counts, and leave out the future, which has few rows.
 *
 * @param stable the times whose rows contribute the same to both
 * @param added the later fragment's other times
 * @param removed the earlier fragment's other times
 */
record WindowShift(TimeRanges stable, TimeRanges added, TimeRanges removed, TimeRanges past) {
    static WindowShift between(ViewPlan earlier, ViewPlan later) {
        TimeRanges stable = earlier.conditions().findStableTimes(later.conditions());
        long now = TimeColumn.fromMicros(later.getTable(), Math.max(earlier.getNowMicros(), later.getNowMicros()));
        return new WindowShift(
                stable,
                later.conditions().times().subtract(stable),
                earlier.conditions().times().subtract(stable),
                TimeRanges.of(TimeRanges.NULL_TIME, now + 1));
    }

    long getEdgeLength() {
        return added.unite(removed).intersect(past).getLength();
    }

    long getLongestEdge() {
        TimeRanges edges = added.unite(removed).intersect(past);
        return IntStream.range(0, edges.getRangeCount())
                .mapToLong(range -> LongMath.saturatedSubtract(edges.getEnd(range), edges.getStart(range)))
                .max()
                .orElse(0);
    }

    /** Returns whether a step reads no more than a computation from an empty state. */
    boolean isCheaperThanRestart() {
        return removed.intersect(past).getLength() <= stable.intersect(past).getLength();
    }
}
