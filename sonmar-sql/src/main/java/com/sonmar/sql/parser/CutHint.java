package com.sonmar.sql.parser;

import com.sonmar.common.error.SqlState;
import com.sonmar.sql.syntax.SqlException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The {@code cut('reference')} hints of one statement.
 *
 * @param reference a token or the name of a saved cut
 * @param offsets the index of each hint in the SQL text
 */
record CutHint(String reference, NavigableSet<Integer> offsets) {
    private static final Pattern NAME = Pattern.compile("(?i)cut\\b");
    private static final Pattern CALL = Pattern.compile("(?i)cut\\s*\\(\\s*'((?:[^']++|'')++)'\\s*\\)\\s*");

    /** Returns null if there are no {@code hints}. Any other hint is an error, because it can be a misspelled cut hint. */
    static @Nullable CutHint parseHints(NavigableMap<Integer, String> hints) {
        String reference = null;
        for (Map.Entry<Integer, String> hint : hints.entrySet()) {
            String text = hint.getValue();
            Matcher call = CALL.matcher(text);
            for (int index = 0; index < text.length(); index = call.end()) {
                if (!call.region(index, text.length()).lookingAt()) {
                    throw createError(hint.getKey(), text.substring(index));
                }
                String argument = call.group(1).replace("''", "'");
                if (reference != null && !reference.equals(argument)) {
                    throw new SqlException(SqlState.SYNTAX_ERROR, hint.getKey(), "statement has conflicting cut hints");
                }
                reference = argument;
            }
        }
        return reference == null ? null : new CutHint(reference, hints.navigableKeySet());
    }

    private static SqlException createError(int offset, String text) {
        return NAME.matcher(text).lookingAt()
                ? new SqlException(SqlState.SYNTAX_ERROR, offset, "a cut hint must be cut('<token>')")
                : new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        offset,
                        "hint \"%.100s\" is not supported; the only hint is cut('<token>')",
                        text);
    }
}
