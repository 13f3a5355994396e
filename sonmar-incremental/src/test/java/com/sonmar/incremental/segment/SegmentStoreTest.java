package com.sonmar.incremental.segment;

import static com.google.common.base.Preconditions.checkState;
import static com.sonmar.incremental.TableFixture.NOW;
import static com.sonmar.incremental.TableFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.ImmutableMap;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.ValueRange;
import com.sonmar.common.type.Value;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.incremental.TableFixture;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.ChangeWindow;
import com.sonmar.incremental.request.DeltaInput;
import com.sonmar.incremental.request.LoadPolicy;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.metadata.TableEntry;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs each step of a store's maintenance, and then compares its rows with scans at every cut so far. */
class SegmentStoreTest extends StoreFixture {
    @Test
    void dividesAGrowingPartitionEvenIfManyRowsShareATime() {
        checkQuery(TOTALS, tables.getPositions());
        int rowCount = PartitionWriter.TARGET_ROW_COUNT;
        for (int round = 0; round < 3; round++) {
            upsertRows(round * rowCount, rowCount, id -> switch (id % 3) {
                case 0 -> null;
                case 1 -> NOW - HOUR / 2;
                default -> NOW - random.nextLong(HOUR);
            });
            foldAllChanges();
        }

        assertThat(listPartitions()).hasSizeGreaterThan(2);
        assertThat(Partition.uniteTimes(listPartitions())).isEqualTo(TimeRanges.ALL);
        checkAllCuts(TOTALS);
        checkAllCuts(TOTALS + " WHERE t >= now() - interval '30 minutes'");
        checkAllCuts(TOTALS + " WHERE t > now() - interval '30 minutes'");
    }

    @Test
    void joinsSmallAdjacentPartitions() {
        upsertRecentRows(0, 2000);
        for (int minutes = 10; minutes < 50; minutes += 10) {
            checkAllCuts(TOTALS + " WHERE t > now() - interval '%d minutes'".formatted(minutes));
        }
        checkAllCuts(TOTALS);
        assertThat(listPartitions()).hasSizeGreaterThan(4);

        upsertRecentRows(1900, 200);
        foldAllChanges();

        assertThat(listPartitions()).hasSize(1);
        checkAllCuts(TOTALS);
        checkAllCuts(TOTALS + " WHERE t < now() - interval '15 minutes'");
    }

    @Test
    void cancelsRemovalsOnceTheyAreMany() {
        upsertRecentRows(0, 3000);
        checkAllCuts(TOTALS);
        foldAllChanges();

        upsertRecentRows(0, 50);
        foldAllChanges();
        assertThat(listSegments()).anyMatch(Segment::isRemoval);
        checkAllCuts(TOTALS);

        upsertRecentRows(0, 2000);
        foldAllChanges();
        assertThat(Segment.countRows(listSegments())).isEqualTo(3000);
        checkAllCuts(TOTALS);
    }

    @Test
    void reclustersByTheTextColumnThatPanelsFilterOn() {
        upsertRecentRows(0, 20_000);
        checkAllCuts("SELECT count(channel), count(store) FROM orders");
        List<String> filters = List.of("= 'web'", "= 'app'", "IN ('mail', 'web', 'absent')", "> 'phone'", "IS NULL");
        filters.forEach(filter -> checkAllCuts(TOTALS + " WHERE channel " + filter));

        foldAllChanges();

        assertThat(listSegments())
                .isNotEmpty()
                .allMatch(segment -> segment.layout().clusterColumn() == CHANNEL_COLUMN);
        upsertRecentRows(19_000, 2000);
        filters.forEach(filter -> checkAllCuts(TOTALS + " WHERE channel " + filter));
    }

    @Test
    void mergedChangeSetsServeTheCutsWithinThem() {
        checkQuery(TOTALS, tables.getPositions());
        for (int round = 0; round < 20; round++) {
            upsertRecentRows(10 * round, 30);
            store.getChanges().readUpTo(tables.getPositions());
        }
        int unmergedCount = planChangeReads(TimeRanges.ALL).orElseThrow().size();

        store.getChanges().mergeSets();

        assertThat(planChangeReads(TimeRanges.ALL).orElseThrow()).hasSizeLessThan(unmergedCount);
        // This cut precedes the partitions in two shards, and follows them in the third.
        foldAllChanges();
        upsertRecentRows(0, 30);
        cuts.add(new Positions(new long[] {
            cuts.get(3).values()[0], cuts.get(9).values()[1], cuts.getLast().values()[2]
        }));
        checkAllCuts(TOTALS);
    }

    @Test
    void readsTrimmedChangesAndNewColumnsFromTheTails() {
        checkQuery(TOTALS, tables.getPositions());
        for (int round = 0; round < 5; round++) {
            upsertRecentRows(100 * round, 300);
            foldAllChanges();
        }
        checkAllCuts("SELECT channel, count(*) FROM orders GROUP BY 1");
        upsertRecentRows(0, 10);
        foldAllChanges();
        long untrimmedBytes = store.getChanges().getSizeInBytes();

        store.getChanges().trimSets(0, tables.getPositions());

        assertThat(store.getChanges().getSizeInBytes()).isLessThan(untrimmedBytes);
        checkAllCuts(TOTALS);
        checkAllCuts("SELECT store, sum(id) FROM orders GROUP BY 1");
    }

    @Test
    void lateRowsOutlastTheOtherChanges() {
        upsertRecentRows(0, 10);
        store.getChanges().readUpTo(tables.getPositions());
        String history = TOTALS + " WHERE t < now() - interval '1 day'";
        checkAllCuts(history);
        int rowCount = 3 * Batch.TARGET_ROW_COUNT;
        for (int round = 1; round <= 3; round++) {
            upsertRows(round * rowCount, rowCount, id -> NOW - random.nextLong(HOUR) - (id % 100 == 0 ? 48 * HOUR : 0));
            store.getChanges().readUpTo(tables.getPositions());
        }

        store.getChanges().trimSets(store.getChanges().getSizeInBytes() * 2 / 5, tables.getPositions());

        assertThat(planChangeReads(TimeRanges.ALL)).isEmpty();
        assertThat(planChangeReads(TimeRanges.of(0, NOW - 24 * HOUR)).orElseThrow())
                .hasSize(3)
                .allMatch(read -> read.segment().rowCount() < rowCount / 50);
        checkAllCuts(history);
    }

    @Test
    void reloadsEvictedPartitions() {
        upsertRecentRows(0, 250_000);
        String panel = "SELECT store, count(channel), sum(amount), sum(id) FROM orders GROUP BY 1";
        try (SegmentStores stores = new SegmentStores(tables.getContext(), tables::getPositions)) {
            Function<CacheRequest.Delta, CacheResult> evaluator =
                    delta -> stores.computeDelta(delta, new MemoryBudget(1 << 26));
            checkQuery(panel, tables.getPositions(), evaluator);
            long loadedBytes = stores.getSizeInBytes(Medium.MEMORY);

            stores.evictPartitions();

            assertThat(stores.getSizeInBytes(Medium.MEMORY))
                    .isPositive()
                    .isLessThan(Math.min(loadedBytes, OFF_HEAP_BYTES));
            upsertRecentRows(0, 1000);
            cuts.forEach(positions -> checkQuery(panel, positions, evaluator));
        }
    }

    @Test
    void projectsTheSizeOfAddedShardsFromTheHeldOnes() {
        upsertRecentRows(0, 1000);
        Set<Integer> heldShards = Set.copyOf(tables.getCut("orders").listShards());
        try (SegmentStores stores = new SegmentStores(tables.getContext(), tables::getPositions)) {
            stores.setOwnedShards(heldShards);
            checkQuery(TOTALS, tables.getPositions(), delta -> stores.computeDelta(delta, new MemoryBudget(1 << 26)));
            long shardBytes = stores.getSizeInBytes(Medium.MEMORY) / heldShards.size();

            assertThat(stores.hasRoomForShards(Set.of(heldShards.size()))).isTrue();
            assertThat(stores.hasRoomForShards(
                            ContiguousSet.closedOpen(heldShards.size(), (int) (OFF_HEAP_BYTES / shardBytes))))
                    .isFalse();
        }
    }

    @Test
    void idleColumnsGiveWayToAWindowThatDoesNotFit() {
        upsertRows(0, 250_000, _ -> NOW - random.nextLong(300 * SECOND));
        String window = " FROM orders WHERE t > now() - interval '10 minutes'";
        try (SegmentStores stores = new SegmentStores(tables.getContext(), tables::getPositions)) {
            Function<CacheRequest.Delta, CacheResult> evaluator =
                    delta -> stores.computeDelta(delta, new MemoryBudget(1 << 26));
            checkQuery(
                    "SELECT count(channel), sum(store), sum(amount), sum(id)" + window,
                    tables.getPositions(),
                    evaluator);
            long wideBytes = stores.getSizeInBytes(Medium.MEMORY);
            stores.evictPartitions(Duration.ZERO);
            assertThat(stores.getSizeInBytes(Medium.MEMORY)).isLessThan(wideBytes);
            checkQuery("SELECT count(*)" + window, tables.getPositions(), evaluator);
            await().atMost(Duration.ofSeconds(30))
                    .until(() -> stores.getSizeInBytes(Medium.MEMORY) < wideBytes * 4 / 5);
        }
    }

    @Test
    void contentChangeKeepsThePartitionsOfOtherTimes() {
        tables.appendRows("events", List.of(TableFixture.drawRow(random, 1, NOW)), _ -> false);
        String panel = "SELECT count(*), sum(id) FROM events WHERE t > now() - interval '1 minute'";
        try (SegmentStores stores = new SegmentStores(tables.getContext(), tables::getPositions)) {
            Function<CacheRequest.Delta, CacheResult> evaluator =
                    delta -> stores.computeDelta(delta, new MemoryBudget(1 << 26));
            checkQuery(panel, tables.getPositions(), evaluator);

            tables.replaceEvents(TimeRanges.NONE, List.of(TableFixture.drawRow(random, 2, NOW - 100 * HOUR)));
            tables.appendRows("events", List.of(TableFixture.drawRow(random, 3, NOW)), _ -> false);

            checkQuery(panel, tables.getPositions(), delta -> evaluator.apply(createNonWaitingDelta(delta)));
            checkQuery("SELECT count(*), sum(id) FROM events", tables.getPositions(), evaluator);
        }
    }

    @Test
    void contentChangeDoesNotCountTheSharedRowsTwice() {
        tables.appendRows(
                "events",
                IntStream.range(0, 20_000)
                        .mapToObj(id -> TableFixture.drawRow(random, id, NOW))
                        .toList(),
                _ -> false);
        String panel = "SELECT count(*), sum(id) FROM events WHERE t > now() - interval '1 minute'";
        try (SegmentStores stores = new SegmentStores(tables.getContext(), tables::getPositions)) {
            Function<CacheRequest.Delta, CacheResult> evaluator =
                    delta -> stores.computeDelta(delta, new MemoryBudget(1 << 26));
            checkQuery(panel, tables.getPositions(), evaluator);
            long byteCount = stores.getSizeInBytes(Medium.MEMORY);

            tables.replaceEvents(TimeRanges.NONE, List.of(TableFixture.drawRow(random, -1, NOW - 100 * HOUR)));
            checkQuery(panel, tables.getPositions(), evaluator);

            assertThat(stores.getSizeInBytes(Medium.MEMORY)).isLessThan(byteCount * 3 / 2);
        }
    }

    @Test
    void keepsItsRowsThroughOutagesOfTheObjectStoreAndTheLog() {
        upsertRecentRows(0, 100);
        List<SqlState> failures = List.of(SqlState.IO_ERROR, SqlState.CANNOT_CONNECT_NOW);
        AtomicInteger roundCount = new AtomicInteger();
        try (SegmentStores stores = new SegmentStores(tables.getContext(), () -> {
            int round = roundCount.getAndIncrement();
            if (round < failures.size()) {
                throw failures.get(round).toException("round %d has failed", round);
            }
            return tables.getPositions();
        })) {
            checkQuery(TOTALS, tables.getPositions(), delta -> stores.computeDelta(delta, new MemoryBudget(1 << 26)));

            await().atMost(Duration.ofSeconds(30)).until(() -> roundCount.get() > failures.size());

            assertThat(stores.getSizeInBytes(Medium.MEMORY)).isPositive();
        }
    }

    @Test
    void loadsMoreThanAMinuteAheadOfAMovingBound() {
        upsertRecentRows(0, 100);
        TableCut cut = tables.getCut("orders");
        DeltaInput input = tables.planView(TOTALS, NOW).createDeltaInput(false);
        long bound = NOW - 120 * SECOND;
        ChangeWindow removed = new ChangeWindow(TimeRanges.of(bound - 5 * SECOND, bound), cut.positions());

        computeDelta(new CacheRequest.Delta(
                cut,
                cut.listShards(),
                input,
                List.of(),
                TimeRanges.NONE,
                new CacheRequest.Removal(input, removed),
                TimeRanges.NONE,
                LoadPolicy.WAITING,
                Medium.MEMORY));

        await().until(() -> Partition.uniteTimes(listPartitions()).encloses(bound, bound + 80 * SECOND));
    }

    /** An import or a schema change closes a store while requests still use it. */
    @ParameterizedTest
    @ValueSource(strings = {TOTALS, TOTALS + " WHERE t < now() - interval '10 minutes'"})
    void closedStoreAnswersOrMissesWithoutHanging(String panel) {
        upsertRecentRows(0, 100);
        checkAllCuts(TOTALS + " WHERE t < now() - interval '20 minutes'");
        CacheRequest.Delta delta = createDelta(tables.getCut("orders"), tables.planView(panel, NOW));

        store.close();

        assertTimeoutPreemptively(Duration.ofMinutes(1), () -> {
            store.getLoader()
                    .prefetchTimes(new RequiredRows(
                            TimeRanges.ALL, delta.input().fragment().columns(), NOW, Medium.MEMORY, true));
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThat(CacheResult.catchFailure(() -> computeDelta(delta)).getOutcome())
                        .isEqualTo(CacheOutcome.FAILED);
            }
        });
    }

    /** The partitions are always behind the newest snapshot if tiering commits more often than they are folded. */
    @Test
    void adoptsSnapshotsWhileTieringCommitsInEveryRound() {
        TableEntry entry = tables.getCut("orders").entry();
        for (int version = 2; version <= 10; version++) {
            // A snapshot without files is exact, because only another table has changes.
            tables.appendRows("events", List.of(TableFixture.drawRow(random, version, NOW)), _ -> false);
            Positions positions = tables.getPositions();
            maintenance.foldChanges(positions);
            maintenance.offerSnapshot(new TableCut(
                    new TableEntry(entry.definition(), positions.toList(), null, false),
                    version,
                    tables.getCut("events").content(),
                    positions));
        }

        assertThat(store.getSource().getCut().catalogVersion()).isGreaterThan(6);
    }

    @Test
    void holdsAShardsRowsOnceAfterTheWorkersShardsChange() {
        upsertRecentRows(0, 20_000);
        TableCut cut = tables.getCut("orders");
        CacheRequest.Delta delta = createDelta(cut, tables.planView(TOTALS, NOW));
        try (SegmentStores stores = new SegmentStores(tables.getContext(), tables::getPositions)) {
            checkState(stores.computeDelta(delta, new MemoryBudget(1 << 26)).getOutcome() == CacheOutcome.REFRESHED);
            long allShardsBytes = stores.getSizeInBytes(Medium.MEMORY);
            stores.computeDelta(delta.withShards(List.of(0, 1)), new MemoryBudget(1 << 26));
            assertThat(stores.getSizeInBytes(Medium.MEMORY)).isLessThan(allShardsBytes * 5 / 4);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"events", "orders"})
    void keepsTheRowsOfItsRemainingShards(String table) {
        List<List<Object>> rows = IntStream.range(0, 20_000)
                .mapToObj(id -> TableFixture.drawRow(random, id, NOW - id))
                .toList();
        tables.archiveEvents(rows);
        tables.appendRows(table, rows, _ -> false);
        String panel = TOTALS.replace("orders", table);
        try (SegmentStores stores = new SegmentStores(tables.getContext(), tables::getPositions);
                SegmentStores others = new SegmentStores(tables.getContext(), tables::getPositions)) {
            stores.setOwnedShards(Set.of(0, 1, 2));
            checkQuery(panel, tables.getPositions(), delta -> stores.computeDelta(delta, new MemoryBudget(1 << 26)));
            long allShardsBytes = stores.getSizeInBytes(Medium.MEMORY);
            // The remaining shard's delta is COLD if any row has to be loaded.
            Function<CacheRequest.Delta, CacheResult> evaluator = delta -> CacheResult.addDeltas(List.of(
                    stores.computeDelta(createNonWaitingDelta(delta).withShards(List.of(1)), new MemoryBudget(1 << 26)),
                    others.computeDelta(delta.withShards(List.of(0, 2)), new MemoryBudget(1 << 26))));
            tables.appendRows(table, rows.subList(0, 500), _ -> false);
            checkQuery(panel, tables.getPositions(), evaluator);
            stores.setOwnedShards(Set.of(1));
            checkQuery(panel, tables.getPositions(), evaluator);
            await().atMost(Duration.ofSeconds(30))
                    .until(() -> stores.getSizeInBytes(Medium.MEMORY) < allShardsBytes / 2);
            checkQuery(panel, tables.getPositions(), evaluator);
        }
    }

    @Test
    void holdsAColumnOnlyForTheTimesThatReadIt() {
        upsertRecentRows(0, 20_000);
        checkAllCuts("SELECT count(t) FROM orders");
        String wideQuery =
                "SELECT count(channel), sum(id), sum(store) FROM orders WHERE t > now() - interval '1 minute'";
        checkAllCuts(wideQuery);
        Supplier<Partition> oldest = () ->
                store.getPartitions().findPartitions(TimeRanges.of(0, NOW)).getFirst();
        assertThat(oldest.get().columns()).contains(CHANNEL_COLUMN);

        upsertRows(20_000, PartitionWriter.TARGET_ROW_COUNT * 2, _ -> NOW - random.nextLong(HOUR));
        foldAllChanges();
        foldAllChanges();
        assertThat(oldest.get().columns()).doesNotContain(CHANNEL_COLUMN);
        assertThat(listPartitions().getLast().columns()).contains(CHANNEL_COLUMN);
        checkAllCuts(wideQuery);
        checkAllCuts(TOTALS);
    }

    @Test
    void clustersByTheColumnWithTheMostFilterValues() {
        Fragment template = tables.planView(TOTALS, NOW).getFragment();
        Map<Integer, Integer> valueCountsByColumn = ImmutableMap.of(0, 300, STORE_COLUMN, 2000);
        valueCountsByColumn.forEach((column, valueCount) -> {
            for (long value = 0; value < valueCount; value++) {
                Value point = new Value(template.table().getColumnType(column), value);
                store.getSource()
                        .getFilters()
                        .recordFilters(new Fragment(
                                template.table(),
                                template.columns(),
                                new ScanBounds(Map.of(column, List.of(new ValueRange(point, point)))),
                                template.context(),
                                template.stages(),
                                template.output()));
            }
            assertThat(store.getSource().chooseClusterColumn()).isEqualTo(column);
        });
    }

    @Test
    void answersExactlyForAnyDivisionOfTheShards() {
        try (SegmentStores stores = new SegmentStores(tables.getContext(), tables::getPositions)) {
            for (int round = 0; round < 30; round++) {
                upsertRecentRows(50 * round, 200);
                Collection<List<Integer>> parts = Stream.of(0, 1, 2)
                        .collect(Collectors.groupingBy(_ -> random.nextInt(2)))
                        .values();
                checkQuery(
                        TOTALS,
                        tables.getPositions(),
                        delta -> CacheResult.addDeltas(parts.stream()
                                .map(shards -> stores.computeDelta(delta.withShards(shards), new MemoryBudget(1 << 26)))
                                .toList()));
            }
        }
    }

    @Test
    void keepsItsOwnRowsWhileItHasAnotherWorkersShards() {
        upsertRecentRows(0, 20_000);
        CacheRequest.Delta delta = createDelta(tables.getCut("orders"), tables.planView(TOTALS, NOW));
        try (SegmentStores stores = new SegmentStores(tables.getContext(), tables::getPositions)) {
            Function<CacheRequest.Delta, CacheResult> evaluator =
                    request -> stores.computeDelta(request, new MemoryBudget(1 << 26));
            stores.setOwnedShards(Set.of(0, 1));
            evaluator.apply(delta.withShards(List.of(0, 1)));
            long ownBytes = stores.getSizeInBytes(Medium.MEMORY);
            assertThat(evaluator.apply(delta.withShards(List.of(1, 2))).getOutcome())
                    .isEqualTo(CacheOutcome.COLD);

            stores.setOwnedShards(Set.of(0, 1, 2));
            checkQuery(TOTALS, tables.getPositions(), evaluator);
            assertThat(stores.getSizeInBytes(Medium.MEMORY)).isBetween(ownBytes * 5 / 4, ownBytes * 2);
            assertThat(stores.findRequiredTailStart(delta.cut().getDefinition().id(), 2))
                    .isZero();

            stores.setOwnedShards(Set.of(0, 1));
            stores.setOwnedShards(Set.of());
            assertThat(stores.getSizeInBytes(Medium.MEMORY)).isBetween(ownBytes * 3 / 4, ownBytes * 5 / 4);
            assertThat(stores.findRequiredTailStart(delta.cut().getDefinition().id(), 2))
                    .isEqualTo(Long.MAX_VALUE);
        }
    }

    /** A partition is as far behind as its load was long. */
    @Test
    void retainsTheChangesThatAPartitionLacks() {
        upsertRecentRows(0, 10);
        checkAllCuts(TOTALS);
        for (int round = 1; round <= 6; round++) {
            upsertRecentRows(1000 * round, 1000);
            store.getChanges().readUpTo(tables.getPositions());
        }
        long untrimmedBytes = store.getChanges().getSizeInBytes();

        store.trimChanges(untrimmedBytes / 3);
        assertThat(store.getChanges().getSizeInBytes()).isEqualTo(untrimmedBytes);

        foldAllChanges();
        store.trimChanges(untrimmedBytes / 3);
        assertThat(store.getChanges().getSizeInBytes()).isLessThan(untrimmedBytes);
    }
}
