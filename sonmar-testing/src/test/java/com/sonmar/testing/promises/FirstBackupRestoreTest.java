package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.archive.ObjectStore;
import com.sonmar.logserver.wal.FileDisk;
import com.sonmar.logserver.wal.ShardRecordFiles;
import com.sonmar.testing.RestoreSteps;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Loses all metadata nodes before the cluster's first backup. */
class FirstBackupRestoreTest {
    @Test
    void disksRestoreAClusterWithoutABackup() throws Exception {
        assertRestoresRows(_ -> {});
    }

    /** The store is then as if no tiering node had ever reached it. */
    @Test
    void disksRestoreAClusterWithoutAHeartbeat() throws Exception {
        assertRestoresRows(store -> store.deleteObjects(store.toLocation("backups/"), _ -> true));
    }

    /** The store is then as if the restore had the settings of another, empty bucket. */
    @Test
    void trimmedDisksRefuseAStoreWithoutTheirCluster() throws Exception {
        try (TestCluster cluster = TestCluster.start(
                options -> options.putSetting("log.shards", "1").putSetting("tiering.offload-interval", "300ms"))) {
            cluster.execute("CREATE TABLE orders (id int)", "INSERT INTO orders VALUES (1)");
            try (ClusterProbe probe = new ClusterProbe(cluster)) {
                await().atMost(Duration.ofMinutes(1)).until(() -> hasStoredTrim(cluster, "log-1"));
                cluster.getProcesses().killNode("tiering-1");
                probe.getStore().deleteObjects(probe.getStore().toLocation("backups/"), _ -> true);
            }
            RestoreSteps steps = new RestoreSteps(cluster);
            steps.replaceMetadata("log-1", "log-2", "log-3");

            assertThat(steps.runRestore("--allow-data-loss")).contains("Check the object-store settings");
            String clusterId = Files.readString(cluster.getProcesses()
                            .getNode("log-1")
                            .dataDirectory()
                            .resolve("cluster-id"))
                    .strip();
            assertThat(steps.runRestore("--allow-data-loss", "--cluster-id", clusterId))
                    .contains("Check the object-store settings");
        }
    }

    private static boolean hasStoredTrim(TestCluster cluster, String nodeName) throws IOException {
        try (FileDisk disk = new FileDisk(
                cluster.getProcesses().getNode(nodeName).dataDirectory().resolve("wal"))) {
            return new ShardRecordFiles(disk).getRecords().stream().anyMatch(record -> record.trimPosition() > 0);
        }
    }

    private static void assertRestoresRows(Consumer<ObjectStore> prepareStore) throws Exception {
        try (TestCluster cluster = TestCluster.start(
                options -> options.putSetting("log.shards", "3").putSetting("tiering.expiry-interval", "1h"))) {
            try (ClusterProbe probe = new ClusterProbe(cluster)) {
                await().atMost(Duration.ofMinutes(1))
                        .until(() -> !probe.listBackupObjects().isEmpty());
                cluster.getProcesses().killNode("tiering-1");
                assertThat(probe.listBackupObjects()).singleElement().asString().endsWith("/heartbeat");
                prepareStore.accept(probe.getStore());
            }
            cluster.execute(
                    "CREATE TABLE orders (id int PRIMARY KEY)",
                    "INSERT INTO orders SELECT id FROM generate_series(1, 100) AS id");

            RestoreSteps steps = new RestoreSteps(cluster);
            steps.replaceMetadata("log-1", "log-2", "log-3");
            assertThat(steps.runRestore()).contains("No acknowledged write is lost");
            steps.startRemainingNodes();

            assertThat(cluster.queryRows("SELECT count(*) FROM orders")).containsExactly(List.of("100"));
        }
    }
}
