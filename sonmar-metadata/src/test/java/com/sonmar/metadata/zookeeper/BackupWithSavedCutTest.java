package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.schema.CatalogObject.SavedCut;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.TableEntry;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After a backup, a table gets a snapshot, the idle tables advance, and a cut is saved. Only the cut's commit is in the log. */
class BackupWithSavedCutTest extends SingleServerTest {
    private static final List<Long> BACKUP_ENDS = List.of(10L, 11L);
    private static final List<Long> LATER_ENDS = List.of(20L, 21L);

    @Test
    void restoredTableKeepsTheIdlePositionsOfTheBackup() {
        MetadataClient client = ensemble.connect("tiering");
        CatalogStore store = client.getCatalogStore();
        long tableId = createTable(client, "events");
        store.advanceIdleTables(store.readLatest().getTables(), BACKUP_ENDS, Instant.EPOCH);
        CatalogBackup backup =
                store.createBackup(client.getClusterInfo(), store.readLatest().getVersion());
        store.editCatalog(catalog ->
                List.of(CatalogEdit.forTable(catalog.getTable(tableId).withArchive(createPointer(1)))));
        long cutVersion = store.advanceIdleTables(store.readLatest().getTables(), LATER_ENDS, Instant.EPOCH)
                .getVersion();
        store.editCatalog(
                _ -> List.of(CatalogEdit.forObject(new SavedCut(cutVersion + 1, "saved", cutVersion, LATER_ENDS, 0))));

        CatalogBackup merged = backup.withCommits(store.copyCommits(cutVersion, cutVersion + 1));

        Catalog restored = merged.buildCatalog(merged.getVersion());
        TableEntry table = restored.getTable(tableId);
        assertThat(restored.getSavedCuts()).hasSize(1);
        assertThat(table.archive()).isNull();
        assertThat(table.startPositions()).isEqualTo(BACKUP_ENDS);
        assertThat(merged.buildCatalog(cutVersion).getTable(tableId)).isEqualTo(table);
        // The next snapshot has the ID of the lost one, and need not cover its positions.
        assertThat(table.withArchive(createPointer(1)).findIdleGroup(restored.getIdleGroups()))
                .isEmpty();
    }
}
