package com.sonmar.testing.promises;

import static com.sonmar.testing.promises.PromiseClusters.addCutHint;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import com.sonmar.union.Cut;
import java.net.http.HttpResponse;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** F1: what a cut needs stays while it is in use or retained, and is deleted afterwards. */
class RetentionTest {
    private static final Duration RETENTION = Duration.ofSeconds(3);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final List<String> TABLES = List.of("events", "orders");
    private static final String TOTALS_QUERY =
            "SELECT 'events', count(*), sum(id * amount) FROM events UNION ALL SELECT 'orders', count(*), sum(id * amount) FROM orders";

    private static TestCluster cluster;
    private static ClusterProbe probe;

    private SqlClient client;

    @BeforeAll
    static void startCluster() throws SQLException {
        cluster = PromiseClusters.startCluster(options ->
                options.putSetting("cut.retention", RETENTION.toSeconds() + "s").putSetting("log.shards", "4"));
        probe = new ClusterProbe(cluster);
    }

    @AfterAll
    static void stopCluster() {
        try (TestCluster _ = cluster) {
            probe.close();
        }
    }

    @BeforeEach
    void createTables() throws SQLException {
        client = PromiseClusters.connect(cluster, 1);
        client.execute("CREATE TABLE events (id bigint, amount bigint) WITH (bucket_key = 'id')");
        client.execute("CREATE TABLE orders (id bigint PRIMARY KEY, amount bigint)");
    }

    @AfterEach
    void dropTables() throws SQLException {
        client.execute("DROP TABLE events, orders");
        client.close();
    }

    @Test
    void fortySecondQueryOutlastsCompactionExpiryAndTrimming() throws Exception {
        writeRows(1000, 1);
        callOnTables("tier");
        writeRows(600, 2);
        callOnTables("tier");
        List<String> obsoleteFiles = listHeadFiles();
        callOnTables("compact");
        writeRows(400, 3);
        callOnTables("tier");
        writeRows(200, 4);
        List<String> pinnedFiles = listHeadFiles();
        long pinnedPosition = probe.getCoveredPosition(probe.readHead("events"));
        List<List<String>> expectedRows = List.of(
                List.of("events", "2200", "" + (sumIds(1000) + 2 * sumIds(600) + 3 * sumIds(400) + 4 * sumIds(200))),
                List.of("orders", "1000", "" + (sumIds(1000) + sumIds(600) + sumIds(400) + sumIds(200))));
        assertThat(cluster.queryRows(TOTALS_QUERY)).isEqualTo(expectedRows);

        // Without workers the query cannot read anything before the maintenance below, and later no cache can serve it.
        PromiseClusters.killNodes(cluster, Role.WORKER);
        String token;
        try (SqlClient slowClient = PromiseClusters.connect(cluster, 0);
                ExecutorService thread = Executors.newSingleThreadExecutor()) {
            Future<List<List<String>>> result =
                    thread.submit(() -> slowClient.queryRows("SELECT pg_sleep(40), 0, 0 UNION ALL " + TOTALS_QUERY));
            Thread.sleep(RETENTION);
            writeRows(1000, 5);
            callOnTables("tier");
            callOnTables("compact");
            assertThat(listHeadFiles()).doesNotContainAnyElementsOf(pinnedFiles);
            expireUntil(() ->
                    probe.isTrimmed(pinnedPosition - 1) && Collections.disjoint(probe.listObjects(), obsoleteFiles));
            Thread.sleep(RETENTION);
            callOnTables("expire");
            assertThat(result)
                    .as("the query while its files are replaced and expiry runs")
                    .isNotDone();
            PromiseClusters.startNodes(cluster, Role.WORKER);

            while (!result.isDone()) {
                writeRows(1000, 6);
                for (String procedure : List.of("tier", "compact", "expire")) {
                    callOnTables(procedure);
                }
                Thread.sleep(Duration.ofSeconds(1));
            }
            assertThat(result.get().subList(1, 3)).isEqualTo(expectedRows);
            token = slowClient.queryValue("SHOW sonmar.last_cut");
        }

        expireUntil(() -> probe.isTrimmed(pinnedPosition) && Collections.disjoint(probe.listObjects(), pinnedFiles));
        client.assertFails("72000", addCutHint(TOTALS_QUERY, token));
        // A gateway whose clock is behind accepts the token's age, and must still refuse its catalog version.
        Cut cut = Cut.parseToken(token);
        long nowMicros =
                Cut.parseToken(client.queryValue("SELECT sonmar.current_cut()")).timestampMicros();
        client.assertFails(
                "72000", addCutHint(TOTALS_QUERY, new Cut(cut.catalogVersion(), cut.positions(), nowMicros).toToken()));
    }

    @Test
    void expiredTokenIsRefusedWhereverATokenIsAccepted() throws Exception {
        String token = client.queryValue("SELECT sonmar.current_cut()");
        Thread.sleep(RETENTION);

        client.assertFails("72000", addCutHint(TOTALS_QUERY, token));
        client.assertFails("72000", "SELECT * FROM sonmar.cut_offsets('" + token + "')");
        assertThatThrownBy(() -> cluster.execute("SET sonmar.cut = '" + token + "'", TOTALS_QUERY))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo("72000"));
        HttpResponse<String> response = cluster.sendPost(
                TestCluster.FIRST_GATEWAY,
                "/v1/query",
                "{\"sql\": \"%s\", \"cut\": \"%s\"}".formatted(TOTALS_QUERY, token));
        assertThat(response.statusCode()).isBetween(400, 499);
        assertThat(response.body()).contains("\"72000\"");
    }

    private static long sumIds(long idCount) {
        return idCount * (idCount + 1) / 2;
    }

    private void writeRows(int idCount, int amount) throws SQLException {
        for (String table : TABLES) {
            client.execute(
                    "INSERT INTO %s SELECT id, %d FROM generate_series(1, %d) AS id".formatted(table, amount, idCount));
        }
    }

    private void callOnTables(String procedure) throws SQLException {
        for (String table : TABLES) {
            client.execute("CALL sonmar.%s('%s')".formatted(procedure, table));
        }
    }

    private void expireUntil(Callable<Boolean> condition) {
        await().atMost(TIMEOUT).until(() -> {
            callOnTables("expire");
            return condition.call();
        });
    }

    private static List<String> listHeadFiles() {
        List<String> paths = TABLES.stream()
                .flatMap(table -> probe.listFilePaths(probe.readHead(table)).stream())
                .toList();
        assertThat(paths).isNotEmpty();
        assertThat(probe.listObjects()).containsAll(paths);
        return paths;
    }
}
