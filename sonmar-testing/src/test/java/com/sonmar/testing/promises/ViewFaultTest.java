package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.localcluster.LocalCluster;
import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Refreshes panels beside writes, tiering and random faults, on nodes with production's JVM options. Each answer must
 * equal a scan at its cut, and the final rows a model. {@code -Dfault.seed} selects the order and kinds of the faults.
 */
class ViewFaultTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final int BATCH_ROW_COUNT = 2000;
    private static final int KEY_COUNT = 30_011;
    private static final String COLUMNS = "t timestamptz, store integer, amount bigint, score double precision";
    private static final List<String> TABLES = List.of("events", "orders");
    private static final List<String> PANELS = TABLES.stream()
            .flatMap(table -> Stream.of(
                            "SELECT store, count(*), sum(amount), max(amount), avg(score) FROM %s GROUP BY 1 ORDER BY 1",
                            "SELECT count(*), sum(amount) FROM %s WHERE t > now() - interval '5 seconds' AND store < 7",
                            "SELECT count(DISTINCT amount), sum(score) FROM %s WHERE amount BETWEEN 100 AND 600")
                    .map(panel -> panel.formatted(table)))
            .toList();

    private final TestCluster cluster = TestCluster.startOptimized(options -> options.setNodeCount(Role.GATEWAY, 2)
            .setNodeCount(Role.WORKER, 3)
            .setNodeCount(Role.TIERING, 2)
            .setHeapBytes(6L << 30)
            .putSetting("log.shards", "8")
            .putSetting("tiering.interval", "3s"));
    private final AtomicLong batchCount = new AtomicLong();
    private final AtomicLong checkedRoundCount = new AtomicLong();
    private final Map<Long, Long> amountsByOrderId = new ConcurrentHashMap<>();

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void refreshesEqualScansThroughFaults() throws Exception {
        cluster.execute(
                "CREATE TABLE events (id bigint, %s) WITH (time_column = 't', buckets = 16)".formatted(COLUMNS),
                "CREATE TABLE orders (id bigint PRIMARY KEY, %s) WITH (time_column = 't', buckets = 16)"
                        .formatted(COLUMNS));
        Random random = new Random(Long.getLong("fault.seed", 1));
        List<String> nodeNames =
                new ArrayList<>(List.of("worker-1", "worker-2", "worker-3", "log-1", "tiering-1", "metadata-2"));
        Collections.shuffle(nodeNames, random);
        try (BackgroundTasks tasks = new BackgroundTasks()) {
            tasks.repeatStep(Duration.ofMillis(100), this::writeBatch);
            for (String gatewayName : List.of("gateway-1", "gateway-2")) {
                tasks.repeatStep(Duration.ofMillis(100), () -> checkPanels(gatewayName));
            }
            waitForProgress(tasks, "before the faults");
            for (String nodeName : nodeNames) {
                injectFault(tasks, nodeName, random.nextBoolean());
            }
            waitForViews();
        }
        assertTotals(
                "events",
                LongStream.range(0, batchCount.get() * BATCH_ROW_COUNT).map(ViewFaultTest::getAmount));
        assertTotals("orders", amountsByOrderId.values().stream().mapToLong(Long::longValue));
    }

    private void injectFault(BackgroundTasks tasks, String nodeName, boolean isPause) {
        LocalCluster processes = cluster.getProcesses();
        if (isPause) {
            processes.pauseNode(nodeName);
        } else {
            processes.killNode(nodeName);
        }
        waitForProgress(tasks, "without " + nodeName);
        if (isPause) {
            processes.resumeNode(nodeName);
        } else {
            processes.startNode(nodeName);
        }
        processes.waitUntilReady();
        waitForProgress(tasks, "after the return of " + nodeName);
    }

    private void waitForProgress(BackgroundTasks tasks, String phase) {
        tasks.waitForIncrease("writes " + phase, batchCount::get, 5);
        tasks.waitForIncrease("refreshes " + phase, checkedRoundCount::get, 6);
    }

    private void writeBatch() {
        long batchIndex = batchCount.get();
        long firstId = batchIndex * BATCH_ROW_COUNT;
        String values = "now(), i %% 13, i * 31 %% 1009, i / 7.0 FROM generate_series(%d, %d) i"
                .formatted(firstId, firstId + BATCH_ROW_COUNT - 1);
        long deletedRemainder = batchIndex % 97;
        executeOnce("insert-" + batchIndex, "INSERT INTO events SELECT i, " + values);
        executeOnce("upsert-" + batchIndex, "INSERT INTO orders SELECT i %% %d, %s".formatted(KEY_COUNT, values));
        executeOnce("delete-" + batchIndex, "DELETE FROM orders WHERE id % 97 = " + deletedRemainder);
        LongStream.range(firstId, firstId + BATCH_ROW_COUNT)
                .forEach(id -> amountsByOrderId.put(id % KEY_COUNT, getAmount(id)));
        amountsByOrderId.keySet().removeIf(id -> id % 97 == deletedRemainder);
        batchCount.incrementAndGet();
    }

    private void executeOnce(String idempotencyKey, String sql) {
        await(sql).atMost(TIMEOUT).pollInSameThread().pollDelay(Duration.ZERO).until(() -> {
            try {
                cluster.execute("SET sonmar.idempotency_key = '%s'".formatted(idempotencyKey), sql);
                return true;
            } catch (SQLException e) {
                assertCausedByFault(e);
                return false;
            }
        });
    }

    private void checkPanels(String gatewayName) {
        try (SqlClient client = new SqlClient(cluster.openConnection(gatewayName))) {
            long acknowledgedRowCount = batchCount.get() * BATCH_ROW_COUNT;
            assertThat(Long.parseLong(client.queryValue("SELECT count(*) FROM events")))
                    .isGreaterThanOrEqualTo(acknowledgedRowCount);
            for (String panel : PANELS) {
                List<List<String>> rows = client.queryRows(panel);
                String cutToken = client.queryValue("SHOW sonmar.last_cut");
                client.execute("SET sonmar.cache = off; SET sonmar.cut = '%s'".formatted(cutToken));
                assertThat(rows).as("%s at cut %s", panel, cutToken).isEqualTo(client.queryRows(panel));
                client.execute("RESET sonmar.cache; RESET sonmar.cut");
            }
            checkedRoundCount.incrementAndGet();
        } catch (SQLException e) {
            assertCausedByFault(e);
        }
    }

    private void waitForViews() {
        for (String panel : PANELS) {
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(cluster.queryRows("EXPLAIN ANALYZE " + panel)
                                    .toString())
                            .contains("a view was refreshed"));
        }
    }

    private void assertTotals(String table, LongStream amounts) throws SQLException {
        LongSummaryStatistics expected = amounts.summaryStatistics();
        assertThat(cluster.queryRows("SELECT count(*), count(DISTINCT id), sum(amount) FROM " + table))
                .containsExactly(LongStream.of(expected.getCount(), expected.getCount(), expected.getSum())
                        .mapToObj(Long::toString)
                        .toList());
    }

    private static void assertCausedByFault(SQLException error) {
        assertThat(error.getSQLState()).as(error.getMessage()).isIn("40003", "53000", "58000");
    }

    private static long getAmount(long id) {
        return id * 31 % 1009;
    }
}
