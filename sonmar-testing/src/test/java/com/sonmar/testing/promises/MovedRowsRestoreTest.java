package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.testing.RestoreSteps;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Restores from the bucket alone, after moves of which only one table has been tiered. */
class MovedRowsRestoreTest {
    private static final List<String> JOBS = List.of("backed_up", "source_tiered", "target_tiered");

    /** The rows in the source and the target of each of {@link #JOBS}. */
    private static List<String> restoredRowCounts;

    @BeforeAll
    static void restoreCluster() throws Exception {
        try (TestCluster cluster = TestCluster.start(options -> options.putSetting("log.shards", "2")
                .putSetting("tiering.interval", "1h")
                .putSetting("tiering.expiry-interval", "300ms")
                .putSetting("tiering.offload-interval", "1h"))) {
            for (String job : JOBS) {
                cluster.execute(
                        "CREATE TABLE " + job + "_source (id int PRIMARY KEY)",
                        "CREATE TABLE " + job + "_target (id int PRIMARY KEY)",
                        "INSERT INTO " + job + "_source SELECT generate_series(1, 100)");
            }
            moveRows(cluster, "backed_up", "source", "target");
            cluster.execute("CALL sonmar.backup()");
            moveRows(cluster, "source_tiered", "source", "target");
            moveRows(cluster, "target_tiered", "target", "source");
            try (ClusterProbe probe = new ClusterProbe(cluster)) {
                long version = probe.readCatalog().getVersion();
                await().atMost(Duration.ofMinutes(1)).until(() -> probe.hasBackup(version));
            }
            RestoreSteps steps = new RestoreSteps(cluster);
            steps.replaceMetadata();
            assertThat(steps.runRestore("--allow-data-loss")).contains("Restored 6 tables");
            steps.startRemainingNodes();
            restoredRowCounts = cluster.queryRows(JOBS.stream()
                            .map("(SELECT count(*) FROM %1$s_source) + (SELECT count(*) FROM %1$s_target)"::formatted)
                            .collect(Collectors.joining(", ", "SELECT ", "")))
                    .getFirst();
        }
    }

    @Test
    void moveBeforeTheBackupProcedureIsRestoredOnce() {
        assertThat(restoredRowCounts.get(JOBS.indexOf("backed_up"))).isEqualTo("100");
    }

    @Test
    void moveWithATieredSourceLosesNoRows() {
        assertThat(restoredRowCounts.get(JOBS.indexOf("source_tiered"))).isEqualTo("100");
    }

    @Test
    void moveWithATieredTargetRepeatsNoRows() {
        assertThat(restoredRowCounts.get(JOBS.indexOf("target_tiered"))).isEqualTo("100");
    }

    /** The pause stands for the time until the other table's next tiering round. */
    private static void moveRows(TestCluster cluster, String job, String tieredSuffix, String pausedSuffix)
            throws SQLException {
        cluster.execute(
                "CALL sonmar.pause_tiering('%s_%s')".formatted(job, pausedSuffix),
                "BEGIN; INSERT INTO %1$s_target SELECT id FROM %1$s_source; DELETE FROM %1$s_source; COMMIT"
                        .formatted(job),
                "CALL sonmar.tier('%s_%s')".formatted(job, tieredSuffix));
    }
}
