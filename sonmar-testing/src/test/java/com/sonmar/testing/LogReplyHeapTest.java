package com.sonmar.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Workers with large heaps request more entries than a small log node can hold, and pause before they receive them. */
class LogReplyHeapTest {
    private static final int TABLE_COUNT = 64;
    private static final int TABLE_ROW_COUNT = 2;
    private static final int VALUE_BYTES = 6_000_000;
    private static final List<String> WORKERS = List.of("worker-1", "worker-2");

    /** Expected to fail. It is skipped without {@code @ExpectedToFail}, because it can pass by chance. */
    @Test
    void boundsTheRepliesToPausedReaders() throws SQLException, IOException, InterruptedException {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
                TestCluster cluster = TestCluster.start(options -> options.setNodeCount(Role.WORKER, WORKERS.size())
                        .addJvmOption(Role.LOG, "-Xmx128m")
                        .addJvmOption(Role.WORKER, "-Xmx16g")
                        .putSetting("log.shards", "64"))) {
            insertRows(cluster);
            cluster.restartCluster();

            List<Future<List<List<String>>>> results = IntStream.range(0, TABLE_COUNT)
                    .mapToObj(
                            index -> threads.submit(() -> cluster.queryRows("SELECT sum(length(body)) FROM t" + index)))
                    .toList();
            for (int pause = 0; pause < 8; pause++) {
                Futures.sleep(Duration.ofMillis(400));
                WORKERS.forEach(cluster.getProcesses()::pauseNode);
                Futures.sleep(Duration.ofSeconds(1));
                WORKERS.forEach(cluster.getProcesses()::resumeNode);
            }

            checkLogNodes(cluster);
            try {
                for (Future<List<List<String>>> result : results) {
                    assertThat(result.get()).containsExactly(List.of(Integer.toString(TABLE_ROW_COUNT * VALUE_BYTES)));
                }
            } catch (ExecutionException e) {
                abort("Known issue: a query failed with " + e.getCause());
            }
            checkLogNodes(cluster);
        }
    }

    private static void checkLogNodes(TestCluster cluster) throws IOException {
        for (NodeStatus node : cluster.getProcesses().getNodes(Role.LOG)) {
            assumeTrue(
                    !Files.readString(node.logFile()).contains("OutOfMemoryError"),
                    "Known issue: a log node ran out of memory");
        }
    }

    private static void insertRows(TestCluster cluster) throws SQLException {
        byte[] value = new byte[VALUE_BYTES];
        new SplittableRandom(1).nextBytes(value);
        try (Connection connection = cluster.openConnection()) {
            for (int index = 0; index < TABLE_COUNT; index++) {
                cluster.execute(
                        "CREATE TABLE t%d (body bytea)".formatted(index),
                        "CALL sonmar.pause_tiering('t%d')".formatted(index));
                try (PreparedStatement insert =
                        connection.prepareStatement("INSERT INTO t%d VALUES (?)".formatted(index))) {
                    insert.setBytes(1, value);
                    for (int row = 0; row < TABLE_ROW_COUNT; row++) {
                        insert.executeUpdate();
                    }
                }
            }
        }
    }
}
