package com.sonmar.testing.refresh;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.metadata.Role;
import com.sonmar.testing.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** No call to a worker times out here, so only a hedge can answer a query that was sent to a paused one. */
class HedgedQueryTest {
    private static final int QUERY_COUNT = 12;
    private static final int ROW_COUNT = 30_000;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws SQLException {
        cluster = TestCluster.start(options -> options.setNodeCount(Role.WORKER, 2)
                .putSetting("query.worker-timeout", "10m")
                .putSetting("metadata.session-timeout", "30s"));
        cluster.execute(
                "CREATE TABLE orders (id bigint PRIMARY KEY, store bigint)",
                "INSERT INTO orders SELECT i, i % " + QUERY_COUNT + " FROM generate_series(1, " + ROW_COUNT + ") i",
                "CALL sonmar.tier('orders')");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void lookupsAreAnsweredWhileAWorkerIsPaused() throws SQLException {
        checkQueries("SELECT store FROM orders WHERE id = 120 + %d", index -> index);
    }

    @Test
    void firstExecutionsAreAnsweredWhileAWorkerIsPaused() throws SQLException {
        checkQueries("SELECT count(*) FROM orders WHERE store = %d", _ -> ROW_COUNT / QUERY_COUNT);
    }

    private static void checkQueries(String sql, IntUnaryOperator expected) throws SQLException {
        List<Connection> connections = new ArrayList<>();
        for (int index = 0; index < QUERY_COUNT; index++) {
            connections.add(cluster.openConnection());
            TestCluster.queryRows(connections.getLast(), "SELECT set_config('statement_timeout', '25s', false)");
            TestCluster.queryRows(connections.getLast(), sql.formatted(QUERY_COUNT + index));
        }
        cluster.getProcesses().pauseNode("worker-1");
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<List<List<String>>>> results = IntStream.range(0, QUERY_COUNT)
                    .mapToObj(index -> threads.submit(() -> {
                        try (Connection connection = connections.get(index)) {
                            return TestCluster.queryRows(connection, sql.formatted(index));
                        }
                    }))
                    .toList();
            for (int index = 0; index < QUERY_COUNT; index++) {
                assertThat(Futures.getResult(results.get(index)))
                        .containsExactly(List.of(String.valueOf(expected.applyAsInt(index))));
            }
        } finally {
            cluster.getProcesses().resumeNode("worker-1");
        }
    }
}
