package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sonmar.localcluster.LocalCluster;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.log.protocol.Replica;
import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Planned changes of the nodes, and full disks, while clients write and check every answer. */
class NodeLifecycleTest {
    private static final Duration RETENTION = Duration.ofSeconds(4);
    private static final int READS_PER_STEP = 4;

    /** By default the rolling restart covers one node of each role, to save time. */
    private static final boolean RESTARTS_ALL_NODES = Boolean.getBoolean("sonmar.test.restart-all-nodes");

    private static TestCluster cluster;
    private static ClusterProbe probe;

    @BeforeAll
    static void startCluster() throws SQLException {
        cluster = PromiseClusters.startCluster(options -> options.putSetting("tiering.interval", "400ms")
                .putSetting("log.shards", "4")
                .putSetting("log.rebalance-delay", "1s")
                .putSetting("tiering.offload-interval", "1s")
                .putSetting("cut.retention", RETENTION.toSeconds() + "s"));
        probe = new ClusterProbe(cluster);
    }

    @AfterAll
    static void stopCluster() {
        try (TestCluster _ = cluster) {
            probe.close();
        }
    }

    @AfterEach
    void dropTables() throws SQLException {
        cluster.execute("DROP TABLE IF EXISTS events, orders");
    }

    @Test
    void nodesAreReplacedWithoutAFailedStatement() throws Exception {
        try (HistoryWorkload workload = new HistoryWorkload(cluster, RETENTION)) {
            workload.waitForSnapshots(1);
            for (Role role : List.of(Role.LOG, Role.WORKER, Role.TIERING)) {
                NodeStatus oldNode = cluster.getProcesses().getNodes(role).getFirst();
                cluster.getProcesses().addNode(role);
                workload.waitForVerifiedReads(READS_PER_STEP);

                cluster.getProcesses().drainNode(oldNode.name(), Duration.ofMinutes(2));

                assertThat(oldNode.dataDirectory()).doesNotExist();
                assertThat(probe.listShardRecords()).allSatisfy(record -> {
                    assertThat(record.epoch().replicas())
                            .extracting(Replica::zone)
                            .doesNotHaveDuplicates();
                    assertThat(record.getHolders()).extracting(Replica::name).doesNotContain(oldNode.name());
                });
                workload.waitForSnapshots(2);
            }
        }
    }

    @Test
    void drainThatWouldLeaveTooFewNodesIsRefused() {
        for (Role role : List.of(Role.LOG, Role.TIERING)) {
            String name = cluster.getProcesses().getNodes(role).getFirst().name();
            assertThatThrownBy(() -> cluster.getProcesses().drainNode(name, Duration.ofMinutes(1)))
                    .hasMessageContaining("add a node first");
        }
        cluster.getProcesses().waitUntilReady();
    }

    /** The clients stay on the first two gateways, so a third one stands for those that are restarted. */
    @Test
    void rollingRestartFailsNoStatement() throws Exception {
        LocalCluster processes = cluster.getProcesses();
        Set<Role> restartedRoles = new HashSet<>();
        String spareGateway = processes.addNode(Role.GATEWAY).name();
        try (HistoryWorkload workload = new HistoryWorkload(cluster, RETENTION)) {
            workload.waitForSnapshots(1);
            for (NodeStatus node : processes.getNodes()) {
                if (!PromiseClusters.GATEWAYS.contains(node.name())
                        && node.role() != Role.OBJECT_STORE
                        && (restartedRoles.add(node.role()) || RESTARTS_ALL_NODES)) {
                    processes.stopNode(node.name());
                    workload.waitForVerifiedReads(READS_PER_STEP);
                    processes.startNode(node.name());
                    processes.waitUntilReady();
                }
            }
            processes.drainNode(spareGateway, Duration.ofMinutes(1));
            workload.waitForSnapshots(2);
        }
    }

    @Test
    void everyRoleRecoversFromAFullDiskByItself() throws Exception {
        try (HistoryWorkload workload = new HistoryWorkload(cluster, RETENTION)) {
            workload.waitForSnapshots(1);
            List<NodeStatus> oneOfEachRole = Stream.of(Role.METADATA, Role.LOG, Role.WORKER, Role.GATEWAY, Role.TIERING)
                    .map(role -> cluster.getProcesses().getNodes(role).getFirst())
                    .toList();
            try (FullDisks _ = new FullDisks(oneOfEachRole)) {
                workload.waitForSnapshots(4);
            }
            cluster.getProcesses().waitUntilReady();
            for (Role role : List.of(Role.OBJECT_STORE, Role.METADATA)) {
                try (FullDisks _ = new FullDisks(cluster.getProcesses().getNodes(role))) {
                    workload.waitForVerifiedReads(50);
                }
                cluster.getProcesses().waitUntilReady();
                workload.waitForSnapshots(2);
            }
        }
    }

    @Test
    void workersReadTheirFirstFileWithFullDisks() throws Exception {
        LocalCluster processes = cluster.getProcesses();
        for (NodeStatus worker : processes.getNodes(Role.WORKER)) {
            processes.stopNode(worker.name());
            processes.startNode(worker.name());
        }
        processes.waitUntilReady();
        try (SqlClient client = PromiseClusters.connect(cluster, 0);
                FullDisks _ = new FullDisks(processes.getNodes(Role.WORKER))) {
            client.execute("CREATE TABLE events AS SELECT md5(id::text) AS note FROM generate_series(1, 1000) id");
            client.execute("CALL sonmar.tier('events')");

            assertThat(client.queryValue("SELECT sum(length(note)) FROM events"))
                    .isEqualTo("32000");
        }
        processes.waitUntilReady();
    }

    /** A write that reaches a log before its disks are known to be full waits for space, or its outcome is unknown. */
    @Test
    void fullLogDisksRefuseWritesAndServeReads() throws Exception {
        cluster.execute("CREATE TABLE events (id bigint) WITH (buckets = 1)", "INSERT INTO events VALUES (1)");
        try (SqlClient client = PromiseClusters.connect(cluster, 0);
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            try (FullDisks _ = new FullDisks(cluster.getProcesses().getNodes(Role.LOG))) {
                threads.submit(() -> {
                    cluster.execute("INSERT INTO events VALUES (2)");
                    return true;
                });
                await().atMost(Duration.ofMinutes(1))
                        .until(() -> probe.readMetric(Role.LOG, "sonmar_log_writable_nodes") == 0
                                && probe.readMetric(Role.LOG, "sonmar_log_disk_writable") == 0);

                client.assertFails("53100", "INSERT INTO events VALUES (3)");
                assertThat(client.queryValue("SELECT sum(id) FROM events")).isEqualTo("1");
            }
            // A leader learns the state of the other disks from heartbeats.
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> probe.readMetric(Role.LOG, "sonmar_log_writable_nodes") == 3 * 3
                            && probe.readMetric(Role.LOG, "sonmar_log_disk_writable") == 3);

            client.execute("INSERT INTO events VALUES (4)");
            assertThat(client.queryRows("SELECT id FROM events WHERE id <> 2 ORDER BY id"))
                    .containsExactly(List.of("1"), List.of("4"));
        }
    }
}
