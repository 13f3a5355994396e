package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.sonmar.log.protocol.Replica;
import com.sonmar.metadata.Role;
import com.sonmar.testing.RestoreSteps;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restore serves all that it does not name as lost. A corrupt index is a loss only if no disk and no other segment has its entries. */
class CorruptIndexRestoreTest {
    @Test
    void disksReplaceCorruptIndexes() throws Exception {
        try (TestCluster cluster = startCluster()) {
            corruptIndexes(cluster, "/index/");
            RestoreSteps steps = new RestoreSteps(cluster);
            steps.replaceMetadata("log-1", "log-2", "log-3");

            assertThat(steps.runRestore()).contains("No acknowledged write is lost");

            steps.startRemainingNodes();
            assertThat(cluster.queryRows("SELECT sum(id) FROM orders")).containsExactly(List.of("3"));
        }
    }

    @Test
    void restoreWithoutDisksNamesTheCorruptIndex() throws Exception {
        try (TestCluster cluster = startCluster()) {
            List<String> locations = corruptIndexes(cluster, "/index/1-");
            RestoreSteps steps = new RestoreSteps(cluster);
            steps.replaceMetadata();

            assertThat(steps.runRestore()).contains("--allow-data-loss").contains(locations);
            assertThat(steps.runRestore("--allow-data-loss"))
                    .contains("Restored 1 tables", "Dropped the saved cut both")
                    .contains(locations);

            steps.startRemainingNodes();
            assertThat(cluster.queryRows("SELECT id FROM orders")).containsExactly(List.of("1"));
        }
    }

    @Test
    void damagedOffsetsFileFailsOnlyItsTable() throws Exception {
        try (TestCluster cluster = startCluster()) {
            cluster.execute(
                    "CREATE TABLE scratch AS SELECT 1 AS id",
                    "CALL sonmar.tier('scratch')",
                    "CREATE TABLE orders AS SELECT 2 AS id",
                    "CALL sonmar.save_cut('both', sonmar.current_cut())",
                    "CALL sonmar.backup()");
            String location;
            try (ClusterProbe probe = new ClusterProbe(cluster)) {
                cluster.getProcesses().killNode("tiering-1");
                location = probe.readCatalog().getTable("scratch").archive().offsetsLocation();
                probe.getStore().delete(location);
            }
            RestoreSteps steps = new RestoreSteps(cluster);
            steps.replaceMetadata("log-1", "log-2", "log-3");

            assertThat(steps.runRestore()).contains("--allow-data-loss", "scratch", location);
            assertThat(steps.runRestore("--allow-data-loss")).contains("Restored 2 tables");
            steps.startRemainingNodes();
            assertThat(cluster.queryRows("SELECT id FROM orders")).containsExactly(List.of("2"));
            assertThat(cluster.queryRows("SELECT /*+ cut('both') */ id FROM orders"))
                    .containsExactly(List.of("2"));
        }
    }

    @Test
    void shardThatWasIdleSinceAnEarlierRestoreTakesWrites() throws Exception {
        try (TestCluster cluster = TestCluster.start(options -> options.putSetting("log.shards", "2"))) {
            String insert = "INSERT INTO orders SELECT generate_series(1, 100)";
            cluster.execute(
                    "CREATE TABLE orders (id int) WITH (bucket_key = id)",
                    "CREATE TABLE notes (id int) WITH (buckets = 1)",
                    insert,
                    "CALL sonmar.backup()");
            RestoreSteps steps = new RestoreSteps(cluster);
            steps.replaceMetadata();
            steps.runRestore("--allow-data-loss");
            steps.startRemainingNodes();
            try (ClusterProbe probe = new ClusterProbe(cluster)) {
                for (int trimCount = 0; trimCount < 2; trimCount++) {
                    cluster.execute("INSERT INTO notes VALUES (1)", "CALL sonmar.backup()");
                    probe.trimLog();
                }
            }
            steps.replaceMetadata("log-1", "log-2", "log-3");

            assertThat(steps.runRestore()).contains("No acknowledged write is lost");
            steps.startRemainingNodes();
            cluster.execute(insert);
            assertThat(cluster.queryRows("SELECT count(*) FROM orders")).containsExactly(List.of("200"));
        }
    }

    @Test
    void logIsTrimmedPastThePartsThatNoDiskHas() throws Exception {
        try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(Role.LOG, 6)
                .putSetting("log.shards", "12")
                .putSetting("log.rebalance-delay", "2s")
                .putSetting("tiering.offload-interval", "1h"))) {
            List<String> keptNodes = new ArrayList<>();
            try (ClusterProbe probe = new ClusterProbe(cluster)) {
                await().atMost(Duration.ofMinutes(2)).until(() -> {
                    List<List<String>> holders = Lists.transform(
                            probe.listShardRecords(),
                            record -> record.getHolders().stream()
                                    .map(Replica::name)
                                    .toList());
                    keptNodes.clear();
                    keptNodes.addAll(holders.getLast().subList(0, 2));
                    return holders.stream().anyMatch(names -> Collections.disjoint(names, keptNodes));
                });
            }
            String insert = "INSERT INTO orders SELECT generate_series(1, 1000)";
            cluster.execute(
                    "CREATE TABLE orders (id int) WITH (bucket_key = id)",
                    insert,
                    "CALL sonmar.save_cut('closing', sonmar.current_cut())",
                    "CALL sonmar.backup()",
                    insert,
                    "CALL sonmar.tier('orders')",
                    "CALL sonmar.backup()",
                    insert,
                    "CALL sonmar.backup()");
            RestoreSteps steps = new RestoreSteps(cluster);
            steps.replaceMetadata(keptNodes.toArray(String[]::new));
            assertThat(steps.runRestore("--allow-data-loss")).contains("Restored 1 tables");
            steps.startRemainingNodes();

            cluster.execute(insert, "CALL sonmar.backup()");
            assertThat(cluster.queryRows("SELECT count(*) FROM orders")).containsExactly(List.of("4000"));
            assertThat(cluster.queryRows("SELECT /*+ cut('closing') */ count(*) FROM orders"))
                    .containsExactly(List.of("1000"));
        }
    }

    private static TestCluster startCluster() {
        return TestCluster.start(options -> options.putSetting("log.shards", "1")
                .putSetting("tiering.expiry-interval", "300ms")
                .putSetting("tiering.offload-interval", "1h"));
    }

    /**
     * Stores rows 1 and 2 in one segment each. Then it corrupts the objects whose
     * location contains {@code infix}, and returns their locations.
     */
    private static List<String> corruptIndexes(TestCluster cluster, String infix) throws SQLException {
        cluster.execute(
                "CREATE TABLE former (id int)",
                "CALL sonmar.pause_tiering('former')",
                "INSERT INTO former VALUES (1)",
                "CALL sonmar.backup()",
                "INSERT INTO former VALUES (2)",
                "ALTER TABLE former RENAME TO orders",
                "CALL sonmar.save_cut('both', sonmar.current_cut())");
        try (ClusterProbe probe = new ClusterProbe(cluster)) {
            long version = probe.readCatalog().getVersion();
            await().atMost(Duration.ofMinutes(1)).until(() -> probe.hasBackup(version));
            cluster.getProcesses().killNode("tiering-1");
            List<String> locations = probe.listObjects().stream()
                    .filter(location -> location.contains("/log/0" + infix))
                    .toList();
            assertThat(locations).anyMatch(location -> location.contains("/index/1-"));
            locations.forEach(location -> probe.getStore().write(location, new byte[100]));
            return locations;
        }
    }
}
