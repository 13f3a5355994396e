package com.sonmar.functions.time;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.Interval;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses one interval in PostgreSQL's unit syntax, the SQL standard's syntax or ISO 8601 with designators. */
public final class IntervalParser {
    private static final int MAX_LENGTH = 256;
    private static final String NUMBER = "(?:\\d++\\.?+\\d*+|\\.\\d++)";
    private static final Pattern TOKEN = Pattern.compile("[\\s,]*+(?<sign>[+-]?)\\s*+(?:"
            + "(?<hour>\\d++):(?<minute>\\d++)(?::(?<second>" + NUMBER + "))?(?![:.])"
            + "|(?<year>\\d++)-(?<month>\\d++)"
            + "|(?<amount>" + NUMBER + ")\\s*+(?<unit>[a-z]*+)(?<nextTime>(?=[+-]?\\d+:))?)\\s*+");
    private static final Pattern ISO_TOKEN = Pattern.compile("(?<time>t?)(?<amount>-?" + NUMBER + ")(?<unit>[a-z])");
    private static final Map<String, DateField> ISO_UNITS = Map.of(
            "y",
            DateField.YEAR,
            "m",
            DateField.MONTH,
            "w",
            DateField.WEEK,
            "d",
            DateField.DAY,
            "th",
            DateField.HOUR,
            "tm",
            DateField.MINUTE,
            "ts",
            DateField.SECOND);

    private final String text;
    private final Set<DateField> seenUnits = EnumSet.noneOf(DateField.class);
    private long months;
    private long days;
    private long micros;

    private IntervalParser(String text) {
        this.text = text;
    }

    public static Interval parse(String text) {
        try {
            return new IntervalParser(text).parseText();
        } catch (ArithmeticException overflow) {
            throw SqlState.INTERVAL_FIELD_OVERFLOW.toException("interval field value out of range: \"%s\"", text);
        }
    }

    private Interval parseText() {
        checkSyntax(text.length() <= MAX_LENGTH);
        String input = text.strip().toLowerCase(Locale.ROOT);
        // Unlike in PostgreSQL, a sign may precede the designators, as Polars and XML Schema write a negative duration.
        int sign = input.endsWith(" ago") || input.startsWith("-p") ? -1 : 1;
        if (input.startsWith("p") || input.startsWith("-p")) {
            readIsoTokens(input.substring(input.indexOf('p')));
        } else {
            readTokens(input.substring(input.startsWith("@") ? 1 : 0, input.length() - (sign < 0 ? 4 : 0)));
        }
        checkSyntax(!seenUnits.isEmpty());
        return new Interval(
                Math.toIntExact(months * sign), Math.toIntExact(days * sign), Math.multiplyExact(micros, sign));
    }

    private void readIsoTokens(String input) {
        Matcher token = ISO_TOKEN.matcher(input);
        boolean isTimePart = false;
        for (int index = 1; index < input.length(); index = token.end()) {
            checkSyntax(token.region(index, input.length()).lookingAt());
            isTimePart |= !token.group("time").isEmpty();
            add(new BigDecimal(token.group("amount")), ISO_UNITS.get((isTimePart ? "t" : "") + token.group("unit")));
        }
    }

    private void readTokens(String input) {
        Matcher token = TOKEN.matcher(input);
        for (int index = 0; index < input.length(); index = token.end()) {
            checkSyntax(token.region(index, input.length()).lookingAt());
            if (token.group("hour") != null) {
                addPart(token, "hour", DateField.HOUR, Long.MAX_VALUE);
                addPart(token, "minute", DateField.MINUTE, 60);
                addPart(token, "second", DateField.SECOND, 61);
            } else if (token.group("year") != null) {
                addPart(token, "year", DateField.YEAR, Long.MAX_VALUE);
                addPart(token, "month", DateField.MONTH, 12);
            } else if (token.group("unit").isEmpty()) {
                // A number without a unit counts days before a time, and seconds at the end.
                checkSyntax(token.group("nextTime") != null || token.end() == input.length());
                addPart(
                        token,
                        "amount",
                        token.group("nextTime") != null ? DateField.DAY : DateField.SECOND,
                        Long.MAX_VALUE);
            } else {
                addPart(token, "amount", DateField.find(token.group("unit")), Long.MAX_VALUE);
            }
        }
    }

    private void addPart(Matcher token, String group, @Nullable DateField unit, long limit) {
        BigDecimal magnitude = new BigDecimal(Objects.requireNonNullElse(token.group(group), "0"));
        if (magnitude.compareTo(BigDecimal.valueOf(limit)) >= 0) {
            throw new ArithmeticException(group + " is not below " + limit);
        }
        add(token.group("sign").equals("-") ? magnitude.negate() : magnitude, unit);
    }

    private void add(BigDecimal amount, @Nullable DateField unit) {
        checkSyntax(unit != null && seenUnits.add(unit));
        long whole = amount.toBigInteger().longValueExact();
        double fraction = amount.remainder(BigDecimal.ONE).doubleValue();
        switch (requireNonNull(unit)) {
            case MICROSECOND -> addMicros(whole, fraction, 1);
            case MILLISECOND -> addMicros(whole, fraction, 1000);
            case SECOND -> addMicros(whole, fraction, Dates.MICROS_PER_SECOND);
            case MINUTE -> addMicros(whole, fraction, Dates.MICROS_PER_MINUTE);
            case HOUR -> addMicros(whole, fraction, Dates.MICROS_PER_HOUR);
            case DAY -> addDays(whole, fraction);
            case WEEK -> addDays(Math.multiplyExact(whole, 7), fraction * 7);
            case MONTH -> {
                months += Math.toIntExact(whole);
                addDays(0, fraction * 30);
            }
            case YEAR -> addYears(whole, fraction, 1);
            case DECADE -> addYears(whole, fraction, 10);
            case CENTURY -> addYears(whole, fraction, 100);
            case MILLENNIUM -> addYears(whole, fraction, 1000);
            default -> checkSyntax(false);
        }
    }

    private void addYears(long whole, double fraction, int yearsPerUnit) {
        months += 12L * yearsPerUnit * Math.toIntExact(whole) + (long) Math.rint(fraction * yearsPerUnit * 12);
    }

    private void addDays(long whole, double fractionalDays) {
        days += Math.toIntExact(whole) + (long) fractionalDays;
        addMicros(0, fractionalDays % 1, Dates.MICROS_PER_DAY);
    }

    private void addMicros(long whole, double fraction, long microsPerUnit) {
        double scaled = fraction * microsPerUnit;
        long rounded = (long) scaled + (long) Math.rint(scaled % 1);
        micros = Math.addExact(micros, Math.addExact(Math.multiplyExact(whole, microsPerUnit), rounded));
    }

    private void checkSyntax(boolean condition) {
        if (!condition) {
            throw SqlState.INVALID_DATETIME_FORMAT.toException("invalid input syntax for type interval: \"%s\"", text);
        }
    }
}
