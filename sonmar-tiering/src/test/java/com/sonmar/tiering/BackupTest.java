package com.sonmar.tiering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.DataEntry;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.LogRegister;
import com.sonmar.log.LogSpace;
import com.sonmar.log.ReadRequest;
import com.sonmar.logoffload.OffloadStore;
import com.sonmar.logoffload.SegmentRange;
import com.sonmar.logoffload.SegmentRetention;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.RegisterCopy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup is one cut: its catalog, its registers and its log belong to the same commit record. */
class BackupTest {
    private static final List<Column> COLUMNS = List.of(new Column(1, "id", DataType.BIGINT, false));

    private TieringFixture fixture;
    private TableDefinition table;

    @BeforeEach
    void startCluster(@TempDir Path directory) {
        fixture = new TieringFixture(directory, Map.of("tiering.expiry-interval", "1h"));
        table = fixture.createTable(COLUMNS, List.of(), null);
    }

    @AfterEach
    void stopCluster() {
        fixture.close();
    }

    @Test
    void includesTheSchemaChangeThatPrecedesItsCut() {
        restartNode(fixture.interceptCalls("readState", _ -> {
            long version =
                    fixture.metadata.getCatalogStore().dropTable(table.id()).getVersion();
            fixture.log.writeBarrier(version).join();
        }));

        fixture.maintenance.backUpCluster();

        CatalogBackup backup = readBackup();
        assertThat(backup.buildCatalog(backup.getVersion()).getTables()).isEmpty();
    }

    @Test
    void omitsTheSnapshotsRegistersAndRowsThatFollowItsCut() {
        List<Long> cut = commitPart(1);
        AtomicBoolean isFirstCall = new AtomicBoolean(true);
        restartNode(Reflection.newProxy(LogClient.class, (_, method, arguments) -> {
            Object result = method.invoke(fixture.log, arguments);
            if (method.getName().equals("readState") && isFirstCall.getAndSet(false)) {
                commitPart(2);
                fixture.tierTable(table);
            }
            return result;
        }));

        fixture.maintenance.backUpCluster();

        CatalogBackup backup = readBackup();
        assertThat(backup.cut().positions()).isEqualTo(cut);
        assertThat(backup.buildCatalog(backup.getVersion()).getTable(table.id()).archive())
                .isNull();
        assertThat(backup.cut().registers())
                .filteredOn(register -> register.name().equals("progress"))
                .map(RegisterCopy::value)
                .containsExactly(new byte[] {1});
    }

    /** A later backup has copied its log, and has failed before it was published. */
    @Test
    void restoreEndsAtTheCutAlthoughASegmentContinuesIt() {
        List<Long> cut = commitPart(1);
        fixture.maintenance.backUpCluster();
        commitPart(2);
        new OffloadStore(fixture.store, fixture.metadata.getClusterInfo())
                .writeSegment(
                        new SegmentRange(0, 0, 2),
                        fixture.log.read(createRead()).join().entries(),
                        SegmentRetention.ALL);

        BackupListing listing =
                BackupListing.readListing(fixture.store, readBackup(), _ -> new LogDisks(fixture.rpcClient, List.of()));
        Catalog catalog = listing.stored().buildCatalog(listing.stored().getVersion());
        RestoredLog log = new RestoredLog(fixture.store, listing, catalog);
        log.requireEntries(catalog, log.getRecovered().endPositions());
        OffloadStore target = new OffloadStore(fixture.store, new ClusterInfo("target", TieringFixture.SHARD_COUNT));
        log.copySegments(target);

        assertThat(log.getRecovered().endPositions()).isEqualTo(cut);
        assertThat(target.readEntries(createRead())).satisfies(result -> {
            assertThat(result.entries()).hasSize(1);
            assertThat(result.nextPosition()).isEqualTo(1);
        });
    }

    @Test
    void ddlLeavesTheLogRoomForTheBarrierOfABackup() {
        fixture.log.setSpace(LogSpace.EXHAUSTED);
        CatalogStore catalog = fixture.metadata.getCatalogStore();

        assertThatThrownBy(() -> fixture.createTable(COLUMNS, List.of(), null))
                .hasFieldOrPropertyWithValue("state", SqlState.DISK_FULL);
        catalog.setTieringPaused(table.id(), false);
        assertThat(catalog.dropTable(table.id()).getTables()).isEmpty();
    }

    @Test
    void logIsTrimmedOnlyBelowThePublishedCut(@TempDir Path directory) {
        fixture.close();
        fixture = new TieringFixture(directory, Map.of("tiering.offload-interval", "50ms"));
        table = fixture.createTable(COLUMNS, List.of(), null);
        Queue<Long> unpublishedCounts = new ConcurrentLinkedQueue<>();
        restartNode(fixture.interceptCalls(
                "trim",
                arguments -> unpublishedCounts.add((Long) ((List<?>) arguments[0]).getFirst()
                        - readBackup().cut().positions().getFirst())));

        for (int version = 1; version <= 3; version++) {
            Long position = commitPart(version).getFirst();
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> fixture.log.readTrimPosition(0).join(), position::equals);
        }

        assertThat(unpublishedCounts).isNotEmpty().allMatch(count -> count <= 0);
    }

    /** The table's ID was reserved long ago, so it says nothing about when the table was created. */
    @Test
    void includesTheRowsOfATableThatItsRetentionDoesNotKnow() {
        long tableId = fixture.metadata.getCatalogStore().reserveTableId();
        restartNode(fixture.interceptCalls(
                "readState", _ -> fixture.log.commitParts(Long.MAX_VALUE, new LogPart(0, tableId, 1, new byte[1]))));

        fixture.maintenance.backUpCluster();

        assertThat(new OffloadStore(fixture.store, fixture.metadata.getClusterInfo())
                        .readEntries(createRead())
                        .entries())
                .map(DataEntry::tableId)
                .containsExactly(tableId);
    }

    @Test
    void procedureReplacesACorruptBackupAndACorruptIndex() {
        commitPart(1);
        fixture.maintenance.backUpCluster();
        BackupName name = BackupName.listNames(fixture.store, null).getFirst();
        fixture.store.write(name.getLocation(fixture.store), new byte[100]);
        fixture.store.write(fixture.store.toLocation(name.clusterId() + "/log/0/index/0-1"), new byte[100]);

        fixture.maintenance.backUpCluster();

        assertThat(name.readBackup(fixture.store).getVersion()).isEqualTo(name.version());
        assertThat(new OffloadStore(fixture.store, fixture.metadata.getClusterInfo())
                        .readEntries(createRead())
                        .entries())
                .hasSize(1);
    }

    @Test
    void restoreOfABackupWithoutACutContinuesWithTheBackupThatItsSegmentsNeed() {
        CatalogBackup selected =
                fixture.metadata.getCatalogStore().createBackup(fixture.metadata.getClusterInfo(), table.id());
        new BackupStore(fixture.store).writeBackup(selected);
        List<Long> cut = commitPart(1);
        fixture.maintenance.backUpCluster();

        BackupListing listing =
                BackupListing.readListing(fixture.store, selected, _ -> new LogDisks(fixture.rpcClient, List.of()));

        assertThat(listing.stored().cut().positions()).isEqualTo(cut);
        assertThat(BackupName.listNames(fixture.store, null)).containsExactly(BackupName.of(listing.stored()));
    }

    private void restartNode(LogClient log) {
        fixture.stopNode("tiering-1");
        fixture.startTieringNode("tiering-2", log);
    }

    /** Commits one part in shard 0, with a register whose value is its version. */
    private List<Long> commitPart(int registerVersion) {
        LogPart part = TieringFixture.encodeParts(
                        table, Batch.of(LongVector.of(LongStream.range(0, 100).toArray())), null)
                .getFirst();
        CommitResult result = fixture.log
                .commit(CommitRequest.createBuilder(Long.MAX_VALUE)
                        .addParts(List.of(fixture.log.stagePart(part).join()))
                        .addRegister(new LogRegister("progress", registerVersion, new byte[] {(byte) registerVersion}))
                        .buildRequest())
                .join();
        return ((CommitResult.Committed) result).positions();
    }

    private static ReadRequest createRead() {
        return new ReadRequest(0, 0, null, 1 << 20, Duration.ZERO);
    }

    private CatalogBackup readBackup() {
        return new BackupSelector(fixture.store, null).selectWithoutDisks();
    }
}
