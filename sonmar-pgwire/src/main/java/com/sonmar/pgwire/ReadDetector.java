package com.sonmar.pgwire;

import com.google.common.base.Splitter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells reads from writes by their keywords, before there is memory to receive or parse them. The result selects only a memory budget,
 * so a wrong one costs at most a wait.
 */
public final class ReadDetector {
    /** The alternatives without a group consume what is not a statement's keyword. */
    private static final Pattern TOKEN = Pattern.compile(
            "'[^']*+'?|\"[^\"]*+\"?|--[^\\n]*+|/\\*.*?(?:\\*/|\\z)|\\b(?:FOR\\s++UPDATE"
                    + "|EXECUTE\\s++(?<prepared>\\w++)"
                    + "|(?<read>SELECT|VALUES)|(?<write>INSERT|MERGE|INTO|UPDATE|DELETE|CREATE|STDIN|EXECUTE))\\b",
            Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

    private ReadDetector() {}

    /** {@code sql} may be truncated, or have several statements. */
    public static boolean isRead(String sql) {
        return isRead(sql, _ -> null);
    }

    /** {@code sqlFinder} returns the text of a prepared statement. */
    static boolean isRead(String sql, Function<String, @Nullable String> sqlFinder) {
        boolean hasQuery = false;
        for (Matcher matcher = TOKEN.matcher(sql); matcher.find(); ) {
            if (matcher.start("write") >= 0) {
                return false;
            }
            if (matcher.group("prepared") instanceof String name
                    && !(sqlFinder.apply(name.toLowerCase(Locale.ROOT)) instanceof String prepared
                            && isRead(prepared))) {
                return false;
            }
            hasQuery |= matcher.start("read") >= 0 || matcher.start("prepared") >= 0;
        }
        return hasQuery;
    }

    /** {@code prefix} is the start of a JSON object that has SQL in a string. */
    public static boolean isReadJson(byte[] prefix) {
        return isRead(new String(prefix, StandardCharsets.UTF_8).replaceAll("\\\\[nrt]|(?<!\\\\)\"", "\n"));
    }

    /** {@code prefix} is the start of the body of a message of {@code type}. */
    static boolean isReadMessage(char type, byte[] prefix, PreparedStatements statements) {
        List<String> fields = Splitter.on('\0').limit(3).splitToList(new String(prefix, StandardCharsets.UTF_8));
        return switch (type) {
            case 'Q' -> isRead(fields.getFirst(), statements::findSql);
            case 'P' -> fields.size() > 1 && isRead(fields.get(1), statements::findSql);
            case 'B' ->
                fields.size() > 2
                        && statements.findSql(fields.get(1)) instanceof String sql
                        && isRead(sql, statements::findSql);
            default -> false;
        };
    }
}
