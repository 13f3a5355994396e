package com.sonmar.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.type.DataType;
import com.sonmar.testsupport.PostgresOracle;
import com.sonmar.testsupport.QueryResult;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares values, types, labels and SQLSTATEs with PostgreSQL's. All statements share one plan cache. */
class PostgresComparisonTest {
    private static final Planner PLANNER = new Planner();
    private static final Pattern FINAL_ORDER_BY = Pattern.compile("ORDER BY (?:[^()]|\\([^()]*\\))*$");
    private static final String WRITTEN_ROWS = "SELECT * FROM orders";

    private static PostgresOracle oracle;
    private static Connection connection;

    private final TestDatabase database = new TestDatabase(PLANNER);

    @BeforeAll
    static void startOracle() throws SQLException {
        oracle = PostgresOracle.start();
        connection = oracle.connect();
        executeOnOracle("SET TIME ZONE 'UTC'");
        for (String sql : TestDatabase.readStatements("schema.sql")) {
            executeOnOracle(sql);
        }
        connection.setAutoCommit(false);
    }

    @AfterEach
    void rollBackOracle() throws SQLException {
        connection.rollback();
    }

    @AfterAll
    static void stopOracle() throws Exception {
        connection.close();
        oracle.close();
    }

    static Stream<String> readQueries() {
        return Stream.of("expressions.sql", "scalar-functions.sql", "queries.sql", "subqueries.sql", "analytics.sql")
                .map(TestDatabase::readStatements)
                .flatMap(List::stream);
    }

    static boolean isOrdered(String sql) {
        return FINAL_ORDER_BY.matcher(sql).find();
    }

    static List<String> readWrites() {
        return TestDatabase.readStatements("writes.sql");
    }

    static List<String> readUnsupportedStatements() {
        return TestDatabase.readStatements("unsupported.sql");
    }

    @ParameterizedTest
    @MethodSource("readQueries")
    void queryMatchesPostgres(String sql) {
        compareQuery(sql);
    }

    /** The DISTINCT of PostgreSQL 15 ignores a constant key, so it gets the groups from a subquery. */
    @Test
    void distinctIsSortedByAConstantKey() {
        String groups = "upper('x') AS k, channel FROM events GROUP BY ROLLUP (1, 2)";
        QueryResult expected =
                QueryResult.run(connection, "SELECT DISTINCT * FROM (SELECT " + groups + " OFFSET 0) g ORDER BY 1, 2");

        assertThat(database.runStatement("SELECT DISTINCT " + groups + " ORDER BY upper('x'), 2")
                        .rows())
                .isNotEmpty()
                .isEqualTo(expected.rows());
    }

    @ParameterizedTest
    @MethodSource("readWrites")
    void writeMatchesPostgres(String sql) {
        QueryResult expected = QueryResult.run(connection, sql);
        assertThat(database.runStatement(sql).state()).as(sql).isEqualTo(expected.state());
        if (expected.isSuccess()) {
            compareQuery(WRITTEN_ROWS);
        }
    }

    @ParameterizedTest
    @MethodSource("readUnsupportedStatements")
    void refusesValidStatementAsUnsupported(String sql) throws SQLException {
        executeOnOracle(sql);
        assertThat(database.runStatement(sql).state()).as(sql).isEqualTo("0A000");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT $1, $2::integer + $3",
                "SELECT 1 FROM events WHERE event_time BETWEEN $1 AND $2 AND store_id IN ($3, $4) AND amount > $5 LIMIT $6",
                "SELECT 1 FROM events WHERE channel LIKE $1 AND store_id = ANY ($2) AND $3",
                "SELECT coalesce(amount, $1), CASE WHEN $2 THEN event_time ELSE $3 END FROM events",
                "SELECT 1 FROM events WHERE store_id = $1 OR $1 IS NULL",
                "SELECT $1 UNION SELECT opened FROM stores",
                "SELECT * FROM generate_series(1, $1)",
                "INSERT INTO stores VALUES ($1, $2, $3, $4) ON CONFLICT (store_id) DO UPDATE SET opened = $5",
                "INSERT INTO orders SELECT $1, $2",
                "UPDATE orders SET total = $1 WHERE order_id = $2"
            })
    void infersParameterTypesAsPostgresDoes(String sql) throws SQLException {
        executeOnOracle("DEALLOCATE ALL");
        executeOnOracle("PREPARE p AS " + sql);
        QueryResult expected = QueryResult.run(
                connection, "SELECT parameter_types::text FROM pg_prepared_statements WHERE name = 'p'");
        String types = database.plan(sql).parameters().types().stream()
                .map(DataType::toString)
                .collect(Collectors.joining(",", "{", "}"));
        assertThat(types)
                .as(sql)
                .isEqualTo(expected.rows().getFirst().getFirst().replace("\"", ""));
    }

    private void compareQuery(String sql) {
        QueryResult actual = database.runStatement(sql);
        QueryResult expected = QueryResult.run(connection, sql);
        assertThat(
                        isOrdered(sql)
                                ? actual.findDifference(expected)
                                : actual.sortRows().findDifference(expected.sortRows()))
                .as(sql)
                .isEmpty();
    }

    private static void executeOnOracle(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
