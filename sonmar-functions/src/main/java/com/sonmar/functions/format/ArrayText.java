package com.sonmar.functions.format;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text of one-dimensional arrays, as lists of their elements' texts. */
final class ArrayText {
    private static final Pattern NEEDS_QUOTES = Pattern.compile("^$|^(?i:null)$|[{},\"\\\\\\s]");
    private static final Pattern ELEMENT = Pattern.compile(
            "\\s*+(?:\"(?<quoted>(?:[^\"\\\\]++|\\\\.)*+)\"|(?<plain>(?:\\s*+(?:[^{},\"\\\\\\s]++|\\\\.))++))\\s*+(?:,(?!$)|$)",
            Pattern.DOTALL);
    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

    private ArrayText() {}

    static List<@Nullable String> split(String text) {
        String literal = text.trim();
        boolean isBraced = literal.startsWith("{") && literal.endsWith("}");
        String body = isBraced ? literal.substring(1, literal.length() - 1).stripLeading() : literal;
        if (isBraced ? body.startsWith("{") : body.startsWith("[1:") || body.startsWith("[0:")) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "array literal \"%s\" has explicit bounds or several dimensions, which are not supported", text);
        }
        if (!isBraced) {
            throw createMalformedError(text);
        }
        List<@Nullable String> elements = new ArrayList<>();
        Matcher element = ELEMENT.matcher(body);
        for (int index = 0; index < body.length(); index = element.end()) {
            if (!element.region(index, body.length()).lookingAt()) {
                throw createMalformedError(text);
            }
            ArrayLimit.checkElementCount(elements.size() + 1);
            String plain = element.group("plain");
            elements.add(
                    "null".equalsIgnoreCase(plain)
                            ? null
                            : ESCAPE.matcher(plain == null ? element.group("quoted") : plain)
                                    .replaceAll("$1"));
        }
        return elements;
    }

    /** Returns {@code element} as it appears between the braces. */
    static String quote(@Nullable String element) {
        if (element == null) {
            return "NULL";
        }
        return NEEDS_QUOTES.matcher(element).find()
                ? '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"'
                : element;
    }

    private static SonmarException createMalformedError(String text) {
        return SqlState.INVALID_TEXT_REPRESENTATION.toException("malformed array literal: \"%s\"", text);
    }
}
