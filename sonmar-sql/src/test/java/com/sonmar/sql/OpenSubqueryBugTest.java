package com.sonmar.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of subqueries. The expected values are PostgreSQL's. */
class OpenSubqueryBugTest {
    private final TestDatabase database = new TestDatabase(new Planner());

    @Test
    @ExpectedToFail(value = "a condition on the other side guards nothing", withExceptions = AssertionError.class)
    void guardsASubqueryOfAnOuterJoinByTheOtherSide() {
        assertThat(database.runStatement("""
                        SELECT a, b FROM generate_series(1, 3) a LEFT JOIN generate_series(1, 3) b
                        ON CASE WHEN b > 5 THEN a = (SELECT generate_series(1, a)) ELSE a = b END""").state()).isEqualTo("00000");
    }
}
