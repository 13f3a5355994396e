package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.testing.RestoreSteps;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A periodic backup with a drop, truncation or rename must come with the untiered rows that replace the removed ones. */
class RebuiltTableRestoreTest {
    private static final List<String> TABLES = List.of("rebuilt", "reloaded", "migrated", "swapped");

    @Test
    void bucketAloneRestoresTheRowsThatReplacedBackedUpOnes() throws Exception {
        try (TestCluster cluster = TestCluster.start(options -> options.putSetting("log.shards", "2")
                .putSetting("tiering.interval", "1h")
                .putSetting("tiering.expiry-interval", "300ms")
                .putSetting("tiering.offload-interval", "1h"))) {
            for (String table : TABLES) {
                cluster.execute(
                        "CREATE TABLE " + table + " (id int PRIMARY KEY, total int)",
                        "INSERT INTO " + table + " SELECT id, 1 FROM generate_series(1, 100) AS id",
                        "CALL sonmar.tier('" + table + "')",
                        "CALL sonmar.pause_tiering('" + table + "')");
            }
            cluster.execute("CALL sonmar.backup()");

            runBetweenBackups(
                    cluster,
                    "CREATE TABLE copy (id int PRIMARY KEY, total bigint)",
                    "CALL sonmar.pause_tiering('copy')",
                    "INSERT INTO copy SELECT id, 2 FROM rebuilt",
                    "DROP TABLE rebuilt",
                    "ALTER TABLE copy RENAME TO rebuilt",
                    "BEGIN; TRUNCATE reloaded; INSERT INTO reloaded SELECT id, 2 FROM generate_series(1, 100) AS id; COMMIT",
                    "ALTER TABLE migrated ADD COLUMN doubled int",
                    "UPDATE migrated SET doubled = 2 * total",
                    "ALTER TABLE migrated DROP COLUMN total",
                    "ALTER TABLE migrated RENAME COLUMN doubled TO total");
            runBetweenBackups(
                    cluster,
                    "CREATE TABLE copy (id int PRIMARY KEY, total bigint)",
                    "CALL sonmar.pause_tiering('copy')",
                    "INSERT INTO copy SELECT id, 2 FROM swapped",
                    "ALTER TABLE swapped RENAME TO former",
                    "ALTER TABLE copy RENAME TO swapped");
            // A backup that copies no entry keeps those of the earlier ones.
            runBetweenBackups(cluster, "CREATE USER analyst");
            RestoreSteps steps = new RestoreSteps(cluster);
            steps.replaceMetadata();
            assertThat(steps.runRestore("--allow-data-loss")).contains("Restored 5 tables");
            steps.startRemainingNodes();

            for (String table : TABLES) {
                assertThat(cluster.queryRows("SELECT count(*), sum(total) FROM " + table))
                        .as(table)
                        .containsExactly(List.of("100", "200"));
            }
        }
    }

    /** Runs {@code statements} while no backup can be stored, and waits for the next periodic one. */
    private static void runBetweenBackups(TestCluster cluster, String... statements) throws SQLException {
        cluster.getProcesses().stopNode("tiering-1");
        cluster.execute(statements);
        try (ClusterProbe probe = new ClusterProbe(cluster)) {
            long version = probe.readCatalog().getVersion();
            cluster.getProcesses().startNode("tiering-1");
            await().atMost(Duration.ofMinutes(1)).until(() -> probe.hasBackup(version));
        }
    }
}
