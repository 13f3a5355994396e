package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.PendingChange;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The owner of a pending change that drops two tables stops at each step, and another process continues. */
class PendingChangeTest extends SingleServerTest {
    private final Map<Long, Long> commitIdsByBarrierVersion = new ConcurrentHashMap<>();
    private CatalogStore owner;
    private CatalogStore other;
    private PendingChange change;

    @BeforeEach
    void proposeChange() {
        ZooKeeperMetadataClient client = ensemble.connect("owner");
        owner = client.getCatalogStore();
        other = ensemble.connect("other").getCatalogStore();
        for (CatalogStore store : List.of(owner, other)) {
            store.setArbiter(version -> commitIdsByBarrierVersion.computeIfAbsent(version, _ -> 0L));
        }
        List<CatalogEdit> edits = List.of(
                CatalogEdit.forRemoval(createTable(client, "first")),
                CatalogEdit.forRemoval(createTable(client, "second")));
        change = owner.proposeChange(_ -> edits, null);
    }

    @Test
    void readersNeitherSeeNorAbortAnUndecidedChange() {
        assertThat(other.readLatest().getTables()).hasSize(2);
        assertThat(other.readAtLeast(change.baseContentVersion()).getTables()).hasSize(2);
        assertThat(commitIdsByBarrierVersion).isEmpty();

        commitRecord();

        assertThat(owner.endChange(change, true)).isTrue();
        assertThat(other.readLatest().getTables()).isEmpty();
    }

    @Test
    void readerOfTheBarrierFinishesTheChange() {
        commitRecord();

        assertThat(other.getVersion(change.getVersion()).getTables()).isEmpty();
        assertThat(owner.endChange(change, false)).isTrue();
    }

    @Test
    void writerAbortsAnUndecidedChangeAndKeepsItsVersionsEmpty() {
        Catalog catalog = other.addContentVersion();

        assertThat(catalog.getVersion()).isEqualTo(change.getVersion() + 1);
        assertThat(catalog.getTables()).hasSize(2);
        assertThat(other.getVersion(change.getVersion()).getContentVersion()).isEqualTo(change.getVersion());
        assertThat(commitIdsByBarrierVersion).containsEntry(change.getVersion(), 0L);
        assertThat(owner.endChange(change, false)).isFalse();
    }

    @Test
    void secondProposalFinishesACommittedChangeAndFollowsIt() {
        commitRecord();

        PendingChange next = other.proposeChange(_ -> List.of(CatalogEdit.NONE), null);

        assertThat(next.baseContentVersion()).isEqualTo(change.getVersion());
        assertThat(other.readLatest().getTables()).isEmpty();
        assertThat(owner.endChange(change, false)).isTrue();
        assertThat(other.endChange(next, false)).isFalse();
    }

    @Test
    void historyForExpiryIncludesACommittedChange() {
        commitRecord();

        other.readHistory();

        assertThat(other.getCached().getTables()).isEmpty();
    }

    private void commitRecord() {
        commitIdsByBarrierVersion.put(change.getVersion(), change.commitId());
    }
}
