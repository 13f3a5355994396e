package com.sonmar.functions.time;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Parses one date, time or timestamp in the spellings that PostgreSQL accepts. It refuses a date whose meaning depends
 * on the field order, such as 01/02/2024, or on a guessed century.
 */
public final class DateTimeParser {
    private static final int MAX_LENGTH = 256;
    private static final Pattern TOKEN = Pattern.compile("""
            [\\s,]*+(?:\
            t?(?<hour>\\d{1,2}):(?<minute>\\d{1,2})(?::(?<second>\\d{1,2})(?<fraction>\\.\\d*+)?)?(?![\\d:.])\
            |(?<first>\\d{1,7}|[a-z]{3,9})(?<separator>[-/.])(?<middle>\\d{1,2}|[a-z]{3,9})\\k<separator>(?<last>\\d{1,7})(?!\\d)\
            |t?(?<number>\\d{1,8}+)(?<numberFraction>\\.\\d++)?(?!\\d)\
            |(?<offset>[+-])\\s*+(?<offsetDigits>\\d{1,4}+)(?::(?<offsetMinute>\\d{1,2}))?(?::(?<offsetSecond>\\d{1,2}))?(?!\\d)\
            |(?<word>[a-z][a-z0-9/_+:-]*+)\
            )[\\s,]*+""");
    private static final Map<String, Integer> RELATIVE_DAYS = Map.of("yesterday", -1, "today", 0, "tomorrow", 1);

    private final TypeKind kind;
    private final String text;
    private final SqlTimeZone sessionZone;
    private final OptionalLong nowMicros;
    /** The numbers of the date, in input order. */
    private final List<String> dateNumbers = new ArrayList<>();

    private int namedMonth;
    private @Nullable Long relativeDay;
    private @Nullable Long timeMicros;
    private @Nullable SqlTimeZone explicitZone;
    private @Nullable String meridiem;
    private @Nullable String era;

    private DateTimeParser(TypeKind kind, String text, SqlTimeZone sessionZone, OptionalLong nowMicros) {
        this.kind = kind;
        this.text = text;
        this.sessionZone = sessionZone;
        this.nowMicros = nowMicros;
    }

    /** Returns the value of {@code kind}. Without {@code nowMicros}, words such as "now" and "today" are refused. */
    public static long parse(TypeKind kind, String text, SqlTimeZone zone, OptionalLong nowMicros) {
        return new DateTimeParser(kind, text, zone, nowMicros).parseText();
    }

    /** Returns the zone that {@code text} names, or null. It throws if that is no valid value of {@code kind}. */
    public static @Nullable SqlTimeZone findZone(TypeKind kind, String text) {
        DateTimeParser parser = new DateTimeParser(kind, text, SqlTimeZone.UTC, OptionalLong.empty());
        parser.parseText();
        return parser.explicitZone;
    }

    /** Returns the index of the element of {@code names} that {@code word} spells or abbreviates, or -1. */
    static int findName(List<String> names, String word) {
        boolean isAbbreviation = word.length() == 3
                || Set.of("sept", "tues", "weds", "thur", "thurs").contains(word);
        for (int i = 0; i < names.size(); i++) {
            if (names.get(i).equalsIgnoreCase(word)
                    || (isAbbreviation && names.get(i).regionMatches(true, 0, word, 0, 3))) {
                return i;
            }
        }
        return -1;
    }

    private long parseText() {
        checkSyntax(text.length() <= MAX_LENGTH);
        String input = text.strip().toLowerCase(Locale.ROOT);
        switch (input) {
            case "infinity", "+infinity", "-infinity" ->
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "%s value \"%s\" is not supported: it is not finite", kind.getSqlName(), text);
            case "epoch" -> {
                checkSyntax(kind != TypeKind.TIME);
                return 0;
            }
            case "now" -> {
                long local = sessionZone.toLocal(getNow());
                return kind == TypeKind.TIMESTAMPTZ
                        ? getNow()
                        : convert(Dates.getDay(local), Dates.getMicrosOfDay(local));
            }
            default -> readTokens(input);
        }
        checkSyntax(timeMicros != null || (kind != TypeKind.TIME && meridiem == null));
        long time = timeMicros == null ? 0 : timeMicros;
        if (meridiem != null) {
            checkRange(time < 13 * Dates.MICROS_PER_HOUR);
            time = time % (12 * Dates.MICROS_PER_HOUR) + (meridiem.equals("pm") ? 12 * Dates.MICROS_PER_HOUR : 0);
        }
        return convert(kind == TypeKind.TIME && dateNumbers.isEmpty() ? 0 : resolveDay(), time);
    }

    private long convert(long day, long time) {
        return switch (kind) {
            case DATE -> Dates.checkDate(day);
            case TIME -> time;
            case TIMESTAMP -> Dates.toTimestamp(day, time);
            default ->
                Dates.addMicros(
                        (explicitZone == null ? sessionZone : explicitZone).toUtc(Dates.toTimestamp(day, time)), 0);
        };
    }

    private void readTokens(String input) {
        Matcher token = TOKEN.matcher(input);
        for (int index = 0; index < input.length(); index = token.end()) {
            checkSyntax(token.region(index, input.length()).lookingAt());
            if (token.group("hour") != null) {
                setTime(token.group("hour"), token.group("minute"), token.group("second"), token.group("fraction"));
            } else if (token.group("first") != null
                    && Stream.of("first", "middle").map(token::group).allMatch(DateTimeParser::isDateField)) {
                Stream.of("first", "middle", "last").map(token::group).forEach(this::addDateField);
            } else if (token.group("number") != null) {
                readNumber(token.group("number"), token.group("numberFraction"));
            } else if (token.group("offset") != null) {
                readOffset(token);
            } else {
                readWord(token.group().replaceAll("[\\s,]", ""));
            }
        }
    }

    private static boolean isDateField(String field) {
        return Character.isDigit(field.charAt(0)) || findName(Dates.MONTH_NAMES, field) >= 0;
    }

    private void addDateField(String field) {
        if (Character.isDigit(field.charAt(0))) {
            dateNumbers.add(field);
        } else {
            checkSyntax(namedMonth == 0);
            namedMonth = findName(Dates.MONTH_NAMES, field) + 1;
        }
    }

    private void readNumber(String digits, @Nullable String fraction) {
        boolean isTimeExpected =
                dateNumbers.size() == (namedMonth == 0 ? 3 : 2) || (kind == TypeKind.TIME && dateNumbers.isEmpty());
        if (isTimeExpected && (digits.length() == 6 || (digits.length() == 4 && fraction == null))) {
            setTime(
                    digits.substring(0, 2),
                    digits.substring(2, 4),
                    digits.length() == 6 ? digits.substring(4) : null,
                    fraction);
            return;
        }
        checkSyntax(fraction == null);
        if (digits.length() == 8) {
            dateNumbers.addAll(List.of(digits.substring(0, 4), digits.substring(4, 6), digits.substring(6)));
        } else {
            dateNumbers.add(digits);
        }
    }

    private void setTime(
            String hourDigits, String minuteDigits, @Nullable String secondDigits, @Nullable String fraction) {
        checkSyntax(timeMicros == null);
        int minute = Integer.parseInt(minuteDigits);
        int second = parseOrZero(secondDigits);
        long micros = (Integer.parseInt(hourDigits) * 3600 + minute * 60 + second) * Dates.MICROS_PER_SECOND
                + (fraction == null
                        ? 0
                        : (long) Math.rint(Double.parseDouble(fraction + "0") * Dates.MICROS_PER_SECOND));
        checkRange(minute < 60 && second <= 60 && micros <= Dates.MICROS_PER_DAY);
        timeMicros = micros;
    }

    private void readOffset(Matcher token) {
        checkSyntax(explicitZone == null && (timeMicros != null || dateNumbers.size() >= 2));
        String digits = token.group("offsetDigits");
        boolean isCompact = digits.length() > 2 && token.group("offsetMinute") == null;
        int hours = Integer.parseInt(digits) / (isCompact ? 100 : 1);
        int minutes = isCompact ? Integer.parseInt(digits) % 100 : parseOrZero(token.group("offsetMinute"));
        int seconds = parseOrZero(token.group("offsetSecond"));
        if (hours > 15 || minutes > 59 || seconds > 59) {
            throw SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE.toException(
                    "time zone displacement out of range: \"%s\"", text);
        }
        explicitZone = SqlTimeZone.ofFixedOffset(
                digits,
                (hours * 3600 + minutes * 60 + seconds) * (token.group("offset").equals("-") ? -1 : 1));
    }

    private void readWord(String word) {
        if (word.equals("am") || word.equals("pm")) {
            checkSyntax(meridiem == null);
            meridiem = word;
        } else if (word.equals("ad") || word.equals("bc")) {
            checkSyntax(era == null);
            era = word;
        } else if (RELATIVE_DAYS.containsKey(word)) {
            checkSyntax(relativeDay == null);
            relativeDay = Dates.getDay(sessionZone.toLocal(getNow())) + RELATIVE_DAYS.get(word);
        } else if (findName(Dates.MONTH_NAMES, word) >= 0) {
            addDateField(word);
        } else if (!word.equals("at") && !word.equals("on") && findName(Dates.WEEKDAY_NAMES, word) < 0) {
            checkSyntax(explicitZone == null);
            explicitZone = word.contains("/") ? SqlTimeZone.ofExpression(word) : SqlTimeZone.findInExpression(word);
            checkSyntax(explicitZone != null);
        }
    }

    private long resolveDay() {
        if (relativeDay != null) {
            checkSyntax(dateNumbers.isEmpty() && namedMonth == 0 && era == null);
            return relativeDay;
        }
        checkSyntax(dateNumbers.size() == (namedMonth == 0 ? 3 : 2));
        boolean isYearFirst = dateNumbers.getFirst().length() > 2;
        String yearDigits = isYearFirst ? dateNumbers.removeFirst() : dateNumbers.removeLast();
        int month = namedMonth == 0 ? Integer.parseInt(dateNumbers.getFirst()) : namedMonth;
        int dayOfMonth = Integer.parseInt(dateNumbers.getLast());
        if (yearDigits.length() <= 2
                || (!isYearFirst && namedMonth == 0 && month <= 12 && dayOfMonth <= 12 && month != dayOfMonth)) {
            throw SqlState.INVALID_DATETIME_FORMAT.toException(
                    "date \"%s\" is ambiguous: write it as YYYY-MM-DD", text);
        }
        int yearOfEra = Integer.parseInt(yearDigits);
        int year = "bc".equals(era) ? 1 - yearOfEra : yearOfEra;
        checkRange(yearOfEra > 0 && Dates.isValidDate(year, month, dayOfMonth));
        return Dates.toDay(year, month, dayOfMonth);
    }

    private long getNow() {
        return nowMicros.orElseThrow(() -> SqlState.FEATURE_NOT_SUPPORTED.toException(
                "relative %s value \"%s\" is supported only in SQL expressions", kind.getSqlName(), text));
    }

    private static int parseOrZero(@Nullable String digits) {
        return digits == null ? 0 : Integer.parseInt(digits);
    }

    private void checkSyntax(boolean condition) {
        if (!condition) {
            throw SqlState.INVALID_DATETIME_FORMAT.toException(
                    "invalid input syntax for type %s: \"%s\"",
                    kind.getSqlName().replace(" without time zone", ""), text);
        }
    }

    private void checkRange(boolean condition) {
        if (!condition) {
            throw SqlState.DATETIME_FIELD_OVERFLOW.toException("date/time field value out of range: \"%s\"", text);
        }
    }
}
