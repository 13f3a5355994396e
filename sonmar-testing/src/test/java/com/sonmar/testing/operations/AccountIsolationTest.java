package com.sonmar.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one user can read of another's tables and statements, and what the statement log shows. */
class AccountIsolationTest {
    private static final String DENIED = "42501";
    private static TestCluster cluster;
    private static SqlClient admin;

    @BeforeAll
    static void startCluster() throws SQLException {
        cluster = TestCluster.start(options -> options.putSetting("gateway.slow-query-time", "1s"));
        admin = openClient("sonmar");
    }

    @AfterAll
    static void stopCluster() throws SQLException {
        try (var _ = cluster) {
            admin.close();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"replaced", "dropped", "all"})
    void grantOnADroppedTableIsListedAndRevoked(String name) throws SQLException {
        String table = name + "_wages";
        String user = name + "_reader";
        String grantee = name.equals("all") ? "public" : user;
        admin.execute("CREATE USER " + user);
        admin.execute("CREATE TABLE %1$s (amount int); INSERT INTO %1$s VALUES (9)".formatted(table));
        admin.execute("GRANT READ ON %s TO %s".formatted(table, grantee));
        admin.execute("CALL sonmar.save_cut('%s', sonmar.current_cut())".formatted(name));
        admin.execute("DROP TABLE " + table);
        if (name.equals("replaced")) {
            admin.execute("CREATE TABLE %s (amount bigint)".formatted(table));
        }
        String query = "SELECT /*+ cut('%s') */ amount FROM %s".formatted(name, table);
        String grants = "SELECT user_name, privilege FROM sonmar.grants WHERE table_name = '%s'".formatted(table);
        String revoke = "REVOKE ALL ON %s FROM %s"
                .formatted(name.equals("all") ? "ALL TABLES IN SCHEMA public" : table, grantee);
        try (SqlClient reader = openClient(user)) {
            assertThat(reader.queryValue(query)).isEqualTo("9");
            assertThat(admin.queryRows(grants)).containsExactly(List.of(grantee, "READ"));
            assertThat(admin.queryRows(grants + " AND NOT table_dropped")).isEmpty();
            reader.assertFails(DENIED, revoke);

            admin.execute(revoke);
            reader.assertFails(DENIED, query);
            assertThat(admin.queryRows(grants)).isEmpty();
        }
    }

    @Test
    void grantOnAllTablesOmitsAnUncommittedTable() throws SQLException {
        admin.execute("CREATE USER ann");
        try (SqlClient creator = openClient("sonmar");
                SqlClient ann = openClient("ann")) {
            creator.execute("BEGIN; CREATE TABLE bonuses (amount int)");
            admin.execute("GRANT READ ON ALL TABLES IN SCHEMA public TO ann");
            creator.execute("COMMIT");
            ann.assertFails(DENIED, "SELECT * FROM bonuses");
        }
    }

    @Test
    void querySeesTheAccountChangeThatPrecedesItInItsMessage() throws SQLException {
        admin.execute(
                "DROP TABLE IF EXISTS absent; CREATE USER kim; SELECT 1 / count(*) FROM sonmar.users WHERE user_name = 'kim'");
    }

    @Test
    void recreatedUserNeitherSeesNorEndsTheSessionsOfItsPredecessor() throws SQLException {
        admin.execute("CREATE USER bob");
        try (SqlClient predecessor = openClient("bob")) {
            String processId = predecessor.queryValue("SELECT pg_backend_pid()");
            predecessor.queryValue("SELECT 'private literal'");
            admin.execute("DROP USER bob; CREATE USER bob");
            try (SqlClient successor = openClient("bob")) {
                for (String relation : List.of("pg_stat_activity", "sonmar.query_statistics")) {
                    String query = "SELECT query FROM " + relation;
                    assertThat(admin.queryRows(query).toString()).contains("private literal");
                    assertThat(successor.queryRows(query).toString()).doesNotContain("private literal");
                }
                successor.assertFails(DENIED, "SELECT pg_terminate_backend(" + processId + ")");
            }
        }
    }

    @Test
    void noOutputShowsAPassword() throws Exception {
        try (SqlClient client = openClient("sonmar")) {
            client.execute("CREATE USER pat PASSWORD 'marker-1'; SELECT count(*) FROM sonmar.users");
            client.assertFails("42601", "CRAETE USER pat PASSWORD 'marker-2'");
            assertThat(sendQuery("ALTER USER pat PASWORD 'marker-3'")).isEqualTo(400);
            assertThat(admin.queryRows(
                                    "SELECT query FROM pg_stat_activity UNION ALL SELECT query FROM sonmar.query_statistics")
                            .toString())
                    .doesNotContain("marker-")
                    .contains("CREATE USER ...", "CRAETE USER pat PASSWORD ...");
        }
        waitUntilLogged("; SQL: ALTER USER ...");
        assertThat(readLog()).doesNotContain("marker-");
    }

    @Test
    void checksAPasswordOnceItIsSet() throws Exception {
        admin.execute("CREATE USER noor");
        openClient("noor").close();
        assertThat(sendQueryAs("noor:any")).isEqualTo(200);

        admin.execute("ALTER USER noor PASSWORD 'right'");

        assertThatThrownBy(() -> openClient("noor&password=wrong"))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo("28P01"));
        assertThatThrownBy(() -> openClient("noor")).hasMessageContaining("no password was provided");
        assertThat(sendQueryAs("noor:wrong")).isEqualTo(401);
        assertThat(sendQueryAs("noor:")).isEqualTo(401);
        openClient("noor&password=right").close();
        assertThat(sendQueryAs("noor:right")).isEqualTo(200);

        admin.execute("ALTER USER noor PASSWORD NULL");

        openClient("noor").close();
    }

    @Test
    void refusesAPasswordThatIsEmptyAfterNormalization() {
        admin.assertFails("22023", "CREATE USER eve PASSWORD '" + Character.toString(0xad) + "'");
    }

    @Test
    void logsFailedHttpCommands() throws Exception {
        for (String sql : List.of("SELEC 1", "DROP TABLE absent")) {
            assertThat(sendQuery(sql)).isEqualTo(400);
            waitUntilLogged("SQL: " + sql);
        }
    }

    @Test
    void logsASlowCommand() throws Exception {
        admin.execute("CREATE TABLE notes (id int)");
        try (SqlClient client = openClient("sonmar")) {
            client.execute("BEGIN; INSERT INTO notes VALUES (1)");
            FutureTask<Integer> commit = new FutureTask<>(() -> client.execute("COMMIT /* delayed */"));
            cluster.getProcesses()
                    .getNodes(Role.LOG)
                    .forEach(node -> cluster.getProcesses().pauseNode(node.name()));
            try {
                Thread.startVirtualThread(commit);
                Thread.sleep(4000);
            } finally {
                cluster.getProcesses()
                        .getNodes(Role.LOG)
                        .forEach(node -> cluster.getProcesses().resumeNode(node.name()));
            }
            commit.get();
        }
        waitUntilLogged(" ms; SQL: COMMIT /* delayed */");
    }

    /** The simple protocol sends a text of several statements as one message. */
    private static SqlClient openClient(String user) throws SQLException {
        String url = cluster.getProcesses().getNode(TestCluster.FIRST_GATEWAY).getJdbcUrl();
        return new SqlClient(
                DriverManager.getConnection(url.replaceFirst("\\?.*", "") + "?preferQueryMode=simple&user=" + user));
    }

    private static int sendQuery(String sql) throws Exception {
        return cluster.sendPost(TestCluster.FIRST_GATEWAY, "/v1/query", "{\"sql\": \"" + sql + "\"}")
                .statusCode();
    }

    private static int sendQueryAs(String credentials) throws Exception {
        String header = "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(StandardCharsets.UTF_8));
        return cluster.sendPost(
                        TestCluster.FIRST_GATEWAY, "/v1/query", "{\"sql\": \"SELECT 1\"}", "Authorization", header)
                .statusCode();
    }

    private static String readLog() throws Exception {
        return Files.readString(cluster.getDirectory().resolve("logs").resolve(TestCluster.FIRST_GATEWAY + ".log"));
    }

    private static void waitUntilLogged(String text) {
        await().atMost(Duration.ofSeconds(20))
                .untilAsserted(() -> assertThat(readLog()).contains(text));
    }
}
