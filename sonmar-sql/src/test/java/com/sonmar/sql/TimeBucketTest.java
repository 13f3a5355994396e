package com.sonmar.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The session's time zone is UTC. Denver's clocks moved forward on 10 March 2024. */
class TimeBucketTest {
    private final TestDatabase database = new TestDatabase(new Planner());

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            '1 day', $t, 'America/Denver' | 2024-03-10 07:00:00+00
            '1 day', $t + interval '3 hours', 'america/denver' | 2024-03-11 06:00:00+00
            '1 hour', $t, 'Asia/Kathmandu' | 2024-03-11 03:15:00+00
            '1 week', $t, concat('America/', 'Denver') | 2024-03-04 07:00:00+00
            '1 month', $t, 'America/Denver' | 2024-03-01 07:00:00+00
            '1 week', $t, 'America/Denver', '2024-01-07 00:00-07' | 2024-03-10 07:00:00+00
            '1 day', $t, 'America/Denver', NULL, '4 hours' | 2024-03-10 10:00:00+00
            '1 day', $t, interval '6 hours' | 2024-03-10 06:00:00+00
            '1 week', $t, '2024-01-07' | 2024-03-10 00:00:00+00
            '1 year', $t, timestamptz '2000-04-01' | 2023-04-01 00:00:00+00
            '3 months', $t::timestamp, '2030-02-01' | 2024-02-01 00:00:00
            """)
    void returnsTheStartOfTheBucket(String arguments, String expected) {
        assertThat(database.queryRows(
                        "SELECT time_bucket(" + arguments.replace("$t", "timestamptz '2024-03-11 04:00+00'") + ")"))
                .containsExactly(List.of(expected));
    }

    @Test
    void cachedPlanDistinguishesAZoneFromAnOrigin() {
        String query = "SELECT time_bucket('1 day', timestamptz '2024-03-11 04:00+00', '%s')";
        assertThat(database.queryRows(query.formatted("Asia/Tokyo")))
                .containsExactly(List.of("2024-03-10 15:00:00+00"));
        assertThat(database.queryRows(query.formatted("2020-01-01 01:00")))
                .containsExactly(List.of("2024-03-11 01:00:00+00"));
        assertThat(database.runStatement(query.formatted("Asia/Tokio")).message())
                .contains("time zone \"Asia/Tokio\"");
    }
}
