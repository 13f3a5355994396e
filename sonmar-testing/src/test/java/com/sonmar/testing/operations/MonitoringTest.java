package com.sonmar.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sonmar.common.net.PortRange;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** The system tables, the console and the alert rules, on one cluster. */
class MonitoringTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final Path ALERT_RULES =
            Path.of("../config/prometheus-alerts.yml").toAbsolutePath();
    private static final String MARKUP = "<img src=x onerror=alert(1)>";
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws SQLException {
        cluster = TestCluster.start(options -> options.putSetting("tiering.interval", "1h"));
        cluster.execute(
                "CREATE TABLE sales (id bigint PRIMARY KEY, channel text, amount bigint) WITH (buckets = 8)",
                "INSERT INTO sales SELECT n, 'web', 1 FROM generate_series(1, 100) AS n",
                "CALL sonmar.tier('sales')",
                "DELETE FROM sales WHERE id <= 10",
                "CALL sonmar.tier('sales')",
                "CALL sonmar.pause_tiering('sales')",
                "INSERT INTO sales VALUES (101, '" + MARKUP + "', 9007199254740993), (102, NULL, 5), (100, 'web', 2)");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void systemTablesDescribeNodesShardsAndPins() throws SQLException {
        List<List<String>> expectedNodes = cluster.getProcesses().getNodes().stream()
                .map(node -> List.of(node.name(), node.role().getLabel(), "127.0.0.1:" + node.httpPort()))
                .toList();
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(
                                cluster.queryRows(
                                        "SELECT name, role, http_address FROM sonmar.nodes WHERE ready AND heap_used_bytes BETWEEN 1 AND heap_max_bytes"))
                        .containsExactlyInAnyOrderElementsOf(expectedNodes));
        assertThat(cluster.queryRows(
                        "SELECT count(DISTINCT s.shard), min(n.role), max(n.role) FROM sonmar.shards s JOIN sonmar.nodes n ON n.name = s.leader"
                                + " WHERE end_position >= 0 HAVING sum(end_position) > 0"))
                .containsExactly(List.of("16", "log", "log"));

        try (SqlClient reader = new SqlClient(cluster.openConnection())) {
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
            reader.queryValue("SELECT count(*) FROM sales");
            cluster.execute("CREATE TABLE newer (id integer)", "DROP TABLE newer");
            assertThat(cluster.queryRows("SELECT node_name FROM sonmar.pins WHERE versions_behind >= 2"))
                    .contains(List.of(TestCluster.FIRST_GATEWAY));
        }
    }

    @Test
    void systemTablesDescribeSavedCutsAndRunningQueries() throws Exception {
        String token =
                cluster.queryRows("SELECT sonmar.current_cut()").getFirst().getFirst();
        cluster.execute("CALL sonmar.save_cut('close', '" + token + "')", "CREATE USER ann");
        assertThat(cluster.queryRows("SELECT name, token, taken_at <= now() FROM sonmar.saved_cuts"))
                .containsExactly(List.of("close", token, "t"));
        String query =
                "SELECT query FROM sonmar.queries WHERE user_name = 'sonmar' AND pid NOT IN (0, pg_backend_pid())";
        try (Connection loader = cluster.openConnection();
                SqlClient ann = new SqlClient(DriverManager.getConnection(cluster.getProcesses()
                        .getNode(TestCluster.FIRST_GATEWAY)
                        .getJdbcUrl()
                        .replace("user=sonmar", "user=ann")))) {
            loader.unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY sales FROM STDIN; ALTER USER ann PASSWORD 'secret'");
            assertThat(cluster.queryRows(query)).containsExactly(List.of("COPY sales FROM STDIN; ALTER USER ..."));
            assertThat(ann.queryValue(query)).isEqualTo("<insufficient privilege>");
        }
        assertThat(cluster.sendPost(
                                TestCluster.FIRST_GATEWAY,
                                "/v1/query",
                                "{\"sql\": \"SELECT pid, application_name FROM sonmar.queries\"}")
                        .body())
                .contains("[0,\"http\"]");
    }

    @Test
    void systemTablesDescribeTiersAndSnapshots() throws SQLException {
        assertThat(
                        cluster.queryRows(
                                "SELECT paused, archive_rows, tail_rows, node_name, lag_seconds >= 0 FROM sonmar.tiering WHERE table_name = 'sales'"))
                .containsExactly(List.of("t", "90", "3", "tiering-1", "t"));
        assertThat(cluster.queryRows(
                        "SELECT row_count FROM sonmar.snapshots WHERE table_name = 'sales' ORDER BY committed_at"))
                .containsSubsequence(List.of("100"), List.of("90"));
        assertThat(
                        cluster.queryRows(
                                "SELECT row_count FROM sonmar.snapshots JOIN sonmar.tiering USING (table_name, snapshot_id) WHERE table_name = 'sales'"))
                .containsExactly(List.of("90"));
    }

    @Test
    @OutsidePrograms.Required
    void consoleShowsAnswersAsTextAndRerunsThemAtTheirCut() throws SQLException {
        try (ConsoleBrowser browser = ConsoleBrowser.openPage(getConsoleUri())) {
            browser.waitForText("#table-list", "sales");
            browser.runStatement("SELECT channel AS \"<b>name\", sum(amount)::bigint FROM sales GROUP BY 1 ORDER BY 1");
            assertThat(browser.getTexts("#answer th")).containsExactly("<b>name", "sum");
            assertThat(browser.getTexts("#answer td"))
                    .containsExactly(MARKUP, "9007199254740993", "web", "91", "NULL", "5");
            assertThat(browser.getTexts("#answer .chart rect")).hasSize(3);
            assertThat(browser.getTexts("#answer img, #answer b")).isEmpty();
            browser.waitForText("#answer .tiers", "c1_", "90 rows in the archive, 3 changes in the log");

            browser.runStatement("CREATE TABLE visits (id bigint)");
            browser.waitForText("#table-list", "visits");
            browser.runStatement("SELECT count(*) FROM visits");
            cluster.execute("INSERT INTO visits VALUES (1), (2)");
            browser.clickLabel("Rerun at this cut");
            browser.waitForText("#answer", "identical to the previous run", "0 changes in the log");
            assertThat(browser.getTexts("#answer td")).containsExactly("0");

            browser.clickLabel("Add to dashboard");
            browser.waitForText("#dashboard-panels td", "2");
            cluster.execute("INSERT INTO visits VALUES (3)");
            browser.waitForText("#dashboard-panels td", "3");

            browser.clickLabel("Cluster");
            browser.waitForText(
                    "#cluster-panels",
                    "lag_seconds",
                    "SELECT pid, user_name",
                    "log-3",
                    "versions_behind",
                    "replica_count");
            assertThat(browser.getTexts("#cluster-panels .error")).isEmpty();
            assertThat(browser.takeLoggedErrors()).isEmpty();

            browser.clickLabel("Query");
            browser.waitForText("#query-view", "Tables");
            browser.runStatement("SELECT * FROM \"" + MARKUP + "\"");
            browser.waitForText("#answer .error", "42P01", MARKUP);
        }
    }

    @Test
    @OutsidePrograms.Required
    void consoleRunsWriteOnceForEachGesture() throws SQLException {
        cluster.execute("CREATE TABLE gestures (id integer)");
        try (ConsoleBrowser browser = ConsoleBrowser.openPage(getConsoleUri())) {
            browser.runStatement("INSERT INTO gestures VALUES (1)");
            browser.doubleClickRun();
            assertThat(cluster.queryRows("TABLE gestures")).hasSize(2);
            browser.holdRunShortcut();
            assertThat(cluster.queryRows("TABLE gestures")).hasSize(3);

            browser.runStatement("BEGIN");
            browser.waitForText("#answer .error", "0A000", "transaction");
        }
    }

    /** Each request is sent twice, as the browser does when a connection closes before the reply. */
    @Test
    @OutsidePrograms.Required
    void consoleAppliesAResentRequestOnce() throws SQLException {
        try (ConsoleBrowser browser = ConsoleBrowser.openPage(getConsoleUri())) {
            browser.driver().executeScript("""
                    const send = window.fetch;
                    window.fetch = (...request) => send(...request).then(() => send(...request));""");
            for (List<String> statement : List.of(
                    List.of("CREATE TABLE resent (id integer PRIMARY KEY, n integer)", "CREATE TABLE in"),
                    List.of("INSERT INTO resent VALUES (1, 0)", "INSERT 0 1 in"),
                    List.of(
                            "MERGE INTO resent USING (SELECT 1 AS id) s ON resent.id = s.id WHEN MATCHED THEN UPDATE SET n = n + 1",
                            "MERGE 1 in"),
                    List.of("CALL sonmar.save_cut('resent', sonmar.current_cut())", "CALL in"),
                    List.of("CALL sonmar.drop_cut('resent')", "CALL in"))) {
                browser.runStatement(statement.getFirst());
                browser.waitForText("#answer .status", statement.getLast());
            }
            assertThat(cluster.queryRows("SELECT n FROM resent")).containsExactly(List.of("1"));
        }
    }

    @Test
    @OutsidePrograms.Required
    void consoleChartsTheDemoTables() throws SQLException {
        cluster.execute(
                "CREATE TABLE stores (store_id integer)",
                "CREATE TABLE holidays (holiday_date date, time_zone text)",
                "CREATE TABLE orders (status text)",
                "CREATE TABLE events (event_time timestamptz, kind text, channel text, store_id integer, amount numeric(12,2))",
                "INSERT INTO holidays VALUES ('2019-12-25', 'UTC')",
                "INSERT INTO orders VALUES ('placed')",
                "INSERT INTO events VALUES (now(), 'sale', 'web', 1, 2), (now() - interval '20 seconds', 'sale', 'web', 2, 3), (now(), 'refund', 'web', 1, 4)",
                "INSERT INTO events SELECT timestamptz '2019-12-25 00:30Z' + n * interval '1 hour', 'refund', 'web', 1, 1 FROM generate_series(0, 23) AS n");
        try (ConsoleBrowser browser = ConsoleBrowser.openPage(getConsoleUri().resolve("#dashboard"))) {
            browser.waitForText("#dashboard-panels", "last ten minutes", "holiday average", "placed");
            assertThat(browser.driver()
                            .executeScript("return document.querySelectorAll('#dashboard-panels .chart').length"))
                    .isEqualTo(4L);
            assertThat(browser.takeLoggedErrors()).isEmpty();
        }
    }

    @Test
    @OutsidePrograms.Required
    void prometheusFindsEveryMetricOfTheRulesAndAlertsOnADeadNode(@TempDir Path directory) throws Exception {
        assertThatThrownBy(() -> cluster.execute("SELECT 1 / 0")).isInstanceOf(SQLException.class);
        Files.writeString(directory.resolve("prometheus.yml"), """
                global: {scrape_interval: 1s, evaluation_interval: 1s}
                rule_files: ["%s"]
                scrape_configs: [{job_name: sonmar, static_configs: [{targets: %s}]}]
                """.formatted(
                        ALERT_RULES,
                        cluster.getProcesses().getNodes().stream()
                                .map(node -> "'127.0.0.1:" + node.httpPort() + "'")
                                .toList()));
        List<String> metricNames = Pattern.compile("\\b(sonmar|disk)_\\w+")
                .matcher(Files.readString(ALERT_RULES))
                .results()
                .map(MatchResult::group)
                .toList();
        assertThat(metricNames).isNotEmpty();
        try (PortRange ports = PortRange.reserve();
                var _ = OutsidePrograms.startProgram(
                        directory, "prometheus", "--web.listen-address=127.0.0.1:" + ports.getBasePort())) {
            for (String name : metricNames) {
                await(name)
                        .atMost(TIMEOUT)
                        .ignoreExceptions()
                        .until(() -> !queryPrometheus(ports, name).isEmpty());
            }
            assertThat(queryPrometheus(ports, "ALERTS{alertname='SonmarNodeDown'}"))
                    .isEmpty();
            cluster.getProcesses().killNode("tiering-1");
            await().atMost(TIMEOUT)
                    .untilAsserted(
                            () -> assertThat(queryPrometheus(ports, "ALERTS").findValuesAsText("alertname"))
                                    .contains("SonmarNodeDown", "SonmarTieringAbsent")
                                    .doesNotContain("SonmarShardWithoutLeader", "SonmarTieringLagging"));
            assertThat(cluster.queryRows("SELECT name FROM sonmar.nodes WHERE ready AND role = 'tiering'"))
                    .isEmpty();
            assertThat(cluster.queryRows("SELECT lag_seconds IS NULL FROM sonmar.tiering WHERE table_name = 'sales'"))
                    .containsExactly(List.of("t"));
        } finally {
            cluster.restartNode("tiering-1");
            await().atMost(TIMEOUT)
                    .until(() -> cluster.queryRows("SELECT 1 FROM sonmar.tiering WHERE node_name IS NULL")
                            .isEmpty());
        }
    }

    private static JsonNode queryPrometheus(PortRange ports, String expression) throws IOException {
        URI uri = URI.create("http://127.0.0.1:" + ports.getBasePort() + "/api/v1/query?query="
                + URLEncoder.encode(expression, StandardCharsets.UTF_8));
        try (InputStream body = uri.toURL().openStream()) {
            return new ObjectMapper().readTree(body).at("/data/result");
        }
    }

    private static URI getConsoleUri() {
        return cluster.getProcesses().getNode(TestCluster.FIRST_GATEWAY).getHttpUri("/");
    }
}
