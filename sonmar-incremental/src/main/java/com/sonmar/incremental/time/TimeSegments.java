package com.sonmar.incremental.time;

import com.sonmar.common.schema.ValueRange;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Divides the times that a query needs into segments within which each of its time comparisons has one value. */
public final class TimeSegments {
    /** A bound that no comparison needs exactly is widened to this, so that it has no edge to read from rows. */
    private static final long WIDENING_LENGTH = 30 * SliceLevels.SECOND;

    private TimeSegments() {}

    /**
     * Returns disjoint segments in order.
     *
     * @param ranges the scan's bounds on the time column; null if it has none
     * @param breakpoints the times at which a comparison can differ from its value one microsecond earlier
     */
    public static List<Slice> findSegments(
            @Nullable List<ValueRange> ranges, NavigableSet<Long> breakpoints, boolean isNullable) {
        if (ranges == null && breakpoints.isEmpty()) {
            return List.of(Slice.ALL);
        }
        List<Slice> segments = new ArrayList<>();
        if (ranges == null) {
            if (isNullable) {
                segments.add(Slice.NULLS);
            }
            addSegments(Slice.MIN_TIME, Slice.MAX_TIME, breakpoints, segments);
            return segments;
        }
        for (ValueRange range : ranges) {
            long start = range.low().object() instanceof Long low && low > Slice.MIN_TIME + WIDENING_LENGTH
                    ? widenStart(low, breakpoints)
                    : Slice.MIN_TIME;
            long end = range.high().object() instanceof Long high && high < Slice.MAX_TIME - WIDENING_LENGTH
                    ? widenEnd(high + 1, breakpoints)
                    : Slice.MAX_TIME;
            addSegments(
                    segments.isEmpty()
                            ? start
                            : Math.max(start, segments.getLast().end()),
                    end,
                    breakpoints,
                    segments);
        }
        return segments;
    }

    private static long widenStart(long start, NavigableSet<Long> breakpoints) {
        return Math.max(
                Slice.enclose(start, WIDENING_LENGTH).start(),
                Objects.requireNonNullElse(breakpoints.floor(start), Slice.MIN_TIME));
    }

    private static long widenEnd(long end, NavigableSet<Long> breakpoints) {
        return Math.min(
                Slice.enclose(end - 1, WIDENING_LENGTH).end(),
                Objects.requireNonNullElse(breakpoints.ceiling(end), Slice.MAX_TIME));
    }

    private static void addSegments(long start, long end, NavigableSet<Long> breakpoints, List<Slice> segments) {
        if (start < end) {
            long segmentStart = start;
            for (long breakpoint : breakpoints.subSet(start, false, end, false)) {
                segments.add(new Slice(segmentStart, breakpoint));
                segmentStart = breakpoint;
            }
            segments.add(new Slice(segmentStart, end));
        }
    }
}
