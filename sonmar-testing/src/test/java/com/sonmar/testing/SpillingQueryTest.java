package com.sonmar.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.metadata.Role;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Queries whose results are small, or whose operators can spill, succeed with a limit far below their input. */
class SpillingQueryTest {
    private static TestCluster cluster;

    @BeforeAll
    static void loadTables() throws SQLException {
        cluster = TestCluster.start(
                options -> options.setNodeCount(Role.WORKER, 1).putSetting("query.memory-limit", "24MiB"));
        cluster.execute(
                "CREATE TABLE stores (store_id int PRIMARY KEY, region text)",
                "INSERT INTO stores SELECT i, 'region ' || i % 5 FROM generate_series(0, 199) i",
                "CREATE TABLE documents (kind int PRIMARY KEY, body text)",
                "INSERT INTO documents SELECT i, repeat(md5(i::text), 5000) FROM generate_series(0, 2) i",
                "CREATE TABLE sales (id bigint, store_id int, order_id bigint, customer bigint, note text)");
        for (int start = 0; start < 400_000; start += 100_000) {
            cluster.execute("""
                    INSERT INTO sales SELECT i, i %% 200, i / 3, CASE WHEN i < 100000 THEN i END, md5(i::text)
                    FROM generate_series(%d, %d) i""".formatted(start, start + 99_999));
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            4      | SELECT * FROM sales ORDER BY order_id DESC FETCH FIRST 2 ROWS WITH TIES
            3997   | SELECT * FROM sales ORDER BY store_id OFFSET 3 FETCH FIRST 1998 ROWS WITH TIES
            100001 | SELECT DISTINCT ON (customer) * FROM sales ORDER BY customer, id
            399990 | SELECT * FROM sales ORDER BY note OFFSET 10
            5      | SELECT * FROM sales ORDER BY note OFFSET 399990 LIMIT 5
            10     | SELECT * FROM sales OFFSET 399990 LIMIT 50
            300000 | SELECT * FROM sales WHERE id % 2 = 0 OR note IN (SELECT note FROM sales WHERE id >= 200000 OR id % 2 = 0)
            400000 | SELECT * FROM sales WHERE CASE WHEN id >= 0 THEN note IN (SELECT note FROM sales) END
            400000 | SELECT s.* FROM stores TABLESAMPLE BERNOULLI (100) JOIN sales s USING (store_id)
            400000 | SELECT b.* FROM sales a TABLESAMPLE BERNOULLI (100) JOIN sales b USING (id)
            400000 | SELECT b.* FROM sales a LEFT JOIN sales b ON a.id = b.id AND random() < 2
            400000 | SELECT * FROM sales WHERE note IN (SELECT note FROM sales) AND random() < 2
            400000 | SELECT note, random() FROM sales GROUP BY note, id
            """)
    void returnsAllRows(String expectedCount, String query) throws SQLException {
        assertThat(cluster.queryRows("SELECT count(note) FROM (" + query + ") q"))
                .containsExactly(List.of(expectedCount));
    }

    /** Many groups share a long value, which a dictionary holds once in their partial states. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1000 | SELECT id, max(body) AS body FROM sales JOIN documents ON kind = id % 3 WHERE id < 1000 GROUP BY id
            1000 | SELECT id, body FROM sales JOIN documents ON kind = id % 3 WHERE id < 1000 GROUP BY id, body
            1003 | SELECT id, body FROM sales JOIN documents ON kind = id % 3 WHERE id < 1000 GROUP BY CUBE (id, body)
            """)
    void mergesGroupsWithLongValues(long expectedCount, String query) throws SQLException {
        assertThat(cluster.queryRows("SELECT sum(length(body)) FROM (" + query + ") q"))
                .containsExactly(List.of(Long.toString(expectedCount * 160_000)));
    }

    /** The groups are few enough to be sorted in memory, but too large. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY body) AS body, 1 AS n FROM source GROUP BY id",
                "SELECT max(body) AS body, count(DISTINCT kind) AS n FROM source GROUP BY id"
            })
    void combinesPassesWithLongValues(String query) throws SQLException {
        assertThat(cluster.queryRows("""
                        WITH source AS (SELECT id, kind, body FROM sales JOIN documents ON kind = id %% 3 WHERE id < 1000)
                        SELECT sum(n * length(body)) FROM (%s) q""".formatted(query))).containsExactly(List.of("160000000"));
    }

    @Test
    void aggregatesLongValuesComputedFromShortOnes() throws SQLException {
        assertThat(cluster.queryRows("""
                        SELECT sum(length(body))
                        FROM (SELECT max(repeat(md5(id::text), 31250)) AS body FROM generate_series(1, 300) id GROUP BY id) q""")).containsExactly(List.of("300000000"));
    }

    /** {@code LONG(x)} has 16,000 characters, so the values of 3,000 rows take twice the memory limit. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            3000    | SELECT count(*) FROM (SELECT DISTINCT LONG(id) FROM source) q
            3000    | SELECT count(DISTINCT LONG(id)) FROM source
            3000    | SELECT count(*) FROM (SELECT 1 FROM source GROUP BY id, LONG(id % 2)) q
            4498500 | SELECT sum(s) FROM (SELECT sum(id) AS s, max(LONG(id)) AS m FROM source GROUP BY id) q WHERE length(m) = 16000
            2999    | SELECT count(m) FROM (SELECT min(LONG(3000 / id)) FILTER (WHERE id > 0) AS m FROM source GROUP BY id) q
            3000    | SELECT count(LONG(id)) FROM source
            4495501 | SELECT sum(a.id) FROM source a JOIN source b ON LONG(a.id + 1) = LONG(b.id) AND a.id < b.id
            45      | SELECT sum(b.id) FROM source a JOIN generate_series(0, 9) b (id) ON LONG(a.id) = LONG(b.id)
            5990    | SELECT count(*) FROM source a FULL JOIN source b ON LONG(a.id + 2990) = LONG(b.id)
            2999    | SELECT sum(a.id) FROM source a LEFT JOIN source b ON LONG(a.id + 1) = LONG(b.id) WHERE b.id IS NULL
            4498500 | SELECT sum(id) FROM source a WHERE EXISTS (SELECT FROM generate_series(0, 3999) b (n) WHERE LONG(a.id) = LONG(n))
            2999    | SELECT sum(id) FROM source a WHERE NOT EXISTS (SELECT FROM source b WHERE LONG(a.id + 1) = LONG(b.id))
            2000    | SELECT count(*) FROM (SELECT id, lag(LONG(id)) OVER (PARTITION BY id / 3 ORDER BY id) AS v FROM source) q WHERE v = LONG(id - 1)
            1000    | SELECT count(*) FROM (SELECT id, max(LONG(id)) OVER (PARTITION BY id / 3) AS v FROM source) q WHERE v = LONG(id)
            3000    | SELECT count(*) FROM (SELECT string_agg(LONG(id), '') OVER (PARTITION BY id / 2) AS v FROM source) q WHERE length(v) = 32000
            3000    | SELECT max(n) FROM (SELECT count(LONG(id)) OVER (ORDER BY id) AS n FROM source) q
            """)
    void computesLongKeysAndArguments(String expected, String query) throws SQLException {
        String expanded = query.replaceAll("LONG\\(([^)]*)\\)", "repeat(md5(($1)::text), 500)");

        for (String source : List.of("sales WHERE id < 3000", "generate_series(0, 2999) id")) {
            assertThat(cluster.queryRows(
                            "WITH source AS NOT MATERIALIZED (SELECT id FROM %s) %s".formatted(source, expanded)))
                    .as(source)
                    .containsExactly(List.of(expected));
        }
    }

    @Test
    @ExpectedToFail(value = "a window holds one whole partition in memory", withExceptions = SQLException.class)
    void spillsASingleWindowPartition() throws SQLException {
        assertThat(
                        cluster.queryRows(
                                "SELECT count(previous) FROM (SELECT lag(note || note) OVER (ORDER BY id) AS previous FROM sales) q"))
                .containsExactly(List.of("399999"));
    }

    @Test
    void evaluatesWindowBelowLargeLimit() throws SQLException {
        for (int attempt = 0; attempt < 5; attempt++) {
            assertThat(
                            cluster.queryRows(
                                    "SELECT id, sum(id * 7919 % 100000) OVER (PARTITION BY order_id ORDER BY id) FROM sales ORDER BY 2 DESC, 1 LIMIT 10000"))
                    .hasSize(10_000);
        }
    }
}
