package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.Privilege;
import com.sonmar.common.type.DataType;
import com.sonmar.metadata.ArchivePointer;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.CommitOutcome;
import com.sonmar.metadata.Pin;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TaskLease;
import java.util.ArrayList;
import java.util.Base64;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZKUtil;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;

/** A long history behind an old pin stays within ZooKeeper's size limits for a node, a request and a reply. */
class CatalogGrowthTest extends SingleServerTest {
    private static final int COMMIT_COUNT = 10_000;

    private static final long HEAP_BYTES = 16 << 20;

    private static final int MAX_ZNODE_BYTES = 4096;
    /** All but the last version of a batch share one transaction, since each transaction waits for two fsyncs. */
    private static final int BATCH_SIZE = 100;

    @Test
    void thousandsOfCommitsBehindAPinAreReadableAndThenRemoved() throws Exception {
        ZooKeeperMetadataClient client =
                ensemble.connect(TestEnsemble.createMember("tiering"), Map.of("cut.retention", "0"));
        CatalogStore store = client.getCatalogStore();
        TaskLease lease = client.getTaskLeases().tryAcquire("task").orElseThrow();
        long tableId = createTable(client, "events");
        Pin pin = client.getPinRegistry().acquire(tableId);
        ArchivePointer pointer = null;
        for (int snapshotId = BATCH_SIZE; snapshotId <= COMMIT_COUNT; snapshotId += BATCH_SIZE) {
            List<ArchivePointer> batch = IntStream.range(snapshotId - BATCH_SIZE + 1, snapshotId)
                    .mapToObj(id -> createLongPointer(lease, id))
                    .toList();
            store.editCatalog(catalog -> batch.stream()
                    .map(next -> CatalogEdit.forTable(catalog.getTable(tableId).withArchive(next)))
                    .toList());
            pointer = createLongPointer(lease, snapshotId);
            assertThat(store.commitArchive(tableId, _ -> true, batch.getLast(), pointer, lease, false))
                    .isInstanceOf(CommitOutcome.Committed.class);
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

    @Test
    void archiveCommitsDoNotCopyAWideDefinition() throws Exception {
        ZooKeeperMetadataClient client = ensemble.connect("tiering");
        CatalogStore store = client.getCatalogStore();
        TaskLease lease = client.getTaskLeases().tryAcquire("task").orElseThrow();
        List<Column> columns = createWideColumns();
        long tableId = store.createTable(
                        new TableDefinition(0, "wide", columns, List.of(), 4, List.of(), null), POSITIONS)
                .getVersion();

        store.commitArchive(tableId, _ -> true, null, createPointer(1), lease, false);

        assertThat(getStoredBytes(tableId + 1))
                .isLessThan(Znodes.encode(store.readLatest().getTable(tableId)).length / 8);
        CatalogStore reader = ensemble.connect("reader").getCatalogStore();
        TableEntry committed = reader.readLatest().getTable(tableId);
        assertThat(committed.archive()).isEqualTo(createPointer(1));
        assertThat(committed.definition().columns()).isEqualTo(columns);
        assertThat(committed.definition())
                .isSameAs(reader.getVersion(tableId).getTable(tableId).definition());
    }

    @Test
    void truncateCompressesAndSharesWideColumns() throws Exception {
        long tableId = createAndTruncateWideTable();

        CatalogStore reader = ensemble.connect("reader").getCatalogStore();
        TableDefinition created = reader.getVersion(tableId).getTable(tableId).definition();
        TableDefinition truncated = reader.readLatest().getTable(tableId).definition();
        assertThat(getStoredBytes(tableId + 1)).isLessThan(Znodes.encode(created).length / 8);
        assertThat(truncated).isEqualTo(created.withTruncateVersion(tableId + 1));
        assertThat(truncated.columns().getLast()).isSameAs(created.columns().getLast());
    }

    @Test
    void refusesLargeChangesBeforeSmallOnesAndTiering() {
        ZooKeeperMetadataClient client =
                ensemble.connect(TestEnsemble.createMember("tiering"), Map.of("cut.retention", "0"));
        CatalogStore store = new ZooKeeperCatalogStore(client.getSession(), () -> HEAP_BYTES);
        TaskLease lease = client.getTaskLeases().tryAcquire("task").orElseThrow();
        long droppedId = createTable(client, "dropped");
        long tableId = store.createTable(
                        new TableDefinition(0, "wide", createWideColumns(), List.of(), 4, List.of(), null), POSITIONS)
                .getVersion();
        Runnable largeChange = () -> store.editCatalog(_ -> List.of(createComment(tableId, 400_000)));
        Runnable smallChange = () -> store.editCatalog(_ -> List.of(createComment(tableId, 30_000)));
        Runnable tiering = () -> {
            TableEntry table = store.readLatest().getTable(tableId);
            assertThat(store.commitArchive(
                            tableId,
                            _ -> true,
                            table.archive(),
                            createPointer(table.getSnapshotId() + 1),
                            lease,
                            false))
                    .isInstanceOf(CommitOutcome.Committed.class);
        };

        assertThat(repeatUntilRefused(store, largeChange)).isBetween(15, 21);
        assertThat(repeatUntilRefused(store, smallChange)).isGreaterThan(50);
        assertThat(repeatUntilRefused(store, tiering)).isGreaterThan(30);
        store.dropTable(droppedId);

        CatalogStore expiry = client.getCatalogStore();
        client.getPinRegistry().advanceHorizon();
        store.readLatest();
        expiry.readHistory().forEach(expiry::removeExpired);
        largeChange.run();
        tiering.run();
    }

    @Test
    void admitsBarriersAndDropsAboveEveryLimit() {
        ZooKeeperMetadataClient client = ensemble.connect("gateway");
        CatalogStore unbounded = client.getCatalogStore();
        long tableId = createTable(client, "events");
        Account reader = new Account(tableId + 1, "reader", "old", false, Map.of(tableId, Set.of(Privilege.READ)));
        storeObject(unbounded, reader);
        for (int index = 0; index < 45; index++) {
            unbounded.editCatalog(_ -> List.of(createComment(tableId, 400_000)));
        }
        CatalogStore store = new ZooKeeperCatalogStore(client.getSession(), () -> HEAP_BYTES);
        long version = store.readLatest().getVersion();

        store.addContentVersion();
        store.checkRoomForDdl(List.of(CatalogEdit.forRemoval(tableId)));
        store.dropTable(tableId);
        store.editCatalog(_ -> List.of(CatalogEdit.forRemoval(reader.id())));

        assertThat(store.readLatest().getVersion()).isEqualTo(version + 3);
        assertThat(repeatUntilRefused(store, () -> storeObject(store, reader))).isZero();
        assertThat(repeatUntilRefused(store, store::reserveTableId)).isZero();
    }

    @Test
    void keepsBoundedRoomForWithdrawalsAboveTheLimitOfDdl() {
        ZooKeeperMetadataClient client = ensemble.connect("gateway");
        CatalogStore store = new ZooKeeperCatalogStore(client.getSession(), () -> HEAP_BYTES);
        long tableId = createTable(client, "events");
        Account reader = new Account(tableId + 1, "reader", "old", false, Map.of(tableId, Set.of(Privilege.READ)));
        storeObject(store, reader);
        for (int length : List.of(400_000, 30_000, 1000)) {
            repeatUntilRefused(store, () -> store.editCatalog(_ -> List.of(createComment(tableId, length))));
        }
        long version = store.readLatest().getVersion();
        Account revoked = new Account(reader.id(), "reader", "x".repeat(100_000), false, Map.of());

        storeObject(store, new Account(reader.id(), "reader", "new", false, reader.grants()));
        storeObject(store, new Account(version + 2, Account.PUBLIC_NAME, null, false, Map.of()));
        assertThat(repeatUntilRefused(store, () -> store.checkRoomForDdl(List.of(CatalogEdit.forObject(revoked)))))
                .isZero();
        assertThat(repeatUntilRefused(store, () -> storeObject(store, revoked))).isBetween(10, 30);
        assertThat(repeatUntilRefused(store, () -> storeObject(store, reader))).isZero();
    }

    /** The versions of many tiering tables take 7/16 of the heap, which is above the limit of definitions. */
    @Test
    void tieringAndDdlContinueBesideManyTableVersions() {
        ZooKeeperMetadataClient client = ensemble.connect("tiering");
        CatalogStore store = new ZooKeeperCatalogStore(client.getSession(), () -> 160L << 20);
        TaskLease lease = client.getTaskLeases().tryAcquire("task").orElseThrow();
        long tableId = createTable(client, "events");
        // Base64 of random bytes is stored in at least as many bytes, so that few versions suffice.
        byte[] bytes = new byte[320 << 10];
        new Random(1).nextBytes(bytes);
        ArchivePointer pointer = new ArchivePointer(Base64.getEncoder().encodeToString(bytes), 1, "offsets");

        for (int index = 0; index < 220; index++) {
            assertThat(store.commitArchive(tableId, _ -> true, index == 0 ? null : pointer, pointer, lease, false))
                    .isInstanceOf(CommitOutcome.Committed.class);
        }

        assertThat(store.editCatalog(_ -> List.of(createComment(tableId, 100))).getComments(tableId))
                .hasSize(1);
    }

    private static void storeObject(CatalogStore store, CatalogObject object) {
        store.editCatalog(_ -> List.of(CatalogEdit.forObject(object)));
    }

    /** These tables take little room in ZooKeeper, and far more in each reader. */
    @Test
    void countsDecodedColumns() {
        CatalogStore store =
                new ZooKeeperCatalogStore(ensemble.connect("gateway").getSession(), () -> HEAP_BYTES);

        int tableCount = repeatUntilRefused(store, () -> {
            String name = "wide_" + store.readLatest().getVersion();
            List<Column> columns = IntStream.rangeClosed(1, 1600)
                    .mapToObj(id -> new Column(id, name + "_" + id, DataType.BIGINT, true))
                    .toList();
            store.createTable(new TableDefinition(0, name, columns, List.of(), 4, List.of(), null), POSITIONS);
        });

        assertThat(tableCount).isBetween(40, 60);
    }

    /** Returns how often {@code change} succeeded. */
    private static int repeatUntilRefused(CatalogStore store, Runnable change) {
        for (int changeCount = 0; changeCount < 500; changeCount++) {
            long version = store.readLatest().getVersion();
            try {
                change.run();
            } catch (SonmarException e) {
                assertThat(e.getState()).isEqualTo(SqlState.OUT_OF_MEMORY);
                assertThat(store.readLatest().getVersion()).isEqualTo(version);
                return changeCount;
            }
        }
        throw new AssertionError("no change was refused");
    }

    private static CatalogEdit createComment(long tableId, int length) {
        return CatalogEdit.forObject(new CatalogObject.Comments(tableId, Map.of(0, "x".repeat(length))));
    }

    private long createAndTruncateWideTable() throws Exception {
        CatalogStore store = ensemble.connect("gateway").getCatalogStore();
        long tableId = store.createTable(
                        new TableDefinition(0, "wide", createWideColumns(), List.of(), 4, List.of(), null), POSITIONS)
                .getVersion();
        store.editCatalog(catalog -> {
            TableEntry table = catalog.getTable(tableId);
            return List.of(
                    CatalogEdit.forTable(table.withDefinition(table.definition().withTruncateVersion(tableId + 1))));
        });
        return tableId;
    }

    private int getStoredBytes(long version) throws Exception {
        return ensemble.connect("inspector")
                .getSession()
                .getZooKeeper()
                .exists(Znodes.getPath(Znodes.CATALOG, version), false)
                .getDataLength();
    }

    private static List<Column> createWideColumns() {
        return IntStream.rangeClosed(1, 1600)
                .mapToObj(id -> new Column(id, "measurement_" + id, DataType.BIGINT, true))
                .toList();
    }

    @Test
    void readsMoreVersionsThanFitOneMegabyteOfNames() throws Exception {
        int versionCount = 120_000;
        ZooKeeper zooKeeper = ensemble.connect("writer").getSession().getZooKeeper();
        byte[] change = Znodes.encode(new CatalogChange(0, 0, CatalogEdit.NONE));
        List<Op> operations = new ArrayList<>();
        for (int version = 1; version <= versionCount; version++) {
            operations.add(Op.setData(Znodes.CATALOG, Znodes.NO_DATA, version - 1));
            operations.add(Znodes.createPersistent(Znodes.getPath(Znodes.CATALOG, version), change));
            if (version % 2000 == 0) {
                zooKeeper.multi(operations);
                operations.clear();
            }
        }

        assertThat(ensemble.connect("reader").getCatalogStore().readLatest().getVersion())
                .isEqualTo(versionCount);
    }

    private static ArchivePointer createLongPointer(TaskLease lease, long snapshotId) {
        String location =
                "s3://sonmar/%s/tables/1/%s/%s".formatted(UUID.randomUUID(), lease.getId(), UUID.randomUUID());
        return new ArchivePointer(location + ".metadata.json", snapshotId, location + ".offsets.json");
    }
}
