package com.sonmar.testing.promises;

import static com.sonmar.testing.promises.PromiseClusters.addCutHint;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sonmar.localcluster.ClusterOptions;
import com.sonmar.localcluster.LocalCluster;
import com.sonmar.testing.RestoreSteps;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Loses every disk but the object store's, and follows the restore procedure of docs/operations.md. */
class RestoreTest {
    private static final String TOTALS_QUERY =
            "SELECT count(*), sum(amount) FROM tiered UNION ALL SELECT count(*), sum(amount) FROM paused";

    @Test
    void restoredClusterHasExactlyTheCutOfTheLastBackup() throws Exception {
        try (TestCluster cluster = TestCluster.start(options -> options.putSetting("log.shards", "2")
                .putSetting("tiering.interval", "1h")
                .putSetting("tiering.offload-interval", "300ms"))) {
            LocalCluster processes = cluster.getProcesses();
            cluster.execute(
                    "CREATE TABLE tiered (id bigint PRIMARY KEY, amount bigint)",
                    "CREATE TABLE paused (id bigint, amount bigint)",
                    "CALL sonmar.pause_tiering('paused')",
                    "INSERT INTO paused SELECT id, 1 FROM generate_series(1, 30) AS id",
                    "INSERT INTO tiered SELECT id, 1 FROM generate_series(1, 100) AS id",
                    "CALL sonmar.save_cut('offloaded', sonmar.current_cut())");
            try (ClusterProbe probe = new ClusterProbe(cluster)) {
                List<Long> positions =
                        probe.readCatalog().getSavedCuts().getFirst().positions();
                await().atMost(Duration.ofMinutes(1)).until(() -> probe.isTrimmedTo(positions));
            }
            processes.killNode("tiering-1");
            cluster.execute(
                    "INSERT INTO paused VALUES (0, 1000)",
                    "UPDATE tiered SET amount = 2",
                    "CALL sonmar.save_cut('untrimmed', sonmar.current_cut())");
            String token =
                    cluster.queryRows("SELECT sonmar.current_cut()").getFirst().getFirst();
            processes.getNodes().forEach(node -> processes.killNode(node.name()));
            LocalCluster.startOwned(
                    cluster.getDirectory(),
                    new ClusterOptions()
                            .putSetting("tiering.offload-interval", "1h")
                            .putSetting("tiering.expiry-interval", "1h"));
            cluster.execute("CALL sonmar.tier('tiered')", "CALL sonmar.expire('tiered')");
            // The bucket gets this snapshot, but no backup that has it.
            cluster.execute(
                    "UPDATE tiered SET amount = 3",
                    "INSERT INTO paused VALUES (0, 7)",
                    "CALL sonmar.tier('tiered')",
                    "CALL sonmar.save_cut('later', sonmar.current_cut())");
            RestoreSteps steps = new RestoreSteps(cluster);
            assertThat(steps.runRestore()).contains("cannot restore while");

            steps.replaceMetadata();
            assertThat(steps.runRestore("--allow-data-loss"))
                    .contains("Restored 2 tables")
                    .doesNotContain("Dropped", "lack");
            assertThat(steps.runRestore()).contains("already hold a cluster");
            assertThatThrownBy(() -> processes.startNode("log-1")).hasMessageContaining("belongs to another cluster");
            steps.startRemainingNodes();

            try (SqlClient client = new SqlClient(cluster.openConnection())) {
                assertThat(client.queryRows(TOTALS_QUERY))
                        .containsExactly(List.of("100", "200"), List.of("31", "1030"));
                assertThat(client.queryRows(addCutHint(TOTALS_QUERY, "untrimmed")))
                        .isEqualTo(client.queryRows(TOTALS_QUERY));
                client.assertFails("22023", addCutHint(TOTALS_QUERY, "later"));
                client.assertFails("72000", addCutHint(TOTALS_QUERY, token));
                client.execute("DELETE FROM tiered WHERE id > 90; INSERT INTO paused VALUES (0, 5)");
                client.execute(
                        "CALL sonmar.resume_tiering('paused'); CALL sonmar.tier('paused'); CALL sonmar.tier('tiered')");
                assertThat(client.queryRows(TOTALS_QUERY)).containsExactly(List.of("90", "180"), List.of("32", "1035"));
                assertThat(client.queryRows(addCutHint(TOTALS_QUERY, "offloaded")))
                        .containsExactly(List.of("100", "100"), List.of("30", "30"));
            }
        }
    }

    @Test
    void backupProcedureStoresEverythingThatWasAcknowledged() throws Exception {
        try (TestCluster cluster = TestCluster.start(options -> options.putSetting("log.shards", "2")
                .putSetting("tiering.interval", "1h")
                .putSetting("tiering.expiry-interval", "1h")
                .putSetting("tiering.offload-interval", "1h"))) {
            cluster.execute(
                    "CREATE TABLE tiered (id bigint PRIMARY KEY, amount bigint)",
                    "INSERT INTO tiered SELECT id, 1 FROM generate_series(1, 100) AS id",
                    "CALL sonmar.backup()",
                    "CALL sonmar.tier('tiered')",
                    "CREATE TABLE paused (id bigint, amount bigint)",
                    "CALL sonmar.pause_tiering('paused')",
                    "INSERT INTO paused SELECT id, 1 FROM generate_series(1, 30) AS id",
                    "CALL sonmar.save_cut('recent', sonmar.current_cut())",
                    "UPDATE tiered SET amount = 2",
                    "CREATE USER analyst",
                    "CALL sonmar.backup()",
                    "INSERT INTO paused VALUES (0, 1000)");

            RestoreSteps steps = new RestoreSteps(cluster);
            steps.replaceMetadata();
            assertThat(steps.runRestore("--allow-data-loss")).contains("No log node is running", "Restored 2 tables");
            steps.startRemainingNodes();

            assertThat(cluster.queryRows(TOTALS_QUERY)).containsExactly(List.of("100", "200"), List.of("30", "30"));
            assertThat(cluster.queryRows(addCutHint(TOTALS_QUERY, "recent")))
                    .containsExactly(List.of("100", "100"), List.of("30", "30"));
            assertThatThrownBy(() -> cluster.execute("CALL sonmar.backup('tiered')"))
                    .hasMessageContaining("does not exist");
            String url =
                    cluster.getProcesses().getNode(TestCluster.FIRST_GATEWAY).getJdbcUrl();
            try (SqlClient analyst =
                    new SqlClient(DriverManager.getConnection(url.replace("user=sonmar", "user=analyst")))) {
                analyst.assertFails("42501", "CALL sonmar.backup()");
            }
        }
    }
}
