package com.sonmar.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.metadata.Role;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Views that start concurrently share a worker's heap. */
class ViewHeapTest {
    private static final int PANEL_COUNT = 40;
    private static final String SUMS = IntStream.range(0, 30)
            .mapToObj("sum(CASE WHEN day = %d THEN amount ELSE 0 END)"::formatted)
            .collect(Collectors.joining(", "));

    @Test
    void answersPanelsWhoseViewsExceedTheHeapTogether() throws SQLException {
        try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(Role.WORKER, 2)
                .setHeapBytes(5L << 30)
                // The panels saturate the cores, and a worker that is only slow must not count as failed.
                .putSetting("query.worker-timeout", "1m")
                .putSetting("metadata.session-timeout", "2m"))) {
            cluster.execute(
                    """
                    CREATE TABLE sales (t timestamptz, customer bigint, store int, day int, amount numeric(12,2))
                    WITH (time_column = 't', buckets = 16)""",
                    "INSERT INTO sales SELECT now() - n * interval '1 s', n, (n + 50) % 100, n % 30, n FROM generate_series(1, 30000) n",
                    "CALL sonmar.tier('sales')");
            List<Integer> stores = IntStream.range(0, PANEL_COUNT).boxed().toList();

            for (int execution = 0; execution < 3; execution++) {
                assertThat(TaskGroup.mapConcurrently(stores, PANEL_COUNT, store -> queryTopCustomer(cluster, store)))
                        .containsOnly("30000");
            }

            assertThat(cluster.getProcesses().getNodes(Role.WORKER)).allMatch(worker -> worker.isRunning());
        }
    }

    private static String queryTopCustomer(TestCluster cluster, int excludedStore) {
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            return client.queryRows(
                            "SELECT customer, %s FROM sales WHERE store <> %d GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10"
                                    .formatted(SUMS, excludedStore))
                    .getFirst()
                    .getFirst();
        } catch (SQLException e) {
            throw new AssertionError("the panel without store %d failed".formatted(excludedStore), e);
        }
    }
}
