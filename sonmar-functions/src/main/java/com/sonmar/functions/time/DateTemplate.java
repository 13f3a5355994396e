package com.sonmar.functions.time;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.numeric.Numerics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A template of {@code to_char}, {@code to_timestamp} and {@code to_date}. A pattern that is not implemented is refused. */
public final class DateTemplate {
    private static final String NUMBER_PATTERNS =
            "HH24|HH12|HH|MI|MM|MS|US|FF[1-6]|SSSSS?|SS|YYYY|YYY|YY|Y|IYYY|IDDD|IYY|IY|IW|ID|I|DDD|DD|D|WW|W|Q|CC|J"
                    + "|TZH|TZM";
    private static final String TEXT_PATTERNS =
            "MONTH|MON|DAY|DY|[AP]M|[AP]\\.M\\.|AD|BC|A\\.D\\.|B\\.C\\.|TZ(?![HM])|OF|RM|FX|Y,YYY";
    private static final Pattern TOKEN = Pattern.compile(
            "(?<fill>FM|fm)?(?:TM|tm)?(?:(?<text>Month|Mon|Day|Dy|" + TEXT_PATTERNS + "|"
                    + TEXT_PATTERNS.toLowerCase(Locale.ROOT) + ")|(?<number>" + NUMBER_PATTERNS + "|"
                    + NUMBER_PATTERNS.toLowerCase(Locale.ROOT)
                    + ")(?<ordinal>TH|th)?)|\"(?<quoted>(?:[^\"\\\\]++|\\\\.)*+)\"?|\\\\(?<quote>\")|(?:FM|fm|TM|tm)(?<prefixed>[^\"\\\\]?)|.",
            Pattern.DOTALL);
    private static final Pattern DIGITS = Pattern.compile("\\d{1,7}");
    private static final Pattern LETTERS = Pattern.compile("[A-Za-z]+");

    private final String template;
    private final List<Token> tokens = new ArrayList<>();

    /**
     * A literal or a pattern.
     *
     * @param key the pattern in upper case, or empty for a literal
     * @param ordinal the suffix TH or th, or empty
     */
    private record Token(String spelling, String key, boolean isNumber, boolean isPadded, String ordinal) {}

    public DateTemplate(String template) {
        this.template = template;
        for (Matcher token = TOKEN.matcher(template); token.find(); ) {
            String pattern = token.group(token.group("text") != null ? "text" : "number");
            if (pattern != null) {
                tokens.add(new Token(
                        pattern,
                        pattern.toUpperCase(Locale.ROOT),
                        token.group("number") != null,
                        token.group("fill") == null && !token.group().matches("(TM|tm)[A-Za-z]+"),
                        Objects.requireNonNullElse(token.group("ordinal"), "")));
            } else {
                String literal = token.group("quoted") != null
                        ? token.group("quoted").replaceAll("\\\\(.)", "$1")
                        : token.group("quote") != null
                                ? "\""
                                : Objects.requireNonNullElse(token.group("prefixed"), token.group());
                tokens.add(new Token(literal, "", false, false, ""));
            }
        }
    }

    public String format(long micros, SqlTimeZone zone) {
        StringBuilder text = new StringBuilder();
        long local = zone.toLocal(micros);
        long day = Dates.getDay(local);
        for (Token token : tokens) {
            int offsetMinutes = zone.getOffsetSeconds(micros) / 60;
            switch (token.key()) {
                case "" -> text.append(token.spelling());
                case "MONTH", "MON" -> appendName(text, token, Dates.MONTH_NAMES.get(Dates.getMonth(day) - 1));
                case "DAY", "DY" -> appendName(text, token, Dates.WEEKDAY_NAMES.get(Dates.getWeekday(day)));
                case "AM", "PM" ->
                    text.append(applyCase(token, Dates.getMicrosOfDay(local) < Dates.MICROS_PER_DAY / 2 ? "AM" : "PM"));
                case "AD", "BC" -> text.append(applyCase(token, Dates.getYear(day) > 0 ? "AD" : "BC"));
                case "OF" -> DateTimeText.appendOffset(text, offsetMinutes * 60);
                case "TZH" ->
                    DateTimeText.appendPadded(
                            text.append(offsetMinutes < 0 ? '-' : '+'), Math.abs(offsetMinutes) / 60, 2);
                case "TZM" -> DateTimeText.appendPadded(text, Math.abs(offsetMinutes) % 60, 2);
                default -> appendNumber(text, token, getNumber(token, day, Dates.getMicrosOfDay(local)));
            }
        }
        return text.toString();
    }

    /** Formats an interval whose fields are not negative. */
    public String format(Interval interval) {
        if (interval.months() < 0 || interval.days() < 0 || interval.micros() < 0) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "to_char() of the negative interval %s is not supported", DateTimeText.format(interval));
        }
        StringBuilder text = new StringBuilder();
        for (Token token : tokens) {
            switch (token.key()) {
                case "" -> text.append(token.spelling());
                case "YYYY" -> appendNumber(text, token, interval.months() / 12);
                case "MM" -> appendNumber(text, token, interval.months() % 12);
                case "DD" -> appendNumber(text, token, interval.days());
                case "AM", "PM" ->
                    text.append(applyCase(token, interval.getMicrosOfDay() < Dates.MICROS_PER_DAY / 2 ? "AM" : "PM"));
                case "HH24", "HH12", "HH", "MI", "SS", "SSSS", "MS", "US" ->
                    appendNumber(text, token, getNumber(token, 0, interval.micros()));
                default -> throw createUnsupportedError(token);
            }
        }
        return text.toString();
    }

    /** Returns the date or timestamptz that {@code text} spells. */
    public long parse(TypeKind kind, String text, SqlTimeZone zone) {
        Map<String, Long> fields = new HashMap<>();
        int index = 0;
        for (int i = 0; i < tokens.size(); i++) {
            Token token = tokens.get(i);
            if (token.key().isEmpty()) {
                boolean isSeparator = token.spelling().chars().noneMatch(Character::isLetterOrDigit);
                if (index < text.length() && !(isSeparator && Character.isLetterOrDigit(text.charAt(index)))) {
                    index += token.spelling().length();
                }
                continue;
            }
            while (index < text.length() && text.charAt(index) == ' ') {
                index++;
            }
            if (token.key().equals("TZH") && index < text.length()) {
                index += "+-".indexOf(text.charAt(index)) < 0 ? 0 : 1;
                fields.put("SIGN", text.startsWith("-", index - 1) ? -1L : 1L);
            }
            if (index < text.length()) {
                index = readField(
                        token, i + 1 < tokens.size() && tokens.get(i + 1).isNumber(), text, index, fields);
            }
        }
        long year = fields.getOrDefault("YYYY", 0L);
        int month = fields.getOrDefault("MM", 1L).intValue();
        int dayOfMonth = fields.getOrDefault("DD", 1L).intValue();
        long hour = fields.getOrDefault("HH", 0L);
        if (fields.containsKey("PM") && fields.containsKey("HH")) {
            checkSyntax(hour >= 1 && hour <= 12, text, "HH12");
            hour = hour % 12 + 12 * fields.getOrDefault("PM", 0L);
        }
        long minute = fields.getOrDefault("MI", 0L);
        long second = fields.getOrDefault("SS", 0L);
        if (!Dates.isValidDate(year, month, dayOfMonth) || hour > 23 || minute > 59 || second > 59) {
            throw SqlState.DATETIME_FIELD_OVERFLOW.toException("date/time field value out of range: \"%s\"", text);
        }
        long day = Dates.checkDate(Dates.toDay(year, month, dayOfMonth));
        if (kind == TypeKind.DATE) {
            return day;
        }
        long local = Dates.toTimestamp(
                day, (hour * 3600 + minute * 60 + second) * Dates.MICROS_PER_SECOND + fields.getOrDefault("US", 0L));
        long offsetMinutes = fields.getOrDefault("TZH", 0L) * 60 + fields.getOrDefault("TZM", 0L);
        checkSyntax(offsetMinutes < 16 * 60, text, "TZH");
        return fields.get("SIGN") instanceof Long sign
                ? local - sign * offsetMinutes * Dates.MICROS_PER_MINUTE
                : zone.toUtc(local);
    }

    /** Stores the field at {@code start} in {@code fields}, and returns its end. */
    private int readField(Token token, boolean isFixedWidth, String text, int start, Map<String, Long> fields) {
        int maxLength = switch (token.key()) {
            case "MONTH", "DAY" -> text.length();
            case "MON", "DY" -> 3;
            default -> isFixedWidth || !token.isNumber() ? getWidth(token) : text.length();
        };
        Matcher matcher = (token.isNumber() ? DIGITS : LETTERS)
                .matcher(text)
                .region(start, Math.min(start + maxLength, text.length()));
        checkSyntax(matcher.lookingAt(), text, token.spelling());
        String word = matcher.group().toLowerCase(Locale.ROOT);
        long number = token.isNumber()
                ? Long.parseLong(word)
                : switch (token.key()) {
                    case "MONTH", "MON" -> DateTimeParser.findName(Dates.MONTH_NAMES, word);
                    case "DAY", "DY" -> DateTimeParser.findName(Dates.WEEKDAY_NAMES, word);
                    case "AM", "PM" -> List.of("am", "pm").indexOf(word);
                    default -> throw createUnsupportedError(token);
                };
        checkSyntax(number >= 0, text, token.spelling());
        switch (token.key()) {
            case "YYYY", "MM", "DD", "MI", "SS", "TZH", "TZM", "DAY", "DY" -> fields.put(token.key(), number);
            case "YY" -> fields.put("YYYY", word.length() > 2 ? number : number + (number < 70 ? 2000 : 1900));
            case "MONTH", "MON" -> fields.put("MM", number + 1);
            case "AM", "PM" -> fields.put("PM", number);
            case "HH24" -> fields.put("HH", number);
            case "HH", "HH12" -> {
                fields.put("HH", number);
                fields.putIfAbsent("PM", 0L);
            }
            case "MS", "US" -> {
                checkSyntax(word.length() <= getWidth(token), text, token.spelling());
                fields.put("US", number * Numerics.getPowerOfTen(6 - word.length()));
            }
            default -> throw createUnsupportedError(token);
        }
        return matcher.end() + token.ordinal().length();
    }

    private long getNumber(Token token, long day, long micros) {
        long year = token.key().startsWith("I") ? Dates.getIsoYear(day) : Dates.getYear(day);
        long yearOfEra = year > 0 ? year : 1 - year;
        return switch (token.key()) {
            case "HH24" -> micros / Dates.MICROS_PER_HOUR;
            case "HH12", "HH" -> (micros / Dates.MICROS_PER_HOUR + 11) % 12 + 1;
            case "MI" -> micros / Dates.MICROS_PER_MINUTE % 60;
            case "SS" -> micros / Dates.MICROS_PER_SECOND % 60;
            case "SSSS", "SSSSS" -> micros / Dates.MICROS_PER_SECOND;
            case "MS", "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" ->
                micros % Dates.MICROS_PER_SECOND / Numerics.getPowerOfTen(6 - getWidth(token));
            case "YYYY", "IYYY" -> yearOfEra;
            case "YYY", "YY", "Y", "IYY", "IY", "I" -> yearOfEra % Numerics.getPowerOfTen(getWidth(token));
            case "Q" -> (Dates.getMonth(day) + 2) / 3;
            case "MM" -> Dates.getMonth(day);
            case "WW" -> (Dates.getDayOfYear(day) + 6) / 7;
            case "W" -> (Dates.getDayOfMonth(day) + 6) / 7;
            case "IW" -> Dates.getIsoWeek(day);
            case "DDD" -> Dates.getDayOfYear(day);
            case "DD" -> Dates.getDayOfMonth(day);
            case "D" -> Dates.getWeekday(day) + 1;
            case "ID" -> day - Dates.getFirstDayOfWeek(day) + 1;
            case "J" -> day - Dates.MIN_DAY;
            default -> throw createUnsupportedError(token);
        };
    }

    private static int getWidth(Token token) {
        return switch (token.key()) {
            case "HH24", "HH12", "TZH", "TZM" -> 2;
            case "ID", "SSSS", "SSSSS" -> 1;
            case "MS" -> 3;
            case "US" -> 6;
            default ->
                token.key().startsWith("FF")
                        ? token.key().charAt(2) - '0'
                        : token.key().length();
        };
    }

    private static void appendNumber(StringBuilder text, Token token, long number) {
        boolean isFraction = token.key().equals("MS")
                || token.key().equals("US")
                || token.key().startsWith("FF");
        DateTimeText.appendPadded(text, number, token.isPadded() || isFraction ? getWidth(token) : 1);
        if (!token.ordinal().isEmpty()) {
            String suffix = number / 10 % 10 == 1 || number % 10 > 3
                    ? "th"
                    : List.of("th", "st", "nd", "rd").get((int) (number % 10));
            text.append(token.ordinal().equals("TH") ? suffix.toUpperCase(Locale.ROOT) : suffix);
        }
    }

    private static void appendName(StringBuilder text, Token token, String name) {
        boolean isFullName = token.key().equals("MONTH") || token.key().equals("DAY");
        text.append(applyCase(token, isFullName ? name : name.substring(0, 3)));
        text.repeat(' ', isFullName && token.isPadded() ? "September".length() - name.length() : 0);
    }

    private static String applyCase(Token token, String name) {
        if (token.spelling().equals(token.key())) {
            return name.toUpperCase(Locale.ROOT);
        }
        return Character.isLowerCase(token.spelling().charAt(0)) ? name.toLowerCase(Locale.ROOT) : name;
    }

    private static void checkSyntax(boolean condition, String text, String pattern) {
        if (!condition) {
            throw SqlState.INVALID_DATETIME_FORMAT.toException("invalid value for \"%s\" in \"%s\"", pattern, text);
        }
    }

    private SonmarException createUnsupportedError(Token token) {
        return SqlState.FEATURE_NOT_SUPPORTED.toException(
                "pattern \"%s\" in template \"%s\" is not supported", token.spelling(), template);
    }
}
