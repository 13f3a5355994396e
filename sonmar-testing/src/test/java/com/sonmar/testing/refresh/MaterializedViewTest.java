package com.sonmar.testing.refresh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Sets;
import com.sonmar.metadata.Role;
import com.sonmar.testing.RestoreSteps;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A materialized view is answered from its summary, and equals a scan at the same cut. Queries demand no summary here. */
class MaterializedViewTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final String CREATE_DAILY = """
            CREATE MATERIALIZED VIEW daily AS
            SELECT t::date AS day, kind, count(*) AS event_count, sum(amount) AS total, avg(score), max(quantity)
            FROM events WHERE store <> 1 GROUP BY 1, 2""";

    private static TestCluster cluster;
    private SqlClient client;
    private int literalCount;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(options -> options.setNodeCount(Role.GATEWAY, 2)
                .putSetting("log.shards", "4")
                .putSetting("tiering.interval", "1h")
                .putSetting("cut.retention", "10s")
                .putSetting("summary.min-rows", "0"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void createTable() throws SQLException {
        client = new SqlClient(cluster.openConnection());
        cluster.execute(FactRow.writeCreateTable("events", false));
    }

    @AfterEach
    void dropTable() throws SQLException {
        client.close();
        cluster.execute("DROP TABLE events CASCADE");
    }

    @Test
    void viewIsFreshAndOtherQueriesUseItsSummary() throws SQLException {
        cluster.execute(writeInsert(0, 50_000), "CALL sonmar.tier('events')", CREATE_DAILY);
        checkView();
        cluster.execute(writeInsert(100, 200), "CALL sonmar.tier('events')", writeInsert(49_000, 51_000));
        checkView();
        checkQuery("SELECT store, avg(amount) FROM events WHERE t >= '2024-03-10 01:02:03' AND %s GROUP BY 1");
        assertThat(client.queryRows("SELECT view_names, dimensions, measures, finest_bucket FROM sonmar.summaries"))
                .containsExactly(List.of(
                        "{daily}",
                        "{store,kind}",
                        "{count(*),sum(amount),count(quantity),max(quantity),sum(score)}",
                        "01:00:00"));
        client.execute("CREATE USER outsider; SET ROLE outsider");
        assertThat(client.queryValue("SELECT measures IS NULL FROM sonmar.summaries"))
                .isEqualTo("t");
        client.execute("RESET ROLE");

        assertThat(client.queryRows("EXPLAIN TABLE daily").toString()).contains("Summaries: by (store, kind)");

        cluster.execute("DROP MATERIALIZED VIEW daily");
        await().atMost(TIMEOUT)
                .pollInSameThread()
                .until(() -> client.queryRows("TABLE sonmar.summaries").isEmpty());
    }

    @ParameterizedTest
    @ValueSource(strings = {"America/New_York", "CET", "-3.5"})
    void viewHasTheRowsOfItsCreatorsTimeZone(String timeZone) throws SQLException {
        String query = """
                SELECT t::date AS day, extract(hour FROM t) AS hour, date_part('dow', t), to_char(t, 'DD HH24'), count(*),
                  extract(epoch FROM date_trunc('day', t)) AS start, date_trunc('day', t)::text AS label,
                  concat(date_trunc('day', t) + interval '1 day', NULL), to_char(date_trunc('day', t), 'OF') AS zone,
                  to_json(t::date::timestamptz)::text, age(date_trunc('day', t)), current_date, localtimestamp::text AS clock, 'today'::date AS today
                FROM events WHERE t >= date '2024-03-10' GROUP BY 1, 2, 3, 4, date_trunc('day', t) ORDER BY 1, 2""";
        cluster.execute(writeInsert(0, 20_000), "CALL sonmar.tier('events')");
        client.execute("SET TimeZone = '" + timeZone + "'");
        client.execute("CREATE MATERIALIZED VIEW daily AS " + query);
        client.assertFails("0A000", "CREATE MATERIALIZED VIEW own AS SELECT current_user, count(*) FROM events");
        waitForBackfill();
        List<List<String>> expectedRows = client.queryRows(query);

        client.execute(
                "SET sonmar.cut = '" + client.queryValue("SHOW sonmar.last_cut") + "'; SET TimeZone = 'Asia/Tokyo'");

        assertThat(client.queryRows("TABLE daily")).isEqualTo(expectedRows);
        assertThat(client.queryRows("EXPLAIN TABLE daily").toString()).contains("Summaries: ");
    }

    /** November 1 has 25 hours in New York. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "sum(count(*)) OVER (ORDER BY date_trunc('day', t) RANGE interval '1 day' PRECEDING)",
                "extract(epoch FROM generate_series(date_trunc('day', t), date_trunc('day', t) + interval '1 day', interval '1 day'))"
            })
    void framesAndSeriesAddDaysInTheCreatorsTimeZone(String value) throws SQLException {
        String query = "SELECT count(*), " + value + " AS value FROM sales GROUP BY date_trunc('day', t)";
        client.execute("""
                SET TimeZone = 'America/New_York'; CREATE TABLE sales (t timestamptz NOT NULL) WITH (time_column = 't');
                INSERT INTO sales VALUES ('2026-11-01 12:00'), ('2026-11-02 12:00')""");
        try {
            client.execute("CREATE MATERIALIZED VIEW rolling AS " + query);
            List<List<String>> expectedRows = client.queryRows(query);

            client.execute("SET TimeZone = 'UTC'");

            assertThat(client.queryRows("TABLE rolling")).containsExactlyInAnyOrderElementsOf(expectedRows);
        } finally {
            client.execute("DROP TABLE sales CASCADE");
        }
    }

    /** A column's default should be as independent of the session as a view is. */
    @Test
    void resolvesTheRegclassLiteralOfADefaultInItsCreatorsSearchPath() throws SQLException {
        client.execute("""
                CREATE SCHEMA east; CREATE SCHEMA west; CREATE TABLE east.origin (n int); CREATE TABLE west.origin (n int);
                SET search_path = east; CREATE TABLE copies (n int, origin_id bigint DEFAULT 'origin'::regclass::oid::bigint)""");
        try {
            client.execute("SET search_path = west; INSERT INTO east.copies (n) VALUES (1)");
            assertThat(client.queryValue("SELECT origin_id FROM east.copies"))
                    .isEqualTo(client.queryValue("SELECT 'east.origin'::regclass::oid"));

            client.execute("ALTER TABLE east.origin RENAME TO renamed; INSERT INTO east.copies (n) VALUES (2)");
            assertThat(client.queryValue("SELECT count(DISTINCT origin_id) FROM east.copies"))
                    .isEqualTo("1");
            assertThat(client.queryValue(
                            "SELECT column_default FROM information_schema.columns WHERE column_name = 'origin_id'"))
                    .startsWith("'east.renamed'");

            client.assertFails(
                    "0A000",
                    "CREATE TEMP TABLE own (n int); ALTER TABLE east.copies ALTER n SET DEFAULT 'own'::regclass::oid::int");
            client.assertFails("2BP01", "DROP TABLE east.renamed");
            client.execute("DROP TABLE east.renamed CASCADE; INSERT INTO east.copies (n) VALUES (3)");
            assertThat(client.queryValue("SELECT n FROM east.copies WHERE origin_id IS NULL"))
                    .isEqualTo("3");
        } finally {
            client.execute("DROP SCHEMA east CASCADE; DROP SCHEMA west CASCADE");
        }
    }

    @Test
    void viewOutlastsAnEmptyTableATruncateAndRenames() throws SQLException {
        cluster.execute(CREATE_DAILY);
        assertThat(client.queryRows("TABLE daily")).isEmpty();
        cluster.execute(writeInsert(0, 5000), "CALL sonmar.tier('events')");
        checkView();
        cluster.execute("TRUNCATE events", writeInsert(7000, 9000), "CALL sonmar.tier('events')");
        checkView();
        cluster.execute("ALTER TABLE events RENAME amount TO price", "ALTER TABLE events DROP customer");
        checkView();
        client.assertFails("2BP01", "ALTER TABLE events DROP price");
    }

    @Test
    void viewOfAKeyedTableFollowsUpdatesAndDeletes() throws SQLException {
        cluster.execute(
                "DROP TABLE events",
                FactRow.writeCreateTable("events", true),
                writeInsert(0, 50_000),
                "CALL sonmar.tier('events')",
                "DELETE FROM events WHERE id % 13 = 0",
                "CALL sonmar.tier('events')",
                CREATE_DAILY.replace("max(quantity)", "stddev(amount)"));
        for (int round = 1; round <= 4; round++) {
            // The first update changes no count, and the last delete empties a group.
            for (String change : List.of(
                    "UPDATE events SET amount = amount + 1, score = score * 1e30 WHERE id %% 17 = %d",
                    "UPDATE events SET t = t + interval '31 hours', kind = 'kind1', store = 2 WHERE id %% 19 = %d",
                    "UPDATE events SET t = CASE WHEN t IS NULL THEN timestamptz '2024-03-11' END WHERE id %% 23 = %d",
                    "DELETE FROM events WHERE kind = 'kind0' AND t::date = date '2024-03-08' + %d")) {
                cluster.execute(change.formatted(round));
            }
            cluster.execute(writeInsert(50_001 + round * 100, 50_050 + round * 100));
            checkKeyedQueries();
            cluster.execute("CALL sonmar.tier('events')");
            if (round == 3) {
                cluster.execute("CALL sonmar.compact('events')");
            }
            checkKeyedQueries();
        }
    }

    /** A worker that has adopted a newer snapshot than a query's cut may leave that query to a scan. */
    private void checkKeyedQueries() throws SQLException {
        waitForBackfill();
        try (RefreshChecker checker = new RefreshChecker(cluster, "America/New_York")) {
            for (String query : List.of(
                    "SELECT * FROM daily WHERE %s",
                    "SELECT count(*), sum(amount), avg(score) FROM events WHERE store = 2 AND %s",
                    "SELECT store, avg(amount) FROM events WHERE t >= '2024-03-10 01:02:03' AND %s GROUP BY 1")) {
                await().atMost(TIMEOUT)
                        .pollInSameThread()
                        .pollDelay(Duration.ZERO)
                        .until(() ->
                                checker.explainRefresh(addNewLiteral(query)).contains("a summary"));
                assertThat(checker.checkRefresh(addNewLiteral(query)).rows()).isNotEmpty();
            }
            checker.checkRefresh(addNewLiteral("SELECT kind, max(amount), count(*) FROM events WHERE %s GROUP BY 1"));
        }
    }

    @Test
    void timeFilterAndTimeKeyDetermineTheCoverageAndTheBucket() throws SQLException {
        cluster.execute(writeInsert(0, 50_000), "CALL sonmar.tier('events')", """
                CREATE MATERIALIZED VIEW minutely AS SELECT date_trunc('minute', t) AS period, kind, count(*) FROM events
                WHERE t >= '2024-03-10 05:10+00' GROUP BY 1, 2 HAVING count(*) > 1 ORDER BY 1""");
        checkQuery("SELECT * FROM minutely WHERE %s");
        assertThat(client.queryRows("SELECT finest_bucket, covered_from = '2024-03-10 05:00+00' FROM sonmar.summaries"))
                .containsExactly(List.of("00:01:00", "t"));
    }

    @Test
    void statementsAndCatalogsTellItFromAView() throws SQLException {
        cluster.execute(
                CREATE_DAILY + " WITH DATA",
                CREATE_DAILY.replace("VIEW", "VIEW IF NOT EXISTS"),
                "REFRESH MATERIALIZED VIEW CONCURRENTLY daily",
                "COMMENT ON MATERIALIZED VIEW daily IS 'totals'",
                "CREATE INDEX ON daily (day)",
                "ALTER MATERIALIZED VIEW daily RENAME TO totals",
                "CREATE VIEW plain AS TABLE events",
                "BEGIN; " + CREATE_DAILY + "; ROLLBACK");
        assertThat(client.queryRows(
                        "SELECT matviewname, relkind FROM pg_matviews JOIN pg_class ON relname = matviewname"))
                .containsExactly(List.of("totals", "m"));
        client.assertFails("42P07", CREATE_DAILY.replace("daily", "totals"));
        for (String statement : List.of(
                "DROP VIEW totals",
                "CREATE OR REPLACE VIEW totals AS SELECT 1",
                "DROP MATERIALIZED VIEW plain",
                "CREATE INDEX ON plain (t)",
                "REFRESH MATERIALIZED VIEW events")) {
            client.assertFails("42809", statement);
        }
    }

    @Test
    void queriesThatNoSummaryAnswersAreRefused() throws SQLException {
        cluster.execute(
                FactRow.writeCreateTable("keyed", true),
                "CREATE TABLE timeless (id integer)",
                "CREATE VIEW plain AS TABLE events");
        for (String query : List.of(
                "SELECT 1",
                "TABLE events",
                "SELECT max(amount) FROM keyed",
                "SELECT count(*) FROM timeless",
                "SELECT count(*) FROM plain",
                "SELECT count(*) FROM events JOIN timeless USING (id)",
                "SELECT sum(amount / quantity) FROM events",
                "SELECT sum(quantity * 2) FROM events",
                "SELECT string_agg(kind, ',') FROM events",
                "SELECT t, count(*) FROM events GROUP BY 1",
                "SELECT date_trunc('second', t), count(*) FROM events GROUP BY 1")) {
            assertThatThrownBy(() -> client.execute("CREATE MATERIALIZED VIEW refused AS " + query))
                    .as(query)
                    .hasMessageContaining("cannot materialize view \"refused\"");
        }
    }

    @Test
    void cellsNeedThePrivilegesAndPoliciesOfTheirTable() throws SQLException {
        cluster.execute(writeInsert(0, 5000), "CALL sonmar.tier('events')", CREATE_DAILY, "CREATE ROLE reader");
        waitForBackfill();
        String query = "SELECT store, count(*) FROM events GROUP BY 1";
        client.execute("SET ROLE reader");
        client.assertFails("42501", query);

        cluster.execute(
                "GRANT SELECT ON events TO reader",
                "ALTER TABLE events ENABLE ROW LEVEL SECURITY",
                "CREATE POLICY first_store ON events TO reader USING (store = 1)");
        assertThat(client.queryRows("EXPLAIN ANALYZE " + query).toString()).contains("a summary");
        assertThat(client.queryRows(query)).map(List::getFirst).containsExactly("1");
    }

    @Test
    void killedTieringNodesLeaveRightAnswers() throws SQLException {
        cluster.execute(writeInsert(0, 300_000), "CALL sonmar.tier('events')", CREATE_DAILY);
        for (int crash = 0; crash < 3; crash++) {
            cluster.getProcesses().killNode("tiering-1");
            try (RefreshChecker checker = new RefreshChecker(cluster, "UTC")) {
                checker.checkRefresh(addNewLiteral("SELECT * FROM daily WHERE %s"));
            }
            cluster.getProcesses().startNode("tiering-1");
            for (int round = 0; round < 5; round++) {
                cluster.execute(writeInsert(round * 1000, round * 1000 + 500), "CALL sonmar.tier('events')");
            }
            cluster.execute("CALL sonmar.compact('events')", "CALL sonmar.expire('events')");
        }
        checkView();
    }

    @ParameterizedTest(name = "keyed: {0}")
    @ValueSource(booleans = {false, true})
    void lostCellFilesCostOnlyTime(boolean isKeyed) throws Exception {
        cluster.execute("DROP TABLE events", FactRow.writeCreateTable("events", isKeyed));
        cluster.execute(writeInsert(0, 5000), "CALL sonmar.tier('events')");
        Set<Path> dataFiles = listParquetFiles();
        cluster.execute(isKeyed ? CREATE_DAILY.replace("max(quantity)", "stddev(amount)") : CREATE_DAILY);
        waitForBackfill();
        Set<Path> cellFiles = Sets.difference(listParquetFiles(), dataFiles);
        assertThat(cellFiles).isNotEmpty();
        for (Path file : cellFiles) {
            Files.delete(file);
        }
        try (RefreshChecker checker = new RefreshChecker(cluster, "UTC")) {
            await().atMost(TIMEOUT)
                    .pollInSameThread()
                    .untilAsserted(
                            () -> assertThat(checker.explainRefresh(addNewLiteral("SELECT * FROM daily WHERE %s")))
                                    .contains("a summary"));
        }
        checkView();
    }

    @Test
    void restoreKeepsTheViewAndItsCells() throws SQLException {
        cluster.execute(writeInsert(0, 5000), "CALL sonmar.tier('events')", CREATE_DAILY);
        waitForBackfill();
        cluster.execute("CALL sonmar.pause_tiering('events')", writeInsert(0, 100), "CALL sonmar.backup()");
        client.close();
        RestoreSteps steps = new RestoreSteps(cluster);
        steps.replaceMetadata();
        assertThat(steps.runRestore("--allow-data-loss")).contains("Restored");
        steps.startRemainingNodes();
        client = new SqlClient(cluster.openConnection());

        checkView();
        cluster.execute("CALL sonmar.resume_tiering('events')", "CALL sonmar.tier('events')");
        checkView();
    }

    private void checkView() throws SQLException {
        checkQuery("SELECT * FROM daily WHERE %s");
    }

    private void checkQuery(String query) throws SQLException {
        waitForBackfill();
        try (RefreshChecker checker = new RefreshChecker(cluster, "America/New_York")) {
            assertThat(checker.explainRefresh(addNewLiteral(query))).contains("a summary");
            assertThat(checker.checkRefresh(addNewLiteral(query)).rows()).isNotEmpty();
        }
    }

    private void waitForBackfill() {
        await().atMost(TIMEOUT)
                .pollInSameThread()
                .untilAsserted(
                        () -> assertThat(client.queryRows("SELECT backfilling, cell_count > 0 FROM sonmar.summaries"))
                                .containsExactly(List.of("f", "t")));
    }

    /** Fills in a condition that every row passes and that no cached state has. */
    private String addNewLiteral(String query) {
        return query.formatted("coalesce(kind, '') <> 'unused" + literalCount++ + "'");
    }

    private static Set<Path> listParquetFiles() throws IOException {
        try (Stream<Path> files = Files.walk(cluster.getDirectory().resolve("data"))) {
            return files.filter(file -> file.toString().endsWith(".parquet")).collect(Collectors.toSet());
        }
    }

    private static String writeInsert(int firstId, int lastId) {
        return """
                INSERT INTO events SELECT i, CASE WHEN i %% 101 > 0 THEN timestamptz '2024-03-09 19:00+00' + i * interval '5 seconds' END,
                  nullif(i %% 4, 3), 'kind' || nullif(i / 7 %% 3, 2), i %% 10000, nullif(i %% 97, 0) + 0.25, 1 + i / 50 %% 4, 1.1::float8 * (i %% 7)
                FROM generate_series(%d, %d) i""".formatted(firstId, lastId);
    }
}
