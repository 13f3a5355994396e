package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import com.sonmar.testing.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many large entries, which together exceed a log node's heap, are read from its disk at once. */
class LogHeapTest {
    private static final int TABLE_COUNT = 16;
    private static final int TABLE_ROW_COUNT = 4;
    private static final int VALUE_BYTES = 6_000_000;

    private final TestCluster cluster = TestCluster.start(
            options -> options.addJvmOption(Role.LOG, "-Xmx192m").putSetting("log.shards", "64"));

    /** Each row is an entry in a random shard. */
    @BeforeEach
    void insertRows() throws SQLException {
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

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void servesAllTailsAfterARestart() {
        cluster.restartCluster();

        checkTables();
    }

    @Test
    void refillsAnEmptyDisk() {
        cluster.getProcesses().killNode("log-3");
        cluster.wipeNode("log-3");

        cluster.getProcesses().startNode("log-3");
        cluster.getProcesses().waitUntilReady();

        checkTables();
    }

    /** The sources hold the replies that a paused node does not read. */
    @Test
    void refillsANodeThatPauses() {
        cluster.getProcesses().killNode("log-3");
        cluster.wipeNode("log-3");

        cluster.getProcesses().startNode("log-3");
        await().atMost(Duration.ofMinutes(5))
                .pollInterval(Duration.ofMillis(10))
                .ignoreExceptions()
                .until(() -> cluster.sendGet("log-3", "/metrics").body().contains("sonmar_log_copied_entries"));
        cluster.getProcesses().pauseNode("log-3");
        Futures.sleep(Duration.ofSeconds(3));
        cluster.getProcesses().resumeNode("log-3");

        assertThat(cluster.getProcesses().getNodes(Role.LOG))
                .allSatisfy(node -> assertThat(node.logFile()).content().doesNotContain("OutOfMemoryError"));
        cluster.getProcesses().waitUntilReady();
        checkTables();
    }

    private void checkTables() {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            assertThat(IntStream.range(0, TABLE_COUNT)
                            .mapToObj(index ->
                                    executor.submit(() -> cluster.queryRows("SELECT sum(length(body)) FROM t" + index)))
                            .toList())
                    .map(Futures::getResult)
                    .containsOnly(List.of(List.of(Integer.toString(TABLE_ROW_COUNT * VALUE_BYTES))));
        }
        assertThat(cluster.getProcesses().getNodes()).allMatch(NodeStatus::isRunning);
    }
}
