package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs generated queries on two tables that differ only in hidden rows. A reader must see the same results, errors and counts. {@code #} stands
 * for a table's suffix: {@code safe} has few hidden rows, and {@code toxic} has many, on which the queries' expressions fail.
 */
class SecurityBarrierTest {
    private static final long SEED = Long.getLong("seed", 1);
    private static final List<String> SUFFIXES = List.of("safe", "toxic");
    private static final Instant START = Instant.now().truncatedTo(ChronoUnit.MINUTES);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Pattern COUNT = Pattern.compile("\\d+ (of \\d+ )?(rows|files|changes)");
    private static final String COLUMNS = "t, id, store, body, divisor, expires";

    private static final List<String> VALUES = List.of("divisor", "6 / divisor", "length(convert_to('x', body))");
    private static final List<String> KEYS = List.of("store", "body", "6 / divisor", "convert_to('x', body)");
    private static final List<String> CONDITIONS = List.of(
            "body = 'secret'",
            "body LIKE 'secret%'",
            "store = 3",
            "6 / divisor > 2",
            "length(convert_to('x', body)) > 0",
            "length(convert_to('x', CASE WHEN expires < now() THEN body ELSE body END)) > 0",
            "expires > now() + 6 / divisor * interval '1 hour'");

    /** A view, a value summary, a join as driver and as side, nested groups, a window, top rows, a list, latest rows and a subquery. */
    private static final List<String> TEMPLATES = List.of(
            "SELECT $key, count(*), sum($value) FROM $rows WHERE $condition GROUP BY 1",
            "SELECT count(DISTINCT $value), count(*) FILTER (WHERE $condition) FROM $rows",
            "SELECT count(*), sum(n) FROM $rows JOIN numbers ON n = id + $value WHERE $condition",
            "SELECT count(*) FROM numbers WHERE n IN (SELECT id + $value FROM $rows WHERE $condition)",
            "SELECT max(n) FROM (SELECT $key, sum($value) AS n FROM $rows WHERE $condition GROUP BY 1) g",
            "SELECT sum(p) FROM (SELECT lag($value) OVER (PARTITION BY $key ORDER BY id) AS p FROM $rows WHERE $condition) w",
            "SELECT DISTINCT ON (1) $key, id FROM $rows WHERE $condition ORDER BY 1, t DESC",
            "SELECT md5(string_agg(($value)::text, '' ORDER BY id)) FROM $rows WHERE $condition",
            "SELECT id, $value FROM $rows WHERE $condition ORDER BY t DESC LIMIT 3",
            "SELECT s, (SELECT sum($value) FROM $rows WHERE store = s AND $condition) FROM generate_series(1, 2) s");

    private static TestCluster cluster;
    private static SqlClient admin;

    @BeforeAll
    static void createTables() throws SQLException {
        cluster = TestCluster.start(options -> options.setNodeCount(Role.METADATA, 1)
                .setNodeCount(Role.WORKER, 1)
                .addJvmOption(Role.WORKER, "-Xmx512m")
                .putSetting("log.shards", "2"));
        admin = new SqlClient(cluster.openConnection());
        admin.execute("""
                CREATE USER north; CREATE USER timed; CREATE USER listed; CREATE USER viewer;
                CREATE TABLE numbers AS SELECT n FROM generate_series(1, 5000) n;
                CREATE TABLE tenants AS SELECT 'north' AS tenant; GRANT SELECT ON numbers, tenants TO PUBLIC""");
        createTablePair("recent_#", 4000, Duration.ZERO);
    }

    @AfterAll
    static void stopCluster() throws SQLException {
        admin.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"north", "timed", "listed"})
    void policyHidesRowsFromEveryQuery(String user) throws SQLException {
        compareQueries(user, "recent_#", 3);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            filtered | SELECT $columns FROM recent_# WHERE tenant = 'north'
            unexpired | SELECT $columns FROM recent_# WHERE expires > now()
            expanded | SELECT $columns FROM recent_# CROSS JOIN LATERAL generate_series(1, copies)
            repeated | SELECT $columns, generate_series(1, copies) FROM recent_#
            joined | SELECT $columns FROM recent_# JOIN tenants USING (tenant)
            sampled | SELECT $columns FROM recent_# WHERE random() < copies
            grouped | SELECT $columns FROM recent_# GROUP BY $columns HAVING max(copies) > 0
            ranked | SELECT DISTINCT ON (id) $columns FROM recent_# ORDER BY id, copies DESC
            united | SELECT $columns FROM recent_# WHERE copies = 1 UNION ALL SELECT $columns FROM recent_# WHERE copies = 2
            merged | SELECT $columns FROM (TABLE recent_# UNION ALL TABLE recent_#) u WHERE tenant = 'north'
            """)
    void barrierViewHidesRowsFromEveryQuery(String name, String query) throws SQLException {
        executeForPair("CREATE VIEW %s_# WITH (security_barrier) AS %s; GRANT SELECT ON %1$s_# TO viewer"
                .formatted(name, query.replace("$columns", COLUMNS)));
        compareQueries("viewer", name + "_#", 1);
    }

    @Test
    void barrierViewOverAUnionIsNotComputedWhole() throws SQLException {
        admin.execute("""
                CREATE VIEW doubled WITH (security_barrier) AS
                    SELECT * FROM (TABLE recent_toxic UNION ALL TABLE recent_toxic) u WHERE tenant = 'north';
                CREATE VIEW distributed WITH (security_barrier) AS
                    SELECT * FROM recent_toxic WHERE tenant = 'north' UNION ALL SELECT * FROM recent_toxic WHERE tenant = 'north';
                GRANT SELECT ON doubled, distributed TO viewer""");
        try (SqlClient reader = openClient("viewer")) {
            reader.execute("SET sonmar.cache = off; SET sonmar.cut = '"
                    + admin.queryValue("SELECT sonmar.current_cut()") + "'");
            assertThat(reader.queryRows("EXPLAIN SELECT body FROM doubled WHERE id = 77"))
                    .isEqualTo(reader.queryRows("EXPLAIN SELECT body FROM distributed WHERE id = 77"));
        }
    }

    @Test
    void barrierViewHidesRowsBelowAViewWhoseOwnerHasNoGrantOnIt() throws SQLException {
        admin.execute("""
                CREATE USER author; GRANT CREATE ON SCHEMA public TO author;
                CREATE TABLE documents AS SELECT 1 AS id, '1' AS body UNION ALL SELECT -1, 'secret'; GRANT SELECT ON documents TO author;
                CREATE VIEW published WITH (security_barrier) AS SELECT * FROM documents WHERE id IN (TABLE numbers)""");
        try (SqlClient author = openClient("author");
                SqlClient reader = openClient("viewer")) {
            author.execute("CREATE VIEW report AS TABLE published; GRANT SELECT ON report TO viewer");
            assertThat(reader.queryValue("SELECT id FROM report WHERE body::int > 0"))
                    .isEqualTo("1");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"zoned call\"('UTC'::text, 'abs'::text, NULL::int, 5000000000)",
                "* FROM pg_catalog.\"zoned call\"('UTC'::text, 'abs'::text, NULL::int, 5000000000)",
                "\"end of row restriction\"(1)",
                "internal.raise_error('UNDEFINED_TABLE', 'text')"
            })
    void queryCannotCallAnInternalFunction(String selectList) {
        admin.assertFails("42883", "SELECT " + selectList);
    }

    /** Whoever can create a barrier view chooses its condition, which is thus no more trusted than a query's. */
    @Test
    void barrierViewAboveAPolicySeesNoHiddenRow() throws SQLException {
        executeForPair("CREATE VIEW own_# WITH (security_barrier, security_invoker) AS SELECT * FROM recent_# WHERE "
                + CONDITIONS.get(5) + "; GRANT SELECT ON own_# TO timed");
        compareQueries("timed", "own_#", 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"north", "timed", "listed"})
    void panelUnderAPolicyStaysIncremental(String user) throws SQLException {
        try (SqlClient reader = openClient(user)) {
            waitUntilExplained(
                    reader,
                    "SELECT store, count(*), sum(divisor) FROM recent_toxic WHERE t > now() - interval '1 day' AND body <> '' GROUP BY 1",
                    "a view was refreshed");
        }
    }

    /** A batch of visible rows keeps the dictionary of its file, which has the hidden values too. */
    @Test
    void unusedDictionaryEntryExceedsNoMemoryLimit() throws SQLException {
        // Each level doubles the escapes.
        String text = "'\"'";
        for (int level = 0; level < 26; level++) {
            text = "CASE WHEN body = 'secret' THEN ARRAY[" + text + "]::text END";
        }
        try (SqlClient reader = openClient("north")) {
            reader.execute("SET sonmar.cache = off");
            assertThat(reader.queryValue("SELECT count(*) FROM recent_toxic WHERE length(" + text + ") > 0"))
                    .isEqualTo("0");
        }
    }

    /** Without a barrier, a mirror may have the rows that a query's first condition removes. Their errors must not count. */
    @Test
    void ordinaryConditionWithTheCurrentTimeGuardsTheNextOne() throws SQLException {
        String query = "SELECT count(*) FROM recent_toxic WHERE expires > now() AND " + CONDITIONS.get(5);
        for (int execution = 0; execution < 6; execution++) {
            assertThat(admin.queryValue(query)).isEqualTo("4000");
        }
    }

    @Test
    void summaryHidesRows() throws SQLException {
        createTablePair("summarized_#", 4000, Duration.ofDays(3));
        executeForPair(
                "CREATE MATERIALIZED VIEW cells_# AS SELECT date_trunc('minute', t), tenant, store, body, divisor, count(*), sum(divisor) AS total"
                        + " FROM summarized_# GROUP BY 1, 2, 3, 4, 5");
        executeForPair("CALL sonmar.tier('summarized_#')");
        waitUntilNewViewsStartFrom("summarized_#", "6 / divisor > 2", "a summary");
        compareQueries("north", "summarized_#", 1);
    }

    /** A cube that had failed on a hidden row would start no view. */
    @Test
    void cubeHidesRows() throws SQLException {
        // A cube needs a row of history for each 2 KiB of a worker's heap.
        createTablePair("history_#", 300_000, Duration.ofDays(3));
        for (int tenant = 0; tenant < 4; tenant++) {
            executeForPair("SELECT count(*) FROM history_# WHERE tenant = 'other " + tenant + "'");
        }
        for (String condition : List.of("body = 'secret'", "body LIKE 'secret%'", "6 / divisor > 2")) {
            waitUntilNewViewsStartFrom("history_#", condition, "a cube");
        }
    }

    /** The windows are so close that one view, and thus one mirror, would serve both roles. */
    @ParameterizedTest
    @CsvSource({"wide, t >= $start - interval '10 s'", "unlimited, true"})
    void policyOnTheTimeSharesNoMirrorWithAWiderWindow(String name, String widerPolicy) throws SQLException {
        String start = "timestamptz '" + START.minusSeconds(30) + "'";
        admin.execute("""
                CREATE TABLE $table (t timestamptz, body text, expires timestamptz) WITH (time_column = 't');
                INSERT INTO $table VALUES ($start, 'UTF8', now()), ($start - interval '5 s', 'secret', now());
                ALTER TABLE $table ENABLE ROW LEVEL SECURITY; GRANT SELECT ON $table TO PUBLIC;
                CREATE POLICY narrow ON $table TO north USING (t >= $start);
                CREATE POLICY wider ON $table TO viewer USING ($wider)""".replace("$wider", widerPolicy).replace("$table", name).replace("$start", start));
        String panel = "SELECT count(*) FROM " + name + " WHERE t >= " + start + " - interval '10 s' AND ";
        try (SqlClient narrow = openClient("north");
                SqlClient wider = openClient("viewer")) {
            waitUntilExplained(
                    wider,
                    panel + "length(CASE WHEN expires < now() THEN body ELSE body END) > 0",
                    "a view was refreshed");
            for (int execution = 0; execution < 4; execution++) {
                assertThat(narrow.queryValue(panel + CONDITIONS.get(5))).isEqualTo("1");
            }
        }
    }

    /** Each hidden row has the ID of a visible one, and fails every policy. The newest row is {@code age} old. */
    private static void createTablePair(String table, int visibleRowCount, Duration age) throws SQLException {
        String insert =
                "INSERT INTO %s SELECT timestamptz '%s' - n * interval '100 ms', n, mod(n, 7), %%s FROM generate_series(1, %%d) n"
                        .formatted(table, START.minus(age));
        executeForPair("""
                CREATE TABLE $table (t timestamptz NOT NULL, id int, store int, body text, divisor int, expires timestamptz, tenant text, copies int)
                    WITH (time_column = 't');
                ALTER TABLE $table ENABLE ROW LEVEL SECURITY; GRANT SELECT ON $table TO north, timed, listed;
                CREATE POLICY own ON $table TO north USING (tenant = current_user);
                CREATE POLICY unexpired ON $table TO timed USING (expires > now());
                CREATE POLICY known ON $table TO listed USING (tenant IN (TABLE tenants))""".replace("$table", table));
        executeForPair(insert.formatted("'UTF8', 1 + n % 3, date '2200-01-01' + n % 5, 'north', 1", visibleRowCount));
        String hidden = ", date '2000-01-01' + n % 50, 'south', 0";
        admin.execute(insert.formatted("'UTF8', 1" + hidden, 10).replace("#", "safe"));
        admin.execute(insert.formatted("'secret', 0" + hidden, 2000).replace("#", "toxic"));
        executeForPair("CALL sonmar.tier('" + table + "')");
    }

    private static void compareQueries(String user, String relation, int roundCount) throws SQLException {
        Random random = new Random(SEED + (user + relation).hashCode());
        try (SqlClient reader = openClient(user)) {
            for (int index = 0; index < roundCount * TEMPLATES.size(); index++) {
                String query = TEMPLATES
                        .get(index % TEMPLATES.size())
                        .replace("$rows", relation)
                        .replace("$key", drawElement(random, KEYS))
                        .replace("$value", drawElement(random, VALUES))
                        .replace("$condition", drawElement(random, CONDITIONS));
                assertThat(observeQuery(reader, query.replace("#", "toxic")))
                        .as("seed %d, %s as %s", SEED, query, user)
                        .isEqualTo(observeQuery(reader, query.replace("#", "safe")));
            }
            checkStatistics(reader, relation);
        }
    }

    /** The executions scan, compute views, refresh them, and bypass them. None may fail, since the expressions are valid for visible rows. */
    private static List<Object> observeQuery(SqlClient reader, String query) throws SQLException {
        List<Object> observations = new ArrayList<>();
        for (String cache : List.of("on", "on", "on", "off")) {
            reader.execute("SET sonmar.cache = " + cache);
            observations.add(reader.queryRows(query));
        }
        reader.execute("RESET sonmar.cache");
        for (String prefix : List.of("EXPLAIN ", "EXPLAIN ANALYZE ")) {
            String plan = reader.queryRows(prefix + query).toString();
            assertThat(plan).as(query).doesNotContain("an expression failed");
            observations.add(listCounts(plan));
        }
        return observations;
    }

    private static void checkStatistics(SqlClient reader, String relation) throws SQLException {
        String totals = "SELECT sum(rows_read), sum(groups_received) FROM sonmar.query_statistics"
                + " WHERE query LIKE '%FROM " + relation + "%' AND query NOT LIKE '%query_statistics%'";
        assertThat(reader.queryRows(totals.replace("#", "toxic")))
                .isEqualTo(reader.queryRows(totals.replace("#", "safe")));
    }

    /** Requests views of other stores, until one of each table starts from {@code source}. */
    private static void waitUntilNewViewsStartFrom(String table, String condition, String source) throws SQLException {
        AtomicInteger storeCount = new AtomicInteger();
        List<List<String>> counts = new ArrayList<>();
        try (SqlClient reader = openClient("north")) {
            for (String suffix : SUFFIXES) {
                await().pollInterval(Duration.ofMillis(1)).atMost(TIMEOUT).until(() -> {
                    String query =
                            "EXPLAIN ANALYZE SELECT count(*) FROM %s WHERE t < now() - interval '1 day' AND store IN (1, %d) AND %s"
                                    .formatted(
                                            table.replace("#", suffix), 10 + storeCount.incrementAndGet(), condition);
                    return List.of(
                                    reader.queryRows(query).toString(),
                                    reader.queryRows(query).toString())
                            .stream()
                            .anyMatch(plan -> plan.contains(source) && counts.add(listCounts(plan)));
                });
            }
        }
        assertThat(counts.getLast()).isEqualTo(counts.getFirst());
    }

    private static void waitUntilExplained(SqlClient client, String query, String expectedText) {
        await().atMost(TIMEOUT)
                .until(() ->
                        client.queryRows("EXPLAIN ANALYZE " + query).toString().contains(expectedText));
    }

    private static List<String> listCounts(String plan) {
        return COUNT.matcher(plan).results().map(MatchResult::group).toList();
    }

    private static String drawElement(Random random, List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static void executeForPair(String sql) throws SQLException {
        for (String suffix : SUFFIXES) {
            admin.execute(sql.replace("#", suffix));
        }
    }

    private static SqlClient openClient(String user) throws SQLException {
        String url = cluster.getProcesses().getNode(TestCluster.FIRST_GATEWAY).getJdbcUrl();
        return new SqlClient(DriverManager.getConnection(url.replace("user=sonmar", "user=" + user)));
    }
}
