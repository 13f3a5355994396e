package com.sonmar.testing.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.io.StringReader;
import java.net.Socket;
import java.net.URI;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;

/** An idempotency key names one request. Each test has tables of its own. */
class IdempotencyKeyTest {
    private static final String SET_KEY = "SET sonmar.idempotency_key = 'key'; ";

    private static TestCluster cluster;
    private SqlClient client;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(_ -> {});
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void openConnection() throws SQLException {
        client = new SqlClient(cluster.openConnection());
    }

    @AfterEach
    void closeConnection() throws SQLException {
        client.close();
    }

    @Test
    void retriedSynchronizationKeepsItsLoadedRows() throws SQLException {
        client.execute(
                "CREATE TABLE products (id int PRIMARY KEY, is_stale boolean); INSERT INTO products VALUES (1, false), (9, false)");
        String transaction = "BEGIN; UPDATE products SET is_stale = true; " + SET_KEY
                + "INSERT INTO products VALUES (1, false), (2, false); DELETE FROM products WHERE is_stale; COMMIT";
        for (int attempt = 0; attempt < 3; attempt++) {
            client.execute(transaction);
        }
        assertThat(client.queryRows("SELECT id FROM products WHERE NOT is_stale"))
                .hasSize(2);
    }

    @Test
    void failedWriteWithAUniqueKeyIsStoredOnceInTheReplacement() throws Exception {
        client.execute(
                "CREATE TABLE rotated (id int); CREATE TABLE kept_marker (id int); CREATE TABLE dropped_marker (id int)");

        client.execute("BEGIN; INSERT INTO kept_marker VALUES (1); INSERT INTO dropped_marker VALUES (1);"
                + "SET sonmar.idempotency_key = 'sonmar-unique:rotated'; INSERT INTO rotated VALUES (1)");
        cluster.execute("DROP TABLE dropped_marker");
        client.assertFails("42P01", "COMMIT");
        assertThat(client.queryRows("TABLE kept_marker")).isEmpty();
        client.execute("ALTER TABLE rotated RENAME TO rotated_old; CREATE TABLE rotated (id int)");
        for (int attempt = 0; attempt < 2; attempt++) {
            var reply = cluster.sendPost(
                    TestCluster.FIRST_GATEWAY,
                    "/v1/tables/rotated/events",
                    "{\"id\": 1}",
                    "Idempotency-Key",
                    "sonmar-unique:rotated");
            assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
            assertThat(client.queryValue("TABLE rotated")).isEqualTo("1");
            assertThat(client.queryRows("TABLE rotated_old")).isEmpty();
        }
    }

    @Test
    void retriedMoveDeletesNoRowThatItsCopyLacks() throws SQLException {
        client.execute(
                "CREATE TABLE outbox (id int PRIMARY KEY); CREATE TABLE sent (id int); INSERT INTO outbox VALUES (1)");
        String move = "BEGIN ISOLATION LEVEL REPEATABLE READ; " + SET_KEY
                + "INSERT INTO sent SELECT * FROM outbox; DELETE FROM outbox; COMMIT";
        client.execute(move);
        client.execute(move);
        client.execute("INSERT INTO outbox VALUES (2)");
        client.execute(move.replace("REPEATABLE READ", "READ COMMITTED"));
        client.execute(move);
        assertThat(client.queryRows("TABLE outbox UNION ALL TABLE sent")).hasSize(2);
    }

    @Test
    void overlappingCopiesBeforeATruncateStoreEachRowOnce() throws Exception {
        client.execute("CREATE TABLE staged (id int); CREATE TABLE drained (id int)");
        try (SqlClient other = new SqlClient(cluster.openConnection());
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int round = 1; round <= 5; round++) {
                client.execute("INSERT INTO staged VALUES (" + round + ")");
                List<Callable<Integer>> commits = new ArrayList<>();
                for (SqlClient session : List.of(client, other)) {
                    session.execute("BEGIN; INSERT INTO drained SELECT * FROM staged; TRUNCATE staged");
                    commits.add(() -> session.execute("COMMIT"));
                }
                executor.invokeAll(commits);
                assertThat(client.queryRows("TABLE drained UNION ALL TABLE staged"))
                        .hasSize(round);
            }
        }
    }

    @Test
    void retriedReloadLeavesItsRowsOnce() throws SQLException {
        client.execute("CREATE TABLE reloaded (id integer); INSERT INTO reloaded VALUES (9)");
        String load = SET_KEY + "INSERT INTO reloaded VALUES (1), (2)";
        for (int attempt = 0; attempt < 3; attempt++) {
            client.execute("BEGIN; TRUNCATE reloaded; " + load + "; COMMIT");
        }
        client.execute(load);
        client.assertFails("22023", "BEGIN; TRUNCATE reloaded; " + load + ", (3); COMMIT");

        assertThat(client.queryValue("SELECT array_agg(id ORDER BY id) FROM reloaded"))
                .isEqualTo("{1,2}");
    }

    @ParameterizedTest
    @CsvSource({"truncated, TRUNCATE", "deleted, DELETE FROM"})
    void retriedReloadInOneMessageKeepsItsRows(String table, String removal) throws SQLException {
        client.execute("CREATE TABLE " + table + " (id integer PRIMARY KEY)");
        for (int attempt = 0; attempt < 3; attempt++) {
            cluster.execute("%s %s; %s INSERT INTO %2$s VALUES (1), (2)".formatted(removal, table, SET_KEY));
            assertThat(client.queryRows("TABLE " + table)).hasSize(2);
        }
    }

    @Test
    void retriedLoadsAfterASeparateTruncateFail() throws Exception {
        client.execute("CREATE TABLE scripted (id integer)");
        String load = SET_KEY + "INSERT INTO scripted VALUES (1)";
        cluster.execute("TRUNCATE scripted", load, load);
        assertThat(postEvents("scripted", "{\"id\": 2}", "upload")).isEqualTo("{\"rows\":1}");
        assertThat(client.queryRows("TABLE scripted")).hasSize(2);

        client.execute("TRUNCATE scripted");
        client.assertFails("55000", load);
        assertThat(postEvents("scripted", "{\"id\": 2}", "upload")).contains("55000", "was applied");
    }

    @Test
    void retriedScriptWithADeleteFailsOnlyIfRowsAreMissing() throws SQLException {
        client.execute("CREATE TABLE purged (id integer PRIMARY KEY)");
        String harmlessLoad = "SET sonmar.idempotency_key = 'negative'; INSERT INTO purged VALUES (-1)";
        String load = SET_KEY + "INSERT INTO purged VALUES (1)";
        for (int attempt = 0; attempt < 2; attempt++) {
            cluster.execute("DELETE FROM purged WHERE id > 0", harmlessLoad);
        }
        cluster.execute("DELETE FROM purged", load, load);
        for (int attempt = 0; attempt < 2; attempt++) {
            client.execute("DELETE FROM purged");
            client.assertFails("55000", load);
        }
    }

    @Test
    void secondRetryOfAReloadKeepsItsRows() throws SQLException {
        String reload = "BEGIN; DELETE FROM rates; " + SET_KEY + "INSERT INTO rates SELECT generate_series(1, 40000)";
        client.execute("CREATE TABLE rates (id int PRIMARY KEY)");
        client.execute(reload + "; COMMIT; " + reload);
        cluster.execute("DELETE FROM rates WHERE id = 1");
        client.execute("COMMIT; " + reload + "; COMMIT");
        assertThat(client.queryValue("SELECT count(*) FROM rates")).isEqualTo("39999");
    }

    @Test
    void retriedReloadKeepsItsSecondLoad() throws SQLException {
        client.execute("CREATE TABLE corrected (id integer PRIMARY KEY, n integer)");
        for (int attempt = 0; attempt < 3; attempt++) {
            client.execute("BEGIN; DELETE FROM corrected; " + SET_KEY + "INSERT INTO corrected VALUES (1, 10), (2, -1);"
                    + " DELETE FROM corrected WHERE n < 0; SET sonmar.idempotency_key = 'corrections';"
                    + " INSERT INTO corrected VALUES (1, 11); COMMIT");
            assertThat(client.queryRows("TABLE corrected")).containsExactly(List.of("1", "11"));
        }
    }

    @Test
    void messageWithSeveralKeysCommitsTogether() throws SQLException {
        client.execute("CREATE TABLE grouped (id integer PRIMARY KEY, n integer)");
        String insert = SET_KEY + "INSERT INTO grouped VALUES (1, 0); SET sonmar.idempotency_key = 'second'; ";
        client.assertFails("23502", insert + "INSERT INTO grouped VALUES (NULL, 0)");
        assertThat(client.queryRows("TABLE grouped")).isEmpty();
        for (int attempt = 0; attempt < 2; attempt++) {
            client.execute(insert + "UPDATE grouped SET n = n + 1");
        }
        assertThat(client.queryValue("SELECT n FROM grouped")).isEqualTo("1");
    }

    @Test
    void preparedDeleteRunsInRepeatableRead() throws SQLException {
        cluster.execute(
                "CREATE TABLE tasks (id int PRIMARY KEY); INSERT INTO tasks VALUES (1)",
                "PREPARE finish (int) AS DELETE FROM tasks WHERE id = $1",
                "BEGIN ISOLATION LEVEL REPEATABLE READ; EXECUTE finish (1); COMMIT");
        assertThat(client.queryRows("TABLE tasks")).isEmpty();
    }

    @Test
    void retriedDeleteAndInsertSelectLeavesItsRows() throws SQLException {
        client.execute("CREATE TABLE prices (id integer PRIMARY KEY, price integer)");
        for (int attempt = 0; attempt < 3; attempt++) {
            client.execute("BEGIN; DELETE FROM prices; " + SET_KEY
                    + "INSERT INTO prices SELECT id, 10 FROM generate_series(1, 50) id;"
                    + " UPDATE prices SET price = price + 1; COMMIT");
        }
        assertThat(client.queryRows("SELECT price, count(*) FROM prices GROUP BY price"))
                .containsExactly(List.of("11", "50"));
    }

    @Test
    void retryOfALoadThatItsTransactionFiltersCommits() throws SQLException {
        client.execute("CREATE TABLE filtered (id integer PRIMARY KEY)");
        for (int attempt = 0; attempt < 2; attempt++) {
            client.execute("BEGIN; " + SET_KEY + "INSERT INTO filtered VALUES (1), (-5)");
            client.execute("DELETE FROM filtered WHERE id < 0");
            client.execute("COMMIT");
        }
        assertThat(client.queryRows("TABLE filtered")).containsExactly(List.of("1"));
    }

    @Test
    void moveThatAConcurrentUpdateInvalidatesWritesNothing() throws SQLException {
        client.execute(
                "CREATE TABLE pending (id integer PRIMARY KEY, amount integer); CREATE TABLE moved (amount integer);"
                        + " INSERT INTO pending VALUES (1, 100)");
        String move = "BEGIN ISOLATION LEVEL REPEATABLE READ; " + SET_KEY
                + "INSERT INTO moved SELECT amount FROM pending; " + SET_KEY + "DELETE FROM pending";
        client.execute(move);
        cluster.execute("UPDATE pending SET amount = 250");
        client.assertFails("40001", "COMMIT");

        client.execute(move + "; COMMIT");

        assertThat(client.queryRows("TABLE moved")).containsExactly(List.of("250"));
    }

    @Test
    void attemptThatWroteNothingDoesNotBindItsCut() throws SQLException {
        client.execute("CREATE TABLE orders (id integer PRIMARY KEY, amount integer);"
                + " CREATE TABLE invoices (amount integer NOT NULL); INSERT INTO orders VALUES (1, 10)");
        String job = SET_KEY + "INSERT INTO invoices SELECT amount FROM orders";
        client.execute("BEGIN; " + job + "; ROLLBACK; UPDATE orders SET amount = NULL");
        client.assertFails("23502", job);

        client.execute("UPDATE orders SET amount = 30; " + job);

        assertThat(client.queryRows("TABLE invoices")).containsExactly(List.of("30"));
    }

    @Test
    void retryOnAnotherConnectionRepeatsUuidsAndSessionValues() throws SQLException {
        client.execute("CREATE TABLE payments (id uuid PRIMARY KEY); CREATE TABLE backends (id integer PRIMARY KEY)");
        for (int attempt = 0; attempt < 2; attempt++) {
            cluster.execute(
                    SET_KEY + "INSERT INTO payments VALUES (gen_random_uuid())",
                    SET_KEY + "INSERT INTO backends VALUES (pg_backend_pid())");
        }
        assertThat(client.queryRows("TABLE payments")).hasSize(1);
        assertThat(client.queryRows("TABLE backends")).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            dropped | DROP COLUMN unused
            numerics | ALTER COLUMN amount TYPE numeric(30,2)
            floats | ALTER COLUMN weight TYPE double precision
            """)
    void retriedLoadAfterAlterTableReportsItsRowCount(String table, String action) throws Exception {
        client.execute("CREATE TABLE " + table + " (id integer, unused text, amount numeric(10,2), weight real)");
        assertThat(copyRows(table, "1,1.5,0.1\n2,1.5,0.1\n")).isEqualTo(2);
        client.execute("ALTER TABLE " + table + " " + action);

        assertThat(copyRows(table, "1,1.5,0.1\n2,1.5,0.1\n")).isEqualTo(2);

        assertThatThrownBy(() -> copyRows(table, "1,1.5,0.1\n2,1.5,0.2\n")).hasMessageContaining("a different write");
        assertThat(client.queryRows("TABLE " + table)).hasSize(2);
    }

    @Test
    void retriedVersionedLoadAfterDropColumnReportsItsRowCount() throws Exception {
        client.execute(
                "CREATE TABLE versioned (id int PRIMARY KEY, amount int, weight real) WITH (version_column = 'amount')");
        assertThat(copyRows("versioned", "1,1,0.1\n2,1,0.1\n")).isEqualTo(2);
        client.execute("ALTER TABLE versioned DROP COLUMN weight");

        assertThat(copyRows("versioned", "1,1,0.1\n2,1,0.1\n")).isEqualTo(2);

        assertThatThrownBy(() -> copyRows("versioned", "3,1,0.1\n")).hasMessageContaining("a different write");
        assertThat(client.queryRows("TABLE versioned")).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            widened_value  | real | 0.123456789 | 0.987654321 | ALTER b TYPE double precision
            replaced_date  | text | 2024-01-01  | 2024-01-02  | DROP b, ADD b date
            replaced_value | text | abc         | 7           | DROP b, ADD b int
            """)
    void retryAfterAlterTableInfersTheParameterTypesOfItsFirstAttempt(
            String table, String type, String value, String otherValue, String action) throws SQLException {
        client.execute("CREATE TABLE %s (id int PRIMARY KEY, b %s)".formatted(table, type));
        String insert = "INSERT INTO " + table + " (id, b) VALUES (1, ?)";
        String update = "UPDATE " + table + " SET b = ?";
        String preparedUpdate = "DEALLOCATE ALL; PREPARE change AS UPDATE " + table + " SET b = $1";
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(executeUntyped("insert", insert, value)).isOne();
            client.execute("BEGIN");
            assertThat(executeUntyped("update", update, value)).isOne();
            assertThat(executeUntyped("", update, value)).isOne();
            client.execute("COMMIT");
            client.execute(preparedUpdate);
            client.execute(SET_KEY);
            assertThat(client.execute("EXECUTE change('" + value + "')")).isOne();
            if (attempt == 0) {
                client.execute("ALTER TABLE " + table + " " + action);
            }
        }

        assertThatThrownBy(() -> executeUntyped("insert", insert, otherValue))
                .hasMessageContaining("a different write");
        assertThatThrownBy(() -> executeUntyped("update", update, otherValue))
                .hasMessageContaining("a different write");
        // A new write with the statement of a retry has the current type.
        client.execute("EXECUTE change('" + otherValue + "')");
        assertThat(client.queryValue("SELECT b::text FROM " + table)).isEqualTo(otherValue);
    }

    @Test
    void retryWithItsOwnDdlInfersTheParameterTypesOfItsFirstAttempt() throws SQLException {
        client.execute("CREATE TABLE commented (b real)");
        for (int attempt = 0; attempt < 2; attempt++) {
            client.execute("BEGIN; COMMENT ON TABLE commented IS 'loaded'");
            assertThat(executeUntyped("insert", "INSERT INTO commented VALUES (?)", "0.123456789"))
                    .isOne();
            client.execute("COMMIT");
            client.execute("ALTER TABLE commented ALTER b TYPE double precision");
        }
    }

    @Test
    @ExpectedToFail(
            value = "The digest covers a parameter in the type of the first attempt",
            withExceptions = AssertionError.class)
    void refusesAReusedKeyWhoseParameterDiffersOnlyInTheWiderType() throws SQLException {
        client.execute("CREATE TABLE widened_values (b real)");
        executeUntyped("wider", "INSERT INTO widened_values VALUES (?)", "16777216");
        client.execute("RESET sonmar.idempotency_key");
        client.execute("ALTER TABLE widened_values ALTER b TYPE double precision");

        assertThatThrownBy(() -> executeUntyped("wider", "INSERT INTO widened_values VALUES (?)", "16777217"))
                .isInstanceOf(SQLException.class);
    }

    @Test
    @ExpectedToFail("The outcome has the catalog version of the commit, and not that of the write")
    void retryInfersTheParameterTypeThatChangedBeforeItsFirstCommit() throws SQLException {
        client.execute("CREATE TABLE overtaken (b real)");
        for (int attempt = 0; attempt < 2; attempt++) {
            client.execute("BEGIN");
            executeUntyped("insert", "INSERT INTO overtaken VALUES (?)", "0.123456789");
            cluster.execute("ALTER TABLE overtaken ALTER b TYPE double precision");
            client.execute("COMMIT");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            swapped | CREATE TABLE %1$s_new (id int); INSERT INTO %1$s_new VALUES (1); ALTER TABLE %1$s RENAME TO %1$s_old; ALTER TABLE %1$s_new RENAME TO %1$s
            rebuilt | CREATE TABLE %1$s_new AS SELECT 1 AS id; ALTER TABLE %1$s RENAME TO %1$s_old; ALTER TABLE %1$s_new RENAME TO %1$s
            viewed  | INSERT INTO %1$s VALUES (1); DROP TABLE IF EXISTS %1$s_new; CREATE TABLE %1$s_new (id int); CREATE VIEW %1$s_view AS TABLE %1$s_new
            schemed | INSERT INTO %1$s VALUES (1); DROP SCHEMA %1$s CASCADE
            emptied | INSERT INTO %1$s VALUES (1); DROP TABLE %1$s.member; DROP SCHEMA %1$s
            """)
    void retryWhoseDdlCannotRunTwiceSaysThatItWasApplied(String table, String statements) throws SQLException {
        client.execute(
                "CREATE TABLE %1$s (id int); CREATE SCHEMA %1$s; CREATE TABLE %1$s.member (id int)".formatted(table));
        String message = SET_KEY + statements.formatted(table);
        client.execute(message);

        assertThatThrownBy(() -> client.execute(message)).hasMessageContaining("was applied");

        assertThat(client.queryRows("TABLE " + table)).hasSize(1);
    }

    @Test
    void retryAfterAlterTableMayHaveAnotherOffsetAndComments() throws SQLException {
        client.execute("CREATE TABLE stock (id integer PRIMARY KEY, n integer); INSERT INTO stock VALUES (1, 0)");
        client.execute(SET_KEY + "UPDATE stock SET n = n + 1; ALTER TABLE stock ADD note text; " + SET_KEY);

        assertThat(client.execute("/* trace 17 */ update stock\n SET n=n+1")).isOne();

        assertThat(client.queryValue("SELECT n FROM stock")).isEqualTo("1");
    }

    @Test
    void reuseWithParametersThatPrintAlikeIsRefused() throws SQLException {
        client.execute("CREATE TABLE devices (id integer PRIMARY KEY, flags bytea, name text)");
        assertReuseIsRefused("UPDATE devices SET flags = ?", new byte[] {1, -128}, new byte[] {1, -1});
        assertReuseIsRefused("UPDATE devices SET name = ?", null, "null");
        assertReuseIsRefused(
                "DELETE FROM devices WHERE name = ANY (?)", new String[] {"a, b"}, new String[] {"a", "b"});
    }

    @Test
    void createTableAsUsesUpTheKey() throws SQLException {
        client.execute(SET_KEY + "CREATE TABLE copied AS SELECT 1 id");

        assertThat(client.queryValue("SHOW sonmar.idempotency_key")).isEmpty();
    }

    @Test
    void queryEndpointAppliesAWriteOnceAndRefusesTheKeyForOtherChanges() throws Exception {
        client.execute("CREATE TABLE refunds (id integer)");
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(postQuery("INSERT INTO refunds VALUES (17)")).contains("INSERT 0 1");
        }
        assertThat(postQuery("INSERT INTO refunds VALUES (18)")).contains("22023");
        assertThat(postQuery("TRUNCATE refunds")).contains("0A000");
        assertThat(postQuery("TABLE refunds")).contains("\"rows\":[[17]]");
    }

    @Test
    void uploadThatEndsInsideItsHeadersBindsNoKey() throws Exception {
        client.execute("CREATE TABLE uploads (id integer)");
        String path = "/v1/tables/uploads/events";
        URI gateway = cluster.sendGet(TestCluster.FIRST_GATEWAY, "/").uri();
        try (Socket socket = new Socket(gateway.getHost(), gateway.getPort())) {
            socket.getOutputStream()
                    .write(("POST " + path + " HTTP/1.1\r\nHost: 127.0.0.1\r\nIdempotency-Key: key\r\n")
                            .getBytes(UTF_8));
            socket.shutdownOutput();
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 411");
        }

        assertThat(cluster.sendPost(TestCluster.FIRST_GATEWAY, path, "{\"id\": 1}", "Idempotency-Key", "key")
                        .body())
                .isEqualTo("{\"rows\":1}");
    }

    @Test
    void retriedUploadIsADuplicateAfterItsColumnsHaveChanged() throws Exception {
        client.execute("CREATE TABLE renamed_uploads (id integer, a integer, b integer)");
        String row = "{\"id\": 1, \"a\": 2, \"b\": 3}";
        assertThat(postEvents("renamed_uploads", row, "key")).isEqualTo("{\"rows\":1}");
        for (String change : List.of("RENAME a TO c", "DROP b", "ADD a integer")) {
            client.execute("ALTER TABLE renamed_uploads " + change);
            assertThat(postEvents("renamed_uploads", row, "key")).isEqualTo("{\"rows\":1,\"duplicate\":true}");
        }
        assertThat(client.queryRows("SELECT id, c FROM renamed_uploads")).containsExactly(List.of("1", "2"));
    }

    private static String postEvents(String table, String body, String key) throws Exception {
        return cluster.sendPost(
                        TestCluster.FIRST_GATEWAY, "/v1/tables/" + table + "/events", body, "Idempotency-Key", key)
                .body();
    }

    private static String postQuery(String sql) throws Exception {
        return cluster.sendPost(
                        TestCluster.FIRST_GATEWAY, "/v1/query", "{\"sql\": \"" + sql + "\"}", "Idempotency-Key", "key")
                .body();
    }

    private long copyRows(String table, String rows) throws Exception {
        client.execute(SET_KEY);
        return client.connection()
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY " + table + " (id, amount, weight) FROM STDIN (FORMAT csv)", new StringReader(rows));
    }

    private int executeUntyped(String key, String sql, String value) throws SQLException {
        client.execute("SET sonmar.idempotency_key = '" + key + "'");
        try (PreparedStatement statement = client.connection().prepareStatement(sql)) {
            statement.setObject(1, value, Types.OTHER);
            return statement.executeUpdate();
        }
    }

    private void assertReuseIsRefused(String sql, @Nullable Object firstValue, Object secondValue) throws SQLException {
        String setKey = "SET sonmar.idempotency_key = '" + sql + "'";
        try (PreparedStatement statement = client.connection().prepareStatement(sql)) {
            client.execute(setKey);
            statement.setObject(1, firstValue);
            statement.execute();
            client.execute(setKey);
            statement.setObject(1, secondValue);
            assertThatThrownBy(statement::execute).as(sql).hasMessageContaining("a different write");
        }
    }
}
