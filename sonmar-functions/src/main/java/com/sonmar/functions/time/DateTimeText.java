package com.sonmar.functions.time;

import com.sonmar.common.type.Interval;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.numeric.Numerics;

/** The output of dates, times and intervals under DateStyle ISO and IntervalStyle postgres. */
public final class DateTimeText {
    private DateTimeText() {}

    /** Returns the text of {@code value}, a date, time, timestamp or timestamptz according to {@code kind}. */
    public static String format(TypeKind kind, long value, SqlTimeZone zone) {
        StringBuilder text = new StringBuilder(36);
        if (kind == TypeKind.TIME) {
            appendTime(text, value);
            return text.toString();
        }
        long local = kind == TypeKind.TIMESTAMPTZ ? zone.toLocal(value) : value;
        long day = kind == TypeKind.DATE ? value : Dates.getDay(local);
        long year = Dates.getYear(day);
        appendPadded(text, year > 0 ? year : 1 - year, 4);
        appendPadded(text.append('-'), Dates.getMonth(day), 2);
        appendPadded(text.append('-'), Dates.getDayOfMonth(day), 2);
        if (kind != TypeKind.DATE) {
            appendTime(text.append(' '), Dates.getMicrosOfDay(local));
        }
        if (kind == TypeKind.TIMESTAMPTZ) {
            appendOffset(text, zone.getOffsetSeconds(value));
        }
        return text.append(year > 0 ? "" : " BC").toString();
    }

    public static String format(Interval interval) {
        StringBuilder text = new StringBuilder();
        int[] amounts = {interval.months() / 12, interval.months() % 12, interval.days()};
        String[] units = {" year", " mon", " day"};
        boolean followsNegative = false;
        for (int i = 0; i < amounts.length; i++) {
            if (amounts[i] != 0) {
                text.append(text.isEmpty() ? "" : " ").append(followsNegative && amounts[i] > 0 ? "+" : "");
                text.append(amounts[i]).append(units[i]).append(amounts[i] == 1 ? "" : "s");
                followsNegative = amounts[i] < 0;
            }
        }
        if (text.isEmpty() || interval.micros() != 0) {
            text.append(text.isEmpty() ? "" : " ").append(interval.micros() < 0 ? "-" : followsNegative ? "+" : "");
            appendTime(text, interval.micros());
        }
        return text.toString();
    }

    /** Appends an offset east of UTC, with minutes and seconds only where they are not zero. */
    static void appendOffset(StringBuilder text, int offsetSeconds) {
        int seconds = Math.abs(offsetSeconds);
        appendPadded(text.append(offsetSeconds < 0 ? '-' : '+'), seconds / 3600, 2);
        if (seconds % 3600 != 0) {
            appendPadded(text.append(':'), seconds / 60 % 60, 2);
        }
        if (seconds % 60 != 0) {
            appendPadded(text.append(':'), seconds % 60, 2);
        }
    }

    /** Appends {@code value} with leading zeros up to {@code digitCount} digits. */
    static void appendPadded(StringBuilder text, long value, int digitCount) {
        text.append(value < 0 ? "-" : "");
        for (int exponent = digitCount - 1;
                exponent > 0 && Math.abs(value) < Numerics.getPowerOfTen(exponent);
                exponent--) {
            text.append('0');
        }
        text.append(Math.abs(value));
    }

    /** Appends the magnitude of {@code micros}. */
    private static void appendTime(StringBuilder text, long micros) {
        long seconds = Math.abs(micros / Dates.MICROS_PER_SECOND);
        appendPadded(text, seconds / 3600, 2);
        appendPadded(text.append(':'), seconds / 60 % 60, 2);
        appendPadded(text.append(':'), seconds % 60, 2);
        long fraction = Math.abs(micros % Dates.MICROS_PER_SECOND);
        if (fraction != 0) {
            int digitCount = 6;
            for (; fraction % 10 == 0; digitCount--) {
                fraction /= 10;
            }
            appendPadded(text.append('.'), fraction, digitCount);
        }
    }
}
