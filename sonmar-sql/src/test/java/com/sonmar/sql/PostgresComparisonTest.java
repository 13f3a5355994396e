package com.sonmar.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.format.TypeOids;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.testsupport.PostgresOracle;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.jdbc.PgResultSet;

/** Compares values, types, labels and SQLSTATEs with PostgreSQL's. All statements share one plan cache. */
class PostgresComparisonTest {
    private static final Planner PLANNER = new Planner();
    private static final Pattern FINAL_ORDER_BY = Pattern.compile("ORDER BY (?:[^()]|\\([^()]*\\))*$");
    private static final String WRITTEN_ROWS = "SELECT * FROM orders";

    private static PostgresOracle oracle;
    private static Connection connection;

    private final TestDatabase database = new TestDatabase(PLANNER);

    private record Outcome(String state, List<String> columns, List<List<String>> rows) {
        static Outcome ofError(String state) {
            return new Outcome(state, List.of(), List.of());
        }

        static Outcome ofRows(String sql, List<String> columns, List<List<String>> rows) {
            boolean isOrdered = FINAL_ORDER_BY.matcher(sql).find();
            return new Outcome(
                    "00000",
                    columns,
                    isOrdered
                            ? rows
                            : rows.stream()
                                    .sorted(Comparator.comparing(List::toString))
                                    .toList());
        }
    }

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
        return Stream.of("expressions.sql", "queries.sql", "subqueries.sql", "analytics.sql")
                .map(TestDatabase::readStatements)
                .flatMap(List::stream);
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
        assertThat(runOnSonmar(null, sql)).as(sql).isEqualTo(runOnOracle(null, sql));
    }

    @ParameterizedTest
    @MethodSource("readWrites")
    void writeMatchesPostgres(String sql) {
        assertThat(runOnSonmar(sql, WRITTEN_ROWS)).as(sql).isEqualTo(runOnOracle(sql, WRITTEN_ROWS));
    }

    @ParameterizedTest
    @MethodSource("readUnsupportedStatements")
    void refusesValidStatementAsUnsupported(String sql) throws SQLException {
        executeOnOracle(sql);
        assertThat(runOnSonmar(null, sql)).as(sql).isEqualTo(Outcome.ofError("0A000"));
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
        Outcome expected =
                runOnOracle(null, "SELECT parameter_types::text FROM pg_prepared_statements WHERE name = 'p'");
        String types = database.plan(sql).parameters().types().stream()
                .map(DataType::toString)
                .collect(Collectors.joining(",", "{", "}"));
        assertThat(types)
                .as(sql)
                .isEqualTo(expected.rows().getFirst().getFirst().replace("\"", ""));
    }

    private Outcome runOnSonmar(String write, String sql) {
        try {
            if (write != null) {
                database.execute(write);
            }
            BoundStatement.Query query = (BoundStatement.Query) database.plan(sql);
            List<String> columns = query.columns().stream()
                    .map(column -> column.name() + ":" + TypeOids.getOid(column.type()))
                    .toList();
            return Outcome.ofRows(sql, columns, database.queryRows(query));
        } catch (SonmarException error) {
            return Outcome.ofError(error.getState().getCode());
        }
    }

    private static Outcome runOnOracle(String write, String sql) {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            if (write != null) {
                statement.execute(write);
            }
            ResultSet result = statement.executeQuery(sql);
            List<String> columns = new ArrayList<>();
            for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                int oid = result.unwrap(PgResultSet.class).getColumnOID(column);
                columns.add(result.getMetaData().getColumnLabel(column) + ":" + oid);
            }
            List<List<String>> rows = new ArrayList<>();
            while (result.next()) {
                rows.add(new ArrayList<>());
                for (int column = 1; column <= columns.size(); column++) {
                    rows.getLast().add(result.getString(column));
                }
            }
            return Outcome.ofRows(sql, columns, rows);
        } catch (SQLException error) {
            return Outcome.ofError(error.getSQLState());
        }
    }

    private static void executeOnOracle(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
