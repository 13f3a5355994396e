package com.sonmar.tiering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.log.AppendRequest;
import com.sonmar.log.ReadRequest;
import com.sonmar.logoffload.OffloadStore;
import com.sonmar.logoffload.SegmentRange;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.TableEntry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupLogTest {
    private static final List<Column> COLUMNS = List.of(new Column(1, "id", DataType.BIGINT, false));

    /** A crash or a rehearsal may combine the earlier backup with the stored entries of the later one. */
    @Test
    void noBackupSeesAnEntryOfALaterCatalogVersion(@TempDir Path directory) {
        try (TieringFixture fixture = new TieringFixture(directory, Map.of("tiering.expiry-interval", "100ms"))) {
            TableDefinition source = fixture.createTable(COLUMNS, List.of(), null);
            TableDefinition copy = fixture.createTable(COLUMNS, List.of(), null);
            long earlierVersion = fixture.metadata
                    .getCatalogStore()
                    .setTieringPaused(copy.id(), true)
                    .getVersion();
            waitForBackup(fixture, earlierVersion);
            fixture.stopNode("tiering-1");
            long version =
                    fixture.metadata.getCatalogStore().dropTable(source.id()).getVersion();
            for (long entryVersion : List.of(earlierVersion, version, version + 1000, version)) {
                fixture.log
                        .append(AppendRequest.of(0, copy.id(), entryVersion, new byte[1], 1))
                        .join();
            }

            fixture.startTieringNode("tiering-2");
            waitForBackup(fixture, version);

            OffloadStore store = new OffloadStore(fixture.store, fixture.metadata.getClusterInfo());
            assertThat(store.forBackup(version + 999).listRanges(0)).containsExactly(new SegmentRange(0, 0, 2));
            assertThat(store.forBackup(earlierVersion).listRanges(0)).isEmpty();
            assertThat(store.listRanges(0)).isEmpty();
        }
    }

    @Test
    void copiesTheLogExactlyForChangesOfBackedUpRelations(@TempDir Path directory) {
        try (TieringFixture fixture = new TieringFixture(directory, Map.of())) {
            fixture.stopNode("tiering-1");
            TableDefinition table = fixture.createTable(COLUMNS, List.of(), null);
            TableEntry entry = fixture.readHead(table);
            long viewId = table.id() + 1;
            Predicate<CatalogEdit> copiesLog = edit -> {
                AtomicBoolean isCopied = new AtomicBoolean();
                Catalog catalog = fixture.metadata.getCatalogStore().editCatalog(_ -> List.of(edit));
                new BackupStore(fixture.store, () -> {}, _ -> isCopied.set(true))
                        .verifyBackup(fixture.metadata, catalog.getVersion());
                return isCopied.get();
            };
            TableDefinition truncated = table.withTruncateVersion(table.id());

            assertThat(copiesLog)
                    .rejects(CatalogEdit.forObject(new View(viewId, "v", "SELECT 1", COLUMNS, Map.of(), null)))
                    .accepts(CatalogEdit.forObject(new View(viewId, "v", "SELECT 2", COLUMNS, Map.of(), null)))
                    .rejects(CatalogEdit.forTable(entry.withTieringPaused(true)))
                    .accepts(CatalogEdit.forTable(entry.withDefinition(truncated)))
                    .rejects(CatalogEdit.NONE)
                    .accepts(CatalogEdit.forTable(entry.withDefinition(truncated.withIdentity(table.id(), "renamed"))))
                    .accepts(CatalogEdit.forRemoval(table.id()));
        }
    }

    @Test
    void backupProcedureReplacesACorruptBackupOfTheLatestVersion(@TempDir Path directory) {
        try (TieringFixture fixture = new TieringFixture(directory, Map.of())) {
            fixture.metadata.getCatalogStore().addContentVersion();
            fixture.maintenance.backUpCluster();
            BackupName name = BackupName.listNames(fixture.store, null).getFirst();
            fixture.store.write(name.getLocation(fixture.store), new byte[100]);

            fixture.maintenance.backUpCluster();

            assertThat(name.readBackup(fixture.store).getVersion()).isEqualTo(name.version());
        }
    }

    @Test
    void restoreContinuesWithTheBackupThatTheListedSegmentsNeed(@TempDir Path directory) {
        try (TieringFixture fixture = new TieringFixture(directory, Map.of())) {
            TableDefinition table = fixture.createTable(COLUMNS, List.of(), null);
            fixture.maintenance.backUpCluster();
            CatalogBackup selected = new BackupSelector(fixture.store, null).selectWithoutDisks();
            TableDefinition truncated = table.withTruncateVersion(selected.getVersion() + 1);
            CatalogEdit edit = CatalogEdit.forTable(fixture.readHead(table).withDefinition(truncated));
            long version = fixture.metadata
                    .getCatalogStore()
                    .editCatalog(_ -> List.of(edit))
                    .getVersion();
            fixture.log
                    .append(AppendRequest.of(0, table.id(), version, new byte[1], 1))
                    .join();
            fixture.maintenance.backUpCluster();

            BackupListing listing =
                    BackupListing.readListing(fixture.store, selected, _ -> new LogDisks(fixture.rpcClient, List.of()));

            CatalogBackup backup = listing.backup();
            assertThat(listing.segments().getFirst()).isNotEmpty();
            assertThat(backup.buildCatalog(backup.getVersion())
                            .getTable(table.id())
                            .definition())
                    .isEqualTo(truncated);
        }
    }

    @Test
    void backupProcedureDeletesACorruptIndexOfABackup(@TempDir Path directory) {
        try (TieringFixture fixture = new TieringFixture(directory, Map.of())) {
            TableDefinition table = fixture.createTable(COLUMNS, List.of(), null);
            fixture.log
                    .append(AppendRequest.of(0, table.id(), table.id(), new byte[1], 1))
                    .join();
            fixture.store.write(
                    fixture.store.toLocation(
                            fixture.metadata.getClusterInfo().getObjectPrefix() + "/log/0/index-1/0-1"),
                    new byte[100]);

            fixture.maintenance.backUpCluster();

            OffloadStore store =
                    new OffloadStore(fixture.store, fixture.metadata.getClusterInfo()).forBackup(table.id());
            assertThat(store.readEntries(new ReadRequest(0, 0, table.id(), 1000, Duration.ZERO))
                            .entries())
                    .hasSize(1);
        }
    }

    private static void waitForBackup(TieringFixture fixture, long minVersion) {
        await().atMost(Duration.ofMinutes(1))
                .until(() -> new BackupStore(fixture.store)
                        .listBackups(fixture.metadata.getClusterInfo()).stream()
                                .anyMatch(name -> name.version() >= minVersion));
    }
}
