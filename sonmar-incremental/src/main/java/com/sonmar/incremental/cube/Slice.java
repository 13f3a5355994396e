package com.sonmar.incremental.cube;

import com.sonmar.incremental.time.TimeRanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** The aligned times from {@code start} to {@code end}, exclusive, in microseconds. */
record Slice(long start, long end) {
    private static final long MINUTE = TimeUnit.MINUTES.toMicros(1);
    private static final long DAY = TimeUnit.DAYS.toMicros(1);

    /** Descending, and each a multiple of the next. */
    private static final long[] LENGTHS = {256 * DAY, 16 * DAY, DAY, 60 * MINUTE, 15 * MINUTE, MINUTE};

    /** Returns a time up to {@code time} at which a slice of every length starts. */
    static long alignToLongest(long time) {
        return Math.floorDiv(time, LENGTHS[0]) * LENGTHS[0];
    }

    /**
     * Returns disjoint slices, in order, that cover the whole minutes of the bounded {@code times} and span no breakpoint.
     * It prefers those that exist, and otherwise the longest.
     */
    static List<Slice> coverTimes(TimeRanges times, NavigableSet<Long> breakpoints, Predicate<Slice> exists) {
        List<Slice> slices = new ArrayList<>();
        for (int range = 0; range < times.getRangeCount(); range++) {
            long time = Math.ceilDiv(times.getStart(range), MINUTE) * MINUTE;
            while (time < times.getEnd(range)) {
                long end = Math.min(
                        times.getEnd(range), Objects.requireNonNullElse(breakpoints.higher(time), TimeRanges.MAX_TIME));
                Optional<Slice> slice = findSlice(time, end, exists);
                slice.ifPresent(slices::add);
                time = slice.isPresent() ? slice.get().end : time + MINUTE;
            }
        }
        return slices;
    }

    static TimeRanges uniteTimes(Collection<Slice> slices) {
        TimeRanges.Builder times = new TimeRanges.Builder();
        slices.stream()
                .sorted(Comparator.comparingLong(Slice::start))
                .forEach(slice -> times.addRange(slice.start, slice.end));
        return times.build();
    }

    long getLength() {
        return end - start;
    }

    private static Optional<Slice> findSlice(long start, long maxEnd, Predicate<Slice> exists) {
        List<Slice> candidates = Arrays.stream(LENGTHS)
                .filter(length -> start % length == 0 && start + length <= maxEnd)
                .mapToObj(length -> new Slice(start, start + length))
                .toList();
        return candidates.stream()
                .filter(exists)
                .findFirst()
                .or(() -> candidates.stream().findFirst());
    }
}
