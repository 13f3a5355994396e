package com.sonmar.benchmark.query;

import com.sonmar.benchmark.data.Holiday;
import com.sonmar.benchmark.data.Micros;

/** A join of the column {@code time} with the current local hour of each holiday {@code h}. See {@link Query} for the rest. */
public record HolidayJoin(String time, boolean usesLiterals, long clientTimeMicros, long hourShiftSeconds) {
    static int computeHour(long nowMicros, long hourShiftSeconds) {
        return Holiday.getLocalHour(nowMicros + hourShiftSeconds * Micros.SECOND);
    }

    public String writeJoin(TimeScope.CalendarJoin join) {
        return switch (join) {
            case TIME_RANGE -> {
                String start = "h.holiday_date + " + writeHour("h.time_zone") + " * interval '1 hour'";
                yield "JOIN holidays h\n  ON " + time + " >= (" + start + ") AT TIME ZONE h.time_zone\n AND " + time
                        + " < (" + start + " + interval '1 hour') AT TIME ZONE h.time_zone";
            }
            case LOCAL_DATE -> {
                String zone = "'" + Holiday.TIME_ZONE + "'";
                String localTime = time + " AT TIME ZONE " + zone;
                yield "JOIN holidays h\n  ON (" + localTime + ")::date = h.holiday_date\n AND extract(hour FROM "
                        + localTime + ") = " + writeHour(zone);
            }
        };
    }

    private String writeHour(String zone) {
        if (usesLiterals) {
            return Integer.toString(computeHour(clientTimeMicros, hourShiftSeconds));
        }
        String now = hourShiftSeconds == 0 ? "now()" : "(now() + interval '" + hourShiftSeconds + " seconds')";
        return "extract(hour FROM " + now + " AT TIME ZONE " + zone + ")::integer";
    }
}
