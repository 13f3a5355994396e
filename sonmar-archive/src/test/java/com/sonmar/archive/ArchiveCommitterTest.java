package com.sonmar.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.schema.TableOption;
import com.sonmar.common.type.DataType;
import com.sonmar.metadata.ArchivePointer;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.CommitOutcome;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TaskLease;
import com.sonmar.nodefixture.InProcessCluster;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ArchiveCommitterTest {
    private static final CommitOutcome UNKNOWN =
            new CommitOutcome.Unknown(SqlState.STATEMENT_COMPLETION_UNKNOWN.toException("the reply was lost"));

    private InProcessCluster cluster;
    private ArchiveFixture fixture;
    private MetadataClient metadata;
    private CatalogStore catalogStore;
    private TableEntry emptyEntry;
    private TaskLease lease;
    private ArchiveCommitter committer;

    @BeforeAll
    void startCluster(@TempDir Path directory) throws IOException {
        fixture = new ArchiveFixture(directory);
        cluster = InProcessCluster.start(directory, Map.of("log.shards", "2"));
        metadata = cluster.startClient("client").metadata();
        catalogStore = metadata.getCatalogStore();
    }

    @AfterAll
    void stopCluster() {
        cluster.close();
        fixture.close();
    }

    @BeforeEach
    void createTable() {
        String name = "t" + catalogStore.readLatest().getVersion();
        TableDefinition table = new TableDefinition(
                0, name, List.of(new Column(1, "id", DataType.BIGINT, false)), List.of(0), 2, List.of(0), null);
        emptyEntry = catalogStore.createTable(table, List.of(0L, 0L)).getTable(name);
        lease = metadata.getTaskLeases().tryAcquire(name).orElseThrow();
        committer =
                new ArchiveCommitter(fixture.archive, catalogStore, metadata.getTaskLeases(), lease, fixture.locations);
    }

    @Test
    void refusesSecondCommitOfOneLogRange() {
        committer.commitChange(emptyEntry, createRound(emptyEntry, 1));

        assertConflict(() -> committer.commitChange(emptyEntry, createRound(emptyEntry, 1)), "start offsets");
        assertThat(readIds()).containsExactly(1L);
    }

    @Test
    void refusesCommitAfterLeaseEnds() {
        SnapshotChange round = createRound(emptyEntry, 1);
        lease.close();

        assertThatThrownBy(() -> committer.commitChange(emptyEntry, round)).hasMessageContaining("has ended");
        assertThat(readHead().archive()).isNull();
    }

    @Test
    void commitsOnceWhenReplyIsLost() {
        createFaultyCommitter(commit -> commit.run()).commitChange(emptyEntry, createRound(emptyEntry, 1));

        assertThat(readIds()).containsExactly(1L);
    }

    @Test
    void commitsOnceWhenRequestArrivesAfterItsRetry() {
        List<Runnable> delayedCommits = new ArrayList<>();
        createFaultyCommitter(delayedCommits::add).commitChange(emptyEntry, createRound(emptyEntry, 1));
        committer.commitChange(readHead(), createRound(readHead(), 2));
        delayedCommits.getFirst().run();

        assertThat(readIds()).containsExactlyInAnyOrder(1L, 2L);
    }

    @Test
    void keepsBothCommitsWhenAnotherFollowsLostReply() {
        ArchiveCommitter faultyCommitter = createFaultyCommitter(commit -> {
            commit.run();
            committer.commitChange(readHead(), createRound(readHead(), 2));
        });

        assertConflict(() -> faultyCommitter.commitChange(emptyEntry, createRound(emptyEntry, 1)), "start offsets");
        assertThat(readIds()).containsExactlyInAnyOrder(1L, 2L);
    }

    @Test
    void refusesCompactionThatMissedDelete() {
        committer.commitChange(emptyEntry, createRound(emptyEntry, 1));
        TableEntry base = readHead();
        committer.commitChange(base, createDelete(base));

        assertConflict(() -> committer.commitChange(base, createCompaction(base)), "new deletion vector");
        assertThat(readIds()).isEmpty();
    }

    @Test
    void refusesDeleteFromCompactedFile() {
        committer.commitChange(emptyEntry, createRound(emptyEntry, 1));
        TableEntry base = readHead();
        committer.commitChange(base, createCompaction(base));

        assertConflict(() -> committer.commitChange(base, createDelete(base)), "was replaced");
    }

    @Test
    void rebasesCompactionWithNewerOffsets() {
        committer.commitChange(emptyEntry, createRound(emptyEntry, 1));
        TableEntry base = readHead();
        committer.commitChange(base, createRound(base, 2));

        committer.commitChange(base, createCompaction(base));

        assertThat(readIds()).containsExactlyInAnyOrder(1L, 2L);
        assertThat(fixture.archive.loadCoverage(readHead()).offsets()).containsExactly(0, 2);
    }

    @Test
    void refusesRepeatedImportAndRoundThatMissedImport() {
        SnapshotChange imported =
                new SnapshotChange.Import(List.of(new ImportLedger.Source("digest", "a.parquet", 0, 1)), writeRow(1));
        Catalog catalog = committer.commitChange(emptyEntry, imported);

        assertThat(catalog.getContentVersion()).isEqualTo(catalog.getVersion());
        assertConflict(() -> committer.commitChange(emptyEntry, imported), "import ledger");
        assertConflict(() -> committer.commitChange(emptyEntry, createRound(emptyEntry, 1)), "an import added keys");
        assertThat(readIds()).containsExactly(1L);
    }

    @Test
    void replacementConflictsWithCompactionOfItsFiles() {
        ImportLedger.Source oldSource = new ImportLedger.Source("old", "a.parquet", 0, 1);
        ImportLedger.Source newSource = new ImportLedger.Source("new", "a.parquet", 1, 1);
        committer.commitChange(emptyEntry, new SnapshotChange.Import(List.of(oldSource), writeRow(1)));
        Function<TableEntry, SnapshotChange> createReplacement = entry -> new SnapshotChange.Import(
                List.of(newSource),
                writeRow(2),
                Set.of(oldSource),
                fixture.archive.loadSnapshot(entry).planFiles(ScanBounds.ALL));
        TableEntry base = readHead();
        committer.commitChange(base, createCompaction(base));
        TableEntry compacted = readHead();

        assertConflict(() -> committer.commitChange(base, createReplacement.apply(base)), "a file was replaced");
        committer.commitChange(compacted, createReplacement.apply(compacted));

        assertConflict(() -> committer.commitChange(compacted, createCompaction(compacted)), "a file was replaced");
        assertConflict(() -> committer.commitChange(compacted, createReplacement.apply(compacted)), "import ledger");
        assertThat(readIds()).containsExactly(2L);
        assertThat(fixture.archive.loadLedger(readHead()).sources()).containsExactly(newSource);
    }

    @Test
    void refusesRetentionAndRoundAfterPause() {
        committer.commitChange(emptyEntry, createRound(emptyEntry, 1));
        TableEntry base = readHead();
        catalogStore.setTieringPaused(base.definition().id(), true);

        assertConflict(() -> committer.commitChange(base, createRetention(base)), "tiering was paused");
        assertConflict(() -> committer.commitChange(base, createRound(base, 2)), "tiering was paused");
        assertThat(readIds()).containsExactly(1L);
    }

    @Test
    void refusesRetentionAfterItsOptionChanges() {
        committer.commitChange(emptyEntry, createRound(emptyEntry, 1));
        TableEntry base = setOptions(Map.of(TableOption.RETENTION, "1 day"));

        for (Map<TableOption, String> options :
                List.<Map<TableOption, String>>of(Map.of(), Map.of(TableOption.RETENTION, "1 year"))) {
            setOptions(options);
            assertConflict(() -> committer.commitChange(base, createRetention(base)), "retention option was changed");
        }
        assertThat(readIds()).containsExactly(1L);

        setOptions(Map.of(TableOption.RETENTION, "1 day", TableOption.TIERING_INTERVAL, "1h"));
        committer.commitChange(base, createRetention(base));
        assertThat(readIds()).isEmpty();
    }

    private TableEntry setOptions(Map<TableOption, String> options) {
        TableEntry head = readHead();
        catalogStore.editCatalog(_ -> List.of(
                CatalogEdit.forTable(head.withDefinition(head.definition().withOptions(options)))));
        return readHead();
    }

    private SnapshotChange createRetention(TableEntry base) {
        return new SnapshotChange.Retention(fixture.listFiles(base), List.of(), Long.MAX_VALUE);
    }

    /** Returns a committer whose first compare-and-set is handed to {@code fault} and reported as unknown. */
    private ArchiveCommitter createFaultyCommitter(Consumer<Runnable> fault) {
        AtomicBoolean isFirstCommit = new AtomicBoolean(true);
        CatalogStore faultyStore = (CatalogStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {CatalogStore.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("commitArchive") && isFirstCommit.getAndSet(false)) {
                        fault.accept(() -> catalogStore.commitArchive(
                                (Long) arguments[0],
                                _ -> true,
                                (ArchivePointer) arguments[2],
                                (ArchivePointer) arguments[3],
                                lease,
                                false));
                        return UNKNOWN;
                    }
                    return method.invoke(catalogStore, arguments);
                });
        return new ArchiveCommitter(fixture.archive, faultyStore, metadata.getTaskLeases(), lease, fixture.locations);
    }

    private List<WrittenFile> writeRow(long id) {
        return fixture.writeRows(emptyEntry.definition(), List.of(List.of(id)), id - 1);
    }

    private SnapshotChange createRound(TableEntry base, long id) {
        return fixture.createTiering(base, writeRow(id), Map.of());
    }

    private SnapshotChange createDelete(TableEntry base) {
        return fixture.createTiering(
                base, List.of(), Map.of(fixture.listFiles(base).getFirst(), RoaringBitmap.bitmapOf(0)));
    }

    private SnapshotChange createCompaction(TableEntry base) {
        return new SnapshotChange.Compaction(fixture.listFiles(base), writeRow(1));
    }

    private TableEntry readHead() {
        return catalogStore.readLatest().getTable(emptyEntry.definition().id());
    }

    private List<Object> readIds() {
        return fixture.readRows(readHead(), List.of(0)).stream()
                .map(List::getFirst)
                .toList();
    }

    private static void assertConflict(ThrowingCallable commit, String reason) {
        assertThatThrownBy(commit)
                .hasFieldOrPropertyWithValue("state", SqlState.SERIALIZATION_FAILURE)
                .hasMessageContaining(reason);
    }
}
