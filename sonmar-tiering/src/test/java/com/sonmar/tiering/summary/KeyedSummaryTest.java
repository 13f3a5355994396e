package com.sonmar.tiering.summary;

import static com.sonmar.incremental.summary.SummaryTimes.DAY;
import static com.sonmar.incremental.summary.SummaryTimes.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.WrittenFile;
import com.sonmar.archive.summary.Summary;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.DataType;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.metadata.TableEntry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

/** The cells of added rows, less those of removed ones, equal a keyed table's live rows. */
class KeyedSummaryTest {
    private static final long START = 19_000 * DAY;
    private static final List<Column> COLUMNS = List.of(
            new Column(1, "t", DataType.TIMESTAMPTZ, true),
            new Column(2, "store", DataType.INTEGER, true),
            new Column(3, "amount", DataType.INTEGER, true),
            new Column(4, "id", DataType.BIGINT, false));
    private static final SummaryLimits LIMITS = new SummaryLimits(64 << 10, 1000, 1, 1, Duration.ZERO, 6, 3);

    private final Random random = new Random(1);
    private SummaryFixture fixture;
    private long nextId;

    @BeforeEach
    void createTable(@TempDir Path directory) {
        fixture = new SummaryFixture(directory, COLUMNS, List.of(3), LIMITS);
        fixture.declareSummary(HOUR, List.of(1), List.of(2));
        runRound(3000, 0.1, true);
    }

    @AfterEach
    void stopFixture() {
        fixture.close();
    }

    @Test
    void backfillSubtractsTheDeletesOfRoundsThatPassItsScan() {
        fixture.beforeCommit = () -> runRound(50, 0.05, true);
        assertThat(fixture.getMaintainer().runStep()).isTrue();
        assertThat(getSummary().times()).isNotEmpty();
        checkCells();
    }

    @Test
    void roundsWithAndWithoutCellsKeepTheSummaryExact() {
        for (int round = 0; round < 8; round++) {
            fixture.getMaintainer().maintainSummaries();
            runRound(100, 0.05, round % 4 != 3);
            checkCells();
        }
        fixture.getMaintainer().maintainSummaries();
        assertThat(SummaryTimes.findValidTimes(fixture.loadIndex(), getSummary()))
                .isEqualTo(SummaryTimes.SUPPORTED);
        checkCells();
    }

    @Test
    void summaryIsRebuiltOnceItFarExceedsItsTable() {
        fixture.getMaintainer().maintainSummaries();
        runRound(10, 0.99, true);
        fixture.compactRows();
        assertThat(countHourCells()).isGreaterThan(1000);

        fixture.getMaintainer().maintainSummaries();

        assertThat(countHourCells())
                .isBetween(
                        1L,
                        fixture.archive.loadSnapshot(fixture.getCachedHead()).getRowCount());
        checkCells();
    }

    @Test
    void purgeLeavesNoCellOfARemovedRow() {
        fixture.getMaintainer().maintainSummaries();
        runRound(10, 0.001, true);
        assertThat(listRemovalFlags()).contains(1L);

        fixture.getMaintainer().purgeCells();
        checkCells();
        assertThat(listRemovalFlags()).doesNotContain(1L);
        fixture.getMaintainer().maintainSummaries();
        assertThat(SummaryTimes.findValidTimes(fixture.loadIndex(), getSummary()))
                .isEqualTo(SummaryTimes.SUPPORTED);
        assertThat(listRemovalFlags()).containsOnly(0L);
        checkCells();
    }

    private List<Object> listRemovalFlags() {
        return getSummary().grains().stream()
                .map(grain -> fixture.readResults(getSummary(), grain))
                .flatMap(cells -> IntStream.range(0, cells.rowCount()).mapToObj(cells.getColumn(2)::getObject))
                .toList();
    }

    /** Deletes {@code deletedFraction} of the rows of all files, including the added ones. */
    private void runRound(int addedRowCount, double deletedFraction, boolean hasCells) {
        TableEntry head = fixture.getCachedHead();
        List<WrittenFile> added = fixture.writeRows(List.of(Batch.of(
                LongVector.of(
                        random.longs(addedRowCount, START, START + 6 * DAY).toArray()),
                LongVector.of(random.longs(addedRowCount, 0, 5).toArray()),
                LongVector.of(random.longs(addedRowCount, -100, 100).toArray()),
                LongVector.of(LongStream.range(nextId, nextId + addedRowCount).toArray()))));
        nextId += addedRowCount;
        Map<ArchiveFile, RoaringBitmap> deletedRows = new HashMap<>();
        Stream.concat(fixture.cluster.listFiles(head).stream(), added.stream().map(WrittenFile::file))
                .forEach(file -> {
                    RoaringBitmap rows = fixture.reader.loadDeletedRows(file).clone();
                    for (int row = 0; row < file.rowCount(); row++) {
                        if (random.nextDouble() < deletedFraction && rows.checkedAdd(row)) {
                            deletedRows.put(file, rows);
                        }
                    }
                });
        SnapshotChange.Tiering empty = fixture.createRound(added);
        SnapshotChange.Tiering round = new SnapshotChange.Tiering(empty.start(), empty.end(), added, deletedRows);
        fixture.commitChange(hasCells ? fixture.summarizeRound(head, round) : round);
    }

    private void checkCells() {
        Summary summary = getSummary();
        TimeRanges validTimes = SummaryTimes.findValidTimes(fixture.loadIndex(), summary);
        for (Summary.Grain grain : summary.grains()) {
            Map<List<Object>, List<Long>> differences = new HashMap<>();
            for (List<Object> row : fixture.cluster.readRows(fixture.getCachedHead(), List.of(0, 1, 2))) {
                long time = (Long) row.getFirst();
                if (validTimes.contains(time)) {
                    addTotals(differences, time - time % grain.bucketMicros(), row.get(1), -1, -(Long) row.get(2));
                }
            }
            Batch cells = fixture.readResults(summary, grain);
            for (int row = 0; row < cells.rowCount(); row++) {
                long bucket = (Long) cells.getColumn(0).getObject(row);
                long sign = cells.getColumn(2).getObject(row).equals(1L) ? -1 : 1;
                if (!SummaryTimes.fromRanges(fixture.loadIndex().changedDays()).contains(bucket)) {
                    addTotals(
                            differences,
                            bucket,
                            cells.getColumn(1).getObject(row),
                            sign * (Long) cells.getColumn(3).getObject(row),
                            sign * (Long) cells.getColumn(4).getObject(row));
                }
            }
            assertThat(Maps.filterValues(differences, totals -> !totals.equals(List.of(0L, 0L))))
                    .isEmpty();
        }
    }

    private static void addTotals(
            Map<List<Object>, List<Long>> totals, long bucket, Object store, long rowCount, long amount) {
        totals.merge(
                List.of(bucket, store),
                List.of(rowCount, amount),
                (left, right) -> List.of(left.get(0) + right.get(0), left.get(1) + right.get(1)));
    }

    private long countHourCells() {
        return getSummary().grains().getFirst().computeTotals().cellCount();
    }

    private Summary getSummary() {
        return Iterables.getOnlyElement(fixture.loadIndex().summaries());
    }
}
