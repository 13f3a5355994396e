package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.metadata.ArchivePointer;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.CommitOutcome;
import com.sonmar.metadata.Pin;
import com.sonmar.metadata.TaskLease;
import java.util.IntSummaryStatistics;
import java.util.Map;
import java.util.UUID;
import org.apache.zookeeper.ZKUtil;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;

/** A long history behind an old pin stays within ZooKeeper's limit of 1 MB for a node, a request and a reply. */
class CatalogGrowthTest extends SingleServerTest {
    private static final int COMMIT_COUNT = 10_000;

    private static final int MAX_ZNODE_BYTES = 4096;

    @Test
    void thousandsOfCommitsBehindAPinAreReadableAndThenRemoved() throws Exception {
        ZooKeeperMetadataClient client =
                ensemble.connect(TestEnsemble.createMember("tiering"), Map.of("cut.retention", "0"));
        CatalogStore store = client.getCatalogStore();
        TaskLease lease = client.getTaskLeases().tryAcquire("task").orElseThrow();
        long tableId = createTable(client, "events");
        Pin pin = client.getPinRegistry().acquire(tableId);
        ArchivePointer pointer = null;
        for (int snapshotId = 1; snapshotId <= COMMIT_COUNT; snapshotId++) {
            String location =
                    "s3://sonmar/%s/tables/1/%s/%s".formatted(UUID.randomUUID(), lease.getId(), UUID.randomUUID());
            ArchivePointer next =
                    new ArchivePointer(location + ".metadata.json", snapshotId, location + ".offsets.json");
            assertThat(store.commitArchive(tableId, 0, pointer, next, lease, false))
                    .isInstanceOf(CommitOutcome.Committed.class);
            pointer = next;
        }
        assertThat(client.getPinRegistry().advanceHorizon()).isEqualTo(tableId);

        ZooKeeper zooKeeper = client.getSession().getZooKeeper();
        IntSummaryStatistics znodeSizes = new IntSummaryStatistics();
        for (String path : ZKUtil.listSubTreeBFS(zooKeeper, Znodes.CATALOG)) {
            znodeSizes.accept(zooKeeper.exists(path, false).getDataLength());
        }
        assertThat(znodeSizes.getSum()).isGreaterThan(1 << 20);
        assertThat(znodeSizes.getMax()).isLessThan(MAX_ZNODE_BYTES);
        CatalogStore reader = ensemble.connect("reader").getCatalogStore();
        assertThat(reader.getVersion(tableId + 1).getTable(tableId).archive().snapshotId())
                .isEqualTo(1);
        assertThat(reader.readLatest().getTable(tableId).archive()).isEqualTo(pointer);

        pin.close();
        await().until(() -> client.getPinRegistry().advanceHorizon() == tableId + COMMIT_COUNT);
        store.readHistory().forEach(store::removeExpired);
        assertThat(zooKeeper.getChildren(Znodes.CATALOG, false)).hasSize(1);
        assertThat(reader.readLatest().getTable(tableId).archive()).isEqualTo(pointer);
    }
}
