package com.sonmar.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An expression that depends on the cut or the session sees the statement's own, also in the cache and in writes. */
class CutDependenceTest {
    private static final int REPETITION_COUNT = 12;

    private static TestCluster cluster;

    @BeforeAll
    static void loadTables() throws SQLException {
        cluster = TestCluster.start(options -> options.setNodeCount(Role.METADATA, 1));
        cluster.execute(
                "CREATE TABLE appended (id integer, day text, instant text, days text, document jsonb, t timestamptz)",
                """
                INSERT INTO appended SELECT g, (ARRAY['today', 'Tomorrow', ' yesterday'])[g % 3 + 1], 'now',
                  '{today,tomorrow}', '{"day": "today"}', date '2024-01-01' + g FROM generate_series(1, 30) g""",
                """
                CREATE TABLE keyed (id integer PRIMARY KEY, day text, instant text, days text, document jsonb,
                  t timestamptz)""",
                "INSERT INTO keyed SELECT * FROM appended",
                "CREATE TABLE written (source text, t timestamptz)");
        for (String table : List.of("appended", "keyed")) {
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> cluster.queryRows("EXPLAIN ANALYZE SELECT count(*) FROM " + table)
                            .toString()
                            .contains("Cache: used"));
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT max(day::date) FROM @",
                "SELECT max(date(day)) FROM @",
                "SELECT max(day::varchar(20)::timestamp) FROM @",
                "SELECT max(instant::timestamptz) FROM @",
                "SELECT max(instant::time) FROM @",
                "SELECT max((days::date[])[2]) FROM @",
                "SELECT max((ARRAY[day, instant]::timestamp[])[2]) FROM @",
                "SELECT max((document ->> 'day')::date) FROM @",
                "SELECT max(('to' || right(day, 3))::date) FROM @ WHERE id % 3 = 0",
                "SELECT count(*) FROM @ WHERE day::date > '2000-01-01'",
                "SELECT count(*) FILTER (WHERE day::date = current_date) FROM @",
                "SELECT count(*) FROM @ WHERE current_date = ANY (days::date[])",
                "SELECT count(*) FROM @ WHERE t < instant::timestamptz",
                "SELECT day::date, count(*) FROM @ GROUP BY 1",
                "SELECT DISTINCT day::date FROM @",
                "SELECT count(*) FROM @ JOIN (VALUES (current_date), (current_date + 1)) v (d) ON day::date = d",
                "SELECT max(extract(year FROM age(t))) FROM @",
                "SELECT max(now() - t) FROM @",
                "SELECT max(id || sonmar.current_cut()) FROM @",
                "SELECT max((random() * 1e9)::bigint) FROM @",
                "SELECT max(id + pg_backend_pid()::bigint) FROM @",
                "SELECT max(id || current_setting('application_name')) FROM @",
                "SELECT max(t::text), max(t::time), max(to_char(t, 'HH24')), max(to_jsonb(t)::text) FROM @"
            })
    void repeatedQueryEqualsScanAtSameCut(String template) throws SQLException {
        for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
            try (SqlClient client = new SqlClient(cluster.openConnection())) {
                client.execute("SET application_name = 'client " + repetition + "'");
                client.execute("SET TimeZone = '" + (repetition % 3 == 2 ? "Asia/Tokyo" : "UTC") + "'");
                assertEqualsScan(client, template.replace("@", "appended"));
                assertEqualsScan(client, template.replace("@", "keyed"));
            }
        }
    }

    private static void assertEqualsScan(SqlClient client, String query) throws SQLException {
        client.execute("SET sonmar.cache = on");
        List<List<String>> rows = client.queryRows(query);
        String token = client.queryValue("SHOW sonmar.last_cut");
        client.execute("SET sonmar.cache = off");
        assertThat(rows).as(query).isEqualTo(client.queryRows("/*+ cut('" + token + "') */ " + query));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "VALUES (@, 'today')",
                "VALUES (@, 'now'::text::varchar(3)::timestamp)",
                "VALUES (@, ('to' || 'day')::date)",
                "VALUES (@, reverse('won')::timestamptz)",
                "VALUES (@, ('{today}'::date[])[1])",
                "VALUES (@, ('{to\\day}'::date[])[1])",
                "VALUES (@, ('{now}'::text[]::timestamptz[])[1])",
                "SELECT @, day::date FROM (VALUES ('today'), ('today')) v (day)"
            })
    void insertedRelativeTimeIsThatOfStatement(String template) throws SQLException {
        String source = "$$" + template + "$$";
        String firstDay = cluster.queryRows("SELECT current_date").getFirst().getFirst();
        cluster.execute("INSERT INTO written " + template.replace("@", source));
        assertThat(cluster.queryRows("SELECT DISTINCT t BETWEEN '%s' AND now() FROM written WHERE source = %s"
                        .formatted(firstDay, source)))
                .containsExactly(List.of("t"));
    }
}
