package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import com.unboundid.ldap.listener.InMemoryDirectoryServer;
import com.unboundid.ldap.listener.InMemoryDirectoryServerConfig;
import com.unboundid.ldap.listener.InMemoryListenerConfig;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The audit log, and sign-in through an LDAP server in this process. */
class AuditAndLdapTest {
    private static final String BASE_DN = "dc=example";

    private static InMemoryDirectoryServer ldap;
    private static TestCluster cluster;

    @BeforeAll
    static void startServers() throws Exception {
        InMemoryDirectoryServerConfig config = new InMemoryDirectoryServerConfig(BASE_DN);
        config.setListenerConfigs(
                InMemoryListenerConfig.createLDAPConfig("test", InetAddress.getByName("127.0.0.1"), 0, null));
        config.addAdditionalBindCredentials("uid=ann," + BASE_DN, "ann's horse");
        config.addAdditionalBindCredentials("uid=bob,ou=other," + BASE_DN, "bob's horse");
        ldap = new InMemoryDirectoryServer(config);
        ldap.startListening();
        cluster = TestCluster.start(options -> options.putSetting("security.audit-table", "audit.events")
                .putSetting("security.ldap-url", "ldap://127.0.0.1:" + ldap.getListenPort())
                .putSetting("security.ldap-user-dn", "uid={user}," + BASE_DN));
    }

    @AfterAll
    static void stopServers() {
        ldap.close();
        cluster.close();
    }

    @Test
    void checksPasswordsOfLdapRoleMembersAtTheServer() throws Exception {
        cluster.execute("""
                CREATE ROLE ldap_users; CREATE ROLE staff IN ROLE ldap_users;
                CREATE USER ann PASSWORD 'local horse' IN ROLE staff; CREATE USER "bob,ou=other" IN ROLE staff""");
        try (SqlClient ann = openClient("ann", "ann's horse")) {
            assertThat(ann.queryValue("SELECT current_user")).isEqualTo("ann");
        }
        assertThat(findLoginError("ann", "local horse")).isEqualTo("28P01");
        assertThat(findLoginError("bob,ou=other", "bob's horse")).isEqualTo("28P01");
        assertThat(sendAs("ann:ann's horse")).isEqualTo(200);
        assertThat(sendAs("ann:local horse")).isEqualTo(401);
        assertThat(sendAs("ann:")).isEqualTo(401);

        ldap.shutDown(true);
        assertThat(findLoginError("ann", "ann's horse")).isEqualTo("57P03");
        cluster.execute("REVOKE staff FROM ann");
        assertThat(sendAs("ann:ann's horse")).isEqualTo(401);
        openClient("ann", "local horse").close();
    }

    @Test
    void recordsLoginsChangesAndDenials() throws Exception {
        cluster.execute("CREATE USER eve PASSWORD 'secret horse'", "GRANT CREATE ON SCHEMA public TO eve");
        assertThat(findLoginError("eve", "incorrect")).isEqualTo("28P01");
        assertThat(sendAs("eve:incorrect")).isEqualTo(401);
        try (SqlClient eve = openClient("eve", "secret horse")) {
            eve.execute(
                    "CREATE TABLE people (id integer PRIMARY KEY); /* comment */ INSERT INTO people VALUES (7); ALTER USER eve PASSWORD 'new horse'");
            eve.execute(
                    "BEGIN; DELETE FROM people WHERE id = 7; SAVEPOINT s; DROP TABLE people; ROLLBACK TO s; COMMIT");
            eve.execute("TABLE people");
            eve.assertFails("42501", "CREATE ROLE friend PASSWORD 'other horse'");
        }
        cluster.execute("CREATE TABLE wages (id integer)");
        String header = formatAuthorization("eve:new horse");
        assertThat(cluster.sendPost(
                                TestCluster.FIRST_GATEWAY,
                                "/v1/tables/wages/events",
                                "{}",
                                "Authorization",
                                header,
                                "Content-Type",
                                "application/json")
                        .statusCode())
                .isEqualTo(403);
        await().atMost(Duration.ofMinutes(2))
                .ignoreExceptionsInstanceOf(SQLException.class)
                .untilAsserted(() -> assertThat(cluster.queryRows(
                                "SELECT event, outcome, detail FROM audit.events WHERE user_name = 'eve'"))
                        .containsExactlyInAnyOrder(
                                List.of("login", "28P01", "127.0.0.1"),
                                List.of("login", "28P01", "127.0.0.1"),
                                List.of("login", "success", "127.0.0.1"),
                                List.of("ddl", "success", "CREATE TABLE people (id integer PRIMARY KEY)"),
                                List.of("ddl", "success", "ALTER USER eve PASSWORD '...'"),
                                List.of("ddl", "rolled back", "DROP TABLE people"),
                                List.of("erasure", "success", "DELETE FROM people WHERE id = 7"),
                                List.of("denial", "42501", "POST /v1/tables/wages/events"),
                                List.of("denial", "42501", "CREATE ROLE ...")));
        assertThat(cluster.queryRows("SELECT detail FROM audit.events WHERE detail LIKE '%horse%'"))
                .isEmpty();
        try (SqlClient eve = openClient("eve", "new horse")) {
            eve.assertFails("42501", "TABLE audit.events");
        }
    }

    @Test
    void refusesEachChangeThatWouldStopTheTable() throws Exception {
        cluster.execute("CREATE ROLE auditors", "CREATE USER keeper SUPERUSER");
        waitForEvent("CREATE ROLE auditors");
        try (SqlClient admin = new SqlClient(cluster.openConnection())) {
            admin.execute("ALTER TABLE audit.events OWNER TO keeper");
            for (String sql : List.of(
                    "ALTER TABLE audit.events OWNER TO auditors",
                    "ALTER SCHEMA audit OWNER TO auditors",
                    "ALTER USER keeper NOSUPERUSER",
                    "REASSIGN OWNED BY keeper TO auditors",
                    "ALTER TABLE audit.events DROP COLUMN detail",
                    "BEGIN; ALTER TABLE audit.events RENAME TO former; CREATE VIEW audit.events AS SELECT 1 AS n; COMMIT")) {
                admin.assertFails("55000", sql);
            }
            admin.execute("GRANT READ ON audit.events TO auditors");
        }
        waitForEvent("GRANT READ ON audit.events TO auditors");
    }

    /** The check of a change compares no types. */
    @Test
    void reportsATableThatTakesNoEvents() throws Exception {
        cluster.execute("CREATE ROLE before_failure");
        waitForEvent("CREATE ROLE before_failure");
        cluster.execute(
                "BEGIN; ALTER TABLE audit.events RENAME outcome TO former; ALTER TABLE audit.events ADD outcome date; COMMIT");
        waitForMetric("sonmar_audit_failing 1");

        cluster.execute(
                "BEGIN; ALTER TABLE audit.events DROP outcome; ALTER TABLE audit.events RENAME former TO outcome; COMMIT");
        waitForEvent("ALTER TABLE audit.events ADD outcome date");
        waitForMetric("sonmar_audit_failing 0");
    }

    private static void waitForEvent(String detail) {
        await().atMost(Duration.ofMinutes(2))
                .ignoreExceptionsInstanceOf(SQLException.class)
                .until(() -> !cluster.queryRows("SELECT 1 FROM audit.events WHERE detail = '" + detail + "'")
                        .isEmpty());
    }

    private static void waitForMetric(String line) {
        await().atMost(Duration.ofMinutes(2))
                .untilAsserted(() -> assertThat(cluster.sendGet(TestCluster.FIRST_GATEWAY, "/metrics")
                                .body())
                        .contains(line));
    }

    private static String formatAuthorization(String credentials) {
        return "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(StandardCharsets.UTF_8));
    }

    /** In the simple query mode, a text with several statements is one message. */
    private static SqlClient openClient(String user, String password) throws SQLException {
        Properties properties = new Properties();
        properties.putAll(Map.of("user", user, "password", password, "preferQueryMode", "simple"));
        String url = cluster.getProcesses()
                .getNode(TestCluster.FIRST_GATEWAY)
                .getJdbcUrl()
                .replaceFirst("\\?.*", "");
        return new SqlClient(DriverManager.getConnection(url, properties));
    }

    private static String findLoginError(String user, String password) {
        return catchThrowableOfType(
                        SQLException.class, () -> openClient(user, password).close())
                .getSQLState();
    }

    private static int sendAs(String credentials) throws Exception {
        String header = formatAuthorization(credentials);
        return cluster.sendPost(
                        TestCluster.FIRST_GATEWAY, "/v1/query", "{\"sql\": \"SELECT 1\"}", "Authorization", header)
                .statusCode();
    }
}
