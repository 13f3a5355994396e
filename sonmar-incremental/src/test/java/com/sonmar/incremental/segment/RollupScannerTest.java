package com.sonmar.incremental.segment;

import static com.sonmar.incremental.TableFixture.NOW;
import static com.sonmar.incremental.TableFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.type.ByteString;
import com.sonmar.incremental.TableFixture;
import com.sonmar.incremental.plan.ViewPlan;
import com.sonmar.incremental.request.CacheResult;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compares the deltas that read rollups with scans. {@link #checkQuery} fails on a different answer. */
class RollupScannerTest extends StoreFixture {
    private static final int ROW_COUNT = 7 * 8192;

    /** Far below the cost of a pass over bit slices. */
    private static final int MAX_ROLLUP_COST = 50;

    private static final List<String> CHANNELS = List.of("web", "app", "store");

    private static final List<String> SUPPORTED_QUERIES = List.of(
            "SELECT count(*), sum(amount), avg(id), sum(store) FROM orders",
            "SELECT channel, sum(amount), stddev(amount) FROM orders WHERE store = 3 GROUP BY 1",
            "SELECT store, count(*), sum(amount * store) FROM orders WHERE channel IN ('web', 'app') GROUP BY 1",
            "SELECT sum(amount) FROM orders WHERE (store = -1 OR channel = 'web') AND store <> 2",
            "SELECT store > 0, var_pop(store), sum(store), count(*) FROM orders WHERE channel LIKE '%p' GROUP BY 1",
            "SELECT date_trunc('minute', t), sum(amount) FROM orders WHERE amount > -100 GROUP BY 1",
            "SELECT count(*), sum(amount) FROM orders WHERE channel = 'phone'",
            "SELECT s.channel, sum(o.amount * s.amount) FROM orders o JOIN stores s ON s.id = o.store GROUP BY 1");

    @BeforeEach
    void writeTables() {
        tables.appendRows(
                "stores",
                LongStream.range(0, 12)
                        .mapToObj(id -> TableFixture.drawRow(random, id, NOW))
                        .toList(),
                _ -> false);
        writeOrders(0, ROW_COUNT);
    }

    @Test
    void oneRollupServesAllLiteralsOnceReadsHavePaidForIt() {
        String sql = "SELECT store, count(*), sum(amount) FROM orders WHERE channel = '%s' GROUP BY 1";

        assertThat(countReads(sql.formatted("web"))).isGreaterThan(ROW_COUNT / 20);
        assertThat(countReads(sql.formatted("app"))).isLessThan(MAX_ROLLUP_COST);
        assertThat(countReads(sql.formatted("store"))).isLessThan(MAX_ROLLUP_COST);
        assertThat(countReads("SELECT sum(amount) FROM orders")).isLessThan(MAX_ROLLUP_COST);
    }

    @Test
    void rollupsGiveTheAnswersOfScansAtEveryCut() {
        for (String sql : SUPPORTED_QUERIES) {
            countReads(sql);
            assertThat(countReads(sql)).as(sql).isLessThan(MAX_ROLLUP_COST);
        }
        writeOrders(0, 9_000);
        writeOrders(ROW_COUNT - 5_000, 10_000);
        store.getChanges().readUpTo(cuts.getLast());

        for (int round = 0; round < 3; round++) {
            SUPPORTED_QUERIES.forEach(this::checkAllCuts);
            maintenance.foldChanges(tables.getPositions());
        }
    }

    @Test
    void thresholdsAndPartsOfSegmentsAreReadFromTheRows() {
        for (String sql : List.of(
                "SELECT sum(amount) FROM orders WHERE amount > 50",
                "SELECT sum(amount) FILTER (WHERE amount > 50) FROM orders",
                "SELECT sum(amount) FROM orders WHERE t >= now() - interval '5 seconds'",
                "SELECT date_bin('5 seconds', t, '2000-01-01'), sum(amount) FROM orders GROUP BY 1")) {
            SUPPORTED_QUERIES.forEach(this::countReads);
            countReads(sql);
            assertThat(countReads(sql)).as(sql).isGreaterThan(ROW_COUNT / 20);
        }
    }

    @Test
    void aDivisionByZeroFailsOnlyTheViewThatSelectsItsRows() {
        String sql = "SELECT sum(12 / (store - 9)) FROM orders WHERE store %s";
        ViewPlan failing = tables.planView(sql.formatted("> 0"), NOW);
        tables.appendRows("orders", List.of(List.of(-1L, NOW - SECOND, 9L, ByteString.ofUtf8("web"), 1L)), _ -> false);
        cuts.add(tables.getPositions());
        store.getChanges().readUpTo(cuts.getLast());

        for (int round = 0; round < 2; round++) {
            assertThatThrownBy(() -> computeDelta(createDelta(tables.getCut("orders"), failing)))
                    .hasMessageContaining("division by zero");
        }
        assertThat(countReads(sql.formatted("< 9"))).isLessThan(MAX_ROLLUP_COST);
    }

    @Test
    void noRollupIsBuiltBeyondTheLimit() {
        countReads("SELECT sum(store) FROM orders WHERE store % 2 = 0 AND amount > 50");
        foldAllChanges();
        Segment segment = listSegments().getFirst();
        RollupColumns required =
                RollupColumns.ofDimension(segment.layout().columns().indexOf(STORE_COLUMN));
        ColumnIndexes small = new ColumnIndexes(2 * RollupIndex.OVERHEAD_BYTES);
        ArrayPool pool = ArrayPool.createAllocating();

        for (int round = 0; round < 3; round++) {
            assertThat(small.findRollup(segment, required, ROW_COUNT, pool)).isNull();
        }
        assertThat(new ColumnIndexes(1 << 20).findRollup(segment, required, ROW_COUNT, pool))
                .isNotNull();
    }

    /** The times are within one minute, and the stores are from -2 to 3. */
    private void writeOrders(long firstId, int rowCount) {
        List<List<Object>> rows = LongStream.range(firstId, firstId + rowCount)
                .mapToObj(id -> List.<Object>of(
                        id,
                        NOW - random.nextLong(10 * SECOND),
                        random.nextLong(-2, 4),
                        ByteString.ofUtf8(CHANNELS.get(random.nextInt(CHANNELS.size()))),
                        random.nextLong(-500, 10_000)))
                .toList();
        tables.appendRows("orders", rows, _ -> false);
        cuts.add(tables.getPositions());
    }

    /** Returns the cost, in rows, of a first execution of {@code sql} over {@code orders}. */
    private long countReads(String sql) {
        long[] readCount = {0};
        checkQuery(sql, cuts.getLast(), delta -> {
            CacheResult result = computeDelta(delta);
            readCount[0] = result.summary().readRowCount();
            return result;
        });
        return readCount[0];
    }
}
