package com.sonmar.tiering.summary;

import static com.sonmar.incremental.summary.SummaryTimes.DAY;
import static com.sonmar.incremental.summary.SummaryTimes.HOUR;
import static com.sonmar.incremental.summary.SummaryTimes.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Iterables;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.IntegerRange;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.summary.Summary;
import com.sonmar.archive.summary.SummaryDemand;
import com.sonmar.archive.summary.SummaryIndex;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.SummaryDefinition;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.ArchivedTimes;
import com.sonmar.incremental.time.TimeRanges;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which summaries the demands of queries get. The table has two dense hours, after a sparse month. */
class SummaryChooserTest {
    private static final long START = 19_000 * DAY;
    private static final TimeRanges DENSE_HOURS = TimeRanges.of(START, START + 2 * HOUR);
    private static final TimeRanges SPARSE_MONTH = TimeRanges.of(START - 30 * DAY, START);
    private static final int STORE = 1;
    private static final int REGION = 2;
    private static final int KIND = 3;
    private static final int CUSTOMER = 4;
    private static final int AMOUNT = 5;
    private static final List<Column> COLUMNS = List.of(
            new Column(1, "t", DataType.TIMESTAMPTZ, false),
            new Column(2, "store", DataType.INTEGER, false),
            new Column(3, "region", DataType.INTEGER, false),
            new Column(4, "kind", DataType.INTEGER, false),
            new Column(5, "customer", DataType.INTEGER, false),
            new Column(6, "amount", DataType.INTEGER, false));

    private final Random random = new Random(1);
    private SummaryFixture fixture;

    @BeforeEach
    void createTable(@TempDir Path directory) {
        fixture = new SummaryFixture(
                directory, COLUMNS, new SummaryLimits(64 << 20, 200_000, 0.05, 0.05, Duration.ZERO, 64, 1024));
        fixture.tierRows(drawRows(100_000, DENSE_HOURS));
        fixture.tierRows(drawRows(30_000, SPARSE_MONTH));
    }

    @AfterEach
    void stopFixture() {
        fixture.close();
    }

    @Test
    void bucketsAndDimensionsFollowTheDensity() {
        demandSummary(DENSE_HOURS, List.of(CUSTOMER), List.of());
        assertThat(describeSummaries()).isEmpty();
        demandSummary(DENSE_HOURS, List.of(KIND), List.of());
        assertThat(describeSummaries()).containsExactly("[kind] [count(*)] by 1 min for 2 h");
        demandSummary(DENSE_HOURS, List.of(STORE), List.of());
        assertThat(describeSummaries()).contains("[store] [count(*)] by 60 min for 2 h");
    }

    @Test
    void sparseTimesAreRejectedWithoutTheDenseOnesOfTheSameShape() {
        demandSummary(DENSE_HOURS, List.of(STORE), List.of());
        demandSummary(SPARSE_MONTH, List.of(STORE), List.of());
        assertThat(describeSummaries()).containsExactly("[store] [count(*)] by 60 min for 2 h");
    }

    @Test
    void waitingDemandsShareSummariesAndOneStep() {
        demandSummary(DENSE_HOURS, List.of(STORE, KIND), List.of());
        demandSummary(DENSE_HOURS, List.of(REGION), List.of(AMOUNT));
        int commitCount = fixture.history.size();
        assertThat(describeSummaries())
                .containsExactly("[store, region, kind] [count(*), sum(amount)] by 60 min for 2 h");
        assertThat(fixture.history).hasSize(commitCount + 1);
    }

    @Test
    void summaryWithMoreMeasuresReplacesItsPredecessor() {
        demandSummary(DENSE_HOURS, List.of(STORE), List.of());
        assertThat(describeSummaries()).hasSize(1);
        demandSummary(DENSE_HOURS, List.of(STORE), List.of(AMOUNT));
        assertThat(describeSummaries()).containsExactly("[store] [count(*), sum(amount)] by 60 min for 2 h");
    }

    @Test
    void summariesBeyondTheirSizeLimitGainNoTimesAndAreThenDropped() {
        demandSummary(TimeRanges.of(START, START + HOUR), List.of(STORE), List.of());
        assertThat(describeSummaries()).hasSize(1);

        addEmptyPage(1600 << 20);
        demandSummary(DENSE_HOURS, List.of(STORE), List.of());
        assertThat(describeSummaries()).containsExactly("[store] [count(*)] by 60 min for 1 h");

        addEmptyPage(1600 << 20);
        assertThat(describeSummaries()).isEmpty();
    }

    @Test
    void roundsAffordManyCellsOnlyAtALowIngestRate() {
        ArchiveSnapshot snapshot = fixture.archive.loadSnapshot(fixture.getCachedHead());
        ArchivedTimes rows = ArchivedTimes.planFiles(snapshot, DENSE_HOURS);
        SummaryBudget budget = new SummaryBudget(new CellEstimator(fixture.reader), fixture.limits, snapshot);
        List<SummaryDefinition> cheap = List.of(fixture.defineSummary(List.of(STORE, KIND), List.of(AMOUNT)));
        List<SummaryDefinition> costly = List.of(fixture.defineSummary(List.of(CUSTOMER), List.of(AMOUNT)));

        assertThat(budget.admitsRounds(rows, cheap, 3e6)).isTrue();
        assertThat(budget.admitsRounds(rows, costly, 3e6)).isFalse();
        assertThat(budget.admitsRounds(rows, costly, 1e5)).isTrue();
    }

    @Test
    void sampleEstimatesTheKeysOfFewerAndOfMoreRows() {
        KeyFrequencies sample = KeyFrequencies.countKeys(
                List.of(DataType.BIGINT),
                List.of(Batch.of(LongVector.of(random.longs(20_000, 0, 50_000).toArray())))
                        .iterator());
        for (double rowCount : List.of(1e3, 2e4, 1e5, 1e9)) {
            assertThat(sample.estimateKeyCount(rowCount))
                    .isCloseTo(50_000 * -Math.expm1(-rowCount / 50_000), withinPercentage(5));
        }
    }

    private void demandSummary(TimeRanges times, List<Integer> dimensions, List<Integer> summedColumns) {
        fixture.getMaintainer()
                .addDemand(new SummaryDemand(
                        fixture.defineSummary(dimensions, summedColumns), SummaryTimes.toRanges(times), MINUTE, HOUR));
    }

    /** Finishes the maintenance first. */
    private List<String> describeSummaries() {
        fixture.getMaintainer().maintainSummaries();
        TableDefinition table = fixture.getCachedHead().definition();
        return Transforms.mapList(
                fixture.loadIndex().summaries(),
                summary -> "%s %s by %d min for %d h"
                        .formatted(
                                summary.definition().formatDimensions(table),
                                summary.definition().formatMeasures(table),
                                summary.grains().getFirst().bucketMicros() / MINUTE,
                                SummaryTimes.fromRanges(summary.times()).getLength() / HOUR));
    }

    /** Makes the only summary seem {@code sizeInBytes} larger. */
    private void addEmptyPage(long sizeInBytes) {
        Summary summary = Iterables.getOnlyElement(fixture.loadIndex().summaries());
        List<Summary.Grain> grains = new ArrayList<>(summary.grains());
        Summary.Page page = new Summary.Page(
                "page" + grains.getFirst().pages().size(),
                new IntegerRange(0, 0),
                new Summary.Totals(0, 0, sizeInBytes));
        grains.set(0, grains.getFirst().replacePages(List.of(), List.of(page)));
        fixture.commitChange(
                new SnapshotChange.Summaries(SummaryIndex.of(List.of(summary.withCells(summary.times(), grains)))));
    }

    private Batch drawRows(int rowCount, TimeRanges times) {
        long[] stores = random.longs(rowCount, 0, 400).toArray();
        return Batch.of(
                LongVector.of(random.longs(rowCount, times.getStart(0), times.getEnd(0))
                        .toArray()),
                LongVector.of(stores),
                LongVector.of(Arrays.stream(stores).map(store -> store % 7).toArray()),
                LongVector.of(random.longs(rowCount, 0, 4).toArray()),
                LongVector.of(random.longs(rowCount, 0, 10_000_000).toArray()),
                LongVector.of(random.longs(rowCount, 0, 100).toArray()));
    }
}
