package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.CommitOutcome;
import com.sonmar.metadata.CommitOutcome.Reason;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TableHistory;
import com.sonmar.metadata.TaskLease;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CatalogStoreTest extends SingleServerTest {
    @Test
    void definitionsOutlastTheirVersionUntilALaterContentVersionExpires() {
        ZooKeeperMetadataClient client = ensemble.connect("writer");
        CatalogStore store = client.getCatalogStore();
        long firstId = createTable(client, "events");
        long secondId = createTable(client, "orders");
        store.setTieringPaused(firstId, true);
        long pinnedVersion = store.readLatest().getVersion();
        client.getPinRegistry().acquire(pinnedVersion);
        store.dropTable(secondId);
        assertThat(client.getPinRegistry().advanceHorizon()).isEqualTo(pinnedVersion);

        CatalogStore reader = ensemble.connect("reader").getCatalogStore();
        reader.readHistory();
        assertFails(() -> reader.getVersion(secondId), SqlState.SNAPSHOT_TOO_OLD);
        assertThat(reader.getDefinitions(secondId).findTable("orders")).isPresent();
        assertFails(() -> reader.getDefinitions(firstId), SqlState.SNAPSHOT_TOO_OLD);
    }

    @Test
    void everyVersionIsReadableFromAnotherProcess() {
        ZooKeeperMetadataClient writer = ensemble.connect("writer");
        CatalogStore store = writer.getCatalogStore();
        CatalogStore reader = ensemble.connect("reader").getCatalogStore();
        AtomicLong notifiedVersion = new AtomicLong(-1);
        reader.addListener(catalog -> notifiedVersion.set(catalog.getVersion()));
        await().until(() -> notifiedVersion.get() == 0);

        long firstId = createTable(writer, "events");
        assertFails(() -> createTable(writer, "events"), SqlState.DUPLICATE_TABLE);
        store.setTieringPaused(firstId, true);
        store.dropTable(firstId);
        assertFails(() -> store.dropTable(firstId), SqlState.UNDEFINED_TABLE);
        long secondId = createTable(writer, "events");
        store.addContentVersion();

        assertThat(secondId).isNotEqualTo(firstId);
        assertThat(LongStream.rangeClosed(0, 5)
                        .map(version -> reader.getVersion(version).getContentVersion()))
                .containsExactly(0L, 1L, 1L, 3L, 4L, 5L);
        assertThat(reader.getVersion(1).getTables())
                .isEqualTo(store.getVersion(1).getTables());
        assertThat(reader.getVersion(1).getTable(firstId).startPositions()).isEqualTo(POSITIONS);
        assertThat(reader.getVersion(2).getTable("events").tieringPaused()).isTrue();
        assertThat(reader.getVersion(3).getTables()).isEmpty();
        assertFails(() -> reader.getVersion(6), SqlState.INVALID_PARAMETER_VALUE);
        await().until(() -> notifiedVersion.get() == 5);
    }

    @Test
    void concurrentReadersShareReadsAndSeeEarlierCommits() {
        ZooKeeperMetadataClient writer = ensemble.connect("writer");
        CatalogStore reader = ensemble.connect("reader").getCatalogStore();
        List<CompletableFuture<Long>> versionLags = new ArrayList<>();
        for (int commit = 1; commit <= 10; commit++) {
            writer.getCatalogStore().addContentVersion();
            long committedVersion = commit;
            for (int read = 0; read < 200; read++) {
                versionLags.add(CompletableFuture.supplyAsync(
                        () -> committedVersion - reader.readLatest().getVersion(), Thread::startVirtualThread));
            }
        }

        assertThat(versionLags).allMatch(lag -> lag.join() <= 0);
        int synchronizationCount = writer.getSession()
                .run("count", zooKeeper -> zooKeeper.exists(Znodes.SYNC, false).getVersion());
        assertThat(synchronizationCount).isLessThan(versionLags.size());
    }

    @Test
    void transactionOverThePacketLimitIsRefused() {
        CatalogStore store = ensemble.connect("writer").getCatalogStore();

        assertFails(
                () -> store.editCatalog(_ -> Collections.nCopies(8000, CatalogEdit.NONE)),
                SqlState.PROGRAM_LIMIT_EXCEEDED);

        assertThat(store.readLatest().getVersion()).isZero();
    }

    @Test
    void concurrentChangesAreAllKept() {
        List<MetadataClient> clients = List.of(ensemble.connect("first"), ensemble.connect("second"));
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, 20)
                    .forEach(index -> executor.execute(() -> createTable(clients.get(index % 2), "table_" + index)));
        }

        Catalog latest = clients.getFirst().getCatalogStore().readLatest();
        assertThat(latest.getVersion()).isEqualTo(20);
        assertThat(latest.getTables()).hasSize(20);
    }

    @Test
    void commitNeedsTheExpectedPointerTheTableAndTheLease() {
        ZooKeeperMetadataClient client = ensemble.connect("tiering");
        CatalogStore store = client.getCatalogStore();
        long tableId = createTable(client, "events");
        TaskLease lease = client.getTaskLeases().tryAcquire("task").orElseThrow();

        assertThat(store.commitArchive(tableId, _ -> true, null, createPointer(1), lease, false))
                .isInstanceOf(CommitOutcome.Committed.class);
        assertThat(store.commitArchive(tableId, _ -> true, null, createPointer(2), lease, false))
                .isEqualTo(new CommitOutcome.Refused(Reason.POINTER_CHANGED));
        assertThat(store.commitArchive(tableId + 1, _ -> true, null, createPointer(2), lease, false))
                .isEqualTo(new CommitOutcome.Refused(Reason.TABLE_DROPPED));

        // The node's next incarnation takes the task, and the first one cannot know.
        assertThat(ensemble.connect("tiering").getTaskLeases().tryAcquire("task"))
                .isPresent();
        assertThat(lease.isHeld()).isTrue();
        assertThat(store.commitArchive(tableId, _ -> true, createPointer(1), createPointer(2), lease, false))
                .isEqualTo(new CommitOutcome.Refused(Reason.LEASE_LOST));
        assertThat(store.readLatest().getTable(tableId).archive()).isEqualTo(createPointer(1));
        assertThat(store.readLatest().getContentVersion()).isEqualTo(1);
    }

    @Test
    void lostReplyIsResolvedByRereadingOrReportedAsUnknown() throws IOException {
        try (ReplyDroppingProxy proxy = new ReplyDroppingProxy(ensemble.getAddress(0))) {
            ZooKeeperMetadataClient client = ensemble.connect(
                    TestEnsemble.createMember("tiering"),
                    Map.of("metadata.servers", proxy.getServersText(), "metadata.request-timeout", "6s"));
            proxy.dropReplyTo("events");
            long tableId = createTable(client, "events");
            assertThat(proxy.getDroppedReplyCount()).isEqualTo(1);
            assertThat(client.getCatalogStore().readLatest().getVersion()).isEqualTo(1);

            TaskLease lease = client.getTaskLeases().tryAcquire("task").orElseThrow();
            proxy.dropReplyAndClose("metadata-1");
            assertThat(client.getCatalogStore().commitArchive(tableId, _ -> true, null, createPointer(1), lease, false))
                    .isInstanceOf(CommitOutcome.Unknown.class);
            assertThat(client.getCatalogStore().getCached().getTable(tableId).archive())
                    .isNull();
            assertThat(ensemble.connect("reader")
                            .getCatalogStore()
                            .readLatest()
                            .getTable(tableId)
                            .archive())
                    .isEqualTo(createPointer(1));
        }
    }

    @Test
    void historyListsExpiredEntriesUntilTheyAreRemoved() {
        ZooKeeperMetadataClient client = ensemble.connect("tiering");
        CatalogStore store = client.getCatalogStore();
        TaskLease lease = client.getTaskLeases().tryAcquire("task").orElseThrow();
        long keptId = createTable(client, "kept");
        long droppedId = createTable(client, "dropped");
        store.commitArchive(keptId, _ -> true, null, createPointer(1), lease, false);
        store.dropTable(droppedId);
        long pinnedVersion = store.addContentVersion().getVersion();
        store.commitArchive(keptId, _ -> true, createPointer(1), createPointer(2), lease, false);
        client.getPinRegistry().acquire(pinnedVersion);
        assertThat(client.getPinRegistry().advanceHorizon()).isEqualTo(pinnedVersion);

        List<TableHistory> histories = store.readHistory();
        assertThat(histories).extracting(TableHistory::tableId).containsExactly(keptId, droppedId);
        assertThat(histories.get(0).expired()).containsOnlyKeys(keptId);
        assertThat(histories.get(0).retained())
                .extracting(TableEntry::archive)
                .containsExactly(createPointer(1), createPointer(2));
        assertThat(histories.get(1).expired()).containsOnlyKeys(droppedId);
        assertThat(histories.get(1).retained()).isEmpty();
        assertThat(store.readHistory()).isEqualTo(histories);

        histories.forEach(store::removeExpired);
        histories.forEach(store::removeExpired);
        assertThat(store.readHistory())
                .containsExactly(new TableHistory(
                        keptId, new TreeMap<>(), histories.get(0).retained(), List.of(), false, true));
        CatalogStore reader = ensemble.connect("reader").getCatalogStore();
        assertThat(reader.getVersion(pinnedVersion).getTables())
                .containsExactly(histories.get(0).retained().getFirst());
        assertFails(() -> reader.getVersion(pinnedVersion - 1), SqlState.SNAPSHOT_TOO_OLD);
    }
}
