package com.sonmar.incremental.cube;

import static com.sonmar.incremental.TableFixture.NOW;
import static com.sonmar.incremental.TableFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.error.SqlState;
import com.sonmar.execution.Lists;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.RowRestriction;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.incremental.LocalWorker;
import com.sonmar.incremental.TableFixture;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheRequest.CubePurpose;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.segment.StoreContext;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.testsupport.SpillFileFaults;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Reads windows of whole slices, so that a cube alone gives the answer. */
class CubesTest {
    private static final long DAY = 86_400 * SECOND;
    private static final List<Integer> LIFTED_COLUMNS = List.of(2);
    private static final String WINDOW = " FROM events WHERE t >= '2027-01-02 05:17' AND t < '2027-01-04' AND store = ";
    private static final String TOTALS =
            "SELECT count(*), sum(amount), max(t), count(*) FILTER (WHERE t >= '2027-01-03 12:00')" + WINDOW;

    private final Random random = new Random(1);
    private final AtomicInteger scanCount = new AtomicInteger();

    @TempDir
    private Path directory;

    private TableFixture tables;
    private LocalWorker worker;
    private Cubes cubes;
    private Executor executor = Runnable::run;

    @BeforeEach
    void createTables() throws IOException {
        tables = new TableFixture(directory, 1 << 28);
        tables.archiveEvents(drawRows(3000));
        worker = new LocalWorker(tables);
        StoreContext context = tables.getContext();
        cubes = new Cubes(new CubeContext(
                context.snapshots(),
                tables::getPositions,
                (cut, fragment) -> {
                    scanCount.incrementAndGet();
                    return tables.scanTable(cut, fragment);
                },
                worker,
                context.scheduler(),
                context.memory(),
                new MemoryPool(1 << 28, 1 << 28, null),
                task -> executor.execute(task)));
    }

    @AfterEach
    void closeTables() {
        worker.close();
        tables.close();
    }

    @Test
    void otherLiteralsAndLateRowsNeedNoScan() {
        checkCube(TOTALS + 0);
        scanCount.set(0);

        for (int store = 1; store < 9; store++) {
            tables.appendRows("events", drawRows(300), _ -> false);
            cubes.addLateRows();
            checkCube(TOTALS + store);
        }

        assertThat(scanCount).hasValue(0);
    }

    @Test
    void contentChangeDiscardsOnlyTheSlicesOfItsTimes() {
        checkCube(TOTALS + 0);
        scanCount.set(0);

        tables.replaceEvents(TimeRanges.NONE, List.of(TableFixture.drawRow(random, 1, NOW - 9 * DAY)));
        checkCube(TOTALS + 1);
        assertThat(scanCount).hasValue(0);

        tables.replaceEvents(
                TimeRanges.NONE,
                Stream.generate(() -> TableFixture.drawRow(random, 1, NOW - 3 * DAY))
                        .limit(100)
                        .toList());
        checkCube(TOTALS + 2);
        assertThat(scanCount.get()).isPositive();
    }

    @Test
    void readAheadComputesTheSlicesThatAWindowReachesNext() {
        checkCube(TOTALS + 0);
        String moved = TOTALS.replace("05:17", "05:40") + 1;
        scanCount.set(0);

        readCube(moved, NOW, CubePurpose.READ_AHEAD);

        assertThat(scanCount.getAndSet(0)).isPositive();
        checkCube(moved);
        assertThat(scanCount).hasValue(0);
    }

    /** The current time is part of this panel's cube, so no later read would use the slices. */
    @Test
    void readAheadScansForNoCubeThatChangesWithTheClock() {
        String panel = "SELECT count(*) FILTER (WHERE now() - t < interval '60 hours'), count(*)" + WINDOW + 0;
        checkCube(panel);
        scanCount.set(0);

        for (int round = 1; round <= 3; round++) {
            readCube(panel, NOW + round * 12 * SECOND, CubePurpose.READ_AHEAD);
        }

        assertThat(scanCount).hasValue(0);
    }

    @Test
    void canceledReadLeavesNoSlicesToScan() {
        List<Runnable> queuedTasks = new ArrayList<>();
        executor = task -> {
            queuedTasks.add(task);
            Thread.currentThread().interrupt();
        };
        assertThatThrownBy(() -> readCube(TOTALS + 0, NOW, CubePurpose.REPEATED_EXECUTION))
                .hasFieldOrPropertyWithValue("state", SqlState.QUERY_CANCELED);
        assertThat(Thread.interrupted()).isTrue();

        queuedTasks.getFirst().run();

        assertThat(scanCount).hasValue(0);
        executor = Runnable::run;
        checkCube(TOTALS + 0);
    }

    @Test
    void rejectsACubeWhoseExpressionFailsOnAnExcludedRow() {
        String panel = "SELECT sum(100 / store)" + WINDOW + 1;
        assertThat(readCube(panel, NOW, CubePurpose.REPEATED_EXECUTION)).isEqualTo(CacheOutcome.EVALUATION_ERROR);
        scanCount.set(0);

        assertThat(readCube(panel, NOW, CubePurpose.REPEATED_EXECUTION).hasOutput())
                .isFalse();
        assertThat(scanCount).hasValue(0);
        checkCube(TOTALS + 1);
    }

    /** The conditions before the marker are a policy, which hides the rows of store 0, on which each other condition fails. */
    @Test
    void liftsNoPolicyAboveAnExpression() {
        Fragment fragment = tables.planView("SELECT count(*)" + WINDOW + "1 AND 100 / store > 0", NOW)
                .getFragment();
        Stage.Filter filter = (Stage.Filter) fragment.stages().getFirst();
        List<Expression> conjuncts = Expressions.splitConjuncts(filter.predicate());
        RowRestriction policy = new RowRestriction(conjuncts.subList(0, conjuncts.size() - 1), List.of());
        Stage restricted = new Stage.Filter(
                Expressions.and(Lists.concatenate(policy.listMarkedConjuncts(), List.of(conjuncts.getLast()))),
                filter.outputColumns());

        CacheResult result = readCube(
                tables.getCut("events"),
                new Fragment(
                        fragment.table(),
                        fragment.columns(),
                        fragment.bounds(),
                        fragment.context(),
                        List.of(restricted),
                        fragment.output()),
                CubePurpose.REPEATED_EXECUTION);

        assertThat(result.getOutcome()).isEqualTo(CacheOutcome.FROM_CUBE);
    }

    @Test
    void rejectsACubeBeyondTheBudget() {
        checkCube(TOTALS + 0);
        long cubeBytes = cubes.evictSlices(Long.MAX_VALUE);

        assertThat(cubes.evictSlices(cubeBytes - 1)).isZero();
        assertThat(readCube(TOTALS + 0, NOW, CubePurpose.REPEATED_EXECUTION)).isEqualTo(CacheOutcome.STATE_TOO_LARGE);
    }

    @Test
    void manyShapesShareSegmentsOnDisk() {
        for (int threshold = 1; threshold < DiskHistory.MIN_SHAPE_COUNT; threshold++) {
            checkCube(TOTALS + "0 AND amount > " + threshold);
        }
        assertThat(tables.getContext().memory().getSpilledBytes()).isZero();
        scanCount.set(0);

        for (int store = 0; store < 9; store++) {
            Positions earlier = tables.getPositions();
            tables.appendRows("events", drawRows(300), _ -> false);
            checkHistory(
                    "SELECT channel, sum(id * amount) FROM events WHERE now() - t > interval '1 hour' AND store = "
                            + store + " GROUP BY 1",
                    store % 2 == 0 ? tables.getPositions() : earlier,
                    CacheOutcome.FROM_DISK);
        }

        assertThat(scanCount).hasValue(0);
        assertThat(tables.getContext().memory().getSpilledBytes()).isPositive();
        assertThat(readCube("SELECT sum(id) FROM events", NOW, CubePurpose.FIRST_EXECUTION))
                .isEqualTo(CacheOutcome.FIRST_EXECUTION);
        String window = "SELECT sum(id) FROM events WHERE t > now() - interval '2 days'";
        assertThat(readCube(window, NOW, CubePurpose.FIRST_EXECUTION)).isEqualTo(CacheOutcome.FROM_DISK);
        assertThat(readCube(window + " AND t < now() - interval '1 day'", NOW, CubePurpose.FIRST_EXECUTION))
                .isEqualTo(CacheOutcome.FIRST_EXECUTION);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void segmentsThatTheDiskHasLostAreLoadedAgain() throws IOException {
        for (int threshold = 1; threshold < DiskHistory.MIN_SHAPE_COUNT; threshold++) {
            checkCube(TOTALS + "0 AND amount > " + threshold);
        }
        String panel = "SELECT sum(id * amount) FROM events WHERE now() - t > interval '1 hour' AND store = 1";
        checkHistory(panel, tables.getPositions(), CacheOutcome.FROM_DISK);

        assertThat(SpillFileFaults.zeroSpillFiles(ProcessHandle.current().pid(), directory))
                .isPositive();

        await().atMost(Duration.ofMinutes(1))
                .until(() -> readCube(panel, NOW, CubePurpose.REPEATED_EXECUTION) == CacheOutcome.FROM_DISK);
        checkHistory(panel, tables.getPositions(), CacheOutcome.FROM_DISK);
    }

    private void checkCube(String sql) {
        checkHistory(sql, tables.getPositions(), CacheOutcome.FROM_CUBE);
    }

    private void checkHistory(String sql, Positions positions, CacheOutcome expectedOutcome) {
        tables.checkQuery(sql, NOW, positions, (cut, fragment) -> {
            CacheResult result = readCube(cut, fragment, CubePurpose.REPEATED_EXECUTION);
            assertThat(result.getOutcome()).isEqualTo(expectedOutcome);
            return result.batches();
        });
    }

    private CacheOutcome readCube(String sql, long nowMicros, CubePurpose purpose) {
        return readCube(tables.getCut("events"), tables.planView(sql, nowMicros).getFragment(), purpose)
                .getOutcome();
    }

    private CacheResult readCube(TableCut cut, Fragment fragment, CubePurpose purpose) {
        return CacheResult.catchFailure(() -> cubes.readCube(
                new CacheRequest.CubeRead(cut, fragment, LIFTED_COLUMNS, TimeRanges.ALL, purpose),
                new MemoryBudget(1 << 26)));
    }

    private List<List<Object>> drawRows(int rowCount) {
        return IntStream.range(0, rowCount)
                .mapToObj(id -> TableFixture.drawRow(random, id, NOW - random.nextLong(5 * DAY)))
                .toList();
    }
}
