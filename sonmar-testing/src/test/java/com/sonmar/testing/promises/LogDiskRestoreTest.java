package com.sonmar.testing.promises;

import static com.sonmar.testing.promises.PromiseClusters.addCutHint;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Sets;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.metadata.Role;
import com.sonmar.testing.RestoreSteps;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Loses all metadata nodes, and restores the cluster with the disks of its log nodes. */
class LogDiskRestoreTest {
    private static final String TOTALS_QUERY = "SELECT count(*), sum(amount) FROM orders";
    private static final String[] IDEMPOTENT_INSERT = {
        "SET sonmar.idempotency_key = 'once'", "INSERT INTO events VALUES (0)"
    };
    private static final int WRITER_COUNT = 4;

    @Test
    void disksHoldTheRowsCatalogChangesCutsAndKeysSinceTheBackup() throws Exception {
        try (TestCluster cluster = TestCluster.start(options -> options.putSetting("log.shards", "3")
                .putSetting("tiering.interval", "1h")
                .putSetting("tiering.expiry-interval", "1h")
                .putSetting("tiering.offload-interval", "1h"))) {
            cluster.execute(
                    "CREATE TABLE orders (id bigint PRIMARY KEY, amount bigint)",
                    "CREATE TABLE dropped AS SELECT 7 AS id",
                    "CREATE TABLE truncated AS SELECT 1 AS id",
                    "CREATE USER former",
                    "INSERT INTO orders SELECT id, 1 FROM generate_series(1, 100) AS id");
            String token =
                    cluster.queryRows("SELECT sonmar.current_cut()").getFirst().getFirst();
            cluster.execute(
                    "DROP TABLE dropped",
                    "UPDATE orders SET amount = 2",
                    "CALL sonmar.tier('orders')",
                    "CALL sonmar.expire('orders')");
            cluster.restartNode("log-1");
            cluster.getProcesses().killNode("tiering-1");
            cluster.execute(
                    "CALL sonmar.save_cut('before_backup', '" + token + "')",
                    "DELETE FROM orders WHERE id > 90",
                    "CALL sonmar.pause_tiering('orders')",
                    "CALL sonmar.save_cut('after_backup', sonmar.current_cut())",
                    "ALTER TABLE orders ADD note text",
                    "INSERT INTO orders VALUES (0, 1000, 'new')",
                    "TRUNCATE truncated",
                    "INSERT INTO truncated VALUES (2)",
                    "DROP USER former",
                    "CREATE TABLE events (id bigint)");
            cluster.execute(IDEMPOTENT_INSERT);

            RestoreSteps steps = new RestoreSteps(cluster);
            steps.replaceMetadata("log-1", "log-2", "log-3");
            assertThat(steps.runRestore()).contains("No acknowledged write is lost", "Restored 3 tables");
            steps.startRemainingNodes();
            cluster.execute(IDEMPOTENT_INSERT);
            assertContent(cluster, "1180");

            cluster.execute(
                    "CALL sonmar.resume_tiering('orders')",
                    "CALL sonmar.tier('orders')",
                    "CALL sonmar.expire('orders')",
                    "UPDATE orders SET amount = 3 WHERE id > 0");
            // The restart returns once every replica has every entry.
            cluster.restartNode("log-2");
            steps.replaceMetadata("log-2");
            assertThat(steps.runRestore()).contains("the disks of [log-1, log-3] are absent", "--allow-data-loss");
            assertThat(steps.runRestore("--allow-data-loss")).contains("may be missing", "Restored 3 tables");
            assertThatThrownBy(() -> cluster.getProcesses().startNode("log-1"))
                    .hasMessageContaining("belongs to another cluster");
            steps.startRemainingNodes();
            assertContent(cluster, "1270");
        }
    }

    @Test
    void noAcknowledgedWriteIsLostUnderLoadWithOneDiskLost() throws Exception {
        try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(Role.LOG, 4)
                .putSetting("log.shards", "4")
                .putSetting("log.segment-size", "1MiB")
                .putSetting("cut.retention", "2s")
                .putSetting("tiering.interval", "1s")
                .putSetting("tiering.offload-interval", "300ms"))) {
            cluster.execute("CREATE TABLE events (id bigint, padding text)");
            cluster.execute(IDEMPOTENT_INSERT);
            AtomicLong lastId = new AtomicLong();
            Set<Long> acknowledgedIds = ConcurrentHashMap.newKeySet();
            List<CompletableFuture<Long>> writers = Stream.generate(() -> CompletableFuture.supplyAsync(
                            () -> insertUntilFailure(cluster, lastId, acknowledgedIds), Thread::startVirtualThread))
                    .limit(WRITER_COUNT)
                    .toList();
            try (ClusterProbe probe = new ClusterProbe(cluster)) {
                await().atMost(Duration.ofMinutes(2))
                        .until(() -> probe.listShardRecords().stream().allMatch(record -> record.trimPosition() > 500));
            }
            cluster.execute("CALL sonmar.backup()");
            cluster.restartNode("log-1");
            int earlierCount = acknowledgedIds.size();
            await().atMost(Duration.ofMinutes(2)).until(() -> acknowledgedIds.size() > earlierCount + 200);

            RestoreSteps steps = new RestoreSteps(cluster);
            steps.replaceMetadata("log-1", "log-2", "log-4");
            List<Long> unknownIds =
                    writers.stream().map(CompletableFuture::join).toList();
            assertThat(steps.runRestore()).contains("No acknowledged write is lost");
            steps.startRemainingNodes();

            assertThat(Sets.difference(acknowledgedIds, Set.copyOf(queryIds(cluster))))
                    .isEmpty();
            cluster.execute(IDEMPOTENT_INSERT);
            for (long id : unknownIds) {
                cluster.execute(formatInsert(id));
            }
            cluster.execute("CALL sonmar.tier('events')");
            assertThat(queryIds(cluster))
                    .isEqualTo(LongStream.rangeClosed(0, lastId.get()).boxed().toList());
        }
    }

    /** The one disk has the commit records, and the parts of only some shards. */
    @Test
    void restoreStopsBeforeTheFirstCommitWithAMissingPart() throws Exception {
        try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(Role.LOG, 5)
                .putSetting("log.shards", "5")
                .putSetting("tiering.expiry-interval", "1h")
                .putSetting("tiering.offload-interval", "1h"))) {
            waitUntilBalanced(cluster, 5);
            cluster.execute(
                    "CREATE TABLE orders (id bigint PRIMARY KEY, amount bigint)",
                    "INSERT INTO orders SELECT id, 1 FROM generate_series(1, 1000) AS id",
                    "CALL sonmar.backup()",
                    "CREATE TABLE earlier (id bigint)",
                    "UPDATE orders SET amount = 2",
                    "DROP TABLE earlier");
            String nodeName;
            try (ClusterProbe probe = new ClusterProbe(cluster)) {
                List<ShardRecord> records = probe.listShardRecords();
                nodeName = records.getLast().epoch().replicas().stream()
                        .map(Replica::name)
                        .filter(name -> !records.stream().allMatch(record -> record.hasHolder(name)))
                        .findFirst()
                        .orElseThrow();
            }
            // The restart returns once the node has every entry of its shards.
            cluster.restartNode(nodeName);

            RestoreSteps steps = new RestoreSteps(cluster);
            steps.replaceMetadata(nodeName);
            assertThat(steps.runRestore()).contains("no disk has the part", "--allow-data-loss");
            assertThat(steps.runRestore("--allow-data-loss")).contains("Restored 2 tables");
            steps.startRemainingNodes();

            assertThat(cluster.queryRows(TOTALS_QUERY)).containsExactly(List.of("1000", "1000"));
            cluster.execute("UPDATE orders SET amount = 3", "CALL sonmar.tier('orders')", "CALL sonmar.backup()");
            assertThat(cluster.queryRows(TOTALS_QUERY)).containsExactly(List.of("1000", "3000"));
        }
    }

    /** The nodes that start first take all shards, until each of the {@code nodeCount} nodes leads one. */
    private static void waitUntilBalanced(TestCluster cluster, int nodeCount) throws SQLException {
        try (ClusterProbe probe = new ClusterProbe(cluster)) {
            await().atMost(Duration.ofMinutes(2)).untilAsserted(() -> {
                List<ShardRecord> records = probe.listShardRecords();
                assertThat(records.subList(0, nodeCount))
                        .map(record -> record.epoch().getLeader().name())
                        .doesNotHaveDuplicates();
                assertThat(records)
                        .allMatch(record -> record.claimant() == null
                                && record.formerReplicas().isEmpty());
            });
        }
    }

    /** Returns the ID of the insert that failed. */
    private static long insertUntilFailure(TestCluster cluster, AtomicLong lastId, Set<Long> acknowledgedIds) {
        long id = lastId.incrementAndGet();
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            for (; ; id = lastId.incrementAndGet()) {
                for (String sql : formatInsert(id)) {
                    client.execute(sql);
                }
                acknowledgedIds.add(id);
            }
        } catch (SQLException e) {
            return id;
        }
    }

    /** The padding fills log segments, so that the nodes reuse some. */
    private static String[] formatInsert(long id) {
        return new String[] {
            "SET sonmar.idempotency_key = '" + id + "'",
            "INSERT INTO events VALUES (%d, '%s')".formatted(id, "x".repeat(2000))
        };
    }

    private static List<Long> queryIds(TestCluster cluster) throws SQLException {
        return cluster.queryRows("SELECT id FROM events ORDER BY id").stream()
                .map(row -> Long.valueOf(row.getFirst()))
                .toList();
    }

    private static void assertContent(TestCluster cluster, String expectedAmount) throws SQLException {
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            assertThat(client.queryRows(TOTALS_QUERY)).containsExactly(List.of("91", expectedAmount));
            assertThat(client.queryValue("SELECT note FROM orders WHERE id = 0"))
                    .isEqualTo("new");
            assertThat(client.queryRows("TABLE truncated")).containsExactly(List.of("2"));
            assertThat(client.queryRows("TABLE events")).containsExactly(List.of("0"));
            assertThat(client.queryRows("SELECT 1 FROM sonmar.users WHERE user_name = 'former'"))
                    .isEmpty();
            client.assertFails("42P01", "TABLE dropped");
            assertThat(client.queryValue(addCutHint("SELECT id FROM dropped", "before_backup")))
                    .isEqualTo("7");
            assertThat(client.queryRows(addCutHint(TOTALS_QUERY, "before_backup")))
                    .containsExactly(List.of("100", "100"));
            assertThat(client.queryRows(addCutHint(TOTALS_QUERY, "after_backup")))
                    .containsExactly(List.of("90", "180"));
        }
    }
}
