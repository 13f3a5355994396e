package com.sonmar.incremental.segment;

import static com.sonmar.incremental.TableFixture.NOW;
import static com.sonmar.incremental.TableFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.type.ByteString;
import com.sonmar.incremental.TableFixture;
import com.sonmar.incremental.plan.ViewPlan;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compares the deltas that read cells with scans. {@link #checkQuery} fails on a different answer. */
class SegmentCellsTest extends StoreFixture {
    /** Whole blocks, in each of which the cells cost less than the rows. */
    private static final int ROW_COUNT = 7 * 8192;

    private static final List<String> CHANNELS = List.of("web", "app", "store");

    private static final List<String> SUPPORTED_QUERIES = List.of(
            "SELECT count(*), count(amount), sum(amount), avg(amount), avg(store), sum(id) FROM orders",
            "SELECT channel, sum(amount) FROM orders WHERE store = 3 OR channel LIKE '%e' GROUP BY 1",
            "SELECT channel, sum(amount) FROM orders WHERE (store = 3 OR channel <> 'web') AND amount >= -1.5 GROUP BY 1",
            "SELECT upper(channel), store % 2, sum(amount * store), avg(store * amount * 1.075) FROM orders WHERE store <> 2 GROUP BY 1, 2",
            "SELECT sum(amount - 2 * id::numeric + 0.001), sum(coalesce(amount, 0)), sum(-amount), sum(7) FROM orders",
            "SELECT stddev(amount), var_pop(store), sum(amount), count(*) FILTER (WHERE amount > 50) FROM orders",
            "SELECT sum(CASE WHEN channel = 'web' THEN -amount ELSE 0 END), avg(CASE WHEN amount < 20 THEN amount * 1.5 WHEN store = 1 THEN 2 END) FROM orders",
            "SELECT CASE WHEN amount BETWEEN 10 AND 10.01 THEN 'a' WHEN amount <> 30 THEN 'b' END, sum(amount) FROM orders GROUP BY 1",
            "SELECT date_trunc('minute', t), date_bin('5 seconds', t, '2000-01-01'), sum(amount) FROM orders WHERE channel <> 'app' GROUP BY 1, 2",
            "SELECT count(*) FILTER (WHERE t > now() - interval '4.5 seconds'), sum(amount) FROM orders",
            "SELECT sum(amount), sum(12 / store) FROM orders WHERE store > 0 AND t < now() - interval '1.234 seconds'",
            "SELECT s.channel, count(*), sum(o.amount * s.amount) FROM orders o JOIN stores s ON s.id % 4 = o.store WHERE o.channel <> 'app' GROUP BY 1",
            "SELECT s.store, o.channel, sum(o.amount - s.amount) FROM orders o LEFT JOIN stores s ON s.id = o.store AND s.channel = o.channel GROUP BY 1, 2",
            "SELECT channel, sum(id), count(*) FROM orders o WHERE NOT EXISTS (SELECT FROM stores s WHERE s.id = o.id AND s.id <> 5) GROUP BY 1",
            "SELECT sum(o.amount), count(*) FROM orders o LEFT JOIN stores s ON s.store = o.store",
            "SELECT sum(amount) FROM orders WHERE store IN (SELECT id FROM stores WHERE id < 3)",
            "SELECT count(*) FROM orders WHERE amount * store > 1",
            "SELECT channel, sum(amount) FROM orders WHERE store * amount BETWEEN -3.005 AND 60 GROUP BY 1",
            "SELECT store, count(*) FROM orders WHERE amount * store < 45 AND amount * store >= 0 GROUP BY 1");

    private static final List<String> UNSUPPORTED_QUERIES = List.of(
            "SELECT count(*) FROM orders WHERE amount * id > 1",
            "SELECT sum(amount * amount) FROM orders",
            "SELECT sum(round(amount, 1)) FROM orders",
            "SELECT sum(amount::numeric(12, 1)) FROM orders",
            "SELECT sum(id * 2) FROM orders",
            "SELECT stddev(amount * 2) FROM orders",
            "SELECT sum(amount::float8) FROM orders",
            "SELECT sum(extract(epoch FROM t)) FROM orders",
            "SELECT approx_count_distinct(id) FROM orders",
            "SELECT sum(amount / store) FROM orders WHERE store > 0");

    @BeforeEach
    void writeTables() {
        tables.appendRows(
                "stores",
                LongStream.range(0, 12)
                        .mapToObj(id -> TableFixture.drawRow(random, id, NOW))
                        .toList(),
                _ -> false);
        writeOrders(0, ROW_COUNT, 10_000);
    }

    /** The first reads of a column build temporary slices, and later ones share them. */
    @Test
    void scansReadCellsOnlyIfThoseGiveTheSameAnswer() {
        for (int round = 0; round < 2; round++) {
            SUPPORTED_QUERIES.forEach(sql -> assertThat(countReads(sql)).as(sql).isLessThan(ROW_COUNT / 3));
        }
        UNSUPPORTED_QUERIES.forEach(sql -> assertThat(countReads(sql)).as(sql).isGreaterThan(ROW_COUNT / 2));
    }

    @Test
    void removedVersionsAndPartsOfSegmentsAreExactAtEveryCut() {
        SUPPORTED_QUERIES.forEach(this::countReads);
        writeOrders(0, 9_000, 10_000);
        writeOrders(ROW_COUNT - 5_000, 10_000, 3);
        store.getChanges().readUpTo(cuts.getLast());
        for (int round = 0; round < 3; round++) {
            SUPPORTED_QUERIES.forEach(this::checkAllCuts);
            maintenance.foldChanges(tables.getPositions());
        }
    }

    @Test
    void aJoinWithoutBuildColumnsDividesTheRowsOnlyAtTheGapsOfItsKeys() {
        tables.appendRows(
                "stores",
                LongStream.range(20, 50_000)
                        .filter(id -> id != 30_000)
                        .mapToObj(id -> TableFixture.drawRow(random, id, NOW))
                        .toList(),
                _ -> false);
        cuts.add(tables.getPositions());
        assertThat(countReads("SELECT count(*), sum(o.id), sum(o.amount) FROM orders o JOIN stores s ON s.id = o.id"))
                .isLessThan(ROW_COUNT / 3);
    }

    @Test
    void sumsThatExceedALongAreExact() {
        writeOrders(1L << 62, 20_000, 999_999_999_999L);
        checkAllCuts("SELECT sum(id), avg(id), stddev(id), stddev(amount), sum(amount * 99999999.999) FROM orders");
        checkAllCuts("SELECT sum(id), var_pop(id) FROM orders WHERE id > 4000000000000000000");
    }

    @Test
    void anOverflowOfSomeRowsFailsTheDelta() {
        ViewPlan plan = tables.planView("SELECT sum(id * 1000000000000) FROM orders", NOW);
        writeOrders(10_000_000, 10_000, 10);
        CacheRequest.Delta delta = createDelta(tables.getCut("orders"), plan);
        assertThatThrownBy(() -> computeDelta(delta)).hasMessageContaining("out of range");
    }

    /** The times are within 10 s, and the unscaled amounts are below {@code amountBound}. */
    private void writeOrders(long firstId, int rowCount, long amountBound) {
        List<List<Object>> rows = LongStream.range(firstId, firstId + rowCount)
                .mapToObj(id -> List.<Object>of(
                        id,
                        NOW - random.nextLong(10 * SECOND),
                        random.nextLong(4),
                        ByteString.ofUtf8(CHANNELS.get(random.nextInt(CHANNELS.size()))),
                        random.nextLong(-500, amountBound)))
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
