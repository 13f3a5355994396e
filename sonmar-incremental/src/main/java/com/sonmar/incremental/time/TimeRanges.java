package com.sonmar.incremental.time;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.function.IntBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A set of values of a time column. NULL counts as {@link #NULL_TIME}, and so does every row of a table without such a column.
 *
 * @param boundaries ascending: the start and the exclusive end of each range
 */
public record TimeRanges(long[] boundaries) {
    public static final long NULL_TIME = Long.MIN_VALUE;
    public static final long MIN_TIME = NULL_TIME + 1;
    public static final long MAX_TIME = Long.MAX_VALUE;
    public static final TimeRanges NONE = new TimeRanges(new long[0]);
    public static final TimeRanges ALL = of(NULL_TIME, MAX_TIME);
    public static final TimeRanges NULLS = of(NULL_TIME, MIN_TIME);

    public static TimeRanges of(long start, long end) {
        return start < end ? new TimeRanges(new long[] {start, end}) : NONE;
    }

    public boolean isEmpty() {
        return boundaries.length == 0;
    }

    public int getRangeCount() {
        return boundaries.length / 2;
    }

    public long getStart(int range) {
        return boundaries[2 * range];
    }

    public long getEnd(int range) {
        return boundaries[2 * range + 1];
    }

    /** Returns the least time of the set, or {@link #MAX_TIME}. */
    public long findMinTime() {
        return isEmpty() ? MAX_TIME : boundaries[0];
    }

    public boolean contains(long time) {
        return countBoundariesUpTo(time) % 2 == 1;
    }

    /** Returns whether the set has a time from {@code min} to {@code max}, inclusive. */
    public boolean overlaps(long min, long max) {
        int count = countBoundariesUpTo(min);
        return count % 2 == 1 || (count < boundaries.length && boundaries[count] <= max);
    }

    /** Returns whether the set has every time from {@code min} to {@code max}, inclusive. */
    public boolean encloses(long min, long max) {
        int count = countBoundariesUpTo(min);
        return count % 2 == 1 && boundaries[count] > max;
    }

    /** Returns whether these are many periods, such as one hour of each holiday, which jump instead of sliding. */
    public boolean isPeriodic() {
        return getRangeCount() > 2;
    }

    /** Returns the periods of the same lengths that follow these, if they are periodic. */
    public TimeRanges findNextPeriods() {
        Builder next = new Builder();
        for (int range = 0; isPeriodic() && range < getRangeCount(); range++) {
            long end = getEnd(range);
            next.addRange(end, LongMath.saturatedAdd(end, LongMath.saturatedSubtract(end, getStart(range))));
        }
        return next.build();
    }

    public TimeRanges unite(TimeRanges other) {
        return other.isEmpty() ? this : combine(other, (left, right) -> left | right);
    }

    public TimeRanges intersect(TimeRanges other) {
        return combine(other, (left, right) -> left & right);
    }

    public TimeRanges subtract(TimeRanges other) {
        return other.isEmpty() ? this : combine(other, (left, right) -> left & ~right);
    }

    /** Returns the number of times in the set, or {@code Long.MAX_VALUE} if they are more. */
    public long getLength() {
        long length = 0;
        for (int range = 0; range < getRangeCount(); range++) {
            length = LongMath.saturatedAdd(length, LongMath.saturatedSubtract(getEnd(range), getStart(range)));
        }
        return length;
    }

    /** Widens each range to multiples of {@code length}. */
    public TimeRanges alignOutward(long length) {
        Builder aligned = new Builder();
        for (int range = 0; range < getRangeCount(); range++) {
            long start = getStart(range);
            long end = getEnd(range);
            aligned.addRange(
                    start < MIN_TIME + length ? start : Math.floorDiv(start, length) * length,
                    end < MIN_TIME + length || end > MAX_TIME - length ? end : Math.ceilDiv(end, length) * length);
        }
        return aligned.build();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TimeRanges that && Arrays.equals(boundaries, that.boundaries);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(boundaries);
    }

    @Override
    public String toString() {
        return Arrays.toString(boundaries);
    }

    private int countBoundariesUpTo(long time) {
        return Math.abs(Arrays.binarySearch(boundaries, time) + 1);
    }

    /** The lowest bit of a count of passed boundaries says whether a time is in a set. */
    private TimeRanges combine(TimeRanges other, IntBinaryOperator membership) {
        long[] others = other.boundaries;
        long[] result = new long[boundaries.length + others.length];
        int count = 0;
        int left = 0;
        int right = 0;
        while (left < boundaries.length || right < others.length) {
            long time = Math.min(
                    left < boundaries.length ? boundaries[left] : MAX_TIME,
                    right < others.length ? others[right] : MAX_TIME);
            left += left < boundaries.length && boundaries[left] == time ? 1 : 0;
            right += right < others.length && others[right] == time ? 1 : 0;
            if (((membership.applyAsInt(left, right) ^ count) & 1) != 0) {
                result[count++] = time;
            }
        }
        return new TimeRanges(Arrays.copyOf(result, count));
    }

    /** Collects ranges in ascending order of their starts. They may overlap. */
    public static final class Builder {
        private long[] boundaries = new long[2];
        private int count;

        public void addRange(long start, long end) {
            if (count > 0 && start <= boundaries[count - 1]) {
                boundaries[count - 1] = Math.max(boundaries[count - 1], end);
            } else if (start < end) {
                boundaries = Longs.ensureCapacity(boundaries, count + 2, count);
                boundaries[count++] = start;
                boundaries[count++] = end;
            }
        }

        public TimeRanges build() {
            return new TimeRanges(Arrays.copyOf(boundaries, count));
        }
    }
}
