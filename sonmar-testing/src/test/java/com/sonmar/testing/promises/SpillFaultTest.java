package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import com.sonmar.testsupport.SpillFileFaults;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** F4: a disk that fails or loses the writes of spill files changes no answer, and nothing in the archive. */
@EnabledOnOs(OS.LINUX)
class SpillFaultTest {
    /** The index of this many random keys exceeds the cache of spilled pages. */
    private static final int KEY_COUNT = 400_000;

    private static final Duration HEALTH_TIMEOUT = Duration.ofMinutes(2);
    private static final String TOTALS = "SELECT count(*), sum(balance) FROM accounts";

    @Test
    void lostWritesAreComputedAgain() throws Exception {
        try (TestCluster cluster =
                        PromiseClusters.startCluster(options -> options.addJvmOption(Role.TIERING, "-Xmx192m")
                                .setNodeCount(Role.WORKER, 2)
                                .putSetting("memory.off-heap-fraction", "0.0001"));
                SqlClient client = PromiseClusters.connect(cluster, 0)) {
            client.execute("SET sonmar.cache = off");
            client.execute("CREATE TABLE accounts (id bigint PRIMARY KEY, number bigint, balance bigint)");
            client.execute("INSERT INTO accounts SELECT n::bigint * 2654435761 % 4294967291 * 2147483647, n, 1"
                    + " FROM generate_series(1, " + KEY_COUNT + ") AS n");
            client.execute("DELETE FROM accounts WHERE number % 100 = 0");
            List<List<String>> expectedTotals = computeTotals(99);
            assertThat(client.queryRows(TOTALS)).isEqualTo(expectedTotals);

            assertThat(zeroSpillFiles(cluster, "worker-1")).isPositive();
            assertThat(client.queryRows(TOTALS)).isEqualTo(expectedTotals);

            client.execute("CALL sonmar.tier('accounts')");
            client.execute("DELETE FROM accounts WHERE number % 100 = 1");
            client.execute("CALL sonmar.tier('accounts')");
            client.execute("DELETE FROM accounts WHERE number % 100 = 2");
            client.execute("UPDATE accounts SET balance = 1 WHERE number % 100 = 3");

            assertThat(zeroSpillFiles(cluster, "tiering-1")).isPositive();
            try {
                client.execute("CALL sonmar.tier('accounts')");
            } catch (SQLException e) {
                assertThat(e.getMessage()).contains("cannot read a spill file");
                client.execute("CALL sonmar.tier('accounts')");
            }
            assertThat(client.queryRows(TOTALS)).isEqualTo(computeTotals(97));
        }
    }

    @Test
    void workerWithoutADiskHandsOverItsWorkUntilItHasOne() throws Exception {
        try (TestCluster cluster = PromiseClusters.startCluster(options ->
                        options.setNodeCount(Role.WORKER, 2).putSetting("memory.off-heap-fraction", "0.0001"));
                SqlClient client = PromiseClusters.connect(cluster, 0)) {
            NodeStatus worker = cluster.getProcesses().getNode("worker-1");
            // No file can be created below a regular file.
            Path obstacle = Files.createFile(worker.dataDirectory().resolve("spill"));
            client.execute("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint)");
            client.execute("INSERT INTO accounts SELECT n, 1 FROM generate_series(1, " + KEY_COUNT + ") AS n");

            assertThat(client.queryRows(TOTALS)).isEqualTo(computeTotals(100));
            await().atMost(HEALTH_TIMEOUT).until(() -> !isHealthy(worker));
            for (int refresh = 0; refresh < 3; refresh++) {
                assertThat(client.queryRows(TOTALS)).isEqualTo(computeTotals(100));
            }

            Files.delete(obstacle);
            await().atMost(HEALTH_TIMEOUT).until(() -> isHealthy(worker));
            cluster.getProcesses().stopNode("worker-2");
            assertThat(client.queryRows(TOTALS)).isEqualTo(computeTotals(100));
        }
    }

    @Test
    void backlogBeyondTheMemoryAndTheSpillFilesIsTiered() throws Exception {
        try (TestCluster cluster =
                        PromiseClusters.startCluster(options -> options.putSetting("memory.off-heap-fraction", "0.0001")
                                .putSetting("memory.spill-limit", "24MiB"));
                SqlClient client = PromiseClusters.connect(cluster, 0)) {
            for (String key : List.of("PRIMARY KEY", "")) {
                client.execute("CREATE TABLE documents (id bigint " + key + ", body text) WITH (buckets = 1)");
                for (int start = 0; start < 4000; start += 250) {
                    // Each row has 10 kB that do not compress.
                    client.execute(("INSERT INTO documents SELECT id, string_agg(md5(id || ' ' || part), '')"
                                    + " FROM generate_series(%d, %d) AS id, generate_series(1, 640) AS part GROUP BY id")
                            .formatted(start, start + 249));
                }

                assertThat(client.queryValue("SELECT archive_rows + tail_rows FROM sonmar.tiering"))
                        .isEqualTo("4000");
                client.execute("CALL sonmar.tier('documents')");

                assertThat(client.queryValue("SELECT count(*) FROM documents")).isEqualTo("4000");
                client.execute("DROP TABLE documents");
            }
        }
    }

    private static boolean isHealthy(NodeStatus node) throws IOException, InterruptedException {
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpRequest request =
                    HttpRequest.newBuilder(node.getHttpUri("/health")).build();
            return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
        }
    }

    private static List<List<String>> computeTotals(int livePercentage) {
        String rowCount = Integer.toString(KEY_COUNT / 100 * livePercentage);
        return List.of(List.of(rowCount, rowCount));
    }

    private static long zeroSpillFiles(TestCluster cluster, String nodeName) throws IOException {
        NodeStatus node = cluster.getProcesses().getNode(nodeName);
        return SpillFileFaults.zeroSpillFiles(Objects.requireNonNull(node.pid()), node.dataDirectory());
    }
}
