package com.sonmar.functions.scalar;

import static com.sonmar.common.type.DataType.BOOLEAN;
import static com.sonmar.common.type.DataType.TEXT;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import java.util.List;

/** LIKE and regular expressions. RE2 matches in linear time, so back references and lookaround are refused. */
final class PatternFunctions {
    private static final Pattern ESCAPE = Pattern.compile("\\\\.|\\(\\?<?[=!]|^\\*\\*\\*", Pattern.DOTALL);
    private static final Pattern NON_GREEDY = Pattern.compile("[^\\\\(][*+?}]\\?");

    private PatternFunctions() {}

    static void register(FunctionRegistry registry) {
        for (String prefix : List.of("", "!")) {
            for (String suffix : List.of("", "*")) {
                boolean isNegated = !prefix.isEmpty();
                boolean ignoresCase = !suffix.isEmpty();
                registry.define(prefix + "~~" + suffix)
                        .withParameters(TEXT, TEXT)
                        .withResult(BOOLEAN)
                        .implement(site -> Kernels.specializeOn(site, 1, text -> {
                            LikePattern pattern = new LikePattern(((ByteString) text).bytes(), ignoresCase);
                            return Kernels.mapBytesToLongs(
                                    (data, start, end) -> pattern.matches(data, start, end) != isNegated ? 1 : 0);
                        }));
                registry.define(prefix + "~" + suffix)
                        .withParameters(TEXT, TEXT)
                        .withResult(BOOLEAN)
                        .implement(site -> Kernels.specializeOn(site, 1, text -> {
                            Pattern pattern = compileRegex(text.toString(), ignoresCase ? Pattern.CASE_INSENSITIVE : 0);
                            return Kernels.mapRows(
                                    BOOLEAN,
                                    row -> pattern.matcher(row.getText(0)).find() != isNegated);
                        }));
            }
        }
        registry.define("substring")
                .withParameters(TEXT, TEXT)
                .withResult(TEXT)
                .implement(site -> Kernels.specializeOn(site, 1, text -> {
                    Pattern pattern = compileRegex(
                            text.toString(), NON_GREEDY.matcher(text.toString()).find() ? 0 : Pattern.LONGEST_MATCH);
                    return Kernels.mapRows(TEXT, row -> {
                        Matcher matcher = pattern.matcher(row.getText(0));
                        return matcher.find() ? matcher.group(Math.min(pattern.groupCount(), 1)) : null;
                    });
                }));
        registry.define("like_escape")
                .withParameters(TEXT, TEXT)
                .withResult(TEXT)
                .implementBoxed(row -> replaceEscape(row.getText(0), row.getText(1)));
    }

    /** Returns {@code pattern} with a backslash as its escape character. */
    private static String replaceEscape(String pattern, String escape) {
        if (escape.codePoints().count() > 1) {
            throw SqlState.INVALID_ESCAPE_SEQUENCE.toException(
                    "invalid escape string \"%s\": it must be empty or one character", escape);
        }
        StringBuilder result = new StringBuilder();
        boolean isEscaped = false;
        for (int character : pattern.codePoints().toArray()) {
            boolean isEscape = !isEscaped && escape.indexOf(character) == 0;
            result.append(isEscape ? "\\" : character == '\\' && !isEscaped ? "\\\\" : Character.toString(character));
            isEscaped = isEscape;
        }
        return result.toString();
    }

    private static Pattern compileRegex(String regex, int flags) {
        StringBuilder translated = new StringBuilder();
        int index = 0;
        for (Matcher escape = ESCAPE.matcher(regex); escape.find(); index = escape.end()) {
            translated.append(regex, index, escape.start()).append(translateEscape(escape.group(), regex));
        }
        try {
            return Pattern.compile(translated + regex.substring(index), flags | Pattern.DOTALL);
        } catch (PatternSyntaxException e) {
            throw SqlState.INVALID_REGULAR_EXPRESSION.toException(
                    "invalid regular expression \"%s\": %s", regex, e.getDescription());
        }
    }

    private static String translateEscape(String escape, String regex) {
        return switch (escape) {
            case "\\y" -> "\\b";
            case "\\Y" -> "\\B";
            case "\\Z" -> "\\z";
            case "\\b" -> "\\x08";
            case "\\B" -> "\\\\";
            default -> {
                if (!escape.matches("\\\\[AdDsSwWnrtfv\\W_]")) {
                    throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                            "\"%s\" in regular expression \"%s\" is not supported", escape, regex);
                }
                yield escape;
            }
        };
    }
}
