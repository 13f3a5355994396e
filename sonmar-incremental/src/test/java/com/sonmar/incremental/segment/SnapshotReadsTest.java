package com.sonmar.incremental.segment;

import static com.sonmar.incremental.TableFixture.NOW;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.metadata.ArchivePointer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A read finds the offsets file of its snapshot deleted, and the store has adopted another snapshot by then. */
class SnapshotReadsTest extends StoreFixture {
    @BeforeEach
    void setExpiredSnapshot() {
        upsertRows(0, 1000, _ -> NOW);
        tables.archiveOrders();
        store.close();
        createStore();
        TableCut current = tables.getCut("orders");
        ArchivePointer pointer = requireNonNull(current.entry().archive());
        ArchivePointer expired = new ArchivePointer(
                pointer.metadataLocation(), pointer.snapshotId(), pointer.offsetsLocation() + ".deleted");
        store.getSource()
                .setCut(new TableCut(
                        current.entry().withArchive(expired),
                        current.catalogVersion(),
                        current.content(),
                        current.positions()));
        tables.setRequestListener(path -> {
            if (path.endsWith(".deleted")) {
                store.getSource().setCut(current);
            }
        });
    }

    @Test
    void loadMovesToTheNewSnapshot() {
        checkAllCuts(TOTALS);
    }

    @Test
    void readOfChangesMovesToTheNewSnapshot() {
        upsertRecentRows(500, 1000);

        store.getChanges().readUpTo(tables.getPositions());

        checkAllCuts(TOTALS);
    }

    @Test
    void readFailsWithoutANewSnapshot() {
        tables.setRequestListener(_ -> {});
        upsertRecentRows(500, 1000);

        assertThatThrownBy(() -> store.getChanges().readUpTo(tables.getPositions()))
                .isInstanceOfSatisfying(
                        SonmarException.class, e -> assertThat(e.getState()).isEqualTo(SqlState.UNDEFINED_FILE));
    }
}
