package com.sonmar.functions.scalar;

import static com.sonmar.common.type.DataType.BOOLEAN;
import static com.sonmar.common.type.DataType.TEXT;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import com.sonmar.functions.regex.Regex;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The operators of LIKE, SIMILAR TO and regular expressions. */
final class PatternFunctions {
    /** An escape, a bracket expression or one character. */
    private static final Pattern SIMILAR_TOKEN =
            Pattern.compile("\\\\.|\\[\\^?+]?+(?:\\[:\\w++:]|\\\\.|[^]])*+]?|.", Pattern.DOTALL);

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
                            Regex regex = new Regex(text.toString(), ignoresCase ? "i" : "");
                            return Kernels.mapRows(BOOLEAN, row -> regex.hasMatch(row.getText(0)) != isNegated);
                        }));
                ArrayFunctions.defineQuantifiedMatch(registry, prefix + "~~" + suffix);
                ArrayFunctions.defineQuantifiedMatch(registry, prefix + "~" + suffix);
            }
        }
        registry.defineBoxed("similar_to_escape", List.of(TEXT), TEXT, row -> translateSimilarPattern(row.getText(0)));
        registry.defineBoxed(
                "similar_to_escape",
                List.of(TEXT, TEXT),
                TEXT,
                row -> translateSimilarPattern(replaceEscape(row.getText(0), row.getText(1))));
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

    /** Returns the regular expression of a SIMILAR TO pattern whose escape character is a backslash. */
    private static String translateSimilarPattern(String pattern) {
        return SIMILAR_TOKEN
                .matcher(pattern)
                .results()
                .map(token -> switch (token.group()) {
                    case "%" -> ".*";
                    case "_" -> ".";
                    case "(" -> "(?:";
                    case ".", "^", "$" -> "\\" + token.group();
                    case "\\" -> "";
                    default -> token.group();
                })
                .collect(Collectors.collectingAndThen(Collectors.joining(), body -> "^(?:" + body + ")$"));
    }
}
