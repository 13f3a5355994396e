package com.sonmar.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.settings.Settings;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.metadata.Role;
import com.sonmar.rpc.NettyTransport;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Readers with large heaps request more entries than a small log node can hold, and pause before they receive them. */
class LogReplyHeapTest {
    private static final int TABLE_COUNT = 64;
    private static final int TABLE_ROW_COUNT = 2;
    private static final int VALUE_BYTES = 6_000_000;
    private static final List<String> WORKERS = List.of("worker-1", "worker-2");
    private static final int PAUSED_READER_COUNT = 4;
    private static final int PAUSED_READ_COUNT = 32;
    private static final int MAX_FIRST_ROW_POSITION = 32;
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final Settings READER_SETTINGS = new Settings(Map.of("rpc.io-threads", "1"));
    private static final RpcMethod<Boolean, Boolean> PAUSE = new RpcMethod<>("pause", Boolean.class, Boolean.class);

    @Test
    void boundsTheRepliesToPausedReaders() throws SQLException, IOException {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
                TestCluster cluster = TestCluster.start(options -> options.setNodeCount(Role.WORKER, WORKERS.size())
                        .addJvmOption(Role.LOG, "-Xmx128m")
                        .addJvmOption(Role.WORKER, "-Xmx16g")
                        .putSetting("log.shards", "64")
                        // The queries transfer 768 MB, which takes longer than the default timeouts on a loaded
                        // machine.
                        .putSetting("log.request-timeout", "5m")
                        .putSetting("query.retry-timeout", "5m"))) {
            insertRows(cluster, TABLE_COUNT);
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
            assertThat(results)
                    .map(Futures::getResult)
                    .containsOnly(List.of(List.of(Integer.toString(TABLE_ROW_COUNT * VALUE_BYTES))));
            checkLogNodes(cluster);
        }
    }

    /** The paused readers request several times a log node's memory, and stay paused to the end. */
    @Test
    void servesOthersWhileReadersStayPaused() throws SQLException, IOException {
        List<NettyTransport> pausedReaders = new ArrayList<>();
        CompletableFuture<Boolean> resumption = new CompletableFuture<>();
        try (NettyTransport activeReader = new NettyTransport(READER_SETTINGS);
                TestCluster cluster = TestCluster.start(
                        options -> options.addJvmOption(Role.LOG, "-Xmx128m").putSetting("log.shards", "1"))) {
            insertRows(cluster, 1);
            for (int index = 0; index < PAUSED_READER_COUNT; index++) {
                NettyTransport reader = new NettyTransport(READER_SETTINGS);
                pausedReaders.add(reader);
                EntrySource source = waitForLargeEntry(cluster, reader);
                for (int readIndex = 0; readIndex < PAUSED_READ_COUNT; readIndex++) {
                    var _ = source.startRead(reader);
                }
                pauseReader(reader, resumption);
            }

            waitForLargeEntry(cluster, activeReader);
            cluster.execute("INSERT INTO t0 SELECT body FROM t0");

            assertThat(cluster.queryRows("SELECT sum(length(body)) FROM t0"))
                    .containsExactly(List.of(Integer.toString(2 * TABLE_ROW_COUNT * VALUE_BYTES)));
            checkLogNodes(cluster);
        } finally {
            resumption.complete(true);
            pausedReaders.forEach(NettyTransport::close);
        }
    }

    private record EntrySource(NodeAddress address, long position) {
        CompletableFuture<ClientProtocol.ReadReply> startRead(NettyTransport reader) {
            return reader.call(
                    address, ClientProtocol.READ, new ReadRequest(0, position, null, 1, Duration.ZERO), TIMEOUT);
        }
    }

    /** Returns once {@code reader} has received a row's entry from one of the log nodes. */
    private static EntrySource waitForLargeEntry(TestCluster cluster, NettyTransport reader) {
        List<EntrySource> sources = LongStream.range(0, MAX_FIRST_ROW_POSITION)
                .boxed()
                .flatMap(position -> cluster.getProcesses().getNodes(Role.LOG).stream()
                        .map(node -> new EntrySource(new NodeAddress("127.0.0.1", node.httpPort() + 1), position)))
                .toList();
        return await().atMost(TIMEOUT)
                .until(
                        () -> sources.stream()
                                .filter(source -> source.startRead(reader)
                                        .handle((reply, failure) -> failure == null
                                                && !reply.entries().isEmpty())
                                        .join())
                                .findFirst(),
                        Optional::isPresent)
                .orElseThrow();
    }

    /** Blocks the only I/O thread of {@code reader}, after it has sent its earlier requests. */
    private static void pauseReader(NettyTransport reader, CompletableFuture<Boolean> resumption) {
        CompletableFuture<Boolean> pause = new CompletableFuture<>();
        reader.register(PAUSE, _ -> {
            pause.complete(true);
            return CompletableFuture.completedFuture(resumption.join());
        });
        var _ = reader.call(reader.listen(new NodeAddress("127.0.0.1", 0)), PAUSE, true, TIMEOUT);
        assertThat(pause).succeedsWithin(TIMEOUT);
    }

    private static void checkLogNodes(TestCluster cluster) throws IOException {
        for (NodeStatus node : cluster.getProcesses().getNodes(Role.LOG)) {
            assertThat(Files.readAllLines(node.logFile()))
                    .filteredOn(line -> line.contains("OutOfMemoryError"))
                    .isEmpty();
            assertThat(node.isRunning()).as("%s is running", node.name()).isTrue();
        }
    }

    private static void insertRows(TestCluster cluster, int tableCount) throws SQLException {
        byte[] value = new byte[VALUE_BYTES];
        new SplittableRandom(1).nextBytes(value);
        try (Connection connection = cluster.openConnection()) {
            for (int index = 0; index < tableCount; index++) {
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
