package com.sonmar.functions.time;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.Interval;
import java.util.function.DoubleUnaryOperator;

/** PostgreSQL's arithmetic on intervals, and its differences of timestamps. */
public final class Intervals {
    private Intervals() {}

    /** Returns {@code left + sign * right}. */
    public static Interval add(Interval left, Interval right, int sign) {
        try {
            return create(
                    left.months() + (long) sign * right.months(),
                    left.days() + (long) sign * right.days(),
                    Math.addExact(left.micros(), Math.multiplyExact(right.micros(), sign)));
        } catch (ArithmeticException overflow) {
            throw createRangeError();
        }
    }

    public static Interval negate(Interval interval) {
        return add(new Interval(0, 0, 0), interval, -1);
    }

    /** Multiplies or divides each field with {@code operator}; fractions of months and days cascade downwards. */
    public static Interval scale(Interval interval, DoubleUnaryOperator operator) {
        double months = operator.applyAsDouble(interval.months());
        double days = operator.applyAsDouble(interval.days());
        double extraDays = Math.rint(months % 1 * 30 * 1e6) / 1e6;
        double extraSeconds = Math.rint((days % 1 + extraDays - (long) extraDays) * 86_400 * 1e6) / 1e6;
        long carriedDays = (long) (extraSeconds / 86_400);
        double micros =
                Math.rint(operator.applyAsDouble(interval.micros()) + (extraSeconds - carriedDays * 86_400) * 1e6);
        if (!(Math.abs(micros) < 0x1p63 && Math.abs(days) < 0x1p32)) {
            throw createRangeError();
        }
        return create((long) months, (long) days + (long) extraDays + carriedDays, (long) micros);
    }

    public static Interval create(long months, long days, long micros) {
        if (months != (int) months || days != (int) days) {
            throw createRangeError();
        }
        return new Interval((int) months, (int) days, micros);
    }

    /** Returns the difference in days of 24 hours and a remainder. */
    public static Interval subtractTimestamps(long left, long right) {
        long micros =
                add(new Interval(0, 0, left), new Interval(0, 0, right), -1).micros();
        return create(0, micros / Dates.MICROS_PER_DAY, micros % Dates.MICROS_PER_DAY);
    }

    /** Returns the difference of two timestamps in months, days and time on the calendar of {@code zone}. */
    public static Interval computeAge(long later, long earlier, SqlTimeZone zone) {
        if (later < earlier) {
            return negate(computeAge(earlier, later, zone));
        }
        long laterDay = Dates.getDay(zone.toLocal(later));
        long earlierDay = Dates.getDay(zone.toLocal(earlier));
        long micros = Dates.getMicrosOfDay(zone.toLocal(later)) - Dates.getMicrosOfDay(zone.toLocal(earlier));
        long days = Dates.getDayOfMonth(laterDay) - Dates.getDayOfMonth(earlierDay) + Dates.getDay(micros);
        long months = Dates.getMonthIndex(laterDay) - Dates.getMonthIndex(earlierDay);
        if (days < 0) {
            days += Dates.getMonthLength(Dates.getYear(earlierDay), Dates.getMonth(earlierDay));
            months--;
        }
        return create(months, days, Dates.getMicrosOfDay(micros));
    }

    /** Carries 24 hours into a day, and gives the days and the time one sign. */
    public static Interval justifyHours(Interval interval) {
        long days = interval.days() + interval.micros() / Dates.MICROS_PER_DAY;
        long micros = interval.micros() % Dates.MICROS_PER_DAY;
        long borrowed = Long.signum(days) == -Long.signum(micros) ? Long.signum(days) : 0;
        return create(interval.months(), days - borrowed, micros + borrowed * Dates.MICROS_PER_DAY);
    }

    /** Carries 30 days into a month, and gives the months and the days one sign. */
    public static Interval justifyDays(Interval interval) {
        long days = interval.months() * 30L + interval.days();
        return create(days / 30, days % 30, interval.micros());
    }

    public static Interval justifyInterval(Interval interval) {
        return justifyDays(justifyHours(create(0, interval.months() * 30L + interval.days(), interval.micros())));
    }

    private static SonmarException createRangeError() {
        return SqlState.DATETIME_FIELD_OVERFLOW.toException("interval out of range");
    }
}
