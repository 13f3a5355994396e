package com.sonmar.sql.binder;

import com.sonmar.common.error.SqlState;
import com.sonmar.sql.statement.CopyOptions;
import com.sonmar.sql.statement.CopyOptions.Format;
import com.sonmar.sql.syntax.SqlException;
import com.sonmar.sql.syntax.StatementNode.Option;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Validates the options of COPY, with PostgreSQL's SQLSTATEs. */
final class CopyOptionsBinder {
    private static final Set<String> NAMES =
            Set.of("format", "delimiter", "null", "header", "quote", "escape", "encoding", "freeze");
    /** In text format these characters have a meaning after a backslash, so they cannot be escaped as delimiters. */
    private static final String TEXT_ESCAPE_CHARACTERS = "\\.abcdefghijklmnopqrstuvwxyz0123456789";

    private final Map<String, String> values = new HashMap<>();

    private CopyOptionsBinder(List<Option> options) {
        for (Option option : options) {
            if (!NAMES.contains(option.name())) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR, option.offset(), "option \"%s\" not recognized", option.name());
            }
            if (values.put(option.name(), option.value()) != null) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR,
                        option.offset(),
                        "conflicting or redundant option \"%s\"",
                        option.name());
            }
        }
    }

    static CopyOptions bind(List<Option> options) {
        return new CopyOptionsBinder(options).build();
    }

    private CopyOptions build() {
        Format format = getFormat();
        boolean isCsv = format == Format.CSV;
        String encoding = values.getOrDefault("encoding", "utf8");
        if (!encoding.matches("(?i)utf-?8|unicode")) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "COPY encoding \"%s\" is not supported; use UTF8", encoding);
        }
        if (!isCsv && (values.containsKey("quote") || values.containsKey("escape"))) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException("COPY quote and escape are available only in CSV mode");
        }
        if (getBoolean("freeze")) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException("COPY FREEZE is not supported");
        }
        char delimiter = getCharacter("delimiter", isCsv ? ',' : '\t');
        char quote = getCharacter("quote", '"');
        String nullText = values.getOrDefault("null", isCsv ? "" : "\\N");
        if ((nullText + delimiter).chars().anyMatch(character -> character == '\n' || character == '\r')) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "COPY delimiter and null representation cannot use newline or carriage return");
        }
        if (isCsv ? delimiter == quote : TEXT_ESCAPE_CHARACTERS.indexOf(delimiter) >= 0) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException("COPY delimiter cannot be \"%s\"", delimiter);
        }
        if (nullText.indexOf(delimiter) >= 0 || (isCsv && nullText.indexOf(quote) >= 0)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "COPY delimiter and quote must not appear in the NULL specification \"%s\"", nullText);
        }
        if ("match".equalsIgnoreCase(values.get("header"))) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException("COPY HEADER MATCH is not supported");
        }
        return new CopyOptions(format, delimiter, nullText, getBoolean("header"), quote, getCharacter("escape", quote));
    }

    private Format getFormat() {
        String name = values.getOrDefault("format", "text");
        return switch (name.toLowerCase(Locale.ROOT)) {
            case "text" -> Format.TEXT;
            case "csv" -> Format.CSV;
            case "binary" -> throw SqlState.FEATURE_NOT_SUPPORTED.toException("COPY in binary format is not supported");
            default -> throw SqlState.INVALID_PARAMETER_VALUE.toException("COPY format \"%s\" not recognized", name);
        };
    }

    private char getCharacter(String name, char defaultValue) {
        String value = values.getOrDefault(name, String.valueOf(defaultValue));
        if (value.getBytes(StandardCharsets.UTF_8).length != 1) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "COPY %s must be a single one-byte character, not \"%s\"", name, value);
        }
        return value.charAt(0);
    }

    private boolean getBoolean(String name) {
        String value = values.getOrDefault(name, "false");
        return switch (value.toLowerCase(Locale.ROOT)) {
            case "true", "on", "1" -> true;
            case "false", "off", "0" -> false;
            default -> throw SqlState.SYNTAX_ERROR.toException("%s requires a Boolean value, not \"%s\"", name, value);
        };
    }
}
