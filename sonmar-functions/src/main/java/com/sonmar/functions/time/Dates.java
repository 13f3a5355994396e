package com.sonmar.functions.time;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.Interval;
import java.time.Year;
import java.util.List;

/**
 * Proleptic Gregorian calendar arithmetic that, unlike {@code java.time}, allocates nothing. A day counts from
 * 1970-01-01, and year 0 is 1 BC.
 */
public final class Dates {
    public static final long MICROS_PER_SECOND = 1_000_000;
    public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
    public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
    public static final long MICROS_PER_DAY = Interval.MICROS_PER_DAY;
    /** The Gregorian calendar, with its weekdays, repeats after 400 years, which have this many days. */
    public static final long DAYS_PER_CYCLE = 146_097;
    /** Julian day 0, the first day of PostgreSQL's date and timestamp types. */
    public static final long MIN_DAY = -2_440_588;

    public static final List<String> MONTH_NAMES = List.of(
            "January",
            "February",
            "March",
            "April",
            "May",
            "June",
            "July",
            "August",
            "September",
            "October",
            "November",
            "December");
    public static final List<String> WEEKDAY_NAMES =
            List.of("Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday");

    public static final long MAX_DATE_DAY = 2_145_042_905;
    /** In the year 294246, so that adding a zone offset to a timestamp cannot overflow. */
    public static final long MAX_TIMESTAMP_DAY = 106_751_900;
    /** The days from 0000-03-01 to 1970-01-01. */
    private static final long EPOCH_OFFSET_DAYS = 719_468;

    /** The default origin of {@code time_bucket}: a Monday, so that weekly buckets start on Mondays. */
    public static final long BUCKET_ORIGIN = toDay(2000, 1, 3) * MICROS_PER_DAY;

    private Dates() {}

    /** Returns the day of a date; {@code dayOfMonth} may lie outside the month. */
    public static long toDay(long year, int month, int dayOfMonth) {
        long marchYear = month <= 2 ? year - 1 : year;
        long yearOfCycle = Math.floorMod(marchYear, 400);
        long dayOfYear = (153 * (month <= 2 ? month + 9 : month - 3) + 2) / 5 + dayOfMonth - 1L;
        long dayOfCycle = yearOfCycle * 365 + yearOfCycle / 4 - yearOfCycle / 100 + dayOfYear;
        return Math.floorDiv(marchYear, 400) * DAYS_PER_CYCLE + dayOfCycle - EPOCH_OFFSET_DAYS;
    }

    public static boolean isValidDate(long year, int month, int dayOfMonth) {
        return month >= 1 && month <= 12 && dayOfMonth >= 1 && dayOfMonth <= getMonthLength(year, month);
    }

    public static long getYear(long day) {
        return Math.floorDiv(getMonthIndex(day), 12);
    }

    public static int getMonth(long day) {
        return Math.floorMod(getMonthIndex(day), 12) + 1;
    }

    public static int getDayOfMonth(long day) {
        return (int) (day - getFirstDayOfMonth(getMonthIndex(day))) + 1;
    }

    public static int getDayOfYear(long day) {
        return (int) (day - toDay(getYear(day), 1, 1)) + 1;
    }

    /** Returns 0 for Sunday to 6 for Saturday. */
    public static int getWeekday(long day) {
        return Math.floorMod(day + 4, 7);
    }

    /** Returns the Monday on or before {@code day}. */
    public static long getFirstDayOfWeek(long day) {
        return day - Math.floorMod(day + 3, 7);
    }

    public static long getIsoYear(long day) {
        return getYear(getFirstDayOfWeek(day) + 3);
    }

    public static int getIsoWeek(long day) {
        return (getDayOfYear(getFirstDayOfWeek(day) + 3) + 6) / 7;
    }

    /** Returns the number of whole months from January of year 0 to {@code day}. */
    public static long getMonthIndex(long day) {
        long shifted = day + EPOCH_OFFSET_DAYS;
        int dayOfCycle = (int) Math.floorMod(shifted, DAYS_PER_CYCLE);
        int yearOfCycle = (dayOfCycle - dayOfCycle / 1460 + dayOfCycle / 36_524 - dayOfCycle / 146_096) / 365;
        int dayOfYear = dayOfCycle - (365 * yearOfCycle + yearOfCycle / 4 - yearOfCycle / 100);
        return (Math.floorDiv(shifted, DAYS_PER_CYCLE) * 400 + yearOfCycle) * 12 + (5 * dayOfYear + 2) / 153 + 2;
    }

    public static long getFirstDayOfMonth(long monthIndex) {
        return toDay(Math.floorDiv(monthIndex, 12), Math.floorMod(monthIndex, 12) + 1, 1);
    }

    public static int getMonthLength(long year, int month) {
        return month == 2 ? (Year.isLeap(year) ? 29 : 28) : 30 + ((month + month / 8) & 1);
    }

    /** Returns the day of a timestamp. */
    public static long getDay(long micros) {
        return Math.floorDiv(micros, MICROS_PER_DAY);
    }

    public static long getMicrosOfDay(long micros) {
        return Math.floorMod(micros, MICROS_PER_DAY);
    }

    public static boolean isTimestampDay(long day) {
        return day >= MIN_DAY && day <= MAX_TIMESTAMP_DAY;
    }

    /** Returns the timestamp that is {@code micros} after the start of {@code day}. */
    public static long toTimestamp(long day, long micros) {
        if (!isTimestampDay(day)) {
            throw createTimestampRangeError();
        }
        return addMicros(day * MICROS_PER_DAY, micros);
    }

    public static long addMicros(long timestamp, long micros) {
        long sum = timestamp + micros;
        if (((timestamp ^ sum) & (micros ^ sum)) < 0
                || sum < MIN_DAY * MICROS_PER_DAY
                || sum >= (MAX_TIMESTAMP_DAY + 1) * MICROS_PER_DAY) {
            throw createTimestampRangeError();
        }
        return sum;
    }

    /** Adds an interval: its months and then its days on the calendar of {@code zone}, and then its microseconds. */
    public static long addInterval(long timestamp, Interval interval, SqlTimeZone zone) {
        long result = timestamp;
        if (interval.months() != 0) {
            long local = zone.toLocal(result);
            long monthIndex = getMonthIndex(getDay(local)) + interval.months();
            long day = Math.min(
                            getFirstDayOfMonth(monthIndex) + getDayOfMonth(getDay(local)),
                            getFirstDayOfMonth(monthIndex + 1))
                    - 1;
            result = zone.toUtc(toTimestamp(day, getMicrosOfDay(local)));
        }
        if (interval.days() != 0) {
            long local = zone.toLocal(result);
            result = zone.toUtc(toTimestamp(getDay(local) + interval.days(), getMicrosOfDay(local)));
        }
        return addMicros(result, interval.micros());
    }

    /** Returns {@code day} if the date type holds it. */
    public static long checkDate(long day) {
        if (day < MIN_DAY || day > MAX_DATE_DAY) {
            throw SqlState.DATETIME_FIELD_OVERFLOW.toException("date out of range");
        }
        return day;
    }

    public static SonmarException createTimestampRangeError() {
        return SqlState.DATETIME_FIELD_OVERFLOW.toException("timestamp out of range");
    }
}
