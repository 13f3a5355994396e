package com.sonmar.incremental.segment;

import static com.sonmar.incremental.TableFixture.NOW;
import static com.sonmar.incremental.TableFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.type.ByteString;
import com.sonmar.incremental.TableFixture;
import com.sonmar.incremental.request.CacheResult;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compares the deltas that read cells with scans. {@link #checkQuery} fails on a different answer. */
class SegmentRollupsTest extends StoreFixture {
    private static final int ROW_COUNT = 60_000;
    private static final List<String> CHANNELS = List.of("web", "app", "store", "phone", "mail");

    private static final List<String> SUPPORTED_QUERIES = List.of(
            "SELECT count(*), count(amount), sum(amount), avg(amount) FROM orders",
            "SELECT channel, sum(amount) FROM orders WHERE store = 3 OR channel LIKE '%e' GROUP BY 1",
            "SELECT upper(channel), store % 2, sum(amount * store), avg(amount / (store + 1)) FROM orders WHERE store <> 4 GROUP BY 1, 2",
            "SELECT sum(amount::float8), stddev(amount), count(*) FILTER (WHERE amount > 50), sum(CASE WHEN channel = 'web' THEN -amount ELSE 0 END) FROM orders",
            "SELECT channel, min(amount), max(t), approx_percentile(amount, 0.9) FROM orders GROUP BY 1",
            "SELECT date_trunc('minute', t), floor(extract(epoch FROM t) / 30) * 30, sum(amount) FROM orders WHERE channel <> 'app' GROUP BY 1, 2",
            "SELECT s.channel, count(*), sum(o.amount) FROM orders o JOIN stores s ON s.id % 9 = o.store WHERE o.channel <> 'mail' GROUP BY 1",
            "SELECT s.store, o.channel, sum(o.amount) FROM orders o LEFT JOIN stores s ON s.id = o.store AND s.channel = o.channel GROUP BY 1, 2",
            "SELECT sum(amount) FROM orders WHERE store IN (SELECT store FROM stores WHERE id < 4)");

    private static final List<String> UNSUPPORTED_QUERIES = List.of(
            "SELECT count(*) FROM orders WHERE amount > 1",
            "SELECT date_trunc('second', t), count(*) FROM orders GROUP BY 1",
            "SELECT count(*) FILTER (WHERE t > now() - interval '5 seconds') FROM orders",
            "SELECT sum(o.amount * s.amount) FROM orders o JOIN stores s ON s.id = o.store",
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
        writeOrders(0, ROW_COUNT);
    }

    @Test
    void repeatedScansReadCellsOnlyIfThoseGiveTheSameAnswer() {
        SUPPORTED_QUERIES.forEach(
                sql -> assertThat(countRepeatedReads(sql)).as(sql).isLessThan(100));
        UNSUPPORTED_QUERIES.forEach(
                sql -> assertThat(countRepeatedReads(sql)).as(sql).isGreaterThan(ROW_COUNT / 2));
    }

    @Test
    void newLiteralsAndShapesShareTheCellsOfEarlierOnes() {
        assertThat(countReads("SELECT channel, store, sum(amount) FROM orders GROUP BY 1, 2"))
                .isEqualTo(ROW_COUNT);
        countRepeatedReads("SELECT channel, store, sum(amount) FROM orders GROUP BY 1, 2");
        assertThat(countReads("SELECT sum(amount) FROM orders WHERE channel = 'app'"))
                .isLessThan(100);
        assertThat(countReads("SELECT store > 4, count(*) FROM orders WHERE channel <> 'web' GROUP BY 1"))
                .isLessThan(100);
    }

    @Test
    void removedVersionsAndPartsOfSegmentsAreExactAtEveryCut() {
        SUPPORTED_QUERIES.forEach(this::countRepeatedReads);
        writeOrders(0, 9_000);
        store.getChanges().readUpTo(cuts.getLast());
        writeOrders(ROW_COUNT - 5_000, 10_000);
        for (int round = 0; round < 3; round++) {
            SUPPORTED_QUERIES.stream().filter(sql -> !sql.contains("min(")).forEach(this::checkAllCuts);
            checkAllCuts("SELECT channel, sum(amount) FROM orders WHERE t > now() - interval '5 seconds' GROUP BY 1");
            maintenance.foldChanges(tables.getPositions());
        }
    }

    /** The times are within 10 s of one half minute. Only the amount has NULLs. */
    private void writeOrders(long firstId, int rowCount) {
        List<List<Object>> rows = LongStream.range(firstId, firstId + rowCount)
                .mapToObj(id -> Arrays.<Object>asList(
                        id,
                        NOW - random.nextLong(10 * SECOND),
                        random.nextLong(9),
                        ByteString.ofUtf8(CHANNELS.get(random.nextInt(CHANNELS.size()))),
                        random.nextInt(10) == 0 ? null : random.nextLong(10_000)))
                .toList();
        tables.appendRows("orders", rows, _ -> false);
        cuts.add(tables.getPositions());
    }

    private long countRepeatedReads(String sql) {
        IntStream.range(0, 4).forEach(_ -> countReads(sql));
        return countReads(sql);
    }

    /** Returns the number of rows and cells that a first execution of {@code sql} reads from {@code orders}. */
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
