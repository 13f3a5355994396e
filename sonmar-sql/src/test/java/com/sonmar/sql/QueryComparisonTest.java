package com.sonmar.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.testsupport.QueryResult;
import com.sonmar.testsupport.Verdict;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks that the fuzz test detects wrong results. The result of an edited query simulates one. */
class QueryComparisonTest {
    private static QueryComparison comparison;

    @BeforeAll
    static void startOracle() throws SQLException {
        comparison = new QueryComparison();
    }

    @AfterAll
    static void stopOracle() throws SQLException {
        comparison.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            WRONG | SELECT event_id FROM events ORDER BY 1 LIMIT 2 | 2 | 2 OFFSET 1
            WRONG | SELECT event_id FROM events LIMIT 2 | 2 | 3
            WRONG | SELECT event_id, channel FROM events ORDER BY 2 | 2 | 2 DESC
            WRONG | SELECT array_agg(event_id ORDER BY amount) FROM events | amount | event_id
            WRONG | SELECT array_agg(event_id), count(*) FROM events | * | amount
            WRONG | SELECT event_id, lag(amount) OVER (ORDER BY event_id) FROM events | amount | amount, 2
            WRONG | SELECT event_id, lag(amount) OVER (ORDER BY event_id), lag(ratio) OVER () FROM events | amount | amount, 2
            WRONG | SELECT CASE WHEN amount <> 0 THEN 1 / amount END FROM events | amount <> 0 | true
            WRONG | SELECT (SELECT name FROM stores WHERE store_id = 1) | = | >=
            EQUAL_ROWS | SELECT name FROM stores LIMIT 1 | 1 | 1 OFFSET 2
            EQUAL_WHERE_SPECIFIED | SELECT event_id, random() FROM events | random | random
            EVALUATION_ORDER | SELECT 1 / (id - id) FROM vacant | vacant | (SELECT 1 AS id) t
            """)
    void judgesResult(Verdict expectedVerdict, String sql, String target, String replacement) {
        QueryResult actual = comparison.runOnPostgres(sql.replace(target, replacement));
        assertThat(comparison.compareResults(sql, actual, comparison.runOnPostgres(sql)))
                .isEqualTo(expectedVerdict);
    }
}
