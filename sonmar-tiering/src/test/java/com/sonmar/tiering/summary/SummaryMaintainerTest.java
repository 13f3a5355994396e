package com.sonmar.tiering.summary;

import static com.sonmar.incremental.summary.SummaryTimes.DAY;
import static com.sonmar.incremental.summary.SummaryTimes.HOUR;
import static com.sonmar.incremental.summary.SummaryTimes.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.SnapshotObjects;
import com.sonmar.archive.WrittenFile;
import com.sonmar.archive.summary.Summary;
import com.sonmar.archive.summary.SummaryIndex;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.incremental.summary.CellLayout;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.metadata.TableEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After any commits and failures, each grain's cells equal the snapshot's rows at the times that the summary claims. */
class SummaryMaintainerTest {
    private static final long START = 19_000 * DAY;
    private static final int DAY_COUNT = 12;
    private static final List<Column> COLUMNS = List.of(
            new Column(1, "t", DataType.TIMESTAMPTZ, true),
            new Column(2, "store", DataType.INTEGER, true),
            new Column(3, "amount", DataType.INTEGER, true));

    /** So small that tables overflow, a backfill has several steps, and files move to several pages. */
    private static final SummaryLimits LIMITS = new SummaryLimits(64 << 10, 2000, 1, 1, Duration.ZERO, 6, 3);

    private final Random random = new Random(1);
    private SummaryFixture fixture;

    private static final class CrashException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    @BeforeEach
    void createTable(@TempDir Path directory) {
        fixture = new SummaryFixture(directory, COLUMNS, LIMITS);
        fixture.declareSummary(MINUTE, List.of(1), List.of(2));
        fixture.tierRows(drawRows(5000, 0, DAY_COUNT));
    }

    @AfterEach
    void stopFixture() {
        fixture.close();
    }

    @Test
    void backfillRunsLatestFirstAndContinuesAfterACrash() {
        fixture.getMaintainer().runStep();
        TimeRanges firstTimes = findValidTimes();
        assertThat(firstTimes.contains(START + (DAY_COUNT - 1) * DAY)).isTrue();
        assertThat(firstTimes.contains(START)).isFalse();
        crashBeforeCommit();
        assertThat(findValidTimes()).isEqualTo(firstTimes);
        List<ArchiveFile> firstFiles = getSummary().grains().getFirst().files();

        fixture.getMaintainer().runStep();

        assertThat(getSummary().grains().getFirst().files()).containsAll(firstFiles);
        assertThat(findValidTimes().findMinTime()).isLessThan(firstTimes.findMinTime());
        finishMaintenance();
    }

    @Test
    void stepThatHasEndedTheProcessTwiceIsSuspendedUntilTheViewsChange() throws IOException {
        exitDuringStep();
        exitDuringStep();

        assertThat(fixture.getMaintainer().runStep()).isFalse();
        assertThat(fixture.loadIndex().summaries()).isEmpty();

        fixture.declareSummary(MINUTE, List.of(), List.of(2));
        assertThat(fixture.getMaintainer().runStep()).isTrue();
    }

    @Test
    void completedStepForgetsAnExit() throws IOException {
        exitDuringStep();
        assertThat(fixture.getMaintainer().runStep()).isTrue();
        exitDuringStep();

        finishMaintenance();
    }

    /** Restarts the maintainer with the file that its job has while it runs. */
    private void exitDuringStep() throws IOException {
        Path savedDirectory = fixture.jobDirectory.resolveSibling("saved-jobs");
        fixture.beforeCommit = () -> {
            assertThat(fixture.jobDirectory.toFile().renameTo(savedDirectory.toFile()))
                    .isTrue();
            throw new CrashException();
        };
        assertThatThrownBy(fixture.getMaintainer()::runStep).isInstanceOf(CrashException.class);
        Files.move(savedDirectory, fixture.jobDirectory);
        fixture.beforeCommit = () -> {};
        fixture.restartMaintainer();
    }

    @Test
    void mergeWithRoomForOneOpenFileKeepsAllStates() {
        finishMaintenance();
        for (int round = 0; round < 3; round++) {
            fixture.tierRows(drawRows(500, DAY_COUNT - 1, DAY_COUNT));
        }
        Summary summary = getSummary();
        Summary.Grain grain = summary.grains().getFirst();
        CellLayout layout = new CellLayout(fixture.getCachedHead().definition(), summary.definition());

        List<ArchiveFile> outputs =
                fixture.createMerger(1).mergeFiles(layout, grain.bucketMicros(), grain.files(), TimeRanges.NONE);

        List<ArchiveFile> mergedOutputs = fixture.createMerger(Long.MAX_VALUE)
                .mergeFiles(layout, grain.bucketMicros(), grain.files(), TimeRanges.NONE);
        assertThat(Summary.Totals.ofFiles(outputs).cellCount())
                .isGreaterThan(Summary.Totals.ofFiles(mergedOutputs).cellCount());
        fixture.commitChange(new SnapshotChange.Summaries(fixture.loadIndex()
                .withSummaries(List.of(summary.withCells(
                        summary.times(),
                        Transforms.mapList(
                                summary.grains(),
                                other -> other.equals(grain) ? grain.replaceFiles(grain.files(), outputs) : other))))));
        checkCells();
    }

    @Test
    void backfillIncludesTheRoundsThatPassItsScan() {
        fixture.beforeCommit = () -> fixture.tierRows(drawRows(100, 0, DAY_COUNT));
        fixture.getMaintainer().runStep();
        assertThat(findValidTimes().isEmpty()).isFalse();
        checkCells();
    }

    @ParameterizedTest
    @ValueSource(strings = {"retention", "compaction"})
    void backfillIsRefusedIfItsFilesAreReplaced(String change) {
        long lastDay = START + (DAY_COUNT - 1) * DAY;
        fixture.beforeCommit = switch (change) {
            case "retention" -> () -> fixture.removeRowsBefore(lastDay);

            default -> fixture::compactRows;
        };
        assertThat(fixture.getMaintainer().runStep()).isFalse();
        assertThat(fixture.loadIndex().summaries()).isEmpty();
        finishMaintenance();
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 1", "true, 0", "true, 1"})
    void backfillLosesOnlyTheDayOfAConcurrentErasure(boolean erasesDuringCommit, int earlierStepCount) {
        if (earlierStepCount > 0) {
            fixture.getMaintainer().runStep();
        }
        long stepEnd = earlierStepCount > 0 ? findValidTimes().findMinTime() : START + DAY_COUNT * DAY;
        long erasedDay = Math.floorDiv(stepEnd - 1, DAY) * DAY;
        Runnable erasure = () -> fixture.eraseRows(erasedDay);
        if (erasesDuringCommit) {
            fixture.afterHeadRead = erasure;
        } else {
            fixture.beforeCommit = erasure;
        }

        assertThat(fixture.getMaintainer().runStep()).isTrue();

        assertThat(findValidTimes().overlaps(erasedDay, erasedDay + DAY - 1)).isFalse();
        assertThat(findValidTimes().contains(erasedDay - 1)).isTrue();
        checkCells();
        fixture.afterHeadRead = () -> {};
        finishMaintenance();
    }

    @Test
    void importAndRetentionRemoveOnlyTheirDaysInTheirOwnCommits() {
        finishMaintenance();
        fixture.importRows(drawRows(50, 5, 1));
        fixture.removeRowsBefore(START + 2 * DAY);

        assertThat(SummaryTimes.SUPPORTED.subtract(findValidTimes()))
                .isEqualTo(
                        TimeRanges.of(START, START + 2 * DAY).unite(TimeRanges.of(START + 5 * DAY, START + 6 * DAY)));
        checkCells();
        finishMaintenance();
    }

    @Test
    void backfillSkipsErasedRows() {
        fixture.eraseRows(START + 5 * DAY);
        finishMaintenance();
    }

    @Test
    void filesOfPagesAreSortedByTheDimensionAndLoseChangedDays() {
        finishMaintenance();
        for (int round = 0; round <= LIMITS.maxOldFileCount(); round++) {
            fixture.tierRows(drawRows(50, 0, DAY_COUNT));
        }
        finishMaintenance();
        fixture.importRows(drawRows(50, 5, 1));
        finishMaintenance();
        Summary.Grain minutes = getSummary().grains().getFirst();
        TableDefinition cellTable = new CellLayout(
                        fixture.getCachedHead().definition(), getSummary().definition())
                .createCellTable();
        assertThat(fixture.archive.getSummaryStore().loadFiles(minutes.pages()))
                .isNotEmpty()
                .allSatisfy(file -> fixture.reader.readLiveRows(
                        cellTable,
                        file,
                        List.of(1),
                        stores -> assertThat(
                                        Arrays.copyOf(((LongVector) stores.getColumn(0)).values(), stores.rowCount()))
                                .isSorted()));
    }

    @Test
    void compactionOfRowsKeepsTheIndex() {
        finishMaintenance();
        SummaryIndex index = fixture.loadIndex();
        fixture.compactRows();
        assertThat(fixture.loadIndex()).isEqualTo(index);
    }

    @Test
    void roundCommitsAfterAnImportAndKeepsItsChangedDays() {
        finishMaintenance();
        TableEntry base = fixture.getCachedHead();
        SnapshotChange round =
                fixture.summarizeRound(base, fixture.createRound(fixture.writeRows(List.of(drawRows(50, 0, 1)))));
        fixture.importRows(drawRows(50, 5, 1));

        fixture.commitChange(base, round);

        assertThat(SummaryTimes.SUPPORTED.subtract(findValidTimes()))
                .isEqualTo(TimeRanges.of(START + 5 * DAY, START + 6 * DAY));
        checkCells();
    }

    /** The first round runs on one node, and the second on both. */
    @Test
    void partsOfARoundAddTheCellsOfTheirLogEntries() {
        fixture.getMaintainer().runStep();
        TimeRanges times = findValidTimes();
        TableDefinition table = fixture.getCachedHead().definition();
        // The fixture's round has covered the first position of each shard.
        fixture.cluster.appendChanges(table, drawRows(100, 0, 1), null);
        fixture.cluster.startTieringNode("tiering-2");
        fixture.cluster.startTieringNode("tiering-3");

        for (int round = 1; round <= 2; round++) {
            for (int rowCount : List.of(10, 500, 40_000, 500)) {
                fixture.cluster.appendChanges(table, drawRows(rowCount, 0, DAY_COUNT), null);
            }
            fixture.cluster.tierTable(table);

            assertThat(fixture.archive.loadSnapshot(fixture.getCachedHead()).getRowCount())
                    .isEqualTo(5000 + round * 41_010);
            assertThat(findValidTimes()).isEqualTo(times);
            checkCells();
        }
    }

    /** A part that is complete without summaries comes from a node that found the index damaged. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void roundHasNoCellsIfOneOfItsPartsLacksThem(boolean isComplete) {
        finishMaintenance();
        SnapshotChange.Tiering round = fixture.createRound(fixture.writeRows(List.of(drawRows(50, 3, 1))));
        RoundSummarizer summarizer = fixture.createSummarizer(fixture.getCachedHead());

        fixture.commitChange(summarizer.attachCells(
                round, List.of(summarizer.finishCells(), new RoundSummarizer.PartCells(isComplete, List.of()))));

        assertThat(findValidTimes().contains(START + 3 * DAY)).isFalse();
        checkCells();
    }

    @Test
    void roundIsRefusedAfterOtherCellsWereCommitted() {
        fixture.getMaintainer().runStep();
        TableEntry base = fixture.getCachedHead();
        SnapshotChange round = fixture.summarizeRound(
                base, fixture.createRound(fixture.writeRows(List.of(drawRows(50, 0, DAY_COUNT)))));
        fixture.getMaintainer().runStep();

        assertThatThrownBy(() -> fixture.commitChange(base, round)).hasMessageContaining("summaries have changed");
    }

    @Test
    void roundWhoseCellsFailCommitsItsRowsAndMarksTheirDays() {
        finishMaintenance();
        List<WrittenFile> files = fixture.writeRows(List.of(drawRows(50, 3, 1)));
        String path = files.getFirst().file().path();
        byte[] bytes = fixture.cluster.store.read(path);
        fixture.cluster.store.delete(path);
        SnapshotChange round = fixture.summarizeRound(fixture.getCachedHead(), fixture.createRound(files));
        fixture.cluster.store.write(path, bytes);
        fixture.commitChange(round);

        assertThat(SummaryTimes.SUPPORTED.subtract(findValidTimes()))
                .isEqualTo(TimeRanges.of(START + 3 * DAY, START + 4 * DAY));
        checkCells();
        finishMaintenance();
    }

    @Test
    void missingCellFilesAreComputedAgain() {
        finishMaintenance();
        getSummary().grains().stream()
                .flatMap(grain -> fixture.listCellFiles(grain).stream())
                .forEach(file -> fixture.cluster.store.delete(file.path()));
        for (int round = 0; round <= LIMITS.maxOldFileCount(); round++) {
            fixture.tierRows(drawRows(50, 0, DAY_COUNT));
        }
        fixture.importRows(drawRows(50, 5, 1));
        finishMaintenance();
    }

    @Test
    void damagedOrOutdatedIndexCountsAsEmpty() {
        finishMaintenance();
        fixture.cluster.listObjects(fixture.getCachedHead().definition()).stream()
                .filter(location -> location.endsWith(".summaries.json"))
                .forEach(location -> fixture.cluster.store.write(location, new byte[] {'{', '}'}));
        assertThat(new Archive(fixture.cluster.store).loadSummaries(fixture.getCachedHead()))
                .isEqualTo(SummaryIndex.EMPTY);

        fixture.tierRows(drawRows(50, 0, 1));
        fixture.commitChange(new SnapshotChange.Summaries(new SummaryIndex(
                SummaryIndex.STATE_VERSION + 1, fixture.loadIndex().summaries(), List.of())));
        assertThat(fixture.loadIndex()).isEqualTo(SummaryIndex.EMPTY);
        finishMaintenance();
    }

    @Test
    void summaryEndsWithItsLastDeclaration() {
        fixture.declareSummary(HOUR, List.of(), List.of(2));
        finishMaintenance();
        fixture.declarations.removeFirst();
        finishMaintenance();
        fixture.declarations.clear();
        fixture.getMaintainer().maintainSummaries();
        assertThat(fixture.loadIndex()).isEqualTo(SummaryIndex.EMPTY);
    }

    @Test
    void indexNamesABoundedNumberOfFiles() {
        finishMaintenance();
        for (int round = 0; round < 40; round++) {
            fixture.tierRows(drawRows(200, DAY_COUNT + 9 * round, 1));
            fixture.getMaintainer().maintainSummaries();
            assertThat(getSummary().grains()).allMatch(grain -> grain.files().size() <= LIMITS.maxOldFileCount());
        }
        assertThat(getSummary().grains()).allMatch(grain -> grain.pages().size() > 1);
        checkCells();
    }

    /** A commit or a crash may precede each commit of the maintainer, and any snapshot but the last may expire. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void cellsStayExactThroughRandomCommitsCrashesAndExpiry(int seed) {
        random.setSeed(seed);
        Set<String> committedLocations = new HashSet<>();
        boolean hasHadPages = false;
        for (int step = 0; step < 60; step++) {
            commitRandomChange();
            fixture.beforeCommit = () -> {
                switch (random.nextInt(6)) {
                    case 0 -> throw new CrashException();
                    case 1 -> commitRandomChange();
                    default -> {}
                }
            };
            try {
                fixture.getMaintainer().runStep();
            } catch (CrashException e) {
                fixture.restartMaintainer();
            }
            checkCells();
            hasHadPages |= fixture.loadIndex()
                    .listGrains()
                    .anyMatch(grain -> !grain.pages().isEmpty());
            committedLocations.addAll(fixture.archive.findReferencedLocations(fixture.history));
            while (fixture.history.size() > 4) {
                expireSnapshot(random.nextInt(fixture.history.size() - 1));
            }
            assertThat(fixture.cluster.listObjects(fixture.getCachedHead().definition()))
                    .filteredOn(committedLocations::contains)
                    .containsExactlyInAnyOrderElementsOf(fixture.archive.findReferencedLocations(fixture.history));
        }
        assertThat(hasHadPages).isTrue();
        finishMaintenance();
    }

    private void commitRandomChange() {
        switch (random.nextInt(12)) {
            case 0 -> fixture.importRows(drawRows(50, random.nextInt(DAY_COUNT), 1));
            case 1 -> fixture.removeRowsBefore(START + random.nextInt(3) * DAY);
            case 2 -> fixture.compactRows();
            case 3, 4, 5, 6 -> fixture.tierRows(drawRows(100, random.nextInt(DAY_COUNT), 1));
            default -> fixture.tierRows(drawRows(100, random.nextInt(600), 1 + random.nextInt(20)));
        }
    }

    private void expireSnapshot(int index) {
        IntFunction<SnapshotObjects> listObjects =
                other -> new SnapshotObjects(fixture.archive, fixture.history.get(other));
        assertThat(listObjects
                        .apply(index)
                        .findExclusiveLocations(
                                index == 0 ? null : listObjects.apply(index - 1),
                                listObjects.apply(index + 1),
                                locations -> locations.forEach(fixture.cluster.store::delete)))
                .isTrue();
        fixture.history.remove(index);
    }

    private void crashBeforeCommit() {
        fixture.beforeCommit = () -> {
            throw new CrashException();
        };
        assertThatThrownBy(fixture.getMaintainer()::runStep).isInstanceOf(CrashException.class);
        fixture.beforeCommit = () -> {};
        fixture.restartMaintainer();
    }

    private void finishMaintenance() {
        fixture.beforeCommit = () -> {};
        fixture.getMaintainer().maintainSummaries();
        fixture.getMaintainer().maintainSummaries();
        assertThat(findValidTimes()).isEqualTo(SummaryTimes.SUPPORTED);
        checkCells();
    }

    private Summary getSummary() {
        return Iterables.getOnlyElement(fixture.loadIndex().summaries());
    }

    private TimeRanges findValidTimes() {
        return SummaryTimes.findValidTimes(fixture.loadIndex(), getSummary());
    }

    private void checkCells() {
        TableEntry head = fixture.getCachedHead();
        SummaryIndex index = fixture.loadIndex();
        List<List<Object>> rows = fixture.cluster.readRows(head, List.of(0, 1, 2));
        TimeRanges changedDays = SummaryTimes.fromRanges(index.changedDays());
        for (Summary summary : index.summaries()) {
            TimeRanges times = SummaryTimes.findValidTimes(index, summary);
            for (Summary.Grain grain : summary.grains()) {
                Map<List<Object>, List<Long>> expected = new HashMap<>();
                for (List<Object> row : rows) {
                    if (row.getFirst() instanceof Long time && times.contains(time)) {
                        expected.merge(
                                List.of(time - time % grain.bucketMicros(), row.get(1)),
                                List.of(1L, (Long) row.get(2)),
                                (left, right) -> List.of(left.get(0) + right.get(0), left.get(1) + right.get(1)));
                    }
                }
                Map<List<Object>, List<Long>> actual = readCells(summary, grain);
                actual.keySet().removeIf(key -> changedDays.contains((Long) key.getFirst()));
                assertThat(Maps.difference(actual, expected).toString()).isEqualTo("equal");
            }
        }
    }

    /** Returns the count and the sum by bucket and store. */
    private Map<List<Object>, List<Long>> readCells(Summary summary, Summary.Grain grain) {
        Batch results = fixture.readResults(summary, grain);
        Map<List<Object>, List<Long>> cells = new HashMap<>();
        for (int row = 0; row < results.rowCount(); row++) {
            cells.put(
                    List.of(
                            results.getColumn(0).getObject(row),
                            results.getColumn(1).getObject(row)),
                    List.of((Long) results.getColumn(2).getObject(row), (Long)
                            results.getColumn(3).getObject(row)));
        }
        return cells;
    }

    /** The first row has no time. */
    private Batch drawRows(int rowCount, int firstDay, int dayCount) {
        boolean[] nulls = new boolean[rowCount];
        nulls[0] = true;
        long[] times = random.longs(rowCount, START + firstDay * DAY, START + (firstDay + dayCount) * DAY)
                .toArray();
        return Batch.of(
                new LongVector(times, nulls, rowCount),
                LongVector.of(random.longs(rowCount, 0, 5).toArray()),
                LongVector.of(random.longs(rowCount, -100, 100).toArray()));
    }
}
