package com.sonmar.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key with {@code random()} has the value of the output or the key that it repeats. */
class RandomKeyTest {
    private final TestDatabase database = new TestDatabase(new Planner());

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT DISTINCT k FROM (SELECT DISTINCT ON (k) floor(random() * 20) k, n FROM r ORDER BY k) s",
                "SELECT DISTINCT k FROM (SELECT DISTINCT ON (1) floor(random() * 20) k, n FROM r) s",
                "SELECT DISTINCT k FROM (SELECT DISTINCT ON (k) floor(random() * 20) k, generate_series(1, 2) FROM r ORDER BY k) s",
                "SELECT DISTINCT k FROM (SELECT DISTINCT ON (k) floor(random() * 20) k FROM r GROUP BY n ORDER BY k) s",
                "SELECT * FROM (SELECT DISTINCT ON (n % 20) random() x FROM r ORDER BY n % 20, x) s WHERE x < 0.2",
                "SELECT DISTINCT ON (floor(random() * 20)) n FROM r ORDER BY floor(random() * 20), n",
                "SELECT 1 FROM r GROUP BY floor(random() * 20), floor(random() * 20)"
            })
    void drawsEachKeyOnce(String query) {
        assertThat(database.queryRows("WITH r AS (SELECT generate_series(1, 4000) n) " + query))
                .hasSize(20);
    }

    @Test
    void drawsAWindowKeyOnce() {
        assertThat(database.queryRows("""
                        SELECT x FROM (SELECT random() x, row_number() OVER (ORDER BY random()) n FROM generate_series(1, 4000)) s
                        WHERE n <= 20 AND x < 0.2""")).hasSize(20);
    }

    /** Each query returns the rows in which two copies of a key differ. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT FROM (SELECT random() x, max(random()) OVER (PARTITION BY random()) y FROM r) s WHERE x <> y",
                "SELECT FROM (SELECT row_number() OVER w x, rank() OVER w y FROM r WINDOW w AS (ORDER BY random())) s WHERE x <> y",
                "SELECT FROM (SELECT floor(random() * 9) x, max(floor(random() * 9)) y FROM r GROUP BY 1) s WHERE x <> y",
                "SELECT FROM (SELECT array_agg(random() ORDER BY random()) a FROM r) s WHERE a[1] > a[2] OR a[2] > 0.2",
                "SELECT FROM (SELECT max(random()) x FROM r GROUP BY GROUPING SETS ((), ())) s HAVING min(x) <> max(x)"
            })
    void repeatsTheValueOfAKey(String query) {
        assertThat(database.queryRows("WITH r AS (SELECT generate_series(1, 400) n) " + query))
                .isEmpty();
    }
}
