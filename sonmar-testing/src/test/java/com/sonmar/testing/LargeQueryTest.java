package com.sonmar.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.FutureTask;
import java.util.function.DoublePredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;

/** Queries far larger than the memory limit, on three workers. */
class LargeQueryTest {
    private static final long ROW_COUNT = 1_500_000;
    private static final List<String> WORKERS = List.of("worker-1", "worker-2", "worker-3");
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    /** The peers are a permutation of the IDs, so each row has exactly one match. */
    private static final String JOIN = """
            SELECT count(*), sum(a.id + b.id), count(*) FILTER (WHERE b.digest = md5(a.peer::text) AND a.digest = md5(a.id::text))
            FROM items a JOIN items b ON a.peer = b.id""";

    private static final List<String> JOIN_RESULT = toRow(ROW_COUNT, ROW_COUNT * (ROW_COUNT - 1), ROW_COUNT);

    private static TestCluster cluster;

    @BeforeAll
    static void loadTable() throws SQLException {
        cluster = TestCluster.start(options -> options.setNodeCount(Role.WORKER, WORKERS.size())
                .putSetting("query.memory-limit", "24MiB")
                .putSetting("query.large-size", "1KiB")
                .putSetting("query.user-max-scan-size", "0, intern=2MiB")
                .putSetting("query.user-max-large-queries", "0, analyst=1")
                .putSetting("query.user-queue-timeout", "200ms"));
        String insert = "INSERT INTO items SELECT n, n * 7 %% %d, md5(n::text) FROM generate_series(%d, %d) n";
        cluster.execute("CREATE TABLE items (id bigint PRIMARY KEY, peer bigint, digest text)");
        for (String user : List.of("intern", "analyst", "other")) {
            cluster.execute("CREATE USER " + user + " SUPERUSER");
        }
        long step = ROW_COUNT / 15;
        for (long start = 0; start < ROW_COUNT; start += step) {
            if (start == 10 * step) {
                cluster.execute("CALL sonmar.tier('items')", "CALL sonmar.pause_tiering('items')");
            }
            cluster.execute(insert.formatted(ROW_COUNT, start, start + step - 1));
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void checkWorkersHoldNothing() {
        for (String worker : WORKERS) {
            for (String metric :
                    List.of("sonmar_worker_scans", "sonmar_query_memory_bytes", "sonmar_query_spilled_bytes")) {
                waitForMetric(worker, metric, value -> value == 0);
            }
        }
    }

    @Test
    void joinsSidesLargerThanMemoryOnWorkers() throws Exception {
        CompletableFuture<List<List<String>>> rows = startQuery(JOIN);
        waitForMetric("worker-1", "sonmar_query_spilled_bytes", value -> value > 0);
        assertThat(rows.get()).containsExactly(JOIN_RESULT);
    }

    @Test
    void recomputesThePartitionsOfAKilledWorker() throws Exception {
        CompletableFuture<List<List<String>>> rows = startQuery(JOIN);
        // The worker then holds the partitions of the build side, and runs a later stage.
        waitForMetric("worker-2", "sonmar_worker_scans", value -> value >= 2);
        cluster.getProcesses().killNode("worker-2");
        try {
            assertThat(rows).isNotDone();
            assertThat(rows.get()).containsExactly(JOIN_RESULT);
        } finally {
            cluster.restartNode("worker-2");
        }
    }

    @Test
    void combinesDistinctAndCollectingAggregatesOfManyGroups() throws Exception {
        String groups =
                "SELECT count(*), sum(a), sum(b) FROM (SELECT %s a, sum(id) b FROM items WHERE id < 600000 GROUP BY id / 2) g";
        for (String aggregate : List.of(
                "count(DISTINCT peer)",
                "2 * percentile_disc(1) WITHIN GROUP (ORDER BY id % 2)",
                "length(string_agg(digest, '' ORDER BY peer)) / 32")) {
            assertThat(startQuery(groups.formatted(aggregate)).get())
                    .containsExactly(toRow(300_000, 600_000, 300_000L * 599_999));
        }
    }

    @Test
    void wideValuesKillNoNode() throws Exception {
        String rows = " FROM items WHERE id < 20000";
        assertThat(startQuery("SELECT sum(octet_length(repeat(digest, 2000)))" + rows)
                        .get())
                .containsExactly(toRow(20_000L * 64_000));
        // The arguments of 8,192 rows together exceed the limit on long values.
        assertThat(startQuery(
                                "SELECT (max(repeat(digest, 10000)) = repeat(max(digest), 10000))::int FROM items WHERE id < 9000")
                        .get())
                .containsExactly(toRow(1));
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.assertFails("53200", "SELECT length(replace(repeat('a', 5000), 'a', repeat('b', 1000000)))");
            client.assertFails("53200", "SELECT lag(repeat('a', 1000000)) OVER (ORDER BY id)" + rows);
            String constants = LongStream.range(0, 400)
                    .mapToObj(index -> "repeat(%1$s, " + (3_000_000 + index) + ")")
                    .collect(Collectors.joining(", "));
            client.assertFails("53200", "SELECT " + constants.formatted("'x'"));
            client.assertFails("53200", "SELECT " + constants.formatted("x") + " FROM (SELECT 'x' AS x FROM items) s");
        }
        assertThat(startQuery(
                                "SELECT sum(length(m)) FROM (SELECT max(repeat('a', 1000000)) m FROM items WHERE id < 600 GROUP BY id) g")
                        .get())
                .containsExactly(toRow(600L * 1_000_000));
        assertThat(cluster.getProcesses().getNodes()).allMatch(NodeStatus::isRunning);
    }

    /** The arguments of one batch take 56 MB. */
    @Test
    void aggregatesLongNumbersThatAreComputedFromShortOnes() throws Exception {
        assertThat(startQuery(
                                "SELECT count(*) FROM (SELECT max(amount + 1) m FROM (SELECT id, id * 1e-16383 AS amount FROM items WHERE id < 9000) s GROUP BY id) g WHERE m > 1")
                        .get())
                .containsExactly(toRow(8999));
        assertThat(startQuery("SELECT (max(n * 1e-16383 + 1) > 1)::int FROM generate_series(1, 9000) n")
                        .get())
                .containsExactly(toRow(1));
    }

    /** Each level doubles the nodes of the inlined expression. */
    @Test
    void workersReserveTheNodesOfInlinedExpressions() throws SQLException {
        String query = "SELECT peer + 1 AS x FROM items WHERE peer < 3";
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            for (int depth = 1; depth <= 15; depth++) {
                query = "SELECT x + x AS x FROM (" + query + ") s";
                if (depth == 10) {
                    assertThat(client.queryValue("SELECT sum(x) FROM (" + query + ") s"))
                            .isEqualTo("6144");
                }
            }
            client.assertFails("53200", "SELECT sum(x) FROM (" + query + ") s");
        }
    }

    /** Each of the table's 15 loads has a run of wide values, so they are in both tiers and on every worker. */
    @Test
    void aggregatesWideValuesOverTheWholeTable() throws Exception {
        String value = "repeat(digest, CASE WHEN id % 100000 < 100 THEN 10000 ELSE 1 END)";
        assertThat(startQuery("SELECT count(*), (left(max(%s), 32) = max(digest))::int FROM items".formatted(value))
                        .get())
                .containsExactly(toRow(ROW_COUNT, 1));
        assertThat(startQuery("SELECT count(*), sum(length(m)) FROM (SELECT max(%s) m FROM items GROUP BY id) g"
                                .formatted(value))
                        .get())
                .containsExactly(toRow(ROW_COUNT, 32 * (ROW_COUNT + 15 * 100 * 9999)));
        assertThat(cluster.getProcesses().getNodes()).allMatch(NodeStatus::isRunning);
    }

    /** The arguments total 480 GB and 1.5 TB, so only the timeout ends these statements. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT max(repeat(digest, 10000)) FROM items",
                "SELECT id, max(repeat('a', 1000000)) FROM items GROUP BY id"
            })
    void wideValuesInEveryRowKillNoNode(String sql) throws SQLException {
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.execute("SET statement_timeout = '5s'");
            client.assertFails("57014", sql);
        }
        assertThat(cluster.getProcesses().getNodes()).allMatch(NodeStatus::isRunning);
    }

    @Test
    void repeatedOversizedAggregationKillsNoNode() throws SQLException {
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.execute(
                    "CREATE TABLE numbers AS SELECT n, repeat(md5(n::text), 4) label FROM generate_series(1, 15000) n");
            client.execute("SET statement_timeout = '4s'");
            // The aggregate cache takes the repetitions.
            for (int run = 0; run < 4; run++) {
                client.assertFails(
                        "57014", "SELECT a.label, b.label, count(*) FROM numbers a, numbers b GROUP BY 1, 2");
            }
        }
        assertThat(cluster.getProcesses().getNodes()).allMatch(NodeStatus::isRunning);
    }

    @Test
    void countsDistinctValuesAndEvaluatesWindowsOnWorkers() throws Exception {
        String distinctCount = "SELECT count(DISTINCT peer / 2) FROM items";
        assertThat(startQuery(distinctCount).get()).containsExactly(toRow(ROW_COUNT / 2));
        assertThat(startQuery("EXPLAIN ANALYZE " + distinctCount).get().toString())
                .contains("merge partitions");
        assertThat(startQuery("""
                        SELECT count(*), count(*) FILTER (WHERE number = id % 10 + 1)
                        FROM (SELECT id, row_number() OVER (PARTITION BY id / 10 ORDER BY id) AS number FROM items) t""").get()).containsExactly(toRow(ROW_COUNT, ROW_COUNT));
    }

    /** Adding 0 keeps the workers from dropping rows early. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "ORDER BY peer % 50",
                "PARTITION BY nullif(id % 70, 3) ORDER BY nullif(peer % 1000, 0) DESC",
                "PARTITION BY left(digest, 1), id % 2 ORDER BY digest",
                "PARTITION BY id / 5 ORDER BY peer"
            })
    void keepsTheFirstRowsOfEachPartition(String window) throws Exception {
        String sql = "SELECT count(*), sum(id * number) FROM (SELECT id, row_number() OVER (" + window
                + ") AS number FROM items WHERE id < 200000) t WHERE number";
        assertThat(startQuery(sql + " <= 3").get())
                .isEqualTo(startQuery(sql + " + 0 <= 3").get());
    }

    @Test
    void refusesAScanAboveTheUsersLimit() throws SQLException {
        try (SqlClient intern = connectAs("intern")) {
            intern.assertFails("54000", "SELECT max(digest) FROM items");
            intern.assertFails("54000", "CREATE TABLE copied AS SELECT max(digest) FROM items");
            assertThat(intern.queryValue("SELECT peer FROM items WHERE id = 3")).isEqualTo("21");
        }
    }

    @Test
    void longCrossJoinHoldsOnlyItsUsersSlot() throws Exception {
        try (SqlClient longQuery = connectAs("analyst");
                SqlClient sameUser = connectAs("analyst");
                SqlClient otherUser = connectAs("other");
                Statement statement = longQuery.connection().createStatement()) {
            FutureTask<Boolean> product = new FutureTask<>(() ->
                    statement.execute("SELECT max(md5((a.id + b)::text)) FROM items a, generate_series(1, 9000) b"));
            Thread.startVirtualThread(product);
            waitForMetric("worker-1", "sonmar_worker_scans", value -> value > 0);
            sameUser.assertFails("53000", "SELECT min(peer) FROM items");
            assertThat(otherUser.queryValue("SELECT min(peer) FROM items")).isEqualTo("0");
            statement.cancel();
            assertThatThrownBy(product::get).cause().extracting("SQLState").isEqualTo("57014");
            assertThat(sameUser.queryValue("SELECT min(peer) FROM items")).isEqualTo("0");
            otherUser.assertFails("53200", "SELECT max(a.digest || b.digest) FROM items a, items b");
        }
        assertThat(cluster.getProcesses().getNodes()).allMatch(NodeStatus::isRunning);
    }

    private static SqlClient connectAs(String userName) throws SQLException {
        PGSimpleDataSource source = new PGSimpleDataSource();
        source.setUrl(cluster.getProcesses().getNode(TestCluster.FIRST_GATEWAY).getJdbcUrl());
        source.setUser(userName);
        SqlClient client = new SqlClient(source.getConnection());
        client.execute("SET sonmar.cache = off");
        return client;
    }

    private static CompletableFuture<List<List<String>>> startQuery(String sql) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try (SqlClient client = connectAs("other")) {
                        return client.queryRows(sql);
                    } catch (SQLException e) {
                        throw new CompletionException(e);
                    }
                },
                Thread::startVirtualThread);
    }

    private static void waitForMetric(String node, String name, DoublePredicate isExpected) {
        await(name + " of " + node)
                .pollInterval(Duration.ofMillis(10))
                .atMost(TIMEOUT)
                .until(() -> cluster.sendGet(node, "/metrics")
                        .body()
                        .lines()
                        .filter(line -> line.startsWith(name))
                        .anyMatch(line -> isExpected.test(Double.parseDouble(line.substring(line.lastIndexOf(' '))))));
    }

    private static List<String> toRow(long... values) {
        return LongStream.of(values).mapToObj(Long::toString).toList();
    }
}
