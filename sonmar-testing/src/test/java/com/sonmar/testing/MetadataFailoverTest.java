package com.sonmar.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.common.type.DataType;
import com.sonmar.localcluster.ClusterOptions;
import com.sonmar.localcluster.LocalCluster;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.Role;
import com.sonmar.node.Node;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client creates tables while metadata processes fail. */
class MetadataFailoverTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final Set<String> acknowledged = ConcurrentHashMap.newKeySet();
    private final Set<String> unknown = ConcurrentHashMap.newKeySet();
    private final AtomicInteger refusedCount = new AtomicInteger();
    private volatile boolean writing = true;

    @Test
    void catalogHasExactlyTheAcknowledgedChanges(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(options -> Stream.of(Role.values())
                        .filter(role -> role != Role.METADATA)
                        .forEach(role -> options.setNodeCount(role, 0)));
                Node client = startClient(cluster, directory);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            MetadataClient metadata = client.getContext().metadata();
            Future<?> writer = executor.submit(() -> createTables(metadata.getCatalogStore()));
            try {
                injectFaults(cluster);
            } finally {
                writing = false;
            }
            writer.get();

            Set<String> stored = metadata.getCatalogStore().readLatest().getTables().stream()
                    .map(table -> table.definition().name())
                    .filter(name -> !unknown.contains(name))
                    .collect(Collectors.toSet());
            assertThat(stored).isEqualTo(acknowledged);
            await().atMost(TIMEOUT)
                    .until(() -> metadata.getMembership()
                                            .getMembers(Role.METADATA)
                                            .size()
                                    == 3
                            && metadata.getMembership().getMembers(Role.WORKER).size() == 1);
        }
    }

    private void injectFaults(TestCluster cluster) {
        LocalCluster processes = cluster.getProcesses();
        for (NodeStatus node : processes.getNodes()) {
            processes.pauseNode(node.name());
            waitForProgress();
            processes.resumeNode(node.name());
            processes.waitUntilReady();
        }

        processes.killNode("metadata-1");
        processes.killNode("metadata-2");
        cluster.wipeNode("metadata-2");
        int earlierRefusals = refusedCount.get();
        // Two request timeouts outlast the session.
        await().atMost(TIMEOUT).until(() -> refusedCount.get() >= earlierRefusals + 2);
        LocalCluster.startOwned(cluster.getDirectory(), new ClusterOptions());
        waitForProgress();

        cluster.restartCluster();
        waitForProgress();
    }

    private void waitForProgress() {
        int expectedCount = acknowledged.size() + 5;
        await().atMost(TIMEOUT).until(() -> acknowledged.size() >= expectedCount);
    }

    private void createTables(CatalogStore store) {
        List<Column> columns = List.of(new Column(1, "id", DataType.BIGINT, false));
        for (int index = 0; writing; index++) {
            String name = "table_" + index;
            try {
                store.createTable(new TableDefinition(0, name, columns, List.of(), 1, List.of(), null), List.of());
                acknowledged.add(name);
            } catch (SonmarException e) {
                switch (e.getState()) {
                    case STATEMENT_COMPLETION_UNKNOWN -> unknown.add(name);
                    case SYSTEM_ERROR -> refusedCount.incrementAndGet();
                    default -> throw e;
                }
            }
            Futures.sleep(Duration.ofMillis(10));
        }
    }

    private static Node startClient(TestCluster cluster, Path directory) throws IOException {
        Properties configuration = new Properties();
        try (Reader reader = Files.newBufferedReader(cluster.getDirectory().resolve("config/metadata-1.properties"))) {
            configuration.load(reader);
        }
        Settings settings = new Settings(Map.of(
                "metadata.servers", configuration.getProperty("metadata.servers"),
                "metadata.request-timeout", "5s",
                "node.data-directory", directory.toString()));
        return Node.start(settings, _ -> Node.NO_SERVICE);
    }
}
