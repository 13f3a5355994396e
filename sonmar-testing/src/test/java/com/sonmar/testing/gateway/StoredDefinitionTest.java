package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view, a prepared statement and a repeated panel give PostgreSQL 15's values on every execution. */
class StoredDefinitionTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws SQLException {
        cluster = TestCluster.start(options -> options.setNodeCount(Role.METADATA, 1));
        cluster.execute(
                "CREATE TABLE sales (t timestamptz, amount int) WITH (time_column = 't')",
                "INSERT INTO sales VALUES ('2023-12-31 20:00+00', 1), ('2024-01-01 02:00+00', 10), ('2024-01-01 05:00+00', 100)");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "t >= '2024-01-01'",
                "t >= timestamptz '2024-01-01 00:00'",
                "t BETWEEN '2024-01-01' AND 'now'",
                "t IN ('2024-01-01', '2025-01-01')",
                "t = ANY ('{2024-01-01}')"
            })
    void literalKeepsTheTimeZoneOfItsDefinition(String condition) throws SQLException {
        String query = "SELECT sum(amount) FROM sales WHERE " + condition;
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.execute("SET TimeZone = 'America/New_York'");
            client.execute("CREATE OR REPLACE VIEW total AS " + query);
            client.execute("PREPARE total AS " + query);
            client.execute("SET TimeZone = 'Asia/Tokyo'");
            assertThat(client.queryValue("TABLE total")).isEqualTo("100");
            assertThat(client.queryValue("EXECUTE total")).isEqualTo("100");
            assertThat(client.queryValue(client.queryValue("SELECT pg_get_viewdef('total')")))
                    .isEqualTo("100");
            assertThat(client.queryValue(query)).isNotEqualTo("100");
        }
    }

    @Test
    void executeEvaluatesItsArgumentsAtTheCutOfItsQuery() throws SQLException {
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.execute(
                    "PREPARE is_same_cut (timestamptz, text) AS SELECT $1 = now() AND $2 = sonmar.current_cut()");
            assertThat(client.queryValue("EXECUTE is_same_cut (now(), sonmar.current_cut())"))
                    .isEqualTo("t");
        }
    }

    @Test
    void executeEvaluatesItsArgumentsOutsideAHintAndForAWriteAtAFreshCut() throws SQLException {
        cluster.execute("CREATE TABLE audit (t timestamptz)", "CALL sonmar.save_cut('earlier', sonmar.current_cut())");
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.execute("PREPARE hinted (text) AS SELECT /*+ cut('earlier') */ $1 = sonmar.current_cut()");
            assertThat(client.queryValue("EXECUTE hinted (sonmar.current_cut())"))
                    .isEqualTo("f");
            client.execute("PREPARE draw (float8) AS SELECT $1 = random()");
            assertThat(client.queryValue("EXECUTE draw (random())")).isEqualTo("f");

            client.execute("PREPARE log_time (timestamptz) AS INSERT INTO audit VALUES ($1)");
            client.execute("SET sonmar.cut = 'earlier'");
            client.execute("EXECUTE log_time (now())");
        }
        assertThat(cluster.queryRows("SELECT t > taken_at FROM audit, sonmar.saved_cuts"))
                .containsExactly(List.of("t"));
    }

    @Test
    void wholeRowInAViewFollowsAlterTable() throws SQLException {
        cluster.execute(
                "CREATE TABLE orders (id int PRIMARY KEY, amount int)",
                "CREATE VIEW ids AS SELECT id FROM orders",
                "CREATE VIEW documents AS SELECT row_to_json(o)::text, to_json(i)::text, o.* FROM orders o JOIN ids i USING (id)",
                "ALTER TABLE orders RENAME amount TO net_amount",
                "ALTER TABLE orders ADD COLUMN amount int",
                "ALTER VIEW ids RENAME id TO order_id",
                "INSERT INTO orders VALUES (1, 100, 119)");
        assertThat(cluster.queryRows("TABLE documents"))
                .containsExactly(
                        List.of("{\"id\":1,\"net_amount\":100,\"amount\":119}", "{\"order_id\":1}", "1", "100"));
    }

    @Test
    void wholeRowOfAViewHasItsAddedColumn() throws SQLException {
        cluster.execute(
                "CREATE VIEW base AS SELECT 1 AS a",
                "CREATE VIEW base_rows AS SELECT to_json(base)::text, * FROM base NATURAL JOIN (SELECT 3 AS b) other",
                "CREATE OR REPLACE VIEW base AS SELECT 1 AS a, 2 AS b");
        assertThat(cluster.queryRows("TABLE base_rows")).containsExactly(List.of("{\"a\":1,\"b\":2}", "1", "3"));
    }

    @Test
    void wholeRowOfATableBlocksNoChangeOfAColumn() throws SQLException {
        cluster.execute(
                "CREATE TABLE parts (id int, size int, color text, weight int)",
                "INSERT INTO parts VALUES (1, 2, 'red', 3)",
                "CREATE VIEW part_rows AS SELECT to_json(parts)::text, weight FROM parts",
                "ALTER TABLE parts ADD COLUMN scratch int",
                "ALTER TABLE parts ALTER scratch TYPE bigint",
                "ALTER TABLE parts DROP scratch",
                "ALTER TABLE parts DROP size");
        assertThat(cluster.queryRows("TABLE part_rows"))
                .containsExactly(List.of("{\"id\":1,\"color\":\"red\",\"weight\":3}", "3"));
        cluster.execute("CREATE VIEW subquery_rows AS SELECT to_json(p)::text FROM (SELECT * FROM parts) p");
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.assertFails("2BP01", "ALTER TABLE parts DROP weight");
            client.assertFails("2BP01", "ALTER TABLE parts DROP color");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT r FROM (SELECT * FROM numbered) s (p, q, r)",
                "WITH w (p, q, r) AS (TABLE numbered) SELECT sum(r) FROM w",
                "SELECT c FROM (SELECT * FROM numbered ORDER BY 3 LIMIT 1) s",
                "SELECT r FROM (numbered CROSS JOIN (SELECT 0) z) s (p, q, r)"
            })
    void viewDependsOnAColumnThatItCountsInAPosition(String query) throws SQLException {
        cluster.execute(
                "DROP TABLE IF EXISTS numbered CASCADE",
                "CREATE TABLE numbered (a int, b text, c int, d int)",
                "INSERT INTO numbered VALUES (1, 'x', 3, 9), (2, 'y', 4, 2)",
                "CREATE VIEW by_position AS " + query,
                "CREATE VIEW by_name AS SELECT c, _offset >= 0 FROM numbered JOIN (TABLE numbered) s USING (c) ORDER BY s.d");
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.assertFails("2BP01", "ALTER TABLE numbered DROP b");
            client.execute("ALTER TABLE numbered DROP b CASCADE");
            client.assertFails("42P01", "TABLE by_position");
            assertThat(client.queryRows("TABLE by_name")).containsExactly(List.of("4", "t"), List.of("3", "t"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"amount > 1 / divisor", "t > since - interval '1 day' / divisor"})
    void caseGuardsTheConditionOfAJoinToConstantTimes(String condition) throws SQLException {
        String query = """
                WITH bounds (since, divisor) AS MATERIALIZED (VALUES (timestamptz '2024-01-01 00:00+00', 0))
                SELECT count(*) FROM sales JOIN bounds ON t > since AND CASE WHEN amount > %d THEN %s ELSE true END""";
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            assertThat(client.queryValue(query.formatted(100, condition))).isEqualTo("2");
            client.assertFails("22012", query.formatted(10, condition));
        }
    }

    @Test
    void filterGuardsTheCoefficientOfARepeatedJoin() throws SQLException {
        cluster.execute(
                "CREATE TABLE rates (currency text PRIMARY KEY, per_euro numeric(10,2))",
                "INSERT INTO rates VALUES ('EUR', 1), ('POINTS', 0)",
                "CREATE TABLE payments (currency text, amount numeric(10,2))",
                "INSERT INTO payments SELECT CASE WHEN n % 2 = 0 THEN 'EUR' ELSE 'POINTS' END, 1 FROM generate_series(1, 30000) n");
        for (int run = 0; run < 5; run++) {
            assertThat(cluster.queryRows("""
                    SELECT (sum(p.amount * (1 / r.per_euro)) FILTER (WHERE p.currency <> 'POINTS'))::int
                    FROM payments p JOIN rates r USING (currency)""")).containsExactly(List.of("15000"));
        }
    }
}
