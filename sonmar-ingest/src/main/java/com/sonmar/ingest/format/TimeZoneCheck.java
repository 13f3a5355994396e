package com.sonmar.ingest.format;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.time.DateTimeParser;
import com.sonmar.functions.time.SqlTimeZone;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the times in text whose zone PostgreSQL's input functions would guess or discard. */
final class TimeZoneCheck {
    /** Any word but a month or a weekday, with an offset that is not 0. A name such as Etc/GMT+1 has one meaning. */
    private static final Pattern PREFIXED_OFFSET = Pattern.compile(
            "(?i)(?<![a-z]|etc/)(?!(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec|mon|tue|wed|thu|fri|sat|sun)[a-z]*+-)[a-z]++[+-][0:]*+[1-9]");

    /** The accepted abbreviations that Java writes for zones in different parts of the world. */
    private static final Set<String> AMBIGUOUS_ABBREVIATIONS = Set.of("AST", "BST", "CDT", "CST", "IST", "PST");

    private static final Pattern ARRAY_ELEMENT = Pattern.compile("\"[^\"]*+\"|[^{},\"]++");

    private final String requestZoneName;

    TimeZoneCheck(String requestZoneName) {
        this.requestZoneName = requestZoneName;
    }

    /** Returns why the text cannot be stored as {@code type} with its meaning, or null. It ignores invalid syntax. */
    @Nullable
    String findProblem(DataType type, byte[] data, int start, int end) {
        TypeKind kind = Objects.requireNonNullElse(type.elementType(), type).kind();
        if ((kind != TypeKind.TIMESTAMPTZ && kind != TypeKind.TIMESTAMP && kind != TypeKind.TIME)
                || !(hasWord(data, start, end) || (kind != TypeKind.TIMESTAMPTZ && mayHaveOffset(data, start, end)))) {
            return null;
        }
        String text = new String(data, start, end - start, StandardCharsets.UTF_8);
        if (PREFIXED_OFFSET.matcher(text).find()) {
            return "an offset after a zone's name is east of UTC for Java and JavaScript, but west of it for POSIX; write only the offset, as in +01:00";
        }
        return type.elementType() == null
                ? findZoneProblem(kind, text)
                : ARRAY_ELEMENT
                        .matcher(text)
                        .results()
                        .map(element -> findZoneProblem(kind, element.group().replace("\"", "")))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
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
                    && ("TZ{}".indexOf(data[index]) < 0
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
}
