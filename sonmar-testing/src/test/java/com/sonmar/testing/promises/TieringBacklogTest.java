package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import com.sonmar.union.Cut;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** F2: the tail of a table outgrows the workers' heaps while tiering is paused. */
class TieringBacklogTest {
    private static final int KEY_COUNT = 1_500_000;
    private static final int EVENT_COUNT = 3_000_000;
    private static final int ROWS_PER_STATEMENT = 250_000;
    private static final int UPDATE_ROUND_COUNT = 3;
    private static final int CLIENT_COUNT = 32;

    @Test
    void manyClientsReadMillionsOfUpdatesOnSmallHeapsAndTieringCatchesUp() throws Exception {
        try (TestCluster cluster = PromiseClusters.startCluster(options ->
                        options.addJvmOption(Role.WORKER, "-Xmx96m").addJvmOption(Role.TIERING, "-Xmx256m"));
                ClusterProbe probe = new ClusterProbe(cluster);
                SqlClient client = PromiseClusters.connect(cluster, 0)) {
            List<NodeStatus> nodes = cluster.getProcesses().getNodes();
            client.execute("CREATE TABLE orders (id bigint PRIMARY KEY, revision integer, note text)");
            writeRevision(client, 0);
            client.execute("CALL sonmar.tier('orders')");
            client.execute("CALL sonmar.pause_tiering('orders')");
            for (int revision = 1; revision <= UPDATE_ROUND_COUNT; revision++) {
                writeRevision(client, revision);
            }
            assertThat(client.execute("DELETE FROM orders WHERE id % 100 = 0")).isEqualTo(KEY_COUNT / 100);
            assertThat(countUntieredChanges(client)).isGreaterThan(4_000_000);

            AtomicLong readCount = new AtomicLong();
            List<List<String>> expectedRows = computeExpectedRows();
            String query = "SELECT revision, count(*), sum(id) FROM orders GROUP BY revision ORDER BY revision";
            try (BackgroundTasks tasks = new BackgroundTasks()) {
                for (int index = 0; index < CLIENT_COUNT; index++) {
                    int clientIndex = index;
                    tasks.repeatStep(Duration.ofMillis(500), () -> {
                        try (SqlClient reader = PromiseClusters.connect(cluster, clientIndex)) {
                            reader.execute("SET sonmar.cache = off");
                            assertThat(reader.queryRows(query)).isEqualTo(expectedRows);
                        }
                        readCount.incrementAndGet();
                    });
                }
                tasks.waitForIncrease("reads of the backlog", readCount::get, 2 * CLIENT_COUNT);
                assertThat(probe.readMetric(Role.WORKER, "sonmar_worker_spilled_bytes"))
                        .isPositive();

                client.execute("CALL sonmar.resume_tiering('orders')");
                client.execute("CALL sonmar.tier('orders')");
                assertThat(countUntieredChanges(client)).isZero();
                tasks.waitForIncrease("reads after tiering", readCount::get, CLIENT_COUNT);
            }
            assertThat(client.queryRows(query)).isEqualTo(expectedRows);
            assertThat(cluster.getProcesses().getNodes())
                    .as("the processes, none of which died")
                    .isEqualTo(nodes);
        }
    }

    @Test
    void restartedWorkersRebuildAnOffloadedTailThatExceedsTheirHeaps() throws Exception {
        try (TestCluster cluster = PromiseClusters.startCluster(options -> options.addJvmOption(Role.WORKER, "-Xmx96m")
                        .addJvmOption(Role.TIERING, "-Xmx1g")
                        .putSetting("tiering.offload-interval", "1s"));
                ClusterProbe probe = new ClusterProbe(cluster);
                SqlClient client = PromiseClusters.connect(cluster, 0)) {
            client.execute(
                    "CREATE TABLE events (id bigint, a float8, b float8, c float8, d float8, e float8, f float8, g float8, h float8) WITH (bucket_key = 'id')");
            // Each shard's whole tail then becomes one segment.
            cluster.getProcesses().stopNode("tiering-1");
            for (int start = 0; start < EVENT_COUNT; start += ROWS_PER_STATEMENT) {
                client.execute("INSERT INTO events SELECT id%s FROM generate_series(%d, %d) AS id"
                        .formatted(", random()".repeat(8), start, start + ROWS_PER_STATEMENT - 1));
            }
            List<Long> positions = Cut.parseToken(client.queryValue("SELECT sonmar.current_cut()"))
                    .positions();
            cluster.getProcesses().startNode("tiering-1");
            await().atMost(Duration.ofMinutes(5)).until(() -> probe.isTrimmedTo(positions));

            PromiseClusters.killNodes(cluster, Role.WORKER);
            PromiseClusters.startNodes(cluster, Role.WORKER);

            client.execute("SET sonmar.cache = off");
            assertThat(client.queryValue("SELECT count(*) FROM events WHERE h < 1"))
                    .isEqualTo("" + EVENT_COUNT);
            assertThat(cluster.getProcesses().getNodes()).allMatch(NodeStatus::isRunning);
        }
    }

    /** Each revision skips other keys, so the newest versions are spread over the archive and the whole tail. */
    private static void writeRevision(SqlClient client, int revision) throws SQLException {
        for (int start = 0; start < KEY_COUNT; start += ROWS_PER_STATEMENT) {
            client.execute(
                    "INSERT INTO orders SELECT id, %1$d, 'order ' || id FROM generate_series(%2$d, %3$d) AS id WHERE id %% 47 >= %1$d"
                            .formatted(revision, start, start + ROWS_PER_STATEMENT - 1));
        }
    }

    private static List<List<String>> computeExpectedRows() {
        return IntStream.rangeClosed(0, UPDATE_ROUND_COUNT)
                .mapToObj(revision -> {
                    LongSummaryStatistics ids = LongStream.range(0, KEY_COUNT)
                            .filter(id -> id % 100 != 0 && Math.min(id % 47, UPDATE_ROUND_COUNT) == revision)
                            .summaryStatistics();
                    return List.of("" + revision, "" + ids.getCount(), "" + ids.getSum());
                })
                .toList();
    }

    private static long countUntieredChanges(SqlClient client) throws SQLException {
        return Long.parseLong(client.queryValue(
                "SELECT sum(end_offset - archive_offset) FROM sonmar.cut_offsets(sonmar.current_cut())"));
    }
}
