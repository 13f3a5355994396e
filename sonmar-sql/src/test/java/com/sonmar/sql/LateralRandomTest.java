package com.sonmar.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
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
}
