package com.sonmar.functions.format;

import com.sonmar.common.error.SqlState;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** The options of COPY, with the format's defaults filled in. The characters are ASCII; {@code quote} and {@code escape} apply to CSV only. */
public record CopyOptions(Format format, Header header, byte delimiter, String nullText, byte quote, byte escape) {
    public static final Set<String> NAMES =
            Set.of("format", "delimiter", "null", "header", "quote", "escape", "encoding", "freeze");

    /** The start of the binary format, in ISO 8859-1. */
    public static final String BINARY_SIGNATURE = "PGCOPY\n\377\r\n\0";

    /** In text format these characters have a meaning after a backslash, so they cannot be escaped as delimiters. */
    private static final String TEXT_ESCAPE_CHARACTERS = "\\.abcdefghijklmnopqrstuvwxyz0123456789";

    public enum Format {
        TEXT,
        CSV,
        BINARY,
        /** Only for COPY TO. */
        PARQUET
    }

    /** Whether the first line holds column names, and whether COPY FROM checks them. */
    public enum Header {
        ABSENT,
        PRESENT,
        MATCHED
    }

    /** Applies PostgreSQL's defaults and checks. The keys are among {@link #NAMES}; an option without a value has {@code "true"}. */
    public static CopyOptions parse(Map<String, String> values) {
        Format format = parseFormat(values.getOrDefault("format", "text"));
        checkApplicable(format, values);
        boolean isCsv = format == Format.CSV;
        String quote = values.getOrDefault("quote", "\"");
        CopyOptions options = new CopyOptions(
                format,
                parseHeader(values),
                parseCharacter("delimiter", values.getOrDefault("delimiter", isCsv ? "," : "\t")),
                values.getOrDefault("null", isCsv ? "" : "\\N"),
                parseCharacter("quote", quote),
                parseCharacter("escape", values.getOrDefault("escape", quote)));
        options.checkCharacters();
        return options;
    }

    public boolean isBinary() {
        return format == Format.BINARY;
    }

    private static void checkApplicable(Format format, Map<String, String> values) {
        String encoding = values.getOrDefault("encoding", "utf8");
        if (!encoding.matches("(?i)utf-?8|unicode")) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "COPY encoding \"%s\" is not supported; use UTF8", encoding);
        }
        if (format == Format.PARQUET && values.size() > 1) {
            throw SqlState.SYNTAX_ERROR.toException("cannot specify another option with FORMAT parquet");
        }
        if (format == Format.BINARY && (values.containsKey("delimiter") || values.containsKey("null"))) {
            throw SqlState.SYNTAX_ERROR.toException("cannot specify DELIMITER or NULL in BINARY mode");
        }
        if (format == Format.BINARY && parseHeader(values) != Header.ABSENT) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException("cannot specify HEADER in BINARY mode");
        }
        if (format != Format.CSV && (values.containsKey("quote") || values.containsKey("escape"))) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException("COPY quote and escape are available only in CSV mode");
        }
        if (parseBoolean(values, "freeze")) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException("COPY FREEZE is not supported");
        }
    }

    private void checkCharacters() {
        boolean isCsv = format == Format.CSV;
        if ((nullText + (char) delimiter).chars().anyMatch(character -> character == '\n' || character == '\r')) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "COPY delimiter and null representation cannot use newline or carriage return");
        }
        if (isCsv ? delimiter == quote : TEXT_ESCAPE_CHARACTERS.indexOf(delimiter) >= 0) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException("COPY delimiter cannot be \"%c\"", (char) delimiter);
        }
        if (nullText.indexOf(delimiter) >= 0 || (isCsv && nullText.indexOf(quote) >= 0)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "COPY delimiter and quote must not appear in the NULL specification \"%s\"", nullText);
        }
    }

    private static Format parseFormat(String name) {
        return switch (name.toLowerCase(Locale.ROOT)) {
            case "text" -> Format.TEXT;
            case "csv" -> Format.CSV;
            case "binary" -> Format.BINARY;
            case "parquet" -> Format.PARQUET;
            default -> throw SqlState.INVALID_PARAMETER_VALUE.toException("COPY format \"%s\" not recognized", name);
        };
    }

    private static Header parseHeader(Map<String, String> values) {
        if ("match".equalsIgnoreCase(values.get("header"))) {
            return Header.MATCHED;
        }
        return parseBoolean(values, "header") ? Header.PRESENT : Header.ABSENT;
    }

    private static byte parseCharacter(String name, String value) {
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        if (bytes.length != 1) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "COPY %s must be a single one-byte character, not \"%s\"", name, value);
        }
        return bytes[0];
    }

    private static boolean parseBoolean(Map<String, String> values, String name) {
        String value = values.getOrDefault(name, "false");
        return switch (value.toLowerCase(Locale.ROOT)) {
            case "true", "on", "1" -> true;
            case "false", "off", "0" -> false;
            default -> throw SqlState.SYNTAX_ERROR.toException("%s requires a Boolean value, not \"%s\"", name, value);
        };
    }
}
