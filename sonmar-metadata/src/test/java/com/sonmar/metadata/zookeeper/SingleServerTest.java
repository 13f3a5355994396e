package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.ArchivePointer;
import com.sonmar.metadata.MetadataClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.apache.zookeeper.ZooKeeper;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a new metadata server. */
abstract class SingleServerTest {
    static final List<Long> POSITIONS = List.of(3L, 4L);

    TestEnsemble ensemble;

    @BeforeEach
    void startServer(@TempDir Path directory) throws Exception {
        Awaitility.setDefaultTimeout(Duration.ofSeconds(60));
        ensemble = new TestEnsemble(directory, 1);
        ensemble.startAllServers();
    }

    @AfterEach
    void stopServer() throws Exception {
        ensemble.close();
    }

    /** Ends a client's session on the server, as its timeout would. */
    void expireSession(ZooKeeperMetadataClient client) throws Exception {
        ZooKeeper original = client.getSession().getZooKeeper();
        long sessionId = original.getSessionId();
        CountDownLatch connected = new CountDownLatch(1);
        try (ZooKeeper _ = new ZooKeeper(
                new Ensemble(List.of(ensemble.getAddress(0))).getConnectString(),
                10_000,
                event -> {
                    if (event.getState() == KeeperState.SyncConnected) {
                        connected.countDown();
                    }
                },
                sessionId,
                original.getSessionPasswd())) {
            connected.await();
        }
        await().until(() -> !client.getSession().isCurrent(sessionId));
    }

    static long createTable(MetadataClient client, String name) {
        return client.getCatalogStore()
                .createTable(TestEnsemble.createDefinition(name), POSITIONS)
                .getTable(name)
                .definition()
                .id();
    }

    static ArchivePointer createPointer(long snapshotId) {
        return new ArchivePointer("metadata-" + snapshotId, snapshotId, "offsets-" + snapshotId);
    }

    static void assertFails(ThrowingCallable action, SqlState expected) {
        assertThatThrownBy(action)
                .isInstanceOfSatisfying(
                        SonmarException.class,
                        failure -> assertThat(failure.getState()).isEqualTo(expected));
    }
}
