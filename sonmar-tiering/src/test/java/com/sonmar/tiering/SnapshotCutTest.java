package com.sonmar.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.log.Barrier;
import com.sonmar.log.CatalogCommitter;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.StagedPart;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.PendingChange;
import com.sonmar.metadata.TableEntry;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every snapshot ends at a cut, and not before its table's TRUNCATE, so it has only whole transactions. */
class SnapshotCutTest {

    private static final List<Column> COLUMNS =
            List.of(new Column(1, "id", DataType.BIGINT, false), new Column(2, "version", DataType.BIGINT, false));

    @TempDir
    private Path directory;

    private TieringFixture fixture;

    @AfterEach
    void stopCluster() {
        fixture.close();
    }

    @ParameterizedTest(name = "keyed: {0}, trimmed: {1}")
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void backlogIsCommittedInStepsThatEndAtCuts(boolean isKeyed, boolean isTrimmed) {
        startCluster(Map.of("tiering.round-rows-per-shard", "100"));
        TableDefinition table = fixture.createTable(COLUMNS, isKeyed ? List.of(0) : List.of(), null);
        Random random = new Random(1);
        List<List<Long>> cuts = new ArrayList<>();
        for (long version = 0; version < 20; version++) {
            cuts.add(commitRows(table, version, 1 + random.nextInt(3), 1 + random.nextInt(100)));
            if (isTrimmed && version % 2 == 1) {
                fixture.maintenance.backUpCluster();
                fixture.log.trim(cuts.getLast()).join();
            }
        }

        fixture.tierTable(table);

        assertThat(listCoverages(table)).hasSizeGreaterThan(3).isSubsetOf(cuts).endsWith(cuts.getLast());
    }

    @Test
    void stepsOfAnAppendOnlyBacklogCompactTheFilesOfEarlierSteps() {
        startCluster(Map.of("tiering.round-rows-per-shard", "1"));
        TableDefinition table = fixture.createTable(COLUMNS, List.of(), null);
        List<List<Object>> expectedRows = new ArrayList<>();
        for (long version = 0; version < 12; version++) {
            commitRows(table, version, 1, 100);
            for (long id = 0; id < 100; id++) {
                expectedRows.add(List.of(id, version));
            }
        }

        fixture.tierTable(table);

        TableEntry head = fixture.readHead(table);
        assertThat(listCoverages(table).stream().distinct()).hasSize(12);
        assertThat(fixture.listFiles(head)).hasSizeLessThan(7);
        assertThat(fixture.readRows(head, List.of(0, 1))).containsExactlyInAnyOrderElementsOf(expectedRows);
    }

    @Test
    void firstStepOfABacklogIsShared() {
        fixture = new TieringFixture(
                directory, Map.of("tiering.shared-round-rows", "100", "tiering.round-rows-per-shard", "100"));
        fixture.stopNode("tiering-1");
        MeterRegistry meters =
                fixture.startTieringNode("tiering-2", limitReplies()).meterRegistry();
        TableDefinition table = fixture.createTable(COLUMNS, List.of(), null);
        List<List<Long>> cuts = List.of(commitRows(table, 0, 1, 1000), commitRows(table, 1, 1, 1000));

        fixture.tierTable(table);

        assertThat(listCoverages(table)).isEqualTo(cuts);
        assertThat(meters.counter("sonmar.tiering.parts").count()).isEqualTo(2);
    }

    /** Each pass supersedes rows of the files that the earlier passes have written, and of the previous snapshot. */
    @ParameterizedTest
    @ValueSource(ints = {1, 1_000_000})
    void commitAboveTheRowLimitIsOneSnapshot(int sharedRoundRowCount) {
        startCluster(
                Map.of("tiering.round-rows-per-shard", "30", "tiering.shared-round-rows", "" + sharedRoundRowCount));
        fixture.startTieringNode("tiering-3", limitReplies());
        TableDefinition table = fixture.createTable(COLUMNS, List.of(0), null);
        List<Long> firstCut = commitRows(table, 0, 1, 300);
        fixture.tierTable(table);
        Map<Long, Long> versionsById = new HashMap<>();
        LongStream.range(0, 300).forEach(id -> versionsById.put(id, 0L));
        Random random = new Random(1);
        List<LogPart> parts = new ArrayList<>();
        for (long version = 1; version <= 10; version++) {
            long[] ids = random.longs(100, 0, 400).toArray();
            boolean[] deletes = new boolean[ids.length];
            for (int row = 0; row < ids.length; row++) {
                deletes[row] = random.nextInt(4) == 0;
                versionsById.put(ids[row], version);
                if (deletes[row]) {
                    versionsById.remove(ids[row]);
                }
            }
            parts.addAll(TieringFixture.encodeParts(table, createRows(ids, version), deletes));
        }
        List<Long> cut = fixture.log.commitParts(Long.MAX_VALUE, parts.toArray(LogPart[]::new));

        fixture.tierTable(table);

        TableEntry head = fixture.readHead(table);
        assertThat(listCoverages(table)).containsExactly(firstCut, cut);
        assertThat(fixture.listFiles(head)).hasSizeGreaterThan(3 * TieringFixture.SHARD_COUNT);
        assertThat(fixture.readRows(head, List.of(0, 1)))
                .containsExactlyInAnyOrderElementsOf(versionsById.entrySet().stream()
                        .map(row -> List.<Object>of(row.getKey(), row.getValue()))
                        .toList());
        assertThat(Arrays.stream(fixture.archive.loadCoverage(head).offsets()).sum())
                .isEqualTo(1300);
    }

    /** The TRUNCATE has the version of its statement, and another writer commits between that and the reload. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void roundWhoseTargetPrecedesAReloadIncludesTheLoad(boolean isTargetFresh) {
        startCluster(Map.of("tiering.round-rows-per-shard", "1"));
        TableDefinition table = fixture.createTable(COLUMNS, List.of(), null);
        long statementVersion =
                fixture.metadata.getCatalogStore().addContentVersion().getVersion();
        fixture.log.writeBarrier(statementVersion).join();
        List<Long> target = commitRows(table, 0, 1, 100);
        List<StagedPart> load =
                TieringFixture.encodeParts(
                                table, createRows(LongStream.range(0, 100).toArray(), 1), null)
                        .stream()
                        .map(part -> fixture.log.stagePart(part).join())
                        .toList();
        new CatalogCommitter(fixture.log, fixture.metadata.getCatalogStore())
                .commitChange(
                        catalog -> List.of(CatalogEdit.forTable(catalog.getTable(table.id())
                                .withDefinition(table.withTruncateVersion(statementVersion)))),
                        null,
                        barrier -> fixture.log
                                .commit(CommitRequest.createBuilder(statementVersion)
                                        .addParts(load)
                                        .buildRequest()
                                        .withBarrier(barrier))
                                .join());

        fixture.maintenance.tier(table.id(), isTargetFresh ? fixture.getEndPositions() : target);

        assertThat(listCoverages(table)).containsExactly(fixture.getEndPositions());
        assertThat(fixture.readRows(fixture.readHead(table), List.of(0))).hasSize(200);
    }

    /** The gateway has died between the commit record and the catalog version. */
    @Test
    void roundHasTheColumnOfAChangeThatIsStillPending() {
        startCluster(Map.of());
        TableDefinition table = fixture.createTable(COLUMNS.subList(0, 1), List.of(), null);
        TableDefinition altered = table.withColumns(COLUMNS);
        PendingChange change = fixture.metadata
                .getCatalogStore()
                .proposeChange(
                        catalog -> List.of(CatalogEdit.forTable(
                                catalog.getTable(table.id()).withDefinition(altered))),
                        null);
        LogPart part = TieringFixture.encodeParts(altered, createRows(new long[] {1}, 7), null)
                .getFirst();
        fixture.log
                .commit(CommitRequest.createBuilder(table.id())
                        .addParts(List.of(fixture.log.stagePart(part).join()))
                        .buildRequest()
                        .withBarrier(new Barrier(change.getVersion(), change.commitId(), new byte[0])))
                .join();

        fixture.tierTable(table);

        assertThat(fixture.readRows(fixture.readHead(table), List.of(0, 1))).containsExactly(List.of(1L, 7L));
    }

    @Test
    void idleTableAdvancesToACutWhileOtherTablesCommit() {
        startCluster(Map.of());
        TableDefinition idleTable = fixture.createTable(COLUMNS, List.of(), null);
        TableDefinition busyTable = fixture.createTable(COLUMNS, List.of(), null);
        Queue<List<Long>> cuts = new ConcurrentLinkedQueue<>(List.of(commitRows(busyTable, 0, 1, 100)));
        LogClient log = Reflection.newProxy(LogClient.class, (_, method, arguments) -> {
            synchronized (cuts) {
                if (method.getName().equals("listTables")) {
                    cuts.add(commitRows(busyTable, 0, 1, 100));
                }
                return method.invoke(fixture.log, arguments);
            }
        });

        new IdleTableDetector(log, fixture.archive).advanceIdleTables(fixture.metadata.getCatalogStore());

        assertThat(fixture.readHead(idleTable).startPositions()).isIn(cuts);
    }

    private void startCluster(Map<String, String> settings) {
        fixture = new TieringFixture(directory, settings);
        fixture.stopNode("tiering-1");
        fixture.startTieringNode("tiering-2", limitReplies());
    }

    /** Returns the log with one entry in each reply, as for large entries. */
    private LogClient limitReplies() {
        return fixture.interceptCalls("read", arguments -> {
            ReadRequest request = (ReadRequest) arguments[0];
            arguments[0] =
                    new ReadRequest(request.shard(), request.fromPosition(), request.tableId(), 1, request.maxWait());
        });
    }

    /** Commits the IDs below {@code rowCount} as often as {@code chunkCount} says, and returns the cut. */
    private List<Long> commitRows(TableDefinition table, long version, int chunkCount, int rowCount) {
        List<LogPart> chunk = TieringFixture.encodeParts(
                table, createRows(LongStream.range(0, rowCount).toArray(), version), null);
        return fixture.log.commitParts(
                Long.MAX_VALUE,
                Collections.nCopies(chunkCount, chunk).stream()
                        .flatMap(List::stream)
                        .toArray(LogPart[]::new));
    }

    private static Batch createRows(long[] ids, long version) {
        return Batch.of(LongVector.of(ids), VectorBuilder.repeat(Value.ofBigint(version), ids.length));
    }

    private List<List<Long>> listCoverages(TableDefinition table) {
        return fixture.metadata.getCatalogStore().readHistory().stream()
                .filter(history -> history.tableId() == table.id())
                .flatMap(history -> history.retained().stream())
                .filter(entry -> entry.archive() != null)
                .map(entry -> fixture.archive.loadCoverage(entry).positions())
                .toList();
    }
}
