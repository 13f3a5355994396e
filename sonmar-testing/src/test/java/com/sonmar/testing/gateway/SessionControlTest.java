package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cursors, streamed results, and the control of one session from another gateway. */
class SessionControlTest {
    private static final String ENDLESS_QUERY = "SELECT count(*) FROM generate_series(1, 1000000000000)";
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static TestCluster cluster;

    private SqlClient first;
    private SqlClient second;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(
                options -> options.setNodeCount(Role.GATEWAY, 2).addJvmOption(Role.GATEWAY, "-Xmx256m"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void openConnections() throws SQLException {
        first = new SqlClient(cluster.openConnection());
        second = new SqlClient(cluster.openConnection("gateway-2"));
    }

    @AfterEach
    void closeConnections() throws SQLException {
        first.close();
        second.close();
    }

    @Test
    void keepsACursorUntilTheEndOfItsImplicitTransaction() throws SQLException {
        first.execute("DECLARE implicit CURSOR FOR SELECT 7; FETCH implicit");
        first.execute("SELECT 1; DECLARE implicit CURSOR FOR SELECT 7");

        first.assertFails("34000", "FETCH implicit");
    }

    @Test
    void refusesTwoUsesOfTemporaryTablesAsUnsupported() throws SQLException {
        first.execute("CREATE TEMP TABLE own (id integer); PREPARE one AS SELECT 1");

        first.assertFails("0A000", "CREATE TEMP TABLE copied AS EXECUTE one");
        first.assertFails("0A000", "BEGIN; DISCARD TEMP");
    }

    @Test
    void keepsCutAndPositionOfCursors() throws SQLException {
        first.execute(
                "CREATE TABLE numbers (id integer PRIMARY KEY); INSERT INTO numbers SELECT generate_series(1, 20000)");
        first.execute(
                "BEGIN; DECLARE held CURSOR WITH HOLD FOR SELECT id FROM numbers ORDER BY id; DECLARE plain CURSOR FOR TABLE numbers");
        second.execute("DELETE FROM numbers; CALL sonmar.tier('numbers')");
        assertThat(first.queryValue("FETCH held")).isEqualTo("1");
        first.execute("COMMIT");
        assertThat(first.queryValue("SELECT name FROM pg_cursors")).isEqualTo("held");
        first.assertFails("34000", "FETCH plain");
        assertThat(first.execute("MOVE 19998 IN held")).isEqualTo(19_998);
        assertThat(first.queryValue("FETCH ALL FROM held")).isEqualTo("20000");
        first.assertFails("34000", "CLOSE held; FETCH held");
    }

    /** The result has 500 MB, and the gateway a heap of 256 MiB. */
    @Test
    void streamsResultLargerThanHeap() throws SQLException {
        first.execute("CREATE TABLE wide AS SELECT id, md5(id::text) AS digest FROM generate_series(1, 250000) id");
        first.execute("CALL sonmar.tier('wide'); INSERT INTO wide SELECT id + 250000, digest FROM wide");
        first.connection().setAutoCommit(false);
        try (Statement statement = first.connection().createStatement()) {
            statement.setFetchSize(1000);
            ResultSet rows = statement.executeQuery("SELECT id, repeat(digest, 32) FROM wide");
            BitSet ids = new BitSet();
            long byteCount = 0;
            while (rows.next()) {
                ids.set(rows.getInt(1));
                byteCount += rows.getString(2).length();
            }
            assertThat(ids.cardinality()).isEqualTo(500_000);
            assertThat(byteCount).isEqualTo(500_000L * 1024);
        }
    }

    @Test
    void appliesStatementTimeoutToCursor() throws SQLException {
        first.assertFails(
                "57014",
                "BEGIN; SET LOCAL statement_timeout = 200; DECLARE endless CURSOR FOR " + ENDLESS_QUERY
                        + "; FETCH endless");
        first.execute("ROLLBACK");
        assertThat(first.queryRows("TABLE pg_cursors")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"pg_cancel_backend, 57014, 1", "pg_terminate_backend, 57P01, 0"})
    void stopsQueryFromOtherGateway(String function, String expectedState, int expectedSessionCount) throws Exception {
        String filter = " FROM pg_stat_activity WHERE pid = " + first.queryValue("SELECT pg_backend_pid()");
        CompletableFuture<StatementOutcome> outcome =
                CompletableFuture.supplyAsync(() -> StatementOutcome.run(first.connection(), ENDLESS_QUERY));
        waitUntilQueryRuns();
        assertThat(second.queryValue("SELECT " + function + "(pid)" + filter)).isEqualTo("t");
        assertThat(outcome)
                .succeedsWithin(TIMEOUT)
                .extracting(StatementOutcome::state)
                .isEqualTo(expectedState);
        await().atMost(TIMEOUT)
                .until(() -> second.queryRows("SELECT 1" + filter).size() == expectedSessionCount);
    }

    @Test
    void forwardsCancelRequestToOtherGateway() throws IOException {
        try (WireClient client = new WireClient(cluster, "gateway-1");
                WireClient canceler = new WireClient(cluster, "gateway-2")) {
            client.sendBytes(WireClient.STARTUP);
            byte[] key = client.readUntil('K');
            client.sendBytes(WireClient.createMessage('Q', ENDLESS_QUERY));
            waitUntilQueryRuns();
            canceler.sendBytes(WireClient.createUntypedMessage(WireClient.CANCEL_REQUEST_CODE, key));
            assertThat(client.readUntil('E')).asString(StandardCharsets.UTF_8).contains("57014");
        }
    }

    @Test
    void endsSessionThatIsIdleInTransaction() throws SQLException {
        first.execute("SELECT set_config('application_name', 'notebook', false); BEGIN");
        String stateQuery = "SELECT state FROM pg_stat_activity WHERE application_name = 'notebook'";
        assertThat(second.queryValue(stateQuery)).isEqualTo("idle in transaction");
        first.execute("SET idle_in_transaction_session_timeout = 1");
        await().atMost(TIMEOUT).until(() -> second.queryRows(stateQuery).isEmpty());
        first.assertFails("25P03", "SELECT 1");
    }

    @Test
    void showsUncommittedDdlOnlyToItsSession() throws SQLException {
        String sql = "SELECT table_name FROM information_schema.columns WHERE column_name = 'pending'";
        first.execute("BEGIN; CREATE TABLE drafts (pending integer)");
        assertThat(first.queryValue(sql)).isEqualTo("drafts");
        assertThat(second.queryRows(sql)).isEmpty();
        String token = second.queryValue("SHOW sonmar.last_cut");
        first.execute("COMMIT");
        assertThat(second.queryValue(sql)).isEqualTo("drafts");
        assertThat(second.queryRows("/*+ cut('" + token + "') */" + sql)).isEmpty();
    }

    private void waitUntilQueryRuns() {
        await().atMost(TIMEOUT)
                .until(() -> second.queryRows("SELECT query FROM pg_stat_activity WHERE state = 'active'")
                        .contains(List.of(ENDLESS_QUERY)));
    }
}
