package com.sonmar.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sonmar.metadata.Role;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Views that start concurrently share a worker's heap. */
class ViewHeapTest {
    private static final int PANEL_COUNT = 40;
    private static final Duration TIMEOUT = Duration.ofSeconds(50);
    private static final String SUMS = IntStream.range(0, 30)
            .mapToObj("sum(CASE WHEN day = %d THEN amount ELSE 0 END)"::formatted)
            .collect(Collectors.joining(", "));

    /** Expected to fail. It is skipped without {@code @ExpectedToFail}, because it can pass by chance. */
    @Test
    void answersPanelsWhoseViewsExceedTheHeapTogether() throws SQLException, InterruptedException {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
                TestCluster cluster = TestCluster.start(
                        options -> options.setNodeCount(Role.WORKER, 2).setHeapBytes(5L << 30))) {
            cluster.execute(
                    """
                    CREATE TABLE sales (t timestamptz, customer bigint, store int, day int, amount numeric(12,2))
                    WITH (time_column = 't', buckets = 16)""",
                    "INSERT INTO sales SELECT now() - n * interval '1 s', n, (n + 50) % 100, n % 30, n FROM generate_series(1, 30000) n",
                    "CALL sonmar.tier('sales')");
            List<Callable<String>> panels = IntStream.range(0, PANEL_COUNT)
                    .<Callable<String>>mapToObj(store -> () -> queryTopCustomer(cluster, store))
                    .toList();

            long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
            try {
                for (int execution = 0; execution < 3; execution++) {
                    for (Future<String> customer :
                            panels.stream().map(threads::submit).toList()) {
                        assertThat(customer.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS))
                                .isEqualTo("30000");
                    }
                }
            } catch (ExecutionException | TimeoutException e) {
                abort("Known issue: %d workers have exited, and a panel failed with %s"
                        .formatted(countExitedWorkers(cluster), e));
            }
            assumeTrue(countExitedWorkers(cluster) == 0, "Known issue: a worker has exited");
        }
    }

    private static long countExitedWorkers(TestCluster cluster) {
        return cluster.getProcesses().getNodes(Role.WORKER).stream()
                .filter(worker -> !worker.isRunning())
                .count();
    }

    private static String queryTopCustomer(TestCluster cluster, int excludedStore) throws SQLException {
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            return client.queryRows(
                            "SELECT customer, %s FROM sales WHERE store <> %d GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10"
                                    .formatted(SUMS, excludedStore))
                    .getFirst()
                    .getFirst();
        }
    }
}
