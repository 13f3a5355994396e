package com.sonmar.benchmark.model;

import com.sonmar.benchmark.data.Holiday;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.query.Query;
import com.sonmar.benchmark.query.TimeScope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The disjoint time ranges that a query covers, in order, each with the cell that names it. */
final class Periods {
    /** A series has no upper bound, but no event is this far ahead of {@code now()}. */
    private static final long MAX_CLOCK_SKEW = Micros.HOUR;

    private final long[] starts;
    private final long[] ends;
    private final List<String> labels;

    private record Period(long start, long end, String label) {}

    Periods(Query query, long cutTimeMicros, List<Holiday> holidays) {
        List<Period> periods = listPeriods(query, cutTimeMicros, holidays);
        starts = periods.stream().mapToLong(Period::start).toArray();
        ends = periods.stream().mapToLong(Period::end).toArray();
        labels = periods.stream().map(Period::label).toList();
    }

    /** Returns the index of the period that contains {@code time}, or -1. */
    int findPeriod(long time) {
        int index = findLastStartedPeriod(time);
        return index >= 0 && time < ends[index] ? index : -1;
    }

    boolean overlapsRange(long minTime, long maxTime) {
        int index = findLastStartedPeriod(maxTime);
        return index >= 0 && minTime < ends[index];
    }

    String getLabel(int index) {
        return labels.get(index);
    }

    private int findLastStartedPeriod(long time) {
        int index = Arrays.binarySearch(starts, time);
        return index >= 0 ? index : -index - 2;
    }

    private static List<Period> listPeriods(Query query, long cutTimeMicros, List<Holiday> holidays) {
        long now = query.usesLiterals() ? query.clientTimeMicros() : cutTimeMicros;
        long windowEnd = query.usesLiterals() ? now : now + MAX_CLOCK_SKEW;
        List<Period> periods = new ArrayList<>();
        switch (query.panel().timeScope()) {
            case TimeScope.AllTime() -> periods.add(new Period(Long.MIN_VALUE, Long.MAX_VALUE, ""));
            case TimeScope.Range(long start, long end) -> periods.add(new Period(start, end, ""));
            case TimeScope.Window(int minutes) -> periods.add(new Period(now - minutes * Micros.MINUTE, windowEnd, ""));
            case TimeScope.Series(int minutes, int stepSeconds) -> {
                long step = stepSeconds * Micros.SECOND;
                long windowStart = now - minutes * Micros.MINUTE;
                for (long start = windowStart / step * step; start < windowEnd; start += step) {
                    periods.add(new Period(
                            Math.max(start, windowStart),
                            Math.min(start + step, windowEnd),
                            Micros.toInstant(start).toString()));
                }
            }
            case TimeScope.HolidayHours _ -> {
                for (Holiday holiday : holidays) {
                    long start = holiday.getHourStart(query.getHolidayHour(now));
                    periods.add(new Period(
                            start, start + Micros.HOUR, holiday.date().toString()));
                }
                periods.add(new Period(
                        now - TimeScope.HolidayHours.LIVE_MINUTES * Micros.MINUTE,
                        windowEnd,
                        TimeScope.HolidayHours.LIVE_PERIOD));
            }
        }
        return periods;
    }
}
