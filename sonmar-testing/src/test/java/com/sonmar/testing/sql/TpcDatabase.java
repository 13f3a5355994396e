package com.sonmar.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.io.Resources;
import com.sonmar.testsupport.QueryResult;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The tables of a TPC benchmark in both systems. */
final class TpcDatabase implements AutoCloseable {
    static final double SCALE = Double.parseDouble(System.getProperty("tpc.scale", "0.01"));

    private final DatabasePair databases = new DatabasePair();

    /** {@code indexes} speed up PostgreSQL's correlated subqueries; each is a table with columns in parentheses. */
    void load(List<TpcTable> tables, String... indexes) throws SQLException {
        tables.parallelStream().forEach(table -> {
            try (DatabasePair.Sessions sessions = databases.openSessions()) {
                table.load(sessions);
            } catch (SQLException | IOException error) {
                throw new AssertionError("cannot load " + table.name(), error);
            }
        });
        try (DatabasePair.Sessions sessions = databases.openSessions()) {
            for (String index : indexes) {
                sessions.executeOnPostgres("CREATE INDEX ON " + index);
            }
        }
    }

    static String readResource(String name) throws IOException {
        return Resources.toString(Resources.getResource(name), StandardCharsets.UTF_8)
                .replaceAll("--.*", "")
                .strip();
    }

    /** Runs statements, the last of which is a query, and compares its rows in order. All output columns break ties. */
    void compareScript(String name, String script) throws SQLException {
        List<String> statements =
                Splitter.on(';').trimResults().omitEmptyStrings().splitToList(script);
        try (DatabasePair.Sessions sessions = databases.openSessions()) {
            // PostgreSQL underestimates filtered WITH queries, and then takes hours to join them.
            sessions.executeOnPostgres("SET enable_nestloop = off; SET work_mem = '128MB'");
            statements.subList(0, statements.size() - 1).forEach(sessions::execute);
            String query = statements.getLast();
            try (PreparedStatement described = sessions.postgres().prepareStatement(query)) {
                String ordinals = IntStream.rangeClosed(
                                1, described.getMetaData().getColumnCount())
                        .mapToObj(String::valueOf)
                        .collect(Collectors.joining(", ", hasFinalOrderBy(query) ? ", " : " ORDER BY ", " "));
                String sql = query.replaceFirst("(?i)(LIMIT \\d+)?$", ordinals + "$0");
                QueryResult expected = QueryResult.run(sessions.postgres(), sql);
                // Below scale factor 1, two TPC-DS queries divide by zero.
                assertThat(expected.isSuccess() || (SCALE < 1 && expected.isDataError()))
                        .as(expected.message())
                        .isTrue();
                Stopwatch stopwatch = Stopwatch.createStarted();
                assertThat(QueryResult.run(sessions.sonmar(), sql).findDifference(expected))
                        .as(sql)
                        .isEmpty();
                System.out.printf(
                        "query %s: %d rows in %s%n", name, expected.rows().size(), stopwatch);
            }
        }
    }

    @Override
    public void close() {
        databases.close();
    }

    private static boolean hasFinalOrderBy(String query) {
        int start = query.lastIndexOf("ORDER BY");
        return start >= 0
                && CharMatcher.is('(').countIn(query.substring(start))
                        == CharMatcher.is(')').countIn(query.substring(start));
    }
}
