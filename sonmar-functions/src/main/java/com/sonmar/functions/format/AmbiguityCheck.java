package com.sonmar.functions.format;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.time.DateTimeParser;
import com.sonmar.functions.time.SqlTimeZone;
import java.nio.charset.StandardCharsets;
import java.util.EnumSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the dates, times and intervals in loaded text whose meaning PostgreSQL's input functions would guess or discard. */
public final class AmbiguityCheck {
    /** Any word but a month or a weekday, with an offset that is not 0. A name such as Etc/GMT+1 has one meaning. */
    private static final Pattern PREFIXED_OFFSET = Pattern.compile(
            "(?i)(?<![a-z]|etc/)(?!(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec|mon|tue|wed|thu|fri|sat|sun)[a-z]*+-)[a-z]++[+-][0:]*+[1-9]");

    /** The accepted abbreviations that Java writes for zones in different parts of the world. */
    private static final Set<String> AMBIGUOUS_ABBREVIATIONS = Set.of("AST", "BST", "CDT", "CST", "IST", "PST");

    /** Go's -1h30m is -90 minutes, and PostgreSQL's is -30. Python's "-1 day, 23:00:00" has only PostgreSQL's meaning. */
    private static final Pattern SINGLE_LEADING_SIGN =
            Pattern.compile("(?i)[@\\s]*+-\\s*+[\\d.:]++(?:-\\d++)?+(?!\\s*+days?,)[^-+1-9]*+[1-9][^-+]*+");

    private static final Set<TypeKind> CHECKED_KINDS =
            EnumSet.of(TypeKind.DATE, TypeKind.TIME, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ, TypeKind.INTERVAL);

    private static final Pattern ARRAY_ELEMENT = Pattern.compile("\"[^\"]*+\"|[^{},\"]++");

    private final String requestZoneName;

    public AmbiguityCheck(String requestZoneName) {
        this.requestZoneName = requestZoneName;
    }

    /** Returns why the text cannot be stored as {@code type} with its meaning, or null. It ignores invalid syntax. */
    public @Nullable String findProblem(DataType type, byte[] data, int start, int end) {
        TypeKind kind = Objects.requireNonNullElse(type.elementType(), type).kind();
        if (!CHECKED_KINDS.contains(kind)) {
            return null;
        }
        return type.elementType() == null
                ? findValueProblem(kind, data, start, end)
                : ARRAY_ELEMENT
                        .matcher(Utf8.decode(data, start, end))
                        .results()
                        .map(element -> element.group().replace("\"", "").getBytes(StandardCharsets.UTF_8))
                        .map(element -> findValueProblem(kind, element, 0, element.length))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
    }

    private @Nullable String findValueProblem(TypeKind kind, byte[] data, int start, int end) {
        if (kind == TypeKind.INTERVAL) {
            return SINGLE_LEADING_SIGN.matcher(Utf8.decode(data, start, end)).matches()
                    ? "the leading sign may apply to the first field or to all; give each field a sign, as in -1h -30m"
                    : null;
        }
        if (kind != TypeKind.TIME && startsWithDayOrMonth(data, start, end)) {
            return "the order of day and month is ambiguous; write the date as YYYY-MM-DD";
        }
        if (kind == TypeKind.DATE
                || !(hasWord(data, start, end) || (kind != TypeKind.TIMESTAMPTZ && mayHaveOffset(data, start, end)))) {
            return null;
        }
        String text = Utf8.decode(data, start, end);
        return PREFIXED_OFFSET.matcher(text).find()
                ? "an offset after a zone's name is east of UTC for Java and JavaScript, but west of it for POSIX; write only the offset, as in +01:00"
                : findZoneProblem(kind, text);
    }

    private @Nullable String findZoneProblem(TypeKind kind, String text) {
        try {
            if (!(DateTimeParser.findZone(kind, text) instanceof SqlTimeZone zone)) {
                return null;
            }
            if (AMBIGUOUS_ABBREVIATIONS.contains(zone.getName())) {
                return "the time zone %s is ambiguous; write an offset such as +05:30, or a name such as Asia/Kolkata"
                        .formatted(zone.getName());
            }
            if (kind == TypeKind.TIMESTAMPTZ) {
                return null;
            }
            long localMicros = DateTimeParser.parse(kind, text, zone, OptionalLong.empty());
            long utcMicros = zone.toUtc(localMicros);
            return utcMicros == localMicros
                            || utcMicros == SqlTimeZone.of(requestZoneName).toUtc(localMicros)
                    ? null
                    : "the column has no time zone, so the value would lose its offset; write it in UTC or without a zone, or use a timestamptz column";
        } catch (SonmarException e) {
            return null;
        }
    }

    /** The T and Z of ISO 8601 are no words, unless a sign follows. */
    private static boolean hasWord(byte[] data, int start, int end) {
        for (int index = start; index < end; index++) {
            if (data[index] >= 'A'
                    && ("TZ".indexOf(data[index]) < 0
                            || (index + 1 < end && (data[index + 1] == '+' || data[index + 1] == '-')))) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a digit other than 0 follows a sign that is no hyphen of a leading YYYY-MM-DD. */
    private static boolean mayHaveOffset(byte[] data, int start, int end) {
        boolean hasIsoDate = end - start >= 10 && data[start + 4] == '-' && data[start + 7] == '-';
        boolean hasSign = false;
        for (int index = hasIsoDate ? start + 8 : start; index < end; index++) {
            hasSign |= data[index] == '+' || data[index] == '-';
            if (hasSign && data[index] >= '1' && data[index] <= '9') {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the text starts with one or two digits, a separator and another digit. */
    private static boolean startsWithDayOrMonth(byte[] data, int start, int end) {
        int index = start;
        while (index < end && data[index] == ' ') {
            index++;
        }
        int numberStart = index;
        while (index < end && isDigit(data[index])) {
            index++;
        }
        if (index == numberStart || index - numberStart > 2) {
            return false;
        }
        while (index < end && "/.- ".indexOf(data[index]) >= 0) {
            index++;
        }
        return index < end && isDigit(data[index]);
    }

    private static boolean isDigit(byte character) {
        return character >= '0' && character <= '9';
    }
}
