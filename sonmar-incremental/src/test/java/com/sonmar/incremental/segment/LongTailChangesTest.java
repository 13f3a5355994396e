package com.sonmar.incremental.segment;

import static com.sonmar.incremental.TableFixture.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.incremental.TableFixture;
import com.sonmar.incremental.request.ChangeWindow;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.time.TimeRanges;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** New views start from the snapshot's positions, and need the late rows of all changes since. */
class LongTailChangesTest {
    private static final TimeRanges HISTORY = TimeRanges.of(0, NOW - 24 * StoreFixture.HOUR);
    private static final int LATE_ROW_PERIOD = 100;
    private static final int ROW_COUNT = 2 * Batch.TARGET_ROW_COUNT + LATE_ROW_PERIOD;
    private static final int LATE_ROW_COUNT = Math.ceilDiv(ROW_COUNT, LATE_ROW_PERIOD);

    private final Random random = new Random(1);
    private TableFixture tables;
    private Positions snapshotPositions;

    @BeforeEach
    void createTables(@TempDir Path directory) throws IOException {
        tables = new TableFixture(directory, 1 << 26);
        snapshotPositions = tables.getPositions();
    }

    @AfterEach
    void closeTables() {
        tables.close();
    }

    @Test
    void keepsTheChangesBeyondTheSnapshotAtAnyAge() {
        ChangeLog changes = createChangeLog(Long.MAX_VALUE);
        appendSets(changes, 3);
        long byteCount = changes.getSizeInBytes();
        long laterNanos = System.nanoTime() + Duration.ofHours(1).toNanos();

        changes.trimSets(Long.MAX_VALUE / 8, changes.getEnd(), laterNanos);

        assertThat(changes.getSizeInBytes()).isEqualTo(byteCount);
    }

    @Test
    void mergesTheLateRowsOfTrimmedSets() {
        ChangeLog changes = createChangeLog(Long.MAX_VALUE);
        appendSets(changes, 30);
        changes.trimSets(changes.getSizeInBytes() / 4, changes.getEnd());

        changes.mergeSets();

        List<SegmentRead> reads = planReads(changes, HISTORY, List.of()).orElseThrow();
        assertThat(reads).hasSizeLessThan(10);
        assertThat(countRows(reads)).isEqualTo(30 * LATE_ROW_COUNT);
        assertThat(planReads(changes, TimeRanges.ALL, List.of())).isEmpty();
    }

    @Test
    void keepsMoreLateRowsBeyondTheSnapshot() {
        ChangeLog changes = createChangeLog(Long.MAX_VALUE);
        appendSets(changes, 30);
        long lateBytes = trimToLateRows(changes);

        changes.trimSets(lateBytes * 11 / 20, changes.getEnd());

        assertThat(changes.getSizeInBytes()).isPositive().isEqualTo(lateBytes);
    }

    @Test
    void readsOnlyTheLateRowsBeforeTrimmedSets() {
        ChangeLog changes = createChangeLog(Long.MAX_VALUE);
        appendSets(changes, 30);
        long lateBytes = trimToLateRows(changes);
        changes.trimSets(lateBytes * 2 / 5, changes.getEnd());
        assertThat(changes.getSizeInBytes()).isLessThan(lateBytes);

        assertThat(countRows(planReads(changes, HISTORY, List.of()).orElseThrow()))
                .isEqualTo(30 * LATE_ROW_COUNT);

        assertThat(changes.getSizeInBytes()).isLessThan(lateBytes * 3 / 2);
    }

    @Test
    void readsOnlyTheLateRowsOfAWindowThatDoesNotFit() {
        IntStream.range(0, 12).forEach(_ -> appendRows());
        StoreSource source = createSource();

        ChangeSet set = new ChangeSetReader(source, () -> TimeRanges.ALL, 4L * ROW_COUNT, 1)
                .readSet(source.getCut(), new LogWindow(snapshotPositions, tables.getPositions()), List.of(), HISTORY);

        assertThat(set.hasDiscarded(HISTORY)).isFalse();
        assertThat(set.hasDiscarded(TimeRanges.of(NOW - StoreFixture.HOUR / 2, NOW)))
                .isTrue();
        assertThat(Segment.countRows(set.segments())).isEqualTo(12 * LATE_ROW_COUNT);
    }

    @Test
    void readsANewColumnOfTrimmedSetsWithoutLosingTheCompleteOnes() {
        ChangeLog changes = createChangeLog(Long.MAX_VALUE);
        appendSets(changes, 9);
        Positions recentPositions = tables.getPositions();
        appendSets(changes, 1);
        changes.trimSets(changes.getSizeInBytes() / 4, changes.getEnd());
        List<Integer> columns = List.of(StoreFixture.CHANNEL_COLUMN);

        assertThat(planReads(changes, TimeRanges.ALL, columns)).isEmpty();
        assertThat(countRows(planReads(changes, HISTORY, columns).orElseThrow()))
                .isEqualTo(10 * LATE_ROW_COUNT);
        assertThat(changes.planReads(
                        new ChangeWindow(TimeRanges.ALL, recentPositions),
                        changes.getEnd(),
                        columns,
                        new ArrayList<>()))
                .isTrue();
    }

    @Test
    void keepsTheLateRowsOfASmallSetAndReportsTheDiscardedTimes() {
        ChangeLog changes = createChangeLog(Long.MAX_VALUE);
        tables.appendRows("events", List.of(TableFixture.drawRow(random, 0, NOW - 48 * StoreFixture.HOUR)), _ -> false);
        changes.readUpTo(tables.getPositions());
        appendSets(changes, 30);
        changes.trimSets(changes.getSizeInBytes() / 4, changes.getEnd());
        changes.mergeSets();

        assertThat(planReads(changes, HISTORY, List.of()).map(LongTailChangesTest::countRows))
                .contains(30L * LATE_ROW_COUNT + 1);
        TimeRanges discarded = changes.findDiscardedRows(
                        new ChangeWindow(TimeRanges.ALL, snapshotPositions), changes.getEnd())
                .times();
        assertThat(discarded.contains(NOW - StoreFixture.HOUR / 2)).isTrue();
        assertThat(planReads(changes, TimeRanges.ALL.subtract(discarded), List.of()))
                .isPresent();
    }

    /** Frees all rows but the late ones, and returns their size. */
    private long trimToLateRows(ChangeLog changes) {
        tables.appendRows("orders", List.of(TableFixture.drawRow(random, 0, NOW)), _ -> false);
        changes.readUpTo(tables.getPositions());
        long setBytes = changes.getSizeInBytes() / 30;
        changes.trimSets(setBytes, changes.getEnd());
        changes.trimSets(setBytes * 3 / 4, changes.getEnd());
        return changes.getSizeInBytes();
    }

    private StoreSource createSource() {
        TableCut cut = tables.getCut("events");
        return new StoreSource(tables.getContext(), cut, cut.listShards());
    }

    private ChangeLog createChangeLog(long limitBytes) {
        return new ChangeLog(createSource(), () -> TimeRanges.ALL, new SegmentBudget(limitBytes, 0, _ -> 0, _ -> 0));
    }

    private void appendSets(ChangeLog changes, int setCount) {
        for (int index = 0; index < setCount; index++) {
            appendRows();
            changes.readUpTo(tables.getPositions());
        }
    }

    private void appendRows() {
        tables.appendRows(
                "events",
                LongStream.range(0, ROW_COUNT)
                        .mapToObj(id -> TableFixture.drawRow(
                                random,
                                id,
                                NOW
                                        - random.nextLong(StoreFixture.HOUR)
                                        - (id % LATE_ROW_PERIOD == 0 ? 48 * StoreFixture.HOUR : 0)))
                        .toList(),
                _ -> false);
    }

    private Optional<List<SegmentRead>> planReads(ChangeLog changes, TimeRanges times, List<Integer> columns) {
        List<SegmentRead> reads = new ArrayList<>();
        return changes.planReads(new ChangeWindow(times, snapshotPositions), changes.getEnd(), columns, reads)
                ? Optional.of(reads)
                : Optional.empty();
    }

    private static long countRows(List<SegmentRead> reads) {
        return reads.stream().mapToLong(read -> read.segment().rowCount()).sum();
    }
}
