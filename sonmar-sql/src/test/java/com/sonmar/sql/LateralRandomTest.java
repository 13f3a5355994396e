package com.sonmar.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lateral item calls {@code random()} for each outer row, also if the query does not read its outer reference. */
class LateralRandomTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "(SELECT random() r, id) l",
                "(VALUES (random(), id)) l (r, k)",
                "(SELECT r FROM (SELECT random() r, id) s) l",
                "(SELECT r FROM (VALUES (random(), id), (NULL, id)) v (r, k) WHERE r IS NOT NULL) l"
            })
    void givesEachOuterRowItsOwnValue(String item) {
        assertThat(new TestDatabase(new Planner()).queryRows("SELECT r FROM generate_series(1, 6) id, LATERAL " + item))
                .hasSize(6)
                .doesNotHaveDuplicates();
    }

    /** Each condition has the probability 0.5 for each row. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "random() * 2 > ANY (SELECT generate_series(1, 6))",
                "random() * 12 > ALL (SELECT generate_series(1, 6))",
                "n < 0 OR random() * 2 + n > ANY (SELECT id + n FROM generate_series(1, 6) id)",
                "(random() * 2, 0) > ANY (SELECT generate_series(1, 6), 0)",
                "(random() * 2, 0) > (SELECT 1, 0)",
                "(SELECT min(random()) FROM (SELECT n UNION ALL SELECT n) u) < 0.293",
                "(SELECT random() FROM (SELECT n) u) < 0.5",
                "(SELECT random() FROM (SELECT max(id + n) FROM generate_series(1, 6) id) u) < 0.5",
                "(SELECT random() + n) < (SELECT random() + n)",
                "(WITH RECURSIVE r (k, x) AS (SELECT n * 0, 1::float8 UNION ALL SELECT k + 1, random() FROM r WHERE k < 2)"
                        + " SELECT min(x) FROM r) < 0.293"
            })
    void drawsForEachOuterRow(String condition) {
        assertThat(new TestDatabase(new Planner())
                        .queryRows("SELECT n FROM generate_series(1, 400) n WHERE " + condition))
                .hasSizeBetween(100, 300);
    }

    @Test
    void drawsAnUncorrelatedPartForEachOuterRow() {
        for (String condition : List.of(
                "(SELECT max(r) FROM (VALUES (-n), (random())) v (r)) < 0.5",
                "(SELECT r FROM (SELECT random() r) s WHERE n > 0) < 0.5",
                "(SELECT r FROM (SELECT sum(random()) r FROM generate_series(1, 2)) s WHERE n > 0) < 1",
                "(SELECT id FROM (SELECT id FROM generate_series(1, 6) id ORDER BY random() LIMIT 1) s WHERE n > 0) < 4",
                "(SELECT (SELECT r FROM (SELECT random() r) s WHERE n > 0)) < 0.5",
                "(SELECT r FROM (SELECT (SELECT random() + id) r FROM generate_series(0, 0) id) s WHERE n > 0) < 0.5",
                "1 NOT IN (SELECT r FROM (SELECT floor(random() * 2) r) s WHERE n > 0)")) {
            drawsForEachOuterRow(condition);
        }
    }

    /** The expected counts are those of PostgreSQL 15, which joins a derived table that reads no outer column. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (VALUES (random()), (-id)) l (r) | 2000
            (SELECT -id r UNION ALL SELECT r FROM (SELECT random() r) s) l | 2000
            (SELECT max(r) r FROM (SELECT random() r) s WHERE id > 0) l | 1000
            (SELECT r FROM (SELECT random() r) s WHERE id > 0) l | 1
            (VALUES (random())) l (r) | 1
            """)
    void repeatsALateralItemUnlessItIsAJoin(String item, int valueCount) {
        assertThat(new TestDatabase(new Planner())
                        .queryRows("SELECT DISTINCT r FROM generate_series(1, 1000) id, LATERAL " + item))
                .hasSize(valueCount);
    }

    @Test
    void drawsForEachPairOfAnOuterJoinWithASubquery() {
        assertThat(new TestDatabase(new Planner()).queryRows("""
                        SELECT a FROM generate_series(1, 400) a LEFT JOIN generate_series(1, 1) b
                        ON random() < 0.5 AND (SELECT a + b) > 0 WHERE b IS NULL""")).hasSizeBetween(100, 300);
    }

    @Test
    void guardsASubqueryByARandomCondition() {
        assertThat(new TestDatabase(new Planner()).queryRows("""
                        SELECT CASE WHEN random() > 1 THEN (SELECT generate_series(1, n)) END FROM generate_series(1, 3) n""")).hasSize(3);
    }

    /** PostgreSQL plans each of these as a join with the sample, which has one row of each of 100 groups. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE EXISTS (%s)",
                "WHERE NOT EXISTS (%s)",
                ", LATERAL (%s) l",
                "LEFT JOIN LATERAL (%s) l ON true WHERE l.id IS NULL"
            })
    void drawsAJoinedSampleOnce(String clause) {
        String sample = """
                SELECT id FROM (SELECT DISTINCT ON (id / 2) id FROM generate_series(0, 199) id ORDER BY id / 2, random()) s
                WHERE id = n""";
        assertThat(new TestDatabase(new Planner())
                        .queryRows("SELECT n / 2 FROM generate_series(0, 199) n " + clause.formatted(sample)))
                .hasSize(100)
                .doesNotHaveDuplicates();
    }

    /** The subquery returns 1 or NULL, so NOT IN is never true. */
    @Test
    void drawsAnUncorrelatedPartOfNotInOnce() {
        assertThat(new TestDatabase(new Planner()).queryRows("""
                        SELECT n FROM (SELECT n, n % 10 g FROM generate_series(1, 400) n) t WHERE 1 NOT IN (
                            SELECT v FROM (SELECT * FROM (VALUES (1), (NULL)) z (v) ORDER BY random() LIMIT 1) s WHERE g >= 0)""")).isEmpty();
    }

    /** Each condition is false or NULL for any one result of its subquery. */
    @Test
    void drawsACopiedSubqueryOnce() {
        for (String condition : List.of(
                "1 NOT IN (SELECT v FROM (VALUES (1), (NULL)) z (v) WHERE g >= 0 ORDER BY random() LIMIT 1)",
                "CASE WHEN g >= 0 THEN CASE (SELECT floor(random() * 2) WHERE n > 0) WHEN 0 THEN false WHEN 1 THEN false"
                        + " ELSE true END END")) {
            assertThat(new TestDatabase(new Planner())
                            .queryRows("SELECT n FROM (SELECT n, n % 10 g FROM generate_series(1, 400) n) t WHERE "
                                    + condition))
                    .isEmpty();
        }
    }

    /** PostgreSQL evaluates these parts once, too. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT (SELECT random()) WHERE n > 0",
                "SELECT r FROM c WHERE n > 0",
                "SELECT sum(event_id) FROM events TABLESAMPLE BERNOULLI (50) WHERE n > 0",
                "WITH d AS (SELECT random() r) SELECT r FROM d WHERE n > 0",
                "WITH RECURSIVE d AS (SELECT random() r) SELECT r FROM d WHERE n > 0",
                "SELECT count(*) FROM generate_series(1, (random() * 1000)::int) WHERE n > 0"
            })
    void sharesAnUncorrelatedSubqueryOrFunction(String subquery) {
        assertThat(new TestDatabase(new Planner())
                        .queryRows("WITH c AS (SELECT random() r) SELECT DISTINCT (" + subquery
                                + ") FROM generate_series(1, 20) n"))
                .hasSize(1);
    }

    @Test
    void drawsAnUncorrelatedPartOfACommonTableForEachRow() {
        assertThat(new TestDatabase(new Planner()).queryRows("""
                        SELECT DISTINCT (WITH c AS (SELECT r FROM (SELECT random() r) s WHERE n > 0) SELECT r FROM c)
                        FROM generate_series(1, 20) n""")).hasSize(20);
    }

    @Test
    void repeatsACorrelatedCommonTableInANestedSubquery() {
        assertThat(new TestDatabase(new Planner()).queryRows("""
                        SELECT n FROM generate_series(1, 20) n WHERE (
                            WITH c AS (SELECT id, random() r FROM generate_series(1, 3) id WHERE n > 0)
                            SELECT bool_and(r = (SELECT max(r) FROM c d WHERE d.id = c.id)) FROM c)""")).hasSize(20);
    }
}
