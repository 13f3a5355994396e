package com.sonmar.sql;

import com.sonmar.testsupport.PostgresOracle;
import com.sonmar.testsupport.QueryResult;
import com.sonmar.testsupport.Verdict;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Judges the result of any query over schema.sql. A difference from PostgreSQL is wrong unless there is evidence that it is valid. */
final class QueryComparison implements AutoCloseable {
    private static final Pattern UNBOUNDED_SOURCE = Pattern.compile("RECURSIVE|generate_series");

    /** PostgreSQL can expand a series after it has sorted, so that a LIMIT ends it. Sonmar sorts the whole series. */
    private static final Pattern SORTED_LONG_SERIES = Pattern.compile("generate_series[^)]*\\d{10}.*ORDER BY");

    private static final Pattern SEVERAL_WINDOWS = Pattern.compile("OVER.*OVER");

    /** PostgreSQL 15 lets the fields of such an interval wrap around. */
    private static final Pattern OVERFLOWING_INTERVAL = Pattern.compile("make_interval \\([^)]*214748364");

    /** Queries whose rows can differ for a reason that {@link ShuffledOracle} cannot show. Tokens are separated by spaces. */
    private static final Pattern KNOWN_DIFFERENCE = Pattern.compile(String.join(
            "|",
            // The value is that of the server or its clock.
            "^EXPLAIN|'now'|\\b(current_(date|timestamp)|localtimestamp)\\b",
            // PostgreSQL evaluates a subquery once if its outer value is a constant.
            "\\( SELECT random",
            // Either of two equal jsonb numbers, such as 2 and 2.0, represents their group.
            "\\d\\.0.*jsonb.*(GROUP BY|UNION|INTERSECT|EXCEPT)|DISTINCT.*\\d\\.0.*jsonb",
            // The last digits of a floating-point sum become those of a numeric.
            "(?<!round \\( )(regr_|corr|covar_)\\w* \\([^)]*\\) :: numeric",
            // The first row of several grouping sets is unspecified.
            "DISTINCT ON(?!.*ORDER BY).*(ROLLUP|CUBE|GROUPING SETS)",
            // PostgreSQL 15's DISTINCT overlooks that a grouping set makes a constant NULL.
            "DISTINCT ('|-? ?\\d|true|false).*(ROLLUP|CUBE|GROUPING SETS)",
            // PostgreSQL 15's row position overflows.
            "(ROWS|GROUPS) [^()]*9223372036854775807 FOLLOWING"));

    private final PostgresOracle oracle = PostgresOracle.start();
    private final Connection connection = oracle.connect();
    private final Connection variantConnection = oracle.connect();
    private final ShuffledOracle shuffledOracle;

    QueryComparison() throws SQLException {
        TestDatabase.readStatements("schema.sql").forEach(sql -> QueryResult.run(connection, sql));
        for (Connection each : List.of(connection, variantConnection)) {
            QueryResult.run(each, "SELECT setseed(0); SET temp_file_limit = 0");
        }
        shuffledOracle = new ShuffledOracle(variantConnection);
    }

    /** Returns whether {@code sql} has no recursion or series, or PostgreSQL completes it without temporary files. */
    boolean isBounded(String sql) {
        if (SORTED_LONG_SERIES.matcher(sql).find()) {
            return false;
        }
        return !UNBOUNDED_SOURCE.matcher(sql).find()
                || QueryResult.run(connection, "CLOSE ALL; DECLARE bounded CURSOR WITH HOLD FOR " + sql)
                        .isSuccess();
    }

    QueryResult runOnPostgres(String sql) {
        return normalizeResult(sql, QueryResult.run(connection, sql));
    }

    static QueryResult normalizeResult(String sql, QueryResult result) {
        return PostgresComparisonTest.isOrdered(sql)
                ? result.normalizeNumbers()
                : result.normalizeNumbers().sortRows();
    }

    /** Both results are normalized. */
    Verdict compareResults(String sql, QueryResult actual, QueryResult expected) {
        Verdict verdict = Verdict.compareResults(actual, expected);
        if (verdict != Verdict.WRONG) {
            return verdict;
        }
        if (actual.state().equals("22008") && OVERFLOWING_INTERVAL.matcher(sql).find()) {
            return Verdict.KNOWN_DIFFERENCE;
        }
        if (actual.state().startsWith("22")) {
            return shuffledOracle
                            .runOnRepeatedRows(sql.replace("LIMIT 0", "LIMIT ALL"))
                            .state()
                            .equals(actual.state())
                    ? Verdict.EVALUATION_ORDER
                    : Verdict.WRONG;
        }
        return actual.isSuccess() && actual.columns().equals(expected.columns())
                ? compareRows(sql, actual, expected)
                : Verdict.WRONG;
    }

    private Verdict compareRows(String sql, QueryResult actual, QueryResult expected) {
        List<QueryResult> variants = new ArrayList<>(List.of(expected));
        Iterator<QueryResult> results =
                shuffledOracle.runVariants(sql).filter(QueryResult::isSuccess).iterator();
        while (results.hasNext()) {
            variants.add(normalizeResult(sql, results.next()));
            if (variants.getLast().equals(actual)) {
                return Verdict.EQUAL_ROWS;
            }
        }
        if (InvariantColumns.areEqual(
                actual, variants, findSpecifiedColumns(sql, actual.columns().size()))) {
            return Verdict.EQUAL_WHERE_SPECIFIED;
        }
        return KNOWN_DIFFERENCE.matcher(sql).find() ? Verdict.KNOWN_DIFFERENCE : Verdict.WRONG;
    }

    /**
     * The sort of one window fixes the order of the next one's peers in all variants. PostgreSQL removes unused windows,
     * so each column of such a query is also shuffled without the others, beside the first if that is specified.
     */
    private List<Integer> findSpecifiedColumns(String sql, int columnCount) {
        List<Integer> columns = new ArrayList<>();
        String aliases =
                IntStream.range(0, columnCount).mapToObj(column -> "c" + column).collect(Collectors.joining(", "));
        for (int column = 0; column < columnCount; column++) {
            String projection =
                    "SELECT %sc%d FROM (%s) t (%s)".formatted(columns.contains(0) ? "c0, " : "", column, sql, aliases);
            if (!SEVERAL_WINDOWS.matcher(sql).find()
                    || shuffledOracle
                                    .runVariants(projection)
                                    .map(result -> result.normalizeNumbers().sortRows())
                                    .distinct()
                                    .count()
                            == 1) {
                columns.add(column);
            }
        }
        return columns;
    }

    @Override
    public void close() throws SQLException {
        try (oracle;
                connection) {
            variantConnection.close();
        }
    }
}
