package com.sonmar.testing.refresh;

import static org.awaitility.Awaitility.await;

import com.sonmar.metadata.Role;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SegmentCopyTest {
    private static final String PANEL = "SELECT kind, count(*), sum(amount) FROM %s WHERE store = %d GROUP BY 1";
    private static final String INSERT = """
            INSERT INTO %s SELECT i, timestamptz '2024-06-01' + i * interval '2 seconds', i %% 10, 'kind' || i %% 3, i %% 10000,
              i %% 97 + 0.25, 1 + i %% 4, 1.1 + i %% 7 FROM generate_series(%d, %d) i""";

    @Test
    void aRestartedWorkerAnswersFromTheSegmentsThatItHasCopied() throws SQLException {
        try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(Role.GATEWAY, 2));
                RefreshChecker checker = new RefreshChecker(cluster, "UTC")) {
            cluster.execute(FactRow.writeCreateTable("events", false), FactRow.writeCreateTable("orders", true));
            insertRows(cluster, 0, 79_999);
            cluster.execute("CALL sonmar.tier('events')", "CALL sonmar.tier('orders')");

            // A load reads the archive instead if the other worker has not loaded the rows yet, or replies late.
            await().atMost(Duration.ofMinutes(3)).pollInSameThread().until(() -> {
                checkPanels(checker, 0);
                long copiedCount = countCopiedPartitions(cluster);
                cluster.restartNode("worker-2");
                cluster.getProcesses().waitUntilReady();
                return countCopiedPartitions(cluster) >= copiedCount + 2;
            });
            cluster.getProcesses().killNode("worker-1");
            insertRows(cluster, 79_000, 80_999);

            checkPanels(checker, 4);
        }
    }

    private static void insertRows(TestCluster cluster, int firstId, int lastId) throws SQLException {
        cluster.execute(INSERT.formatted("events", firstId, lastId), INSERT.formatted("orders", firstId, lastId));
    }

    /** A panel has a view from its second execution on. */
    private static void checkPanels(RefreshChecker checker, int firstStore) throws SQLException {
        for (int execution = 0; execution < 3; execution++) {
            for (int store = firstStore; store < firstStore + 4; store++) {
                checker.checkRefresh(PANEL.formatted("events", store));
                checker.checkRefresh(PANEL.formatted("orders", store));
            }
        }
    }

    private static long countCopiedPartitions(TestCluster cluster) throws Exception {
        return cluster.sendGet("worker-1", "/metrics")
                .body()
                .lines()
                .filter(line -> line.startsWith("sonmar_worker_sent_partitions_total"))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }
}
