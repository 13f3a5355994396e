package com.sonmar.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Checks the output of EXPLAIN, and through it the optimizations that are decided while a query runs. */
class ExplainTest {
    private static final String LAST_DAY = "SELECT count(*) FROM events WHERE t >= '2024-01-03'";
    private static final String LAST_DAY_SCAN = "Archive: 1000 rows in 1 files, 2 files pruned. Tail: 7 changes";

    private static final String LAST_DAY_READS =
            "Archive: 1000 rows read, 1 files selected, 2 files pruned. Tail: 7 rows read";

    private static TestCluster cluster;
    private static SqlClient client;

    @BeforeAll
    static void loadTables() throws SQLException {
        cluster = TestCluster.start(
                options -> options.putSetting("tiering.interval", "24h").setNodeCount(Role.METADATA, 1));
        cluster.execute(
                "CREATE TABLE events (id integer, store integer, t timestamptz) WITH (buckets = 1, time_column = 't')",
                "CREATE TABLE stores (id integer PRIMARY KEY, opened timestamptz) WITH (buckets = 1)",
                "INSERT INTO stores SELECT g, '2024-01-03' FROM generate_series(0, 99) g");
        for (int firstId = 0; firstId < 3000; firstId += 1000) {
            cluster.execute(
                    "INSERT INTO events SELECT g, g %% 100, date '2024-01-01' + g / 1000 FROM generate_series(%d, %d) g"
                            .formatted(firstId, firstId + 999),
                    "CALL sonmar.tier('events')");
        }
        cluster.execute("INSERT INTO events SELECT -g, 0, '2024-01-04' FROM generate_series(1, 7) g");
        client = new SqlClient(cluster.openConnection());
        client.execute("SET sonmar.cache = off");
    }

    @AfterAll
    static void stopCluster() throws SQLException {
        client.close();
        cluster.close();
    }

    @Test
    void showsCutAndTiersWithoutRunningQuery() throws SQLException {
        List<String> lines = explainQuery(LAST_DAY + " HAVING 1 / sum(id - id) > 0");
        assertThat(lines).contains(LAST_DAY_SCAN).noneMatch(line -> line.startsWith("Stage"));
        assertThat(client.queryValue(LAST_DAY + " /*+ cut('" + lines.getFirst().replace("Cut: ", "") + "') */"))
                .isEqualTo("1007");
        assertThat(explainQuery("TABLE events"))
                .contains("Archive: 3000 rows in 3 files, 0 files pruned. Tail: 7 changes");
    }

    @Test
    void showsStagesAndCacheUse() throws SQLException {
        assertThat(explainQuery("ANALYZE " + LAST_DAY))
                .containsSequence("Stage 1: scan events, filter, aggregate", LAST_DAY_READS)
                .anyMatch(line -> line.matches("Cache: not used.* Time: [\\d.]+ ms"))
                .anyMatch(line -> line.startsWith("Result: 1 rows"));
        await().atMost(Duration.ofMinutes(1))
                .until(() -> cluster.queryRows("EXPLAIN ANALYZE " + LAST_DAY)
                        .toString()
                        .contains("Cache: used"));
    }

    @Test
    void queryStatisticsCountAShapeAndSayWhyItScans() throws SQLException {
        for (int bucket = 10_000; bucket < 10_003; bucket++) {
            cluster.queryRows("SELECT count(*) AS counted FROM events WHERE _bucket < " + bucket);
        }

        assertThat(
                        cluster.queryRows(
                                "SELECT calls, scanning_calls, rows_read, max_ms >= mean_ms, last_scan_reason LIKE '%hidden column%' FROM sonmar.query_statistics WHERE query LIKE 'SELECT count(*) AS counted%'"))
                .containsExactly(List.of("3", "3", "9021", "t", "t"));
    }

    @Test
    void countsOnlyRowsThatAreRead() throws SQLException {
        cluster.execute(
                "CREATE TABLE orders (id integer PRIMARY KEY, total integer) WITH (buckets = 1)",
                "INSERT INTO orders SELECT g, g FROM generate_series(1, 500) g",
                "CALL sonmar.tier('orders')",
                "DELETE FROM orders WHERE id > 490",
                "UPDATE orders SET total = 0 WHERE id <= 5",
                "UPDATE orders SET total = 1 WHERE id <= 5");

        assertThat(explainQuery("ANALYZE SELECT sum(total) FROM orders"))
                .contains("Archive: 485 rows read, 1 files selected, 0 files pruned. Tail: 5 rows read");
        assertThat(explainQuery("ANALYZE SELECT total FROM orders WHERE id = 77"))
                .anyMatch(line -> line.startsWith("Archive: 1 rows read, 1 files selected"));
    }

    @Test
    void prunesScanBelowJoinByScalarSubquery() throws SQLException {
        assertThat(
                        explainQuery(
                                "ANALYZE SELECT count(*) FROM (SELECT t, store FROM events GROUP BY 1, 2) e JOIN stores s ON s.id = store WHERE t >= (SELECT max(opened) FROM stores)"))
                .contains(LAST_DAY_READS);
    }

    @Test
    void evaluatesRepeatedAggregationOnce() throws SQLException {
        assertThat(
                        explainQuery(
                                "ANALYZE WITH w AS (SELECT store, count(*) n FROM events GROUP BY 1) SELECT * FROM w WHERE n = (SELECT max(n) FROM w)"))
                .filteredOn(line -> line.contains("scan events"))
                .hasSize(1);
    }

    /** Each of the two workers reads at most its own latest file. */
    @Test
    void latestRowsSkipEarlierFilesOfTheSameDay() throws SQLException {
        client.execute("CREATE TABLE visits (store integer, t timestamptz) WITH (buckets = 1, time_column = 't')");
        for (int firstId = 0; firstId < 4000; firstId += 1000) {
            cluster.execute(
                    "INSERT INTO visits SELECT g %% 10, to_timestamp(g) FROM generate_series(%d, %<d + 999) g"
                            .formatted(firstId),
                    "CALL sonmar.tier('visits')");
        }
        for (String filter : List.of("true", "store = 3")) {
            String sql = "SELECT * FROM visits WHERE " + filter + " ORDER BY %s DESC LIMIT 50";
            assertThat(client.queryRows(sql.formatted("t")))
                    .isEqualTo(client.queryRows(sql.formatted("extract(epoch FROM t)")));
            assertThat(explainQuery("ANALYZE " + sql.formatted("t")))
                    .anyMatch(line -> line.matches("Archive: [12]000 rows read.*"));
        }
    }

    @Test
    void joinsAWideInputBeforeFetchingItsText() throws SQLException {
        client.execute("CREATE TABLE clicks (event integer) WITH (buckets = 1)");
        client.execute("INSERT INTO clicks SELECT g % 3000 FROM generate_series(1, 30000) g");
        String sql = "SELECT e.* FROM clicks c, (SELECT id, store" + ", 'text ' || id".repeat(100)
                + " FROM events) e, stores s WHERE c.event = e.id AND e.store = s.id AND s.id % 100 = 7";

        assertThat(client.queryRows(sql))
                .hasSize(300)
                .allMatch(row -> row.get(1).equals("7") && row.getLast().equals("text " + row.getFirst()));
        assertThat(explainQuery("ANALYZE " + sql))
                .anyMatch(line -> line.matches(".*scan events.*inner join to 1 rows.*"));
    }

    @Test
    void joinsMostSelectiveInputFirst() throws SQLException {
        assertThat(
                        explainQuery(
                                "ANALYZE SELECT count(*) FROM stores a, stores b, events e WHERE a.id = e.store AND b.id = e.id AND b.id % 50 = 0"))
                .anyMatch(line -> line.matches(".*scan events.*inner join to 2 rows.*inner join to 100 rows.*"));
    }

    @Test
    void refusesExpressionsThatInliningMakesTooDeepOrTooLarge() {
        client.assertFails(
                "54001",
                ("SELECT id" + " + 1".repeat(150) + " id FROM (").repeat(60) + "TABLE stores" + ") s".repeat(60));
        client.assertFails(
                "54001",
                "SELECT -id" + ", -id".repeat(1000) + " FROM (" + "SELECT id + id id FROM (".repeat(12) + "TABLE stores"
                        + ") s".repeat(13));
    }

    private static List<String> explainQuery(String sql) throws SQLException {
        return client.queryRows("EXPLAIN " + sql).stream()
                .map(row -> row.getFirst().strip())
                .toList();
    }
}
