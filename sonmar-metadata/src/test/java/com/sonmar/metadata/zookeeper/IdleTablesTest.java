package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.schema.CatalogObject.SavedCut;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.Pin;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TableHistory;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class IdleTablesTest extends SingleServerTest {
    private static final List<Long> FIRST_ENDS = List.of(10L, 11L);
    private static final List<Long> SECOND_ENDS = List.of(20L, 21L);

    @Test
    void tableKeepsItsPositionsWhenLaterAdvancesOmitIt() {
        MetadataClient client = ensemble.connect("tiering");
        CatalogStore store = client.getCatalogStore();
        long writtenId = createTable(client, "written");
        long idleId = createTable(client, "idle");

        Catalog first = store.advanceIdleTables(store.readLatest().getTables(), FIRST_ENDS, Instant.EPOCH);
        store.advanceIdleTables(List.of(first.getTable(idleId)), SECOND_ENDS, Instant.EPOCH);
        store.advanceIdleTables(store.readLatest().getTables(), POSITIONS, Instant.EPOCH);

        CatalogStore reader = ensemble.connect("reader").getCatalogStore();
        assertThat(reader.readLatest().getContentVersion()).isEqualTo(idleId);
        assertThat(reader.readLatest().getTable(writtenId).startPositions()).isEqualTo(FIRST_ENDS);
        assertThat(reader.readLatest().getTable(idleId).startPositions()).isEqualTo(SECOND_ENDS);
        assertThat(reader.getVersion(idleId).getTable(idleId).startPositions()).isEqualTo(POSITIONS);
    }

    @Test
    void positionsApplyOnlyToTheSnapshotThatWasExamined() {
        MetadataClient client = ensemble.connect("tiering");
        CatalogStore store = client.getCatalogStore();
        long tableId = createTable(client, "events");
        TableEntry created = store.readLatest().getTable(tableId);
        store.editCatalog(_ -> List.of(CatalogEdit.forTable(created.withArchive(createPointer(1)))));

        assertThat(store.advanceIdleTables(List.of(created), FIRST_ENDS, Instant.EPOCH)
                        .getTable(tableId)
                        .startPositions())
                .isEqualTo(POSITIONS);

        // A restore can combine the idle tables of one version with a snapshot of an earlier one.
        Catalog advanced = store.advanceIdleTables(store.readLatest().getTables(), FIRST_ENDS, Instant.EPOCH);
        assertThat(advanced.getTable(tableId).startPositions()).isEqualTo(FIRST_ENDS);
        assertThat(advanced.withEdits(99, 99, List.of(CatalogEdit.forTable(created)))
                        .getTable(tableId))
                .isEqualTo(created);
    }

    @Test
    void historyHasThePositionsAtTheHorizonAndAtSavedCuts() {
        MetadataClient client = ensemble.connect(TestEnsemble.createMember("tiering"), Map.of("cut.retention", "0"));
        CatalogStore store = client.getCatalogStore();
        long tableId = createTable(client, "events");
        long cutVersion = store.advanceIdleTables(store.readLatest().getTables(), FIRST_ENDS, Instant.EPOCH)
                .getVersion();
        store.editCatalog(_ -> List.of(
                CatalogEdit.forObject(new SavedCut(cutVersion + 1, "saved", cutVersion, List.of(15L, 15L), 0))));
        try (Pin _ = client.getPinRegistry().acquire(cutVersion)) {
            store.advanceIdleTables(store.readLatest().getTables(), SECOND_ENDS, Instant.EPOCH);
            assertThat(client.getPinRegistry().advanceHorizon()).isEqualTo(cutVersion);
            assertThat(store.readHistory().getFirst().retained().getFirst().startPositions())
                    .isEqualTo(FIRST_ENDS);
        }
        await().until(() -> client.getPinRegistry().advanceHorizon() == cutVersion + 2);

        TableHistory history = store.readHistory().getFirst();
        assertThat(history.retained().getFirst().startPositions()).isEqualTo(SECOND_ENDS);
        assertThat(history.saved().getFirst().entry().startPositions()).isEqualTo(FIRST_ENDS);
        assertThat(ensemble.connect("reader")
                        .getCatalogStore()
                        .getVersion(cutVersion)
                        .getTable(tableId))
                .isEqualTo(history.saved().getFirst().entry());
    }
}
