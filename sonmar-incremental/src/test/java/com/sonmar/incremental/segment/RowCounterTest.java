package com.sonmar.incremental.segment;

import static com.sonmar.incremental.TableFixture.NOW;
import static com.sonmar.incremental.TableFixture.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.type.ByteString;
import com.sonmar.execution.aggregate.RetractableTable;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.incremental.TableFixture;
import com.sonmar.incremental.plan.ViewPlan;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.time.TimeRanges;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A long scan here reads the same segments many times, and is compared with as many short scans, which count no rows. */
class RowCounterTest extends StoreFixture {
    private static final int ROW_COUNT = 50_000;
    private static final int COPY_COUNT = 45;
    private static final List<String> CHANNELS = List.of("web", "app", "store");

    private static final List<String> SUPPORTED_QUERIES = List.of(
            "SELECT channel, avg(amount / store), count(*) FROM orders WHERE store <> 0 GROUP BY 1",
            "SELECT approx_percentile(amount, 0.95), min(amount), max(amount * store) FROM orders WHERE channel = 'web'",
            "SELECT floor(amount / 2) * 2, sum(amount::float8), stddev(amount::float8) FROM orders GROUP BY 1",
            "SELECT date_trunc('minute', t), approx_count_distinct(amount), max(channel) FROM orders GROUP BY 1",
            "SELECT count(DISTINCT round(amount)) FROM orders WHERE sqrt(abs(amount)) > 1",
            "SELECT max(amount) FROM orders WHERE sqrt(abs(amount)) > 100");

    @BeforeEach
    void writeOrders() {
        tables.appendRows(
                "orders",
                LongStream.range(0, ROW_COUNT)
                        .mapToObj(id -> List.<Object>of(
                                id,
                                NOW - random.nextLong(150 * SECOND),
                                random.nextLong(-1, 3),
                                ByteString.ofUtf8(CHANNELS.get(random.nextInt(CHANNELS.size()))),
                                random.nextLong(-100, 900)))
                        .toList(),
                _ -> false);
        checkQuery("SELECT max(id), max(t), max(store), max(channel), max(amount) FROM orders", tables.getPositions());
        foldAllChanges();
    }

    @Test
    void countedRowsGiveTheStatesOfAllRows() {
        SUPPORTED_QUERIES.forEach(this::checkLongScan);
    }

    @Test
    void rowsWithNullsOrOtherDictionariesPassToTheExecutor() {
        tables.appendRows(
                "orders",
                LongStream.range(ROW_COUNT, ROW_COUNT + 3000)
                        .mapToObj(id -> TableFixture.drawRow(random, id, NOW - SECOND))
                        .toList(),
                _ -> false);
        foldAllChanges();

        SUPPORTED_QUERIES.forEach(this::checkLongScan);
    }

    @Test
    void theExecutorGetsOnlyTheFirstRowsUnlessTheCountsHaveNoMemory() {
        for (String sql : SUPPORTED_QUERIES) {
            assertThat(countPassedRows(sql, Long.MAX_VALUE)).as(sql).isLessThan(ROW_COUNT * 9 / 10);
            assertThat(countPassedRows(sql, 1 << 10)).as(sql).isEqualTo(ROW_COUNT);
        }
    }

    @Test
    void plainSumsColumnsOfManyValuesAndExactTimesAreNotCounted() {
        for (String sql : List.of(
                "SELECT max(amount * id) FROM orders",
                "SELECT channel, sum(amount) FROM orders GROUP BY 1",
                "SELECT id, max(store) FROM orders GROUP BY 1",
                "SELECT date_trunc('minute', t), max(t) FROM orders GROUP BY 1",
                "SELECT max(amount) FILTER (WHERE t > now() - interval '1 minute') FROM orders")) {
            assertThat(createCounter(prepareScan(tables.planView(sql, NOW)), Long.MAX_VALUE))
                    .as(sql)
                    .isNull();
        }
    }

    @Test
    void onlyARowThatOccursFailsTheScan() {
        ViewPlan failing = tables.planView("SELECT max(amount / (store - 9)) FROM orders", NOW);
        tables.appendRows("orders", List.of(List.of(-1L, NOW, 9L, ByteString.ofUtf8("web"), 1L)), _ -> false);
        foldAllChanges();

        checkLongScan("SELECT max(amount / (store - 5)) FROM orders");
        assertThatThrownBy(() -> runScan(failing, COPY_COUNT)).hasMessageContaining("division by zero");
    }

    private void checkLongScan(String sql) {
        ViewPlan plan = tables.planView(sql, NOW);
        assertThat(listResults(plan, List.of(runScan(plan, COPY_COUNT))))
                .as(sql)
                .containsExactlyInAnyOrderElementsOf(
                        listResults(plan, Collections.nCopies(COPY_COUNT, runScan(plan, 1))));
    }

    private CacheResult runScan(ViewPlan plan, int copyCount) {
        DeltaScans scans = new DeltaScans(tables.getContext().scheduler(), new MemoryBudget(Long.MAX_VALUE));
        scans.addReads(
                prepareScan(plan),
                Collections.nCopies(copyCount, listReads()).stream()
                        .flatMap(List::stream)
                        .toList(),
                false);
        return scans.runScans(true);
    }

    private long countPassedRows(String sql, long memoryLimitBytes) {
        PreparedScan scan = prepareScan(tables.planView(sql, NOW));
        long[] passedRowCount = {0};
        requireNonNull(createCounter(scan, memoryLimitBytes))
                .borrowSink(rows -> passedRowCount[0] += rows.rowCount(), sink -> {
                    for (SegmentRead read : listReads()) {
                        read.scanRows(
                                scan.getColumns(),
                                new int[] {0, read.segment().rowCount()},
                                ArrayPool.createAllocating(),
                                sink);
                    }
                });
        return passedRowCount[0];
    }

    private @Nullable RowCounter createCounter(PreparedScan scan, long memoryLimitBytes) {
        return RowCounter.create(scan, listSegments(), COPY_COUNT * ROW_COUNT, new MemoryBudget(memoryLimitBytes));
    }

    private List<SegmentRead> listReads() {
        return listSegments().stream()
                .map(segment -> new SegmentRead(segment, segment.isRemoval(), TimeRanges.ALL, null))
                .toList();
    }

    private static PreparedScan prepareScan(ViewPlan plan) {
        return new PreparedScan(plan.createDeltaInput(false).fragment(), plan.getTable());
    }

    private static List<List<Object>> listResults(ViewPlan plan, List<CacheResult> deltas) {
        RetractableTable table = plan.createAggregation().createTable();
        deltas.forEach(delta -> table.applyDelta(delta.getAdded(), delta.getRemoved()));
        Batch results = plan.createAggregation().computeResults(table.getStates());
        return IntStream.range(0, results.rowCount())
                .mapToObj(row -> results.columns().stream()
                        .map(column -> column.getObject(row))
                        .toList())
                .toList();
    }
}
