package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each row, call and statement has its own values of {@code random()} and {@code gen_random_uuid()}. */
class RandomValueTest {
    private static final AtomicInteger TABLE_COUNT = new AtomicInteger();

    private static TestCluster cluster;
    private static SqlClient client;

    @BeforeAll
    static void startCluster() throws SQLException {
        cluster = TestCluster.start(_ -> {});
        client = new SqlClient(cluster.openConnection());
        client.execute("CREATE TABLE sales (id integer PRIMARY KEY); INSERT INTO sales SELECT generate_series(1, 6)");
    }

    @AfterAll
    static void stopCluster() throws SQLException {
        client.close();
        cluster.close();
    }

    /** Each query has 6 rows, and {@code @} stands for the call. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT @ FROM (VALUES (1), (2), (3), (4), (5), (6)) v",
                "WITH v AS (VALUES (1), (1), (1), (1), (1), (1)) SELECT @ FROM v",
                "SELECT unnest(ARRAY[@, @]) FROM sales WHERE id <= 3",
                "SELECT u FROM sales, unnest(ARRAY[@, id::text]) WITH ORDINALITY l (u, n) WHERE n = 1",
                "SELECT lag(@, 0) OVER (ORDER BY id) FROM sales",
                "SELECT max(@) OVER (PARTITION BY id) FROM sales",
                "SELECT u FROM sales, LATERAL (SELECT @ u, id) l",
                "SELECT u FROM sales, LATERAL (VALUES (@, id)) l (u, k)",
                "SELECT (SELECT @ WHERE id > 0) FROM sales",
                "SELECT @ FROM (SELECT 1 FROM sales WHERE id <= 3 UNION ALL SELECT 1 FROM sales WHERE id <= 3) s",
                "SELECT @ FROM sales a, sales b WHERE a.id <= 2 AND b.id <= 3",
                "SELECT @ FROM sales GROUP BY id"
            })
    void givesEachRowItsOwnValue(String query) throws SQLException {
        assertThat(client.queryRows(query.replace("@", "random()::text")))
                .hasSize(6)
                .doesNotHaveDuplicates();
        String table = "tokens_" + TABLE_COUNT.incrementAndGet();
        String uuids = query.replace("@", "gen_random_uuid()::text");

        client.execute("CREATE TABLE " + table + " AS " + uuids + "; INSERT INTO " + table + " " + uuids);

        assertThat(client.queryRows("TABLE " + table)).hasSize(12).doesNotHaveDuplicates();
    }

    @Test
    void givesEachConflictingRowItsOwnUuid() throws SQLException {
        client.execute("CREATE TABLE sessions (id integer PRIMARY KEY, token uuid); INSERT INTO sessions TABLE sales");

        client.execute("INSERT INTO sessions TABLE sales ON CONFLICT (id) DO UPDATE SET token = gen_random_uuid()");

        assertThat(client.queryValue("SELECT count(DISTINCT token) FROM sessions"))
                .isEqualTo("6");
    }

    @Test
    void givesEachConflictingRowItsOwnRandomValue() throws SQLException {
        client.execute("CREATE TABLE weights (id integer PRIMARY KEY, weight float8); INSERT INTO weights TABLE sales");

        client.execute("INSERT INTO weights TABLE sales ON CONFLICT (id) DO UPDATE SET weight = random()");

        assertThat(client.queryValue("SELECT count(DISTINCT weight) FROM weights"))
                .isEqualTo("6");
    }

    /** Each condition is true for every value of {@code @}, a random digit. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "@ IN (SELECT generate_series(0, 9))",
                "(id + @) % 10 IN (SELECT generate_series(0, 9))",
                "(@ NOT IN (SELECT generate_series(0, 9))) IS FALSE",
                "@ = ANY (SELECT generate_series(0, 9))",
                "id < 0 OR (@, 1) IN (SELECT generate_series(0, 9), 1)",
                "@ + id IN (SELECT digit + id FROM generate_series(0, 9) digit)"
            })
    void evaluatesTheOperandOfInOncePerRow(String condition) throws SQLException {
        String table = "tokens_" + TABLE_COUNT.incrementAndGet();
        String selection = " FROM " + table + " WHERE " + condition.replace("@", "floor(random() * 10)::int");
        client.execute("CREATE TABLE " + table + " (id integer PRIMARY KEY)");
        client.execute("INSERT INTO " + table + " SELECT generate_series(1, 100)");

        assertThat(client.queryValue("SELECT count(*)" + selection)).isEqualTo("100");
        assertThat(client.execute("DELETE" + selection)).isEqualTo(100);
    }

    @Test
    void givesEachRowItsOwnOperandOfIn() throws SQLException {
        assertThat(
                        client.queryRows(
                                "SELECT n FROM generate_series(1, 400) n WHERE floor(random() * 12)::int IN (SELECT id FROM sales)"))
                .hasSizeBetween(100, 300);
    }

    @Test
    void givesTheUncommittedRowsOfAnAppendOnlyTableTheirOwnValues() throws SQLException {
        client.execute("CREATE TABLE draws (value double precision); INSERT INTO draws VALUES (0), (0), (0), (0)");
        client.execute("CREATE TABLE redrawn (value double precision)");

        client.execute("INSERT INTO draws VALUES (0), (0); INSERT INTO redrawn SELECT random() FROM draws");

        assertThat(client.queryValue("SELECT count(DISTINCT value) FROM redrawn"))
                .isEqualTo("6");
    }

    @Test
    void givesStatementsThatShareACutTheirOwnValues() throws SQLException {
        client.execute("CREATE TABLE samples (value double precision)");

        client.execute("INSERT INTO samples VALUES (random());".repeat(20));

        assertThat(client.queryValue("SELECT count(DISTINCT value) FROM samples"))
                .isEqualTo("20");
    }
}
