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
}
