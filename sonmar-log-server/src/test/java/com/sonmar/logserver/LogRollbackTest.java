package com.sonmar.logserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.log.client.RemoteLogClient;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.metadata.Role;
import com.sonmar.metadata.VersionedBytes;
import com.sonmar.node.Node;
import com.sonmar.node.NodeContext;
import com.sonmar.nodefixture.InProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After more damage than the log tolerates, a shard stays closed instead of reusing its positions. */
class LogRollbackTest {
    private static final List<String> NODE_NAMES = List.of("log-0", "log-1", "log-2");
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(8);

    @TempDir
    private Path directory;

    private InProcessCluster cluster;
    private NodeContext context;
    private RemoteLogClient client;

    @BeforeEach
    void startCluster() {
        cluster = InProcessCluster.start(directory, Map.of("log.shards", "1", "log.segment-size", "1MiB"));
        context = cluster.startClient("client");
        client = RemoteLogClient.start(context.rpcClient(), context.metadata(), context.settings());
        waitUntilReady(startNodes());
    }

    @AfterEach
    void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void shardDoesNotOpenBelowWhatTheArchiveCovers() throws IOException {
        NODE_NAMES.forEach(cluster::stopNode);
        for (String name : NODE_NAMES) {
            copyDirectory(directory.resolve(name), directory.resolve("old-" + name));
        }
        waitUntilReady(startNodes());
        Commits.commitPart(client, 0, 1, 1);
        context.metadata().raiseMinPositions(List.of(1L));
        NODE_NAMES.forEach(cluster::stopNode);
        for (String name : NODE_NAMES) {
            Files.move(directory.resolve(name), directory.resolve("current-" + name));
            Files.move(directory.resolve("old-" + name), directory.resolve(name));
        }

        assertNotReady(startNodes());

        NODE_NAMES.forEach(cluster::stopNode);
        for (String name : NODE_NAMES) {
            MoreFiles.deleteRecursively(directory.resolve(name), RecursiveDeleteOption.ALLOW_INSECURE);
            Files.move(directory.resolve("current-" + name), directory.resolve(name));
        }
        waitUntilReady(startNodes());
        assertThat(Futures.getResult(client.runCutRound()).positions()).containsExactly(1L);
    }

    @Test
    void nodesRefuseARecordThatIsOlderThanTheirDisks() {
        ShardRecord old = ShardRecord.decode(readRecord().data());
        NODE_NAMES.forEach(cluster::stopNode);
        waitUntilReady(startNodes());
        Commits.commitPart(client, 0, 1, 1);
        NODE_NAMES.forEach(cluster::stopNode);
        await().atMost(TIMEOUT).until(() -> {
            int version = readRecord().version();
            ShardRecord rolledBack =
                    new ShardRecord(0, version + 1, 0, old.sealedEpochs(), old.epoch(), null, List.of(), old.keys());
            return Futures.getResult(context.metadata().getEpochStore().compareAndSet(0, version, rolledBack.encode()));
        });

        assertNotReady(startNodes());
    }

    private List<Node> startNodes() {
        return NODE_NAMES.stream()
                .map(name -> cluster.startNode(name, Role.LOG, LogNode::start))
                .toList();
    }

    private VersionedBytes readRecord() {
        return Futures.getResult(context.metadata().getEpochStore().read(0));
    }

    private static void waitUntilReady(List<Node> nodes) {
        await().atMost(TIMEOUT).until(() -> nodes.stream().allMatch(Node::isReady));
    }

    private static void assertNotReady(List<Node> nodes) {
        Futures.sleep(OBSERVATION_TIME);
        assertThat(nodes).noneMatch(Node::isReady);
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
