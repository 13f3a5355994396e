package com.sonmar.benchmark.data;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.TemporalAdjusters;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A day of the retailer's calendar, in {@link #TIME_ZONE}. */
public record Holiday(LocalDate date, String name) {
    public static final ZoneId TIME_ZONE = ZoneId.of("America/New_York");
    public static final int FIRST_YEAR = 2019;

    /** Returns the holidays since 2019 that ended at least a day before {@code timeMicros}, in date order. */
    public static List<Holiday> listBefore(long timeMicros) {
        LocalDate end =
                LocalDate.ofInstant(Micros.toInstant(timeMicros), TIME_ZONE).minusDays(1);
        return IntStream.rangeClosed(FIRST_YEAR, end.getYear())
                .boxed()
                .flatMap(Holiday::listYear)
                .filter(holiday -> holiday.date.isBefore(end))
                .toList();
    }

    public static int getLocalHour(long timeMicros) {
        return Micros.toInstant(timeMicros).atZone(TIME_ZONE).getHour();
    }

    /** Returns the start of a local hour of this day. */
    public long getHourStart(int hour) {
        return Micros.fromInstant(date.atTime(hour, 0).atZone(TIME_ZONE).toInstant());
    }

    private static Stream<Holiday> listYear(int year) {
        LocalDate thanksgiving = findWeekday(year, 11, 4, DayOfWeek.THURSDAY);
        return Stream.of(
                new Holiday(LocalDate.of(year, 1, 1), "New Year"),
                new Holiday(findWeekday(year, 1, 3, DayOfWeek.MONDAY), "Martin Luther King Day"),
                new Holiday(findWeekday(year, 2, 3, DayOfWeek.MONDAY), "Presidents Day"),
                new Holiday(findWeekday(year, 5, -1, DayOfWeek.MONDAY), "Memorial Day"),
                new Holiday(LocalDate.of(year, 7, 4), "Independence Day"),
                new Holiday(findWeekday(year, 9, 1, DayOfWeek.MONDAY), "Labor Day"),
                new Holiday(thanksgiving, "Thanksgiving"),
                new Holiday(thanksgiving.plusDays(1), "Black Friday"),
                new Holiday(LocalDate.of(year, 12, 24), "Christmas Eve"),
                new Holiday(LocalDate.of(year, 12, 25), "Christmas"));
    }

    private static LocalDate findWeekday(int year, int month, int ordinal, DayOfWeek weekday) {
        return LocalDate.of(year, month, 1).with(TemporalAdjusters.dayOfWeekInMonth(ordinal, weekday));
    }
}
