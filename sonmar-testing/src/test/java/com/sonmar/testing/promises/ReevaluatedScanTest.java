package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which scans of a write's own table read a concurrently changed row. */
class ReevaluatedScanTest extends TwoSessionFixture {
    private static final String UPSERT = "INSERT INTO target %s ON CONFLICT (id) DO UPDATE SET n = excluded.n";
    private static final String CHANGE = "UPDATE target SET n = n + 100 WHERE id < 3";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "o.n + 1 FROM target o WHERE o.id::bigint = target.id",
                "o.n + s.n FROM source s JOIN target o USING (id) WHERE s.id = target.id",
                "o.n + s.n FROM source s LEFT JOIN target o ON o.id = s.id WHERE s.id = target.id",
                "o.n + s.n FROM target o RIGHT JOIN source s ON o.id = s.id WHERE s.id = target.id",
                "o.n + s.n FROM target o FULL JOIN source s ON o.id = s.id WHERE o.id = target.id",
                "coalesce(g.n, target.n) FROM (SELECT o.id, o.n + sum(s.n) n FROM target o LEFT JOIN source s USING (id)"
                        + " GROUP BY o.id, o.n) g WHERE g.id = target.id",
                "coalesce(g.n + 1, target.n) FROM (SELECT DISTINCT id, n FROM target) g WHERE g.id = target.id",
                "coalesce(g.n + 1, target.n) FROM (SELECT DISTINCT ON (id) id, n FROM target) g WHERE g.id = target.id",
                "coalesce(g.n + 1, target.n) FROM (SELECT * FROM target UNION SELECT 9, 9) g WHERE g.id = target.id",
                "coalesce(g.n + 1, target.n) FROM (SELECT * FROM target EXCEPT SELECT * FROM source) g WHERE g.id = target.id",
                "coalesce(g.n + 1, target.n) FROM (SELECT * FROM target ORDER BY id LIMIT 3) g WHERE g.id = target.id",
                "coalesce((SELECT max(o.n) + s.n FROM target o WHERE o.id = s.id), target.n) FROM source s WHERE s.id = target.id",
                "coalesce((SELECT m + 1 FROM (SELECT id, max(n) m FROM target GROUP BY id) g WHERE g.id = target.id), n)",
                "(SELECT (SELECT max(o.n) FROM target o WHERE o.id = s.id) + s.n FROM source s WHERE s.id = target.id)",
                "(SELECT g.n + 1 FROM (SELECT id, n, rank() OVER (ORDER BY id) k FROM target) g WHERE g.id = target.id AND k < 9)",
                "(SELECT g.n + 1 FROM (SELECT * FROM target o WHERE o.id >= target.id ORDER BY id LIMIT 2) g WHERE g.id = target.id)",
                "g.m + 1 FROM (SELECT id, sum(n) OVER (PARTITION BY id) m FROM target) g WHERE g.id = target.id",
                "coalesce(nullif(n, n), (SELECT n + 1 FROM target o WHERE o.id = target.id))",
                "g.n + 1 FROM (SELECT (SELECT o.id FROM source WHERE n < 0) x, * FROM target o LIMIT 3) g WHERE g.id = target.id",
                "g.m + 1 FROM source s, LATERAL (SELECT max(n) m FROM target o WHERE o.id = s.id) g WHERE s.id = target.id",
                "CASE WHEN k <= c THEN g.n + 1 ELSE target.n END"
                        + " FROM (SELECT id, n, row_number() OVER (ORDER BY id) k, count(*) OVER () c FROM target) g WHERE g.id = target.id"
            })
    void updateRereadsItsOwnRow(String assignment) throws SQLException {
        commitAfterChange("UPDATE target SET n = " + assignment);
        assertRows("target", "1:111 2:121 3:31");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT DISTINCT id, n + 1 FROM target",
                "SELECT id, n + 1 FROM target LIMIT 3",
                "SELECT s.id, coalesce(o.n, 0) + s.n FROM source s LEFT JOIN target o USING (id)",
                "SELECT id, n + (SELECT max(n) FROM target o WHERE o.id = s.id) FROM source s",
                "SELECT id, sum(n) FROM (SELECT * FROM target UNION ALL SELECT * FROM source) u GROUP BY id",
                "VALUES (1, (SELECT n + 1 FROM target WHERE id = 1)), (2, (SELECT max(n) + 1 FROM target WHERE id = 2)), (3, 31)"
            })
    void upsertRereadsItsOwnRow(String source) throws SQLException {
        commitAfterChange(UPSERT.formatted(source));
        assertRows("target", "1:111 2:121 3:31");
    }

    /** The expected rows are PostgreSQL's at READ COMMITTED. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (SELECT max(n) FROM target) + 1 | 1:31 2:31 3:31
            (SELECT sum(n) FROM target) WHERE id = 1 | 1:60 2:120 3:30
            (SELECT n FROM target ORDER BY n DESC LIMIT 1) + 1 WHERE id = 1 | 1:31 2:120 3:30
            (SELECT sum(n) FROM target o WHERE o.id >= target.id) | 1:60 2:50 3:30
            (SELECT sum(n) FROM target o WHERE o.id = target.id OR o.id = 2) | 1:30 2:20 3:50
            n + (SELECT n FROM target WHERE id = 1) | 1:120 2:130 3:40
            target.n + o.n FROM target o WHERE o.id = 3 - target.id | 1:130 2:130 3:30
            m FROM (SELECT id % 2 k, sum(n) m FROM target GROUP BY 1) g WHERE k = id % 2 | 1:40 2:20 3:40
            m FROM (SELECT min(id) k, sum(n) m FROM target) g WHERE k = id | 1:60 2:120 3:30
            k FROM (SELECT id, row_number() OVER (ORDER BY n) k FROM target) g WHERE g.id = target.id | 1:1 2:2 3:3
            k FROM (SELECT id, sum(n) OVER (ORDER BY id) k FROM target) g WHERE g.id = target.id | 1:10 2:30 3:60
            k FROM (SELECT id, sum(n) OVER (ORDER BY id) - n k FROM target) g WHERE g.id = target.id | 1:0 2:10 3:30
            n + k FROM (SELECT id, avg(n) OVER () - n k FROM target) g WHERE g.id = target.id | 1:120 2:120 3:20
            n + k FROM (SELECT id, (SELECT avg(n) FROM target) - n k FROM target) g WHERE g.id = target.id | 1:120 2:120 3:20
            n + m FROM (SELECT id k, -n m FROM target WHERE id = 2 UNION ALL SELECT 1, n FROM target WHERE id = 2) g WHERE k = id | 1:130 2:100 3:30
            n + 1 WHERE id IN (SELECT id FROM target ORDER BY n LIMIT 1) | 1:111 2:120 3:30
            """)
    void updateReadsSharedResultsAtItsCut(String assignment, String expectedRows) throws SQLException {
        commitAfterChange("UPDATE target SET n = " + assignment);
        assertRows("target", expectedRows);
    }

    /** The expected rows are PostgreSQL's at READ COMMITTED. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT id, row_number() OVER (ORDER BY n) FROM target | 1:1 2:2 3:3
            SELECT id, (SELECT sum(n) FROM target) FROM target | 1:60 2:60 3:60
            SELECT id, 0 FROM target ORDER BY n LIMIT 1 | 1:0 2:120 3:30
            SELECT id, n + 1 FROM target ORDER BY random() LIMIT 3 | 1:11 2:21 3:31
            SELECT id, n + sum(n) OVER () FROM target | 1:70 2:80 3:90
            SELECT id, -n FROM target WHERE id > 1 UNION ALL SELECT 1, sum(n) FROM target WHERE id > 1 | 1:50 2:-20 3:-30
            SELECT id + 1, n FROM target | 1:110 2:10 3:20 4:30
            VALUES ((SELECT min(n) / 10 FROM target), 0) | 1:0 2:120 3:30
            """)
    void upsertReadsSharedResultsAtItsCut(String source, String expectedRows) throws SQLException {
        commitAfterChange(UPSERT.formatted(source));
        assertRows("target", expectedRows);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ORDER BY id % 2", "ORDER BY random()"})
    void repeatsTheNumbersOfAnUnspecifiedOrder(String order) throws SQLException {
        String numbers = "SELECT id, row_number() OVER (" + order + ") k FROM target";
        first.execute("INSERT INTO target SELECT id, 0 FROM generate_series(1, 200) id");
        for (String write : new String[] {
            UPSERT.formatted(numbers), "UPDATE target SET n = k FROM (" + numbers + ") g WHERE g.id = target.id"
        }) {
            first.execute("BEGIN; " + write);
            second.execute(CHANGE);
            first.execute("COMMIT");
            assertRows("(SELECT count(DISTINCT n), max(n) FROM target) counts", "200:200");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ORDER BY random()"})
    void repeatsTheRowsOfAnUnspecifiedLimit(String order) throws SQLException {
        first.execute("INSERT INTO target SELECT id, 0 FROM generate_series(1, 200) id");
        for (String write : new String[] {
            UPSERT.formatted("SELECT id, n + 1 FROM target " + order + " LIMIT 5"),
            "UPDATE target SET n = n + 1 WHERE id IN (SELECT id FROM target " + order + " LIMIT 5)"
        }) {
            first.execute("UPDATE target SET n = 0");
            first.execute("BEGIN; " + write);
            second.execute("UPDATE target SET n = (SELECT min(n) FROM target) + 10");
            first.execute("COMMIT");
            assertRows("(SELECT sum(n % 10) FROM target) total", "5");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            varchar(5) | o.id = t.id AND o.part = t.part | 1:111 2:121
            numeric(5) | (o.id, o.part) = (t.id, t.part) | 1:111 2:121
            smallint | o.id = 1 AND o.part = t.part | 1:111 2:121
            text | o.id = t.id | 1:31 2:31
            """)
    void requiresEqualityOnTheWholeKey(String type, String condition, String expectedRows) throws SQLException {
        first.execute("CREATE TABLE first_copy (id int, part " + type + ", n bigint, PRIMARY KEY (id, part))");
        first.execute("INSERT INTO first_copy VALUES (1, '1', 10), (1, '2', 20)");
        first.execute("BEGIN; UPDATE first_copy t SET n = (SELECT sum(n) + 1 FROM first_copy o WHERE " + condition
                + ") WHERE id = 1");
        second.execute("UPDATE first_copy SET n = n + 100");
        first.execute("COMMIT");
        assertRows("(SELECT part, n FROM first_copy) parts", expectedRows);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE (id, n) IN (SELECT id, n FROM target ORDER BY n LIMIT 2)",
                "WHERE id = (SELECT id FROM target WHERE n < 50 ORDER BY n LIMIT 1)",
                "WHERE id IN (SELECT id FROM target WHERE n < 50 ORDER BY random() LIMIT 2)",
                "WHERE id = (SELECT id FROM target WHERE n < 50 AND n = (SELECT min(n) FROM target) LIMIT 1)",
                "WHERE id = (SELECT id FROM target j WHERE NOT EXISTS (SELECT FROM target o WHERE o.id < j.id) AND n < 50 LIMIT 1)",
                "FROM (SELECT id FROM target WHERE n < 50 LIMIT 2) g WHERE g.id = target.id"
            })
    void skipsALimitedRowThatNoLongerMatches(String selection) throws SQLException {
        first.execute("INSERT INTO target VALUES (1, 10), (2, 20), (3, 30)");
        first.execute("BEGIN; UPDATE target SET n = 0 " + selection);
        second.execute(CHANGE);
        first.assertFails("40001", "COMMIT");
        assertRows("target", "1:110 2:120 3:30");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "n = (SELECT max(n) FROM target)",
                "n = (SELECT max(n) FROM target o WHERE o.id % 2 = j.id % 2)",
                "n IN (SELECT max(n) FROM target)",
                "j.id % 2 = target.id % 2 AND j.n <= target.n AND j.id > 2"
            })
    void updatesALimitedRowThatStillMatches(String condition) throws SQLException {
        first.execute("INSERT INTO target VALUES (1, 10), (2, 20), (3, 30)");
        first.execute("BEGIN; UPDATE target SET n = n + 1 WHERE id = (SELECT id FROM target j WHERE " + condition
                + " ORDER BY n DESC LIMIT 1)");
        second.execute("UPDATE target SET n = n + 100 WHERE id = 3");
        first.execute("COMMIT");
        assertRows("target", "1:10 2:20 3:131");
    }

    @ParameterizedTest
    @CsvSource({
        "varchar(20), text, a",
        "varchar(20), varchar(10), a",
        "numeric(10), int, 1",
        "bigint, numeric(10), 1",
        "timestamptz, timestamp, 2020-01-01",
        "timestamp, date, 2020-01-01"
    })
    void followsACoercionToTheKeyType(String keyType, String sourceType, String key) throws SQLException {
        first.execute("CREATE TABLE first_copy (id " + keyType + " PRIMARY KEY, n bigint)");
        first.execute("CREATE TABLE second_copy (id " + sourceType + ")");
        first.execute(
                "INSERT INTO first_copy VALUES ('" + key + "', 10); INSERT INTO second_copy VALUES ('" + key + "')");
        for (String write : new String[] {
            "INSERT INTO first_copy SELECT s.id, o.n + 1 FROM second_copy s LEFT JOIN first_copy o ON o.id = s.id"
                    + " ON CONFLICT (id) DO UPDATE SET n = excluded.n",
            "UPDATE first_copy t SET n = o.n + 1 FROM second_copy s JOIN first_copy o ON o.id = s.id WHERE t.id = s.id"
        }) {
            first.execute("BEGIN; " + write);
            second.execute("UPDATE first_copy SET n = n + 100");
            first.execute("COMMIT");
        }
        assertRows("(SELECT n FROM first_copy) counter", "212");
    }

    @ParameterizedTest
    @ValueSource(strings = {"target", "(SELECT id FROM target ORDER BY id LIMIT 9) batch"})
    void repeatsTheRandomValuesOfACommonTableExpression(String relation) throws SQLException {
        commitAfterChange("WITH draws AS MATERIALIZED (SELECT id, (random() * 1e12)::bigint r FROM " + relation + ")"
                + " UPDATE target t SET n = a.r - b.r FROM draws a, draws b WHERE a.id = t.id AND b.id = t.id % 3 + 1");
        assertRows("(SELECT count(DISTINCT n), sum(n) FROM target) total", "3:0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            int | UPDATE first_copy SET n = 1 WHERE random() < 0.5
            text | UPDATE first_copy SET n = 1 WHERE random() < 0.5
            numeric(30) | DELETE FROM first_copy WHERE random() < 0.5
            bigint | DELETE FROM first_copy t WHERE random() < 0.5 AND NOT EXISTS (SELECT FROM source s WHERE s.id = t.id)
            """)
    void repeatsARandomSample(String keyType, String write) throws SQLException {
        assertRepeatsSample(keyType, write);
    }

    @Test
    void repeatsARandomSampleOfAJoin() throws SQLException {
        first.execute("INSERT INTO source SELECT id, 1 FROM generate_series(1, 400) id");
        assertRepeatsSample("int", "UPDATE first_copy t SET n = 1 FROM source s WHERE s.id = t.id AND random() < 0.5");
    }

    @Test
    void repeatsARandomSampleBesideNotIn() throws SQLException {
        assertRepeatsSample(
                "int", "UPDATE first_copy SET n = 1 WHERE random() < 0.5 AND id NOT IN (SELECT id FROM source)");
    }

    @Test
    void repeatsARandomSampleOfAnUpsert() throws SQLException {
        assertRepeatsSample(
                "int",
                "INSERT INTO first_copy SELECT id, 0, floor(random() * 2) FROM first_copy"
                        + " ON CONFLICT (id) DO UPDATE SET n = 1 WHERE excluded.m = 0");
    }

    /** Each key has 10 equal rows in {@code second_copy}, so 10 independent draws below 0.067 select half of the keys. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "USING second_copy s WHERE s.id = t.id AND random() < 0.067",
                "USING second_copy s JOIN source u USING (id) WHERE s.id = t.id AND random() < 0.067",
                "USING source u, second_copy s WHERE u.id = t.id AND s.id = u.id AND random() < 0.067",
                "USING first_copy o WHERE o.id = t.id AND random() < 0.5",
                "USING (SELECT id FROM first_copy WHERE n = 0 LIMIT 400) g WHERE g.id = t.id AND random() < 0.5",
                "USING (SELECT id FROM second_copy GROUP BY id) g WHERE g.id = t.id AND random() < 0.5",
                "USING (SELECT id, random() r FROM source) g WHERE g.id = t.id AND r < 0.707 AND random() < 0.707",
                "USING generate_series(1, 10) WHERE random() < 0.067",
                "USING source u, generate_series(1, u.n * 10) WHERE u.id = t.id AND random() < 0.067",
                "USING source u, LATERAL (SELECT FROM second_copy s WHERE s.id = u.id LIMIT 10) g WHERE u.id = t.id AND random() < 0.067",
                "USING source u, LATERAL (SELECT random() r WHERE u.n = 1) g WHERE u.id = t.id AND r < 0.5",
                "USING source u JOIN second_copy s ON s.id = u.id AND random() < 0.067 WHERE u.id = t.id",
                "WHERE random() < 0.5 OR id IN (SELECT -id FROM source)",
                "WHERE random() < (SELECT n * 0.5 FROM source s WHERE s.id = t.id)",
                "WHERE random() < (SELECT max(n) * 0.5 FROM source)",
                "WHERE random() < 0.707 AND id IN (SELECT id FROM source WHERE random() < 0.707)",
                "WHERE floor(random() * 2) IN (SELECT n FROM source)",
                "WHERE random() * 2 > ANY (SELECT n FROM source)",
                "WHERE EXISTS (SELECT FROM second_copy s WHERE s.id = t.id AND random() < 0.067)",
                "WHERE NOT EXISTS (SELECT FROM source s WHERE s.n = t.n + 1 AND s.id = 1 AND random() < 0.5)",
                "WHERE (SELECT random() + t.n) < 0.5",
                "WHERE (SELECT min(random()) FROM second_copy s WHERE s.id = t.id) < 0.067",
                "WHERE (SELECT random() + count(*) FROM second_copy s WHERE s.id = t.id) < 10.5",
                "WHERE (SELECT s.id FROM source s WHERE s.n > t.n AND s.id <= 10 ORDER BY random() LIMIT 1) <= 5",
                "WHERE (SELECT min(random()) OVER () FROM second_copy s WHERE s.id = t.id LIMIT 1) < 0.067",
                "WHERE (SELECT min(random()) FROM generate_series(1, t.n + 10)) < 0.067",
                "WHERE (SELECT min(r) FROM (VALUES (random() + t.n), (random() + t.n)) v (r)) < 0.293",
                "WHERE (SELECT min(random()) FROM (SELECT t.n UNION ALL SELECT t.n) u) < 0.293",
                "WHERE EXISTS (SELECT FROM source u JOIN second_copy s ON s.id = u.id AND random() < 0.067 + t.n WHERE u.id = t.id)",
                "WHERE EXISTS (SELECT FROM second_copy s WHERE s.id = t.id AND (SELECT random() + s.n) < 0.067)",
                "WHERE (WITH RECURSIVE r (k, x) AS (SELECT t.n, 1::float8 UNION ALL SELECT k + 1, random() FROM r WHERE k < 2)"
                        + " SELECT min(x) FROM r) < 0.293"
            })
    void repeatsARandomSampleBesideOtherRows(String selection) throws SQLException {
        first.execute("INSERT INTO source SELECT id, 1 FROM generate_series(1, 400) id");
        first.execute("CREATE TABLE second_copy AS SELECT id, 0 n FROM source, generate_series(1, 10)");
        assertRepeatsSample("int", "DELETE FROM first_copy t " + selection);
    }

    @Test
    void drawsAnUncorrelatedPartOfACorrelatedSubqueryForEachRow() throws SQLException {
        for (String subquery : List.of(
                "SELECT max(r) FROM (VALUES (t.n - 1), (random())) v (r)",
                "SELECT r FROM (SELECT random() r) v WHERE t.n = 0",
                "SELECT r FROM (SELECT random() r FROM first_copy ORDER BY id LIMIT 1) v WHERE t.n = 0",
                "SELECT (SELECT r FROM (SELECT random() r) v WHERE t.n = 0)")) {
            assertRepeatsSample("int", "DELETE FROM first_copy t WHERE (" + subquery + ") < 0.5");
            first.execute("DROP TABLE first_copy");
        }
    }

    @Test
    void repeatsAnUncorrelatedSampleThatASubqueryJoinsByKey() throws SQLException {
        assertRepeatsSample(
                "int",
                "DELETE FROM first_copy t WHERE (SELECT r FROM (SELECT id, random() r FROM first_copy) v WHERE v.id = t.id) < 0.5");
    }

    /** With few outer rows, a correlated limit runs once for each, and with many it is decorrelated. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "j.id FROM first_copy j WHERE j.n = t.n",
                "j.id FROM first_copy j WHERE j.n = t.n ORDER BY j.id % 2",
                "j.id FROM first_copy j WHERE j.n = t.n ORDER BY random()",
                "j.id FROM first_copy j WHERE j.n = t.n AND j.id IN (SELECT id FROM source)",
                "j.id FROM first_copy j JOIN source s ON s.id = j.id WHERE j.n = t.n",
                "j.id FROM source s JOIN first_copy j ON s.id = j.id WHERE j.n = t.n",
                "s.id FROM source s JOIN first_copy j ON s.id = j.id AND s.n = t.n",
                "j.id FROM first_copy j WHERE j.n = t.n GROUP BY j.id",
                "DISTINCT j.id FROM first_copy j WHERE j.n = t.n",
                "s.id FROM source s WHERE s.n = t.n",
                "j.id FROM first_copy j WHERE j.n = t.n UNION SELECT s.id FROM source s WHERE s.n = t.n"
            })
    void repeatsTheRowsOfACorrelatedLimit(String query) throws SQLException {
        first.execute("CREATE TABLE first_copy (id int PRIMARY KEY, n int, m int)");
        first.execute("INSERT INTO first_copy SELECT id, id / 4, 0 FROM generate_series(0, 1199) id");
        first.execute("INSERT INTO source SELECT id, n FROM first_copy");
        first.execute("BEGIN");
        int rowCount = first.execute("DELETE FROM first_copy t WHERE id = (SELECT " + query + " LIMIT 1)");
        second.execute("UPDATE first_copy SET m = 1 WHERE n < 20");
        first.execute("COMMIT");
        assertRows("(SELECT 1200 - count(*) FROM first_copy) deleted", Integer.toString(rowCount));
    }

    @Test
    void repeatsARandomSampleForFewConflicts() throws SQLException {
        first.execute("INSERT INTO source SELECT id, 1 FROM generate_series(1, 10) id");
        first.execute("INSERT INTO target SELECT id, 0 FROM generate_series(1, 400) id");
        first.execute("BEGIN");
        int rowCount = first.execute(
                "DELETE FROM target t WHERE (SELECT s.id FROM source s WHERE s.n > t.n ORDER BY random() LIMIT 1) <= 5");
        second.execute("UPDATE target SET n = -1 WHERE id <= 100");
        first.execute("COMMIT");
        assertRows("(SELECT 400 - count(*) FROM target) sample", Integer.toString(rowCount));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE target t SET n = o.n + 1 + floor(random()) FROM target o WHERE o.id = t.id",
                "INSERT INTO target SELECT id, n + 1 + floor(random()) FROM target ON CONFLICT (id) DO UPDATE SET n = excluded.n"
            })
    void rereadsItsOwnRowBesideARandomValue(String write) throws SQLException {
        commitAfterChange(write);
        assertRows("target", "1:111 2:121 3:31");
    }

    private void assertRepeatsSample(String keyType, String write) throws SQLException {
        first.execute("CREATE TABLE first_copy (id " + keyType + " PRIMARY KEY, n int, m int)");
        first.execute("INSERT INTO first_copy SELECT id, 0, 0 FROM generate_series(1, 400) id");
        first.execute("BEGIN");
        int rowCount = first.execute(write);
        second.execute("UPDATE first_copy SET m = 1");
        first.execute("COMMIT");
        assertThat(rowCount).isBetween(100, 300);
        assertRows("(SELECT 400 - count(*) FROM first_copy WHERE n = 0) sample", Integer.toString(rowCount));
    }

    private void commitAfterChange(String write) throws SQLException {
        first.execute(
                "INSERT INTO target VALUES (1, 10), (2, 20), (3, 30); INSERT INTO source VALUES (1, 1), (2, 1), (3, 1)");
        first.execute("BEGIN; " + write);
        second.execute(CHANGE);
        first.execute("COMMIT");
    }
}
