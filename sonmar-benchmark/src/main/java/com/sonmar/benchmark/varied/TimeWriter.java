package com.sonmar.benchmark.varied;

import com.sonmar.benchmark.data.Micros;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;

/** Draws the spellings of conditions and groupings on a time {@code column}, for a panel sent at {@code timeMicros}. */
record TimeWriter(Author author, Choices shape, String column, long timeMicros) {
    private enum CalendarUnit {
        HOUR,
        DAY,
        WEEK,
        MONTH,
        YEAR;

        ZonedDateTime truncateTime(ZonedDateTime time) {
            ZonedDateTime day = time.truncatedTo(ChronoUnit.DAYS);
            return switch (this) {
                case HOUR -> time.truncatedTo(ChronoUnit.HOURS);
                case DAY -> day;
                case WEEK -> day.with(DayOfWeek.MONDAY);
                case MONTH -> day.withDayOfMonth(1);
                case YEAR -> day.withDayOfYear(1);
            };
        }
    }

    /** Selects the most recent {@code length} of time. */
    String writeWindow(Duration length) {
        if (author.usesLiterals()) {
            Instant end = Micros.toInstant(timeMicros);
            Instant start = end.minus(length);
            return switch (shape.drawInteger(1, 10)) {
                case 1, 2, 3 -> column + " BETWEEN '" + start + "' AND '" + end + "'";
                case 4, 5 -> column + " >= " + author.writeTimestamp(start);
                case 6 -> writeEpoch(column) + " BETWEEN " + start.getEpochSecond() + " AND " + end.getEpochSecond();
                default -> writeRange(length, Duration.ZERO);
            };
        }
        String now = author.nowFunction();
        String interval = writeInterval(length);
        return switch (shape.drawInteger(1, 14)) {
            case 1, 2 -> column + " BETWEEN " + now + " - " + interval + " AND " + now;
            case 3 -> now + " - " + column + " < " + interval;
            case 4 -> column + " + " + interval + " > " + now;
            case 5 -> writeEpoch(column) + " > " + writeEpoch(now) + " - " + length.toSeconds();
            case 6 -> column + " >= date_trunc('minute', " + now + ") - " + interval;
            case 7 -> author.writeLocalTime(column) + " >= " + author.writeLocalTime(now) + " - " + interval;
            case 8 -> now + " - " + length.toSeconds() + " * interval '1 second' <= " + column;
            case 9, 10, 11 -> column + " > " + now + " - " + interval;
            default -> column + " >= " + now + " - " + interval;
        };
    }

    /** Selects the {@code length} of time that ended {@code offset} ago. */
    String writeRange(Duration length, Duration offset) {
        return column + " >= " + writeTimeBefore(offset.plus(length)) + " AND " + column + " < "
                + writeTimeBefore(offset);
    }

    /** Selects the current hour, day, week, month or year in the author's time zone. */
    String writeCalendarWindow() {
        CalendarUnit unit =
                shape.drawBoolean(50) ? CalendarUnit.DAY : shape.drawElement(List.of(CalendarUnit.values()));
        String truncation = "date_trunc('" + unit.name().toLowerCase(Locale.ROOT) + "', ";
        String localTime = author.writeLocalTime(column);
        int spelling = shape.drawInteger(1, unit == CalendarUnit.DAY ? 5 : 3);
        if (author.usesLiterals()) {
            ZonedDateTime start = unit.truncateTime(Micros.toInstant(timeMicros).atZone(author.timeZone()));
            String lowerBound = column + " >= " + author.writeTimestamp(start.toInstant());
            return switch (spelling) {
                case 1 -> lowerBound;
                case 4 -> localTime + "::date = date '" + start.toLocalDate() + "'";
                default -> lowerBound + " AND " + column + " < " + author.writeNow(timeMicros);
            };
        }
        String localNow = author.writeLocalTime(author.nowFunction());
        return switch (spelling) {
            case 1 -> column + " >= " + truncation + author.nowFunction() + ", " + author.writeZone() + ")";
            case 2 -> column + " >= " + truncation + localNow + ") AT TIME ZONE " + author.writeZone();
            case 3 -> truncation + localTime + ") = " + truncation + localNow + ")";
            case 4 -> localTime + "::date = " + localNow + "::date";
            default -> shape.drawText(column + " >= CURRENT_DATE", "CAST(" + column + " AS date) = CURRENT_DATE");
        };
    }

    /** Selects the local day of the time {@code offset} ago, up to that time. */
    String writeDayUntil(Duration offset) {
        String end = writeTimeBefore(offset);
        return column + " >= date_trunc('day', " + end + ", " + author.writeZone() + ") AND " + column + " < " + end;
    }

    /** Returns a grouping key that divides a window of {@code length} into at most a few hundred steps. */
    String writeStep(Duration length) {
        if (length.toDays() > 7) {
            String truncation =
                    "date_trunc('" + (length.toDays() > 90 ? shape.drawText("week", "month") : "day") + "', ";
            return shape.drawText(
                    truncation + author.writeLocalTime(column) + ")",
                    truncation + column + ", " + author.writeZone() + ")");
        }
        boolean isLong = length.toHours() > 1;
        long seconds = isLong ? 3600 : length.toMinutes() > 10 ? 300 : shape.drawElement(List.of(10, 15, 30));
        return switch (shape.drawInteger(1, 5)) {
            case 1 -> "floor(" + writeEpoch(column) + " / " + seconds + ") * " + seconds;
            case 2 ->
                "date_bin(" + writeInterval(Duration.ofSeconds(seconds)) + ", " + column
                        + ", timestamptz '2001-01-01 00:00:00+00')";
            case 3 -> "date_trunc('" + (isLong ? "hour" : "minute") + "', " + author.writeLocalTime(column) + ")";
            default -> "date_trunc('" + (isLong ? "hour" : "minute") + "', " + column + ")";
        };
    }

    private String writeTimeBefore(Duration offset) {
        if (author.usesLiterals()) {
            return author.writeTimestamp(Micros.toInstant(timeMicros).minus(offset));
        }
        return author.nowFunction() + (offset.isZero() ? "" : " - " + writeInterval(offset));
    }

    private static String writeEpoch(String timestamp) {
        return "extract(epoch FROM " + timestamp + ")";
    }

    /** Writes {@code length} in the largest unit that divides it. */
    private static String writeInterval(Duration length) {
        for (ChronoUnit unit : List.of(ChronoUnit.DAYS, ChronoUnit.HOURS, ChronoUnit.MINUTES)) {
            if (length.equals(length.truncatedTo(unit))) {
                return "interval '" + length.dividedBy(unit.getDuration()) + " "
                        + unit.name().toLowerCase(Locale.ROOT) + "'";
            }
        }
        return "interval '" + length.toSeconds() + " seconds'";
    }
}
