package com.sonmar.tiering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import com.sonmar.archive.maintenance.MaintenanceClient;
import com.sonmar.archive.maintenance.TaskNames;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.log.InMemoryLogClient;
import com.sonmar.log.LogClient;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.MetadataSessionException;
import com.sonmar.metadata.Role;
import com.sonmar.node.Node;
import com.sonmar.node.NodeContext;
import com.sonmar.nodefixture.InProcessCluster;
import com.sonmar.objectstore.ObjectStoreNode;
import com.sonmar.rpc.NettyTransport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The tiering role continues after a fault, without an operator. */
class TieringRecoveryTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    private final LogClient log = new InMemoryLogClient(1);
    private InProcessCluster cluster;
    private NodeContext client;
    private MaintenanceClient maintenance;
    private String endpoint;

    @BeforeEach
    void startCluster(@TempDir Path directory) {
        cluster = InProcessCluster.start(directory, Map.of("log.shards", "1", "tiering.interval", "1h"));
        Node store = cluster.startNode("store", Role.OBJECT_STORE, ObjectStoreNode::start);
        endpoint = "http://" + store.getContext().self().httpAddress();
        client = cluster.startClient("client");
        maintenance = new MaintenanceClient(client.rpcClient(), client.metadata());
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void nodesThatAcceptNoConnectionOrMissTheLogGiveUpTheirTables() {
        AtomicBoolean isLogCut = new AtomicBoolean();
        Node withoutInbound = startTieringNode("without-inbound", "sonmar", log);
        Node withoutLog = startTieringNode(
                "without-log",
                "sonmar",
                Reflection.newProxy(
                        LogClient.class,
                        (_, method, arguments) ->
                                isLogCut.get() && method.getName().equals("runCutRound")
                                        ? new CompletableFuture<>()
                                        : method.invoke(log, arguments)));
        long tableId = createTable();
        maintenance.expire(tableId);
        ((NettyTransport) withoutInbound.getContext().rpcServer()).stopListening();
        isLogCut.set(true);
        Node healthy = startTieringNode("healthy", "sonmar", log);

        await().atMost(TIMEOUT)
                .until(() -> !withoutInbound.isReady()
                        && !withoutLog.isReady()
                        && client.metadata()
                                .getTaskLeases()
                                .findHolder(TaskNames.getTieringTask(tableId))
                                .filter(healthy.getContext().self()::equals)
                                .isPresent());
        maintenance.expire(tableId);

        isLogCut.set(false);
        await().atMost(TIMEOUT).untilAsserted(() -> {
            assertThat(withoutLog.isReady()).isTrue();
            assertThat(client.metadata().getMembership().getMembers(Role.TIERING))
                    .map(Member::name)
                    .containsExactly("healthy", "without-log");
        });
    }

    @Test
    void bucketOfAnEmptyClusterCanBeCorrected() {
        startTieringNode("tiering", "sonmra", log);
        maintenance.backUpCluster();
        cluster.stopNode("tiering");

        Node node = startTieringNode("tiering", "sonmar", log);

        maintenance.backUpCluster();
        maintenance.expire(createTable());
        await().atMost(TIMEOUT).until(node::isReady);
    }

    @Test
    void nodeStartsOverIfItsMetadataIsReplacedDuringItsStart() {
        AtomicInteger attemptCount = new AtomicInteger();

        cluster.startNode("tiering", Role.TIERING, Map.of("object-store.endpoints", endpoint), node -> {
            if (attemptCount.incrementAndGet() == 1) {
                throw new MetadataSessionException("the metadata was replaced", null);
            }
            return TieringNode.startWithLog(node, log);
        });

        maintenance.expire(createTable());
        assertThat(attemptCount).hasValue(2);
    }

    @Test
    void periodicJobContinuesAfterAnError() {
        AtomicInteger runCount = new AtomicInteger();
        Thread thread = Thread.startVirtualThread(new PeriodicJob("Test", Duration.ZERO, () -> {
            runCount.incrementAndGet();
            throw new InternalError("a fault occurred in an unsafe memory access");
        }));
        try {
            await().dontCatchUncaughtExceptions().atMost(TIMEOUT).until(() -> runCount.get() > 1 || !thread.isAlive());
            assertThat(runCount).hasValueGreaterThan(1);
        } finally {
            thread.interrupt();
        }
    }

    private Node startTieringNode(String name, String bucket, LogClient nodeLog) {
        return cluster.startNode(
                name,
                Role.TIERING,
                Map.of("object-store.endpoints", endpoint, "object-store.bucket", bucket),
                node -> TieringNode.startWithLog(node, nodeLog));
    }

    private long createTable() {
        TableDefinition table = new TableDefinition(
                0, "events", List.of(new Column(1, "id", DataType.BIGINT, true)), List.of(), 4, List.of(0), null);
        return client.metadata()
                .getCatalogStore()
                .createTable(table, List.of(0L))
                .getTable("events")
                .definition()
                .id();
    }
}
