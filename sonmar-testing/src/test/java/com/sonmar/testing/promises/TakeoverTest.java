package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Streams;
import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Processes lose their leases while they are paused or dead, and an archive object is damaged. */
class TakeoverTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final String OBJECT_STORE = "object-store-1";
    private static final String TOTALS_QUERY = "SELECT count(*) || ' ' || sum(amount) FROM t";

    private static TestCluster cluster;
    private static ClusterProbe probe;
    private static SqlClient client;

    @BeforeAll
    static void startCluster() throws SQLException {
        cluster = PromiseClusters.startCluster(options -> options.setNodeCount(Role.TIERING, 2)
                .putSetting("log.shards", "2")
                .putSetting("cut.retention", "1s"));
        probe = new ClusterProbe(cluster);
        client = PromiseClusters.connect(cluster, 0);
    }

    @AfterAll
    static void stopCluster() throws SQLException {
        try (TestCluster _ = cluster;
                ClusterProbe _ = probe) {
            client.close();
        }
    }

    @BeforeEach
    void createTable() throws SQLException {
        cluster.execute("DROP TABLE IF EXISTS t", "CREATE TABLE t (id bigint, amount bigint)");
        insertRows(1);
    }

    @Test
    void tieringTaskThatResumesAfterATakeoverCommitsNothingAndLeavesNoFile() throws Exception {
        String holder = await().atMost(TIMEOUT).until(TakeoverTest::findTaskHolder, Objects::nonNull);
        // Four more uploads follow the data file's, so the pause falls before the commit.
        cluster.sendPut(OBJECT_STORE, "/_admin/faults?latency=2s");
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> call = threads.submit(() -> client.execute("CALL sonmar.tier('t')"));
            Path orphan = await().atMost(TIMEOUT)
                    .until(TakeoverTest::listDataFiles, files -> !files.isEmpty())
                    .getFirst();
            cluster.getProcesses().pauseNode(holder);
            try {
                cluster.sendPut(OBJECT_STORE, "/_admin/faults?latency=0");
                call.get();
                insertRows(2);
                client.execute("CALL sonmar.tier('t'); CALL sonmar.expire('t')");
                assertThat(orphan).doesNotExist();
            } finally {
                cluster.getProcesses().resumeNode(holder);
            }
        }

        await().atMost(TIMEOUT).until(TakeoverTest::findTaskHolder, holder::equals);
        insertRows(3);
        client.execute("CALL sonmar.tier('t')");

        assertThat(client.queryValue(TOTALS_QUERY)).isEqualTo("300 600");
        expireUntilFileCount(3);
    }

    @Test
    void recreatedTableDoesNotShowTheTaskHolderOfTheDroppedOne() throws Exception {
        for (int round = 0; round < 12; round++) {
            cluster.execute("DROP TABLE t", "CREATE TABLE t (id bigint, amount bigint)");

            String firstHolder = await().pollDelay(Duration.ZERO)
                    .atMost(TIMEOUT)
                    .until(TakeoverTest::findTaskHolder, Objects::nonNull);
            // Tasks are reassigned every 250 ms, so the dropped table's has ended after this delay.
            String laterHolder = await().pollDelay(Duration.ofMillis(600))
                    .atMost(TIMEOUT)
                    .until(TakeoverTest::findTaskHolder, Objects::nonNull);

            assertThat(firstHolder).isEqualTo(laterHolder);
        }
    }

    @Test
    void pinOfAPausedGatewayEndsAndItsTransactionThenFails() throws Exception {
        client.execute("CALL sonmar.tier('t')");
        Path pinnedFile = listDataFiles().getFirst();
        try (SqlClient reader = PromiseClusters.connect(cluster, 1)) {
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
            reader.queryValue("SELECT sonmar.current_cut()");
            insertRows(2);
            client.execute("CALL sonmar.tier('t'); CALL sonmar.compact('t')");
            await().during(Duration.ofSeconds(3)).atMost(TIMEOUT).until(() -> {
                client.execute("CALL sonmar.expire('t')");
                return Files.exists(pinnedFile);
            });

            cluster.getProcesses().pauseNode("gateway-2");
            try {
                expireUntilFileCount(1);
            } finally {
                cluster.getProcesses().resumeNode("gateway-2");
            }

            assertThat(pinnedFile).doesNotExist();
            assertThatThrownBy(() -> reader.queryValue(TOTALS_QUERY))
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            error -> assertThat(error.getSQLState()).isIn("72000", "58P01"));
            reader.execute("ROLLBACK");
            assertThat(reader.queryValue(TOTALS_QUERY)).isEqualTo("200 300");
        }
    }

    @Test
    void corruptFileFailsItsQueriesUntilItsContentIsRestored() throws Exception {
        client.execute("CALL sonmar.tier('t')");
        Path file = listDataFiles().getFirst();
        byte[] content = Files.readAllBytes(file);
        Files.write(file, new byte[content.length]);

        assertThatThrownBy(() -> client.queryValue(TOTALS_QUERY))
                .hasFieldOrPropertyWithValue("SQLState", "XX001")
                .hasMessageContaining(file.getFileName().toString());
        insertRows(2);
        client.execute("CALL sonmar.tier('t'); CALL sonmar.expire('t')");
        Files.write(file, content);

        assertThat(client.queryValue(TOTALS_QUERY)).isEqualTo("200 300");
    }

    private static void insertRows(int amount) throws SQLException {
        client.execute("INSERT INTO t SELECT id, " + amount + " FROM generate_series(1, 100) AS id");
    }

    private static void expireUntilFileCount(int fileCount) {
        await().atMost(TIMEOUT).untilAsserted(() -> {
            client.execute("CALL sonmar.expire('t')");
            assertThat(listDataFiles()).hasSize(fileCount);
        });
    }

    private static String findTaskHolder() throws SQLException {
        return client.queryValue("SELECT node_name FROM sonmar.tiering");
    }

    private static List<Path> listDataFiles() {
        String tableDirectory = "/tables/" + probe.readHead("t").definition().id() + "/";
        File storeDirectory =
                cluster.getProcesses().getNode(OBJECT_STORE).dataDirectory().toFile();
        // Unlike Files.walk, this traversal tolerates concurrent deletions.
        return Streams.stream(com.google.common.io.Files.fileTraverser().breadthFirst(storeDirectory))
                .filter(file -> file.getPath().contains(tableDirectory)
                        && file.getName().endsWith(".parquet"))
                .map(File::toPath)
                .toList();
    }
}
