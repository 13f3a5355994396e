package com.sonmar.ingest.format;

import com.sonmar.common.error.SqlState;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** The options of PostgreSQL's {@code COPY FROM}. {@code quote} and {@code escape} apply to CSV only. */
public record CopyOptions(boolean csv, Header header, byte delimiter, String nullText, byte quote, byte escape) {
    private static final Set<String> OPTION_NAMES =
            Set.of("format", "header", "delimiter", "null", "quote", "escape", "encoding", "freeze");

    /** What the first line is. */
    public enum Header {
        ABSENT,
        IGNORED,
        MATCHED
    }

    /** Applies PostgreSQL's defaults and checks. Names are lower case; an option without a value has {@code "true"}. */
    public static CopyOptions parse(Map<String, String> options) {
        for (String name : options.keySet()) {
            if (!OPTION_NAMES.contains(name)) {
                throw SqlState.FEATURE_NOT_SUPPORTED.toException("COPY option \"%s\" is not supported", name);
            }
        }
        String encoding = options.getOrDefault("encoding", "UTF8");
        if (!encoding.replace("-", "").equalsIgnoreCase("UTF8")) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "COPY encoding \"%s\" is not supported; use UTF8", encoding);
        }
        String format = options.getOrDefault("format", "text");
        boolean csv = switch (format.toLowerCase(Locale.ROOT)) {
            case "text" -> false;
            case "csv" -> true;
            case "binary" ->
                throw SqlState.FEATURE_NOT_SUPPORTED.toException("COPY format \"binary\" is not supported");
            default -> throw SqlState.INVALID_PARAMETER_VALUE.toException("COPY format \"%s\" not recognized", format);
        };
        if (!csv && (options.containsKey("quote") || options.containsKey("escape"))) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException("COPY QUOTE and ESCAPE require CSV mode");
        }
        String quote = options.getOrDefault("quote", "\"");
        CopyOptions parsed = new CopyOptions(
                csv,
                parseHeader(options.getOrDefault("header", "false")),
                parseCharacter("delimiter", options.getOrDefault("delimiter", csv ? "," : "\t")),
                options.getOrDefault("null", csv ? "" : "\\N"),
                parseCharacter("quote", quote),
                parseCharacter("escape", options.getOrDefault("escape", quote)));
        parsed.checkConsistency();
        return parsed;
    }

    private void checkConsistency() {
        String reserved = csv ? "\r\n" + (char) quote : "\r\n\\.abcdefghijklmnopqrstuvwxyz0123456789";
        if (reserved.indexOf(delimiter) >= 0) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException("COPY delimiter cannot be \"%c\"", (char) delimiter);
        }
        if (nullText.chars().anyMatch(c -> c == '\r' || c == '\n' || c == delimiter || (csv && c == quote))) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "COPY NULL \"%s\" must not contain a line break, the delimiter or the quote character", nullText);
        }
    }

    private static Header parseHeader(String value) {
        return switch (value.toLowerCase(Locale.ROOT)) {
            case "false", "off", "0" -> Header.ABSENT;
            case "true", "on", "1" -> Header.IGNORED;
            case "match" -> Header.MATCHED;
            default ->
                throw SqlState.SYNTAX_ERROR.toException(
                        "header requires a Boolean value or \"match\", not \"%s\"", value);
        };
    }

    private static byte parseCharacter(String name, String value) {
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        if (bytes.length != 1) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "COPY %s must be a single one-byte character, not \"%s\"", name, value);
        }
        return bytes[0];
    }
}
