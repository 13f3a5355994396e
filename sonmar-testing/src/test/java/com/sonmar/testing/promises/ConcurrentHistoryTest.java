package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.metadata.Pin;
import com.sonmar.metadata.Role;
import com.sonmar.metadata.TableEntry;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** P1 to P5 under concurrent clients, while tiering, compaction and expiry run in the background. */
class ConcurrentHistoryTest {
    private static final Duration RETENTION = Duration.ofSeconds(4);
    private static final String OBJECT_STORE = "object-store-1";

    private static TestCluster cluster;
    private static ClusterProbe probe;

    @BeforeAll
    static void startCluster() throws SQLException {
        cluster = PromiseClusters.startCluster(options -> options.putSetting("tiering.interval", "400ms")
                .putSetting("log.shards", "4")
                .putSetting("cut.retention", RETENTION.toSeconds() + "s")
                .putSetting("tiering.expiry-interval", "1s")
                .putSetting("worker.tail-retention", "200ms")
                .putSetting("object-store.request-timeout", "2s"));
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
        cluster.execute("DROP TABLE IF EXISTS events, orders, counters");
    }

    @Test
    void everyReadIsAFreshPrefixOfEveryBucket() throws Exception {
        try (HistoryWorkload workload = new HistoryWorkload(cluster, RETENTION)) {
            workload.waitForSnapshots(2);
            List<String> eventFiles;
            List<String> orderFiles;
            long position;
            try (Pin _ = probe.pinLatestVersion()) {
                TableEntry events = probe.readHead("events");
                eventFiles = probe.listFilePaths(events);
                orderFiles = probe.listFilePaths(probe.readHead("orders"));
                position = probe.getCoveredPosition(events);
            }

            workload.waitForSnapshots(10);
            workload.tasks.waitUntil("compacted files are deleted and the log is trimmed", () -> {
                Set<String> objects = Set.copyOf(probe.listObjects());
                return !objects.containsAll(eventFiles)
                        && !objects.containsAll(orderFiles)
                        && probe.isTrimmed(position);
            });
            workload.waitForVerifiedReads(50);
        }
    }

    @Test
    void failingObjectStoreGivesExactAnswersOrErrors() throws Exception {
        try (HistoryWorkload workload = new HistoryWorkload(cluster, RETENTION)) {
            workload.waitForSnapshots(1);
            workload.allowOutageErrors();
            setObjectStoreFaults("latency=5ms&failure-rate=0.3");
            try {
                workload.waitForSnapshots(4);
            } finally {
                setObjectStoreFaults("latency=0&failure-rate=0");
            }

            cluster.getProcesses().killNode(OBJECT_STORE);
            try {
                // A restarted worker has no cached file. One that kept running could have all files that queries read.
                for (String worker : List.of("worker-1", "worker-2")) {
                    cluster.getProcesses().killNode(worker);
                    cluster.getProcesses().startNode(worker);
                }
                workload.tasks.waitForIncrease("explicit errors", workload::getErrorCount, 4);
            } finally {
                cluster.getProcesses().startNode(OBJECT_STORE);
            }
            workload.waitForSnapshots(3);
        }
    }

    @Test
    void movingShardsBetweenWorkersFailsNoQuery() throws Exception {
        try (HistoryWorkload workload = new HistoryWorkload(cluster, RETENTION)) {
            for (String worker : List.of("worker-1", "worker-2")) {
                workload.waitForSnapshots(1);
                cluster.getProcesses().killNode(worker);
                workload.waitForVerifiedReads(10);
                cluster.getProcesses().startNode(worker);
                cluster.getProcesses().waitUntilReady();
            }
            workload.waitForSnapshots(2);
        }
    }

    @Test
    void concurrentIncrementsAreAllKeptAndNoKeyVanishes() throws Exception {
        int keyCount = 200;
        cluster.execute(
                "CREATE TABLE counters (id integer PRIMARY KEY, n bigint)",
                "INSERT INTO counters SELECT id, 0 FROM generate_series(1, " + keyCount + ") AS id");
        List<String> predicates = List.of("id = 1", "id = 1", "id = 1", "id <= 5", "id <= 5", "true");
        List<AtomicLong> updateCounts =
                Stream.generate(AtomicLong::new).limit(predicates.size()).toList();
        List<SqlClient> clients = new ArrayList<>();
        double compactedFileCount = probe.readMetric(Role.TIERING, "sonmar_compaction_files_total");
        try (BackgroundTasks tasks = new BackgroundTasks()) {
            for (int index = 0; index < predicates.size(); index++) {
                SqlClient client = PromiseClusters.connect(cluster, index);
                clients.add(client);
                String update = "UPDATE counters SET n = n + 1 WHERE " + predicates.get(index);
                AtomicLong updateCount = updateCounts.get(index);
                tasks.repeatStep(Duration.ZERO, () -> {
                    client.execute(update);
                    updateCount.incrementAndGet();
                });
            }
            tasks.repeatStep(
                    Duration.ZERO,
                    () -> assertThat(cluster.queryRows("SELECT count(*), count(DISTINCT id) FROM counters"))
                            .containsExactly(List.of("" + keyCount, "" + keyCount)));
            tasks.waitUntil(
                    "every client has made progress through a compaction",
                    () -> updateCounts.stream().allMatch(count -> count.get() >= 30)
                            && probe.readMetric(Role.TIERING, "sonmar_compaction_files_total")
                                    > compactedFileCount + 8);
        } finally {
            for (SqlClient client : clients) {
                client.close();
            }
        }

        long allKeysCount = updateCounts.get(5).get();
        long fiveKeysCount =
                allKeysCount + updateCounts.get(3).get() + updateCounts.get(4).get();
        long firstKeyCount = updateCounts.stream().mapToLong(AtomicLong::get).sum();
        assertThat(cluster.queryRows("SELECT min(id), count(*), n FROM counters GROUP BY n ORDER BY 1"))
                .containsExactly(
                        List.of("1", "1", "" + firstKeyCount),
                        List.of("2", "4", "" + fiveKeysCount),
                        List.of("6", "" + (keyCount - 5), "" + allKeysCount));
    }

    private static void setObjectStoreFaults(String query) throws IOException, InterruptedException {
        assertThat(cluster.sendPut(OBJECT_STORE, "/_admin/faults?" + query).statusCode())
                .isEqualTo(200);
    }
}
