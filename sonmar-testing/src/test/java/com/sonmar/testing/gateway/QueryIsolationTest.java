package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.metadata.Role;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Large queries on a worker with little memory, and queries whose clients have gone. */
class QueryIsolationTest {
    private static final int ROW_COUNT = 200_000;
    private static final String GAPS =
            "SELECT count(*), max(gap) FROM (SELECT id - lag(id) OVER (PARTITION BY id % 5000 ORDER BY id) gap FROM items) s";

    private static TestCluster cluster;

    @BeforeAll
    static void loadTable() throws SQLException {
        cluster = TestCluster.start(options -> options.setNodeCount(Role.WORKER, 1)
                .putSetting("query.heap-fraction", "0.005")
                .putSetting("query.spill-limit", "256MiB")
                .putSetting("query.max-spilling-queries", "2")
                .putSetting("gateway.slow-query-time", "1ms"));
        cluster.execute("CREATE TABLE items (id bigint)");
        for (int start = 0; start < ROW_COUNT; start += ROW_COUNT / 10) {
            cluster.execute("INSERT INTO items SELECT n FROM generate_series(%d, %d) n"
                    .formatted(start + 1, start + ROW_COUNT / 10));
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void concurrentLargeQueriesAllSucceed() {
        assertThat(TaskGroup.mapConcurrently(Collections.nCopies(12, GAPS), 12, QueryIsolationTest::runQuery))
                .containsOnly("[[" + ROW_COUNT + ", 5000]]");
    }

    @Test
    void spilledQueryReportsItsOwnError() {
        String sql =
                "SELECT count(*), sum(100 / (a.id - b.id + a.id - 123456)) FROM items a JOIN items b ON md5(a.id::text) = md5(b.id::text)";
        assertThat(TaskGroup.mapConcurrently(Collections.nCopies(4, sql), 4, QueryIsolationTest::runQuery))
                .allMatch(error -> error.contains("division by zero"));
    }

    @Test
    void logsSlowAndFailedStatementsWithoutPasswords() throws IOException {
        Path logFile = cluster.getProcesses().getNode(TestCluster.FIRST_GATEWAY).logFile();
        // The slow statements of the previous test may have used up the log's rate limit.
        await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
            runQuery("SELECT pg_sleep(0.01)");
            assertThat(Files.readString(logFile)).contains(" ms; SQL: SELECT pg_sleep(0.01)");
        });
        runQuery("SELECT 1 /\n0");
        runQuery("CREATE USER intern PASSWORD swordfish");
        runQuery("CRATE USER intern PASSWORD 'swordfish'");
        assertThat(Files.readString(logFile))
                .contains("SQLSTATE 22012: division by zero; SQL: SELECT 1 / 0", "SQL: CREATE USER ...")
                .doesNotContain("swordfish");
    }

    @Test
    void cancelsHttpQueryWhoseClientHasGone() {
        String sql = "SELECT pg_sleep(600)";
        try (HttpClient client = HttpClient.newHttpClient()) {
            var _ = client.sendAsync(
                    HttpRequest.newBuilder(cluster.getProcesses()
                                    .getNode(TestCluster.FIRST_GATEWAY)
                                    .getHttpUri("/v1/query"))
                            .POST(HttpRequest.BodyPublishers.ofString("{\"sql\": \"" + sql + "\"}"))
                            .build(),
                    HttpResponse.BodyHandlers.discarding());
            waitForSessionCount(sql, 1);
            client.shutdownNow();
        }
        waitForSessionCount(sql, 0);
    }

    @Test
    void answersHttpQueryWhoseClientWaits() throws Exception {
        assertThat(cluster.sendPost(TestCluster.FIRST_GATEWAY, "/v1/query", "{\"sql\": \"SELECT pg_sleep(1.2)\"}")
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void cancelsQueryWhoseDriverHasSentTerminate() throws SQLException {
        String sql = "SELECT pg_sleep(601)";
        try (Connection connection = cluster.openConnection()) {
            Thread.startVirtualThread(new FutureTask<>(() -> TestCluster.queryRows(connection, sql)));
            waitForSessionCount(sql, 1);
        }
        waitForSessionCount(sql, 0);
    }

    private static void waitForSessionCount(String sql, int expectedCount) {
        await().atMost(Duration.ofSeconds(30))
                .until(() -> runQuery("SELECT count(*) FROM pg_stat_activity WHERE query = '" + sql + "'")
                        .equals("[[" + expectedCount + "]]"));
    }

    /** Returns the rows or the error. */
    private static String runQuery(String sql) {
        try {
            return cluster.queryRows(sql).toString();
        } catch (SQLException e) {
            return e.toString();
        }
    }
}
