package com.sonmar.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.metadata.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Concurrent results that total four times a worker's heap. The cache first tries the small table, and a scan then reads it. */
class WideResultHeapTest {
    private static final String WORKER = "worker-1";
    private static final int QUERY_COUNT = 64;
    private static final int ROW_COUNT = 2000;
    private static final int MD5_LENGTH = 32;
    private static final int REPEAT_COUNT = 250;
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    @Test
    void survivesConcurrentWideResults() throws SQLException, IOException {
        // The cluster closes first, which ends the unfinished queries.
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
                TestCluster cluster = TestCluster.start(options -> options.setNodeCount(Role.WORKER, 1)
                        .addJvmOption(Role.WORKER, "-Xmx256m")
                        .addJvmOption(Role.GATEWAY, "-Xmx4g"))) {
            cluster.execute(
                    "CREATE TABLE t (id int, body text)",
                    "INSERT INTO t SELECT n, md5(n::text) FROM generate_series(1, %d) n".formatted(ROW_COUNT));

            List<Future<Long>> results = IntStream.range(0, QUERY_COUNT)
                    .mapToObj(index -> threads.submit(() -> countResultCharacters(cluster, index)))
                    .toList();
            waitForResultsOrWorkerExit(cluster, results);

            assertThat(Files.readString(cluster.getProcesses().getNode(WORKER).logFile()))
                    .doesNotContain("OutOfMemoryError");
            assertThat(results).allMatch(Future::isDone);
            assertThat(results).map(Futures::getResult).containsOnly((long) ROW_COUNT * MD5_LENGTH * REPEAT_COUNT);
        }
    }

    /** Returns after {@link #TIMEOUT} at the latest. */
    private static void waitForResultsOrWorkerExit(TestCluster cluster, List<Future<Long>> results) {
        long startNanos = System.nanoTime();
        while (!results.stream().allMatch(Future::isDone)
                && cluster.getProcesses().getNode(WORKER).isRunning()
                && System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
            Futures.sleep(Duration.ofMillis(100));
        }
    }

    /** {@code queryIndex} makes each query distinct, so that none shares another's result. */
    private static long countResultCharacters(TestCluster cluster, int queryIndex) throws SQLException {
        try (Connection connection = cluster.openConnection();
                Statement statement = connection.createStatement()) {
            // The driver otherwise holds the whole result.
            connection.setAutoCommit(false);
            statement.setFetchSize(100);
            long characterCount = 0;
            try (ResultSet rows = statement.executeQuery(
                    "SELECT id + %d, repeat(body, %d) FROM t".formatted(queryIndex, REPEAT_COUNT))) {
                while (rows.next()) {
                    characterCount += rows.getString(2).length();
                }
            }
            return characterCount;
        }
    }
}
