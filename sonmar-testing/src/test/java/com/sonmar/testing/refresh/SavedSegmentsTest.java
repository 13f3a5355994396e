package com.sonmar.testing.refresh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import com.sonmar.testing.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class SavedSegmentsTest {
    private static final String SQL =
            "SELECT count(*), sum(a), sum(b), sum(c) FROM events WHERE t > now() - interval '10 minutes' AND store <> %d";

    @Test
    void aKilledWorkerMapsItsRowsAndAddsThoseThatWereTieredMeanwhile() throws SQLException, IOException {
        try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(Role.WORKER, 1))) {
            cluster.execute(
                    "CREATE TABLE events (t timestamptz NOT NULL, store integer, a bigint, b bigint, c bigint) WITH (time_column = 't')");
            for (int part = 0; part < 6; part++) {
                insertRows(cluster, 250_000);
            }
            cluster.execute("CALL sonmar.tier('events')");
            NodeStatus worker = cluster.getProcesses().getNode("worker-1");
            await().atMost(Duration.ofMinutes(2))
                    .pollInterval(Duration.ofSeconds(1))
                    .until(() -> !cluster.queryRows(SQL.formatted(0)).isEmpty() && hasManifest(worker));

            cluster.getProcesses().killNode(worker.name());
            insertRows(cluster, 20_000);
            cluster.execute("CALL sonmar.tier('events')");
            insertRows(cluster, 1000);
            cluster.getProcesses().startNode(worker.name());
            cluster.getProcesses().waitUntilReady();

            assertThat(Files.readString(worker.logFile()))
                    .containsPattern("Mapped (\\d+) of \\1 saved partitions of table events");
            assertThat(cluster.queryRows("EXPLAIN ANALYZE " + SQL.formatted(1)).toString())
                    .contains("a new view was computed from rows in memory");
            try (Connection scans = cluster.openConnection()) {
                TestCluster.queryRows(scans, "SELECT set_config('sonmar.cache', 'off', false)");
                for (int store = 0; store < 3; store++) {
                    assertThat(cluster.queryRows(SQL.formatted(store)))
                            .isEqualTo(TestCluster.queryRows(scans, SQL.formatted(store)));
                }
            }
        }
    }

    /** A row takes about 25 bytes in a segment, and is at most a minute old. */
    private static void insertRows(TestCluster cluster, int rowCount) throws SQLException {
        String value = "(random() * 4e18)::bigint";
        cluster.execute(
                "INSERT INTO events SELECT now() - i %% 60 * interval '1 second', i %% 7, %s, %s, %s FROM generate_series(1, %d) i"
                        .formatted(value, value, value, rowCount));
    }

    private static boolean hasManifest(NodeStatus worker) {
        File[] stores = worker.dataDirectory().resolve("segments").toFile().listFiles();
        return stores != null && Arrays.stream(stores).anyMatch(store -> new File(store, "manifest").exists());
    }
}
