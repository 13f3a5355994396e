package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.rpc.NettyTransport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

/** No process acts on restored metadata with the constants from before the restore. */
class RestoreExclusionTest extends SingleServerTest {
    private static final String RESTORED_LOG_ID = "restored-log";
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @Test
    void nodeThatStartsDuringARestoreWaitsAndAdoptsItsConstants() {
        ZooKeeperMetadataClient restore = ensemble.connect("restore");
        restore.checkUnused();
        ZooKeeperMetadataClient node = ensemble.connect("node");

        CompletableFuture<Void> join = CompletableFuture.runAsync(node::joinCluster, Thread::startVirtualThread);
        assertThatThrownBy(() -> join.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        restoreCatalog(restore);

        assertThat(join).succeedsWithin(TIMEOUT);
        assertThat(node.getClusterInfo().logId()).isEqualTo(RESTORED_LOG_ID);
    }

    @Test
    void restoreIsRefusedWhileAnUnregisteredNodeHasJoined() throws Exception {
        ZooKeeperMetadataClient node = ensemble.connect("node");
        node.joinCluster();
        ZooKeeperMetadataClient restore = ensemble.connect("restore");
        assertThatThrownBy(() -> restoreCatalog(restore)).hasMessageContaining("while tiering node node is running");

        expireSession(node);
        node.getCatalogStore().readLatest();
        assertThatThrownBy(() -> restoreCatalog(restore)).hasMessageContaining("while tiering node node is running");

        node.close();
        restoreCatalog(restore);
    }

    @Test
    void restoreWaitsForTheSessionOfAKilledNode() {
        ZooKeeperMetadataClient node = ensemble.connect("node");
        node.joinCluster();
        ZooKeeperMetadataClient restore =
                ensemble.connect(TestEnsemble.createMember("restore"), Map.of("metadata.session-timeout", "100s"));

        CompletableFuture<Void> result =
                CompletableFuture.runAsync(() -> restoreCatalog(restore), Thread::startVirtualThread);
        assertThatThrownBy(() -> result.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        node.close();

        assertThat(result).succeedsWithin(TIMEOUT);
    }

    @Test
    void failedRestoreReleasesTheWaitingNodes() {
        ZooKeeperMetadataClient restore = ensemble.connect("restore");
        restore.checkUnused();
        CompletableFuture<Void> join =
                CompletableFuture.runAsync(ensemble.connect("node")::joinCluster, Thread::startVirtualThread);

        restore.close();

        assertThat(join).succeedsWithin(TIMEOUT);
    }

    @Test
    void epochsRefuseTheRequestsOfAnotherLog() {
        ZooKeeperMetadataClient stale = ensemble.connect("stale");
        String staleLogId = stale.getClusterInfo().logId();
        restoreCatalog(ensemble.connect("restore"));

        assertThatThrownBy(() -> stale.getEpochStore()
                        .compareAndSet(0, 0, new byte[] {1})
                        .join())
                .hasMessageContaining("belong to log " + RESTORED_LOG_ID);
        try (NettyTransport transport = new NettyTransport(Settings.DEFAULTS)) {
            var write = new EpochService.Write(staleLogId, 0, 0, new byte[] {1});
            assertThatThrownBy(() -> transport
                            .call(ensemble.getAddress(0), EpochService.WRITE, write, TIMEOUT)
                            .join())
                    .hasMessageContaining("belong to log " + RESTORED_LOG_ID);
            var read = new EpochService.Read(staleLogId, 0);
            assertThatThrownBy(() -> transport
                            .call(ensemble.getAddress(0), EpochService.READ, read, TIMEOUT)
                            .join())
                    .hasMessageContaining("belong to log " + RESTORED_LOG_ID);
        }
        assertThat(ensemble.connect("reader").getEpochStore().read(0).join().data())
                .isEmpty();
    }

    private static void restoreCatalog(ZooKeeperMetadataClient restore) {
        ClusterInfo old = restore.getClusterInfo();
        ClusterInfo restored = new ClusterInfo("cluster", old.shardCount(), RESTORED_LOG_ID, old.startPositions());
        restore.restoreCatalog(
                new CatalogBackup(restored, List.of()).withEdit(5, CatalogEdit.NONE), List.of(), List.of());
    }
}
