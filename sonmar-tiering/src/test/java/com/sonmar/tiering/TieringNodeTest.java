package com.sonmar.tiering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import com.sonmar.archive.ArchiveCommitter;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.Value;
import com.sonmar.log.LogClient;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.TableLogReader;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.metadata.ArchivePointer;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.LatestPins;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Pin;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TaskLease;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.search.MeterNotFoundException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TieringNodeTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final List<Column> COLUMNS =
            List.of(new Column(1, "id", DataType.BIGINT, false), new Column(2, "time", DataType.TIMESTAMPTZ, true));
    private static final List<Integer> TABLE_COLUMNS = List.of(0, 1);

    @TempDir
    private Path directory;

    private TieringFixture fixture;

    @AfterEach
    void stopCluster() {
        fixture.close();
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "0.2, 1", "0, 3"})
    void keyedSnapshotsEqualModelThroughCompactionAndExpiry(String failureRate, int nodeCount) {
        fixture = new TieringFixture(
                directory,
                Map.of(
                        "tiering.interval",
                        "200ms",
                        "cut.retention",
                        "0",
                        "object-store.failure-rate",
                        failureRate,
                        "tiering.shared-round-rows",
                        "100"));
        IntStream.rangeClosed(2, nodeCount).forEach(number -> fixture.startTieringNode("tiering-" + number));
        TableDefinition table = fixture.createTable(COLUMNS, List.of(0), 1);
        Random random = new Random(7);
        Map<Long, Long> timesById = new HashMap<>();
        for (int step = 0; step < 12; step++) {
            long[] ids = random.longs(100, 0, 300).toArray();
            long[] times = random.longs(ids.length, 0, (1 + step % 3) * Interval.MICROS_PER_DAY)
                    .toArray();
            boolean[] deletes = new boolean[ids.length];
            for (int row = 0; row < ids.length; row++) {
                deletes[row] = random.nextInt(4) == 0;
                timesById.put(ids[row], deletes[row] ? null : times[row]);
            }
            fixture.appendChanges(
                    table, Batch.of(LongVector.of(ids), new LongVector(times, deletes, ids.length)), deletes);
            fixture.tierTable(table);
            switch (random.nextInt(4)) {
                case 0 -> fixture.maintenance.compact(table.id());
                case 1 -> fixture.maintenance.expire(table.id());
                default -> {}
            }
            try (Pin pin = LatestPins.pinLatestVersion(fixture.metadata)) {
                TableEntry entry = fixture.metadata
                        .getCatalogStore()
                        .getVersion(pin.getVersion())
                        .getTable(table.id());
                assertThat(fixture.readRows(entry, TABLE_COLUMNS))
                        .containsExactlyInAnyOrderElementsOf(timesById.entrySet().stream()
                                .filter(row -> row.getValue() != null)
                                .map(row -> List.<Object>of(row.getKey(), row.getValue()))
                                .toList());
                assertThat(Arrays.stream(fixture.archive.loadCoverage(entry).offsets())
                                .sum())
                        .isEqualTo(100L * (step + 1));
            }
        }
        fixture.maintenance.compact(table.id());
        assertThat(fixture.listFiles(fixture.readHead(table)))
                .allMatch(file -> file.deletionVector() == null && file.shard() >= 0);
    }

    @Test
    void backlogOfSeveralSlicesAndRoundsIsArchivedOnce() {
        fixture = new TieringFixture(directory, Map.of("tiering.round-rows-per-shard", "2200000"));
        TableDefinition table = fixture.createTable(COLUMNS, List.of(), 1);
        int rowCount = 3_000_000;
        int entryRowCount = 50_000;
        for (int start = 0; start < rowCount; start += entryRowCount) {
            LongVector times = LongVector.of(new Random(start)
                    .longs(entryRowCount, 0, Interval.MICROS_PER_DAY)
                    .toArray());
            fixture.appendChanges(table, Batch.of(LongVector.of(new long[entryRowCount]), times), null);
        }

        fixture.tierTable(table);

        BitSet offsets = new BitSet();
        List<ArchiveFile> files = fixture.listFiles(fixture.readHead(table));
        ArchiveReader reader = new ArchiveReader(fixture.store, 0);
        for (ArchiveFile file : files) {
            reader.readLiveRows(
                    table,
                    file,
                    List.of(HiddenColumn.OFFSET.getIndex()),
                    batch -> Arrays.stream(((LongVector) batch.getColumn(0)).values(), 0, batch.rowCount())
                            .forEach(offset -> offsets.set((int) offset)));
        }
        assertThat(CompactionPlanner.countLiveRows(files)).isEqualTo(rowCount);
        assertThat(offsets.nextClearBit(0)).isEqualTo(rowCount);
        assertThat(files).hasSizeGreaterThanOrEqualTo(3);
        int bucket =
                BucketRouter.getBuckets(table, Batch.of(LongVector.of(new long[1]), LongVector.of(new long[1])))[0];
        int shard = BucketRouter.getShard(bucket, fixture.getEndPositions().size());
        assertThat(files)
                .extracting(ArchiveFile::shard)
                .as("the last round is small, so its file may mix shards")
                .contains(shard)
                .isSubsetOf(shard, ArchiveFile.ANY_SHARD);
    }

    @Test
    void roundAtFullSpeedAsksLogNodesForSmallReplies() {
        fixture = new TieringFixture(directory, Map.of());
        fixture.stopNode("tiering-1");
        AtomicInteger maxReadBytes = new AtomicInteger();
        fixture.startTieringNode(
                "tiering-2",
                fixture.interceptCalls(
                        "read",
                        arguments ->
                                maxReadBytes.accumulateAndGet(((ReadRequest) arguments[0]).maxBytes(), Math::max)));
        TableDefinition table = fixture.createTable(COLUMNS, List.of(), 1);
        appendEvents(table, 0, 100);

        fixture.tierTable(table);

        assertThat(maxReadBytes).hasValue(TableLogReader.BACKGROUND_READ_BYTES);
    }

    @Test
    void nodesShareTheRoundsAfterALargeOne() {
        fixture = new TieringFixture(directory, Map.of("tiering.shared-round-rows", "100"));
        fixture.startTieringNode("tiering-2");
        TableDefinition table = fixture.createTable(COLUMNS, List.of(), 1);
        for (int round = 0; round < 2; round++) {
            appendEvents(table, round * 100, 100);
            fixture.tierTable(table);
        }

        assertThat(fixture.readRows(fixture.readHead(table), List.of(0)))
                .hasSize(200)
                .doesNotHaveDuplicates();
        assertThat(fixture.listFiles(fixture.readHead(table))).hasSizeGreaterThanOrEqualTo(3);
    }

    @Test
    void tiersEachRowOnceAcrossFailoverAndKeepsFileCountBounded() {
        fixture = new TieringFixture(directory, Map.of("tiering.interval", "100ms"));
        TableDefinition table = fixture.createTable(COLUMNS, List.of(), 1);
        for (int step = 0; step < 20; step++) {
            appendEvents(table, step * 10, 10);
            if (step == 10) {
                fixture.startTieringNode("tiering-2");
                fixture.stopNode("tiering-1");
            }
            fixture.tierTable(table);
        }
        appendEvents(table, 200, 10);

        await().atMost(TIMEOUT).untilAsserted(() -> {
            TableEntry head = fixture.readHead(table);
            assertThat(fixture.readRows(head, List.of(0))).hasSize(210).doesNotHaveDuplicates();
            assertThat(fixture.listFiles(head)).hasSizeLessThan(5);
        });
    }

    @Test
    void expiryKeepsWhatPinsAndLeasesNeedAndThenDeletesIt() {
        fixture = new TieringFixture(directory, Map.of("cut.retention", "0"));
        TableDefinition table = fixture.createTable(COLUMNS, List.of(), 1);
        TaskLease importLease =
                fixture.metadata.getTaskLeases().tryAcquire("other-writer").orElseThrow();
        String uncommittedLocation =
                fixture.getTableLocation(table) + "/" + importLease.getId() + "/uncommitted.parquet";
        fixture.store.write(uncommittedLocation, new byte[1]);
        appendEvents(table, 0, 100);
        fixture.tierTable(table);
        Pin pin = LatestPins.pinLatestVersion(fixture.metadata);
        TableEntry pinnedEntry = fixture.readHead(table);
        long pinnedPosition = fixture.getEndPositions().getFirst();
        appendEvents(table, 100, 100);
        fixture.tierTable(table);
        fixture.maintenance.compact(table.id());

        fixture.maintenance.expire(table.id());

        assertThat(fixture.readRows(pinnedEntry, TABLE_COLUMNS)).hasSize(100);
        assertThat(readLog(pinnedPosition).entries()).isNotEmpty();
        assertThat(fixture.listObjects(table)).contains(uncommittedLocation);

        pin.close();
        importLease.close();

        await().atMost(TIMEOUT).untilAsserted(() -> {
            fixture.maintenance.expire(table.id());
            assertThat(fixture.listObjects(table))
                    .containsExactlyInAnyOrderElementsOf(
                            fixture.archive.findReferencedLocations(List.of(fixture.readHead(table))));
            assertThatThrownBy(() -> readLog(pinnedPosition))
                    .hasFieldOrPropertyWithValue("state", SqlState.SNAPSHOT_TOO_OLD);
        });
        assertThat(fixture.readRows(fixture.readHead(table), TABLE_COLUMNS)).hasSize(200);

        fixture.metadata.getCatalogStore().dropTable(table.id());

        await().atMost(TIMEOUT).until(() -> fixture.listObjects(table).isEmpty());
    }

    @Test
    void logIsKeptForATruncateThatStartsBeforeTheOldestCoverage() {
        fixture = new TieringFixture(directory, Map.of("cut.retention", "0"));
        TableDefinition table = fixture.createTable(COLUMNS, List.of(), 1);
        TableEntry truncated = fixture.readHead(table).withDefinition(table.withTruncateVersion(table.id()));
        Pin statementPin = LatestPins.pinLatestVersion(fixture.metadata);
        appendEvents(table, 0, 100);
        fixture.tierTable(table);
        try (Pin queryPin = LatestPins.pinLatestVersion(fixture.metadata)) {
            fixture.metadata.getCatalogStore().editCatalog(_ -> List.of(CatalogEdit.forTable(truncated)));
            statementPin.close();
            await().atMost(TIMEOUT)
                    .until(() -> fixture.metadata.getPinRegistry().advanceHorizon() == queryPin.getVersion());
            fixture.maintenance.expire(table.id());
        }

        fixture.tierTable(table);

        assertThat(fixture.readRows(fixture.readHead(table), TABLE_COLUMNS)).hasSize(100);
    }

    @Test
    void pausedTableRefusesTierAndHoldsItsLog() {
        fixture = new TieringFixture(directory, Map.of("tiering.interval", "100ms", "cut.retention", "0"));
        TableDefinition pausedTable = fixture.createTable(COLUMNS, List.of(), 1);
        TableDefinition activeTable = fixture.createTable(COLUMNS, List.of(), 1);
        fixture.metadata.getCatalogStore().setTieringPaused(pausedTable.id(), true);
        appendEvents(pausedTable, 0, 100);
        appendEvents(activeTable, 0, 100);
        fixture.tierTable(activeTable);
        fixture.maintenance.expire(activeTable.id());

        assertThatThrownBy(() -> fixture.tierTable(pausedTable))
                .hasFieldOrPropertyWithValue("state", SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
        assertThat(fixture.readHead(pausedTable).archive()).isNull();

        fixture.metadata.getCatalogStore().setTieringPaused(pausedTable.id(), false);
        fixture.tierTable(pausedTable);

        assertThat(fixture.readRows(fixture.readHead(pausedTable), TABLE_COLUMNS))
                .hasSize(100);
    }

    @Test
    void lagContinuesOnAnotherNode() {
        fixture = new TieringFixture(directory, Map.of("tiering.interval", "100ms"));
        TableDefinition table = fixture.createTable(COLUMNS, List.of(), 1);
        appendEvents(table, 0, 100);
        await().atMost(TIMEOUT).until(() -> fixture.readHead(table).archive() != null);
        fixture.metadata.getCatalogStore().setTieringPaused(table.id(), true);
        fixture.stopNode("tiering-1");
        Instant stopTime = Instant.now();

        MeterRegistry meters = fixture.startTieringNode("tiering-2").meterRegistry();

        await().atMost(TIMEOUT).ignoreException(MeterNotFoundException.class).untilAsserted(() -> {
            double secondsSinceStop = Duration.between(stopTime, Instant.now()).toMillis() / 1e3;
            assertThat(meters.get("sonmar.tiering.lag").gauge().value()).isGreaterThan(secondsSinceStop);
        });
    }

    @Test
    void coveredTimeAdvancesWithEachStepOfABacklog() {
        fixture =
                new TieringFixture(directory, Map.of("tiering.interval", "100ms", "tiering.round-rows-per-shard", "1"));
        fixture.stopNode("tiering-1");
        TableDefinition table = fixture.createTable(COLUMNS, List.of(), 1);
        fixture.metadata.getCatalogStore().setTieringPaused(table.id(), true);
        AtomicInteger pausedRoundCount = new AtomicInteger();
        // A read returns one entry, so that each step of the backlog is small.
        LogClient log = fixture.interceptCalls("runCutRound", _ -> pausedRoundCount.incrementAndGet());
        fixture.startTieringNode("tiering-1", Reflection.newProxy(LogClient.class, (_, method, arguments) -> {
            if (arguments != null && arguments[0] instanceof ReadRequest read) {
                arguments[0] = new ReadRequest(read.shard(), read.fromPosition(), read.tableId(), 1, read.maxWait());
            }
            return method.invoke(log, arguments);
        }));
        for (int step = 0; step < 4; step++) {
            appendEvents(table, step * 100, 100);
            int minRoundCount = pausedRoundCount.get() + 6;
            await().atMost(TIMEOUT).until(() -> pausedRoundCount.get() >= minRoundCount);
        }

        fixture.metadata.getCatalogStore().setTieringPaused(table.id(), false);
        fixture.tierTable(table);

        assertThat(fixture.metadata.getCatalogStore().readHistory().getFirst().retained().stream()
                        .filter(entry -> Arrays.stream(fixture.archive
                                                .loadCoverage(entry)
                                                .offsets())
                                        .sum()
                                < 400)
                        .flatMap(entry -> fixture.archive.loadSnapshot(entry).findCoveredTime().stream())
                        .distinct())
                .hasSizeGreaterThan(1)
                .isSorted();
    }

    @Test
    void requestedRoundFollowsAnImportBesideOtherWritesAndDdl() {
        fixture = new TieringFixture(directory, Map.of());
        TableDefinition table = fixture.createTable(COLUMNS, List.of(), 1);
        try (TaskLease lease =
                fixture.metadata.getTaskLeases().tryAcquire("import").orElseThrow()) {
            new ArchiveCommitter(
                            fixture.archive,
                            fixture.metadata.getCatalogStore(),
                            fixture.metadata.getTaskLeases(),
                            lease,
                            new ObjectLocations(fixture.getTableLocation(table), lease.getId()))
                    .commitChange(fixture.readHead(table), new SnapshotChange.Import(List.of(), List.of()));
        }
        List<Long> positions = fixture.getEndPositions();
        appendEvents(fixture.createTable(COLUMNS, List.of(), 1), 0, 10);
        fixture.metadata.getCatalogStore().addContentVersion();

        fixture.maintenance.tier(table.id(), positions);

        assertThat(fixture.archive.loadSnapshot(fixture.readHead(table)).mayBeAheadOfLog())
                .isFalse();
    }

    @Test
    void replyToAPartDoesNotGrowWithItsDeletes() {
        fixture = new TieringFixture(directory, Map.of());
        Member peer = fixture.startTieringNode("tiering-2").self();
        TableDefinition table = fixture.createTable(COLUMNS, List.of(0), 1);
        appendEvents(table, 0, 100_000);
        fixture.tierTable(table);
        appendEvents(table, 0, 100_000);

        SharedRound.PartReply reply = fixture.rpcClient
                .call(
                        peer.rpcAddress(),
                        SharedRound.WRITE_PART,
                        new SharedRound.PartRequest(
                                new ObjectLocations(fixture.getTableLocation(table), "lease"),
                                fixture.readHead(table),
                                fixture.getEndPositions(),
                                Duration.ZERO,
                                false),
                        TIMEOUT)
                .join();

        assertThat(MessageCodec.encode(reply).length).isLessThan(20_000);
        assertThat(fixture.store.hasObject(reply.deletesLocation())).isTrue();
    }

    @Test
    void lagFollowsARename() {
        fixture = new TieringFixture(directory, Map.of());
        fixture.stopNode("tiering-1");
        MeterRegistry meters = fixture.startTieringNode("tiering-2").meterRegistry();
        TableDefinition table = fixture.createTable(COLUMNS, List.of(), 1);
        Callable<List<String>> listTableTags = () -> meters.find("sonmar.tiering.lag").gauges().stream()
                .map(gauge -> gauge.getId().getTag("table"))
                .toList();
        await().atMost(TIMEOUT).until(listTableTags, List.of(table.name())::equals);
        fixture.tierTable(table);
        appendEvents(table, 0, 100);
        fixture.tierTable(table);
        List<String> objects = fixture.listObjects(table);

        fixture.metadata
                .getCatalogStore()
                .editCatalog(catalog -> List.of(CatalogEdit.forTable(
                        catalog.getTable(table.id()).withDefinition(table.withIdentity(table.id(), "renamed")))));

        await().atMost(TIMEOUT).until(listTableTags, List.of("renamed")::equals);
        // An object's key names its task's lease, so the task has not restarted, which would postpone its next round.
        appendEvents(table, 100, 100);
        fixture.tierTable(table);
        assertThat(fixture.listObjects(table).stream()
                        .map(TieringNodeTest::getParentKey)
                        .distinct())
                .containsExactlyInAnyOrderElementsOf(objects.stream()
                        .map(TieringNodeTest::getParentKey)
                        .distinct()
                        .toList());
    }

    private static String getParentKey(String location) {
        return location.substring(0, location.lastIndexOf('/'));
    }

    @Test
    void roundRaisesTheMinimumPositionsToItsCoverage() {
        fixture = new TieringFixture(directory, Map.of());
        TableDefinition table = fixture.createTable(COLUMNS, List.of(), 1);
        appendEvents(table, 0, 100);

        fixture.tierTable(table);

        assertThat(fixture.metadata.readMinPositions()).isEqualTo(fixture.getEndPositions());
    }

    @Test
    void idleTableAdvancesOnlyWhenTheLogDoes() {
        fixture = new TieringFixture(directory, Map.of("tiering.interval", "50ms", "tiering.idle-interval", "0"));
        TableDefinition idleTable = fixture.createTable(COLUMNS, List.of(), 1);
        appendEvents(fixture.createTable(COLUMNS, List.of(), 1), 0, 100);

        await().atMost(TIMEOUT)
                .until(() -> fixture.archive
                        .loadCoverage(fixture.readHead(idleTable))
                        .positions()
                        .equals(fixture.getEndPositions()));
        ArchivePointer pointer = fixture.readHead(idleTable).archive();
        fixture.tierTable(idleTable);

        assertThat(fixture.readHead(idleTable).archive()).isEqualTo(pointer);
    }

    @Test
    void idleTablesDoNotCommitAndTheLogIsTrimmed() {
        fixture = new TieringFixture(directory, Map.of("tiering.interval", "50ms", "cut.retention", "0"));
        TableDefinition emptyTable = fixture.createTable(COLUMNS, List.of(), 1);
        TableDefinition idleTable = fixture.createTable(COLUMNS, List.of(), 1);
        appendEvents(idleTable, 0, 100);
        fixture.tierTable(idleTable);
        ArchivePointer pointer = fixture.readHead(idleTable).archive();

        appendEvents(fixture.createTable(COLUMNS, List.of(), 1), 0, 100);

        await().atMost(TIMEOUT)
                .until(() -> fixture.log
                        .readTrimPosition(0)
                        .join()
                        .equals(fixture.getEndPositions().getFirst()));
        assertThat(fixture.readHead(emptyTable).archive()).isNull();
        assertThat(fixture.readHead(idleTable).archive()).isEqualTo(pointer);

        appendEvents(idleTable, 100, 100);

        await().atMost(TIMEOUT)
                .until(() -> fixture.log
                        .readTrimPosition(0)
                        .join()
                        .equals(fixture.getEndPositions().getFirst()));
        fixture.tierTable(idleTable);
        assertThat(fixture.readRows(fixture.readHead(idleTable), TABLE_COLUMNS)).hasSize(200);
    }

    @Test
    void smallAndLargeEntriesKeepTheirOrderAndOffsets() {
        fixture = new TieringFixture(directory, Map.of());
        TableDefinition table = fixture.createTable(COLUMNS, List.of(0), 1);
        Random random = new Random(1);
        long[] offsets = new long[table.bucketCount()];
        Map<Long, List<Object>> expectedRows = new HashMap<>();
        for (long version = 0; version < 60; version++) {
            LongVector ids = LongVector.of(
                    random.longs(random.nextInt(3) == 0 ? 1000 : 10, 0, 1500).toArray());
            int[] buckets = BucketRouter.getBucketsOfKeys(table, Batch.of(ids));
            boolean[] deletes = new boolean[ids.size()];
            for (int row = 0; row < ids.size(); row++) {
                deletes[row] = random.nextInt(5) == 0;
                expectedRows.put(ids.values()[row], List.of(ids.values()[row], version, offsets[buckets[row]]++));
                if (deletes[row]) {
                    expectedRows.remove(ids.values()[row]);
                }
            }
            fixture.appendChanges(
                    table, Batch.of(ids, VectorBuilder.repeat(Value.ofBigint(version), ids.size())), deletes);
            if (version % 20 == 19) {
                fixture.tierTable(table);
            }
        }

        TableEntry head = fixture.readHead(table);
        assertThat(fixture.readRows(head, List.of(0, 1, HiddenColumn.OFFSET.getIndex())))
                .containsExactlyInAnyOrderElementsOf(expectedRows.values());
        assertThat(fixture.archive.loadCoverage(head).offsets()).isEqualTo(offsets);
    }

    private void appendEvents(TableDefinition table, long firstId, int count) {
        LongVector ids =
                LongVector.of(LongStream.range(firstId, firstId + count).toArray());
        fixture.appendChanges(table, Batch.of(ids, ids), null);
    }

    private ReadResult readLog(long position) {
        return Futures.getResult(fixture.log.read(new ReadRequest(0, position, null, 1 << 20, Duration.ZERO)));
    }
}
