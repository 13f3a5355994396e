package com.sonmar.testing.refresh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.metadata.Role;
import com.sonmar.testing.TestCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares answers from summaries with scans. {@code EXPLAIN ANALYZE} shows that a summary gave them. */
class SummaryTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** Twelve hours before New York's clocks go forward. The rows follow at intervals of 2 s, for 3.5 days. */
    private static final Instant START = Instant.parse("2024-03-09T19:00:00Z");

    private static final int ROW_COUNT = 150_000;
    private static final String TOTALS = "SELECT kind, count(*), sum(amount), avg(quantity) FROM events GROUP BY 1";

    private static TestCluster cluster;
    private RefreshChecker checker;
    private int literalCount;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(options -> options.setNodeCount(Role.GATEWAY, 2)
                .setNodeCount(Role.WORKER, 2)
                .putSetting("log.shards", "4")
                .putSetting("tiering.interval", "1h")
                .putSetting("cut.retention", "20s")
                .putSetting("summary.min-rows", "1000")
                .putSetting("summary.max-cell-fraction", "0.95"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void createTable() throws SQLException {
        checker = new RefreshChecker(cluster, "America/New_York");
        cluster.execute(FactRow.writeCreateTable("events", false), "ALTER TABLE events ADD price numeric(30, 3)");
        for (int firstId = 0; firstId < ROW_COUNT; firstId += 50_000) {
            cluster.execute(writeInsert(firstId, firstId + 49_999));
        }
        cluster.execute("CALL sonmar.tier('events')");
    }

    @AfterEach
    void dropTables() throws SQLException {
        checker.close();
        cluster.execute("DROP TABLE events", "DROP TABLE IF EXISTS dimension");
    }

    @Test
    void cellsEdgesAndLogAddUpToTheScan() throws SQLException {
        cluster.execute(
                "CREATE TABLE dimension (store integer PRIMARY KEY, area text, day date, zone text)",
                "INSERT INTO dimension VALUES (0, 'a', '2024-03-10', 'America/Chicago'), (1, 'a', '2024-03-11', 'Asia/Kathmandu'), (2, 'b', '2024-03-12', 'UTC')");
        waitForSummary("""
                SELECT date_trunc('minute', t), store, kind, count(*), count(amount), sum(amount), sum(quantity), min(score), max(score),
                  sum(score), sum(price), min(price), max(kind) FROM events WHERE %s GROUP BY 1, 2, 3""");
        cluster.execute(writeInsert(5000, 7000), "CALL sonmar.tier('events')", writeInsert(60_000, 61_000));
        for (String query : List.of(
                "SELECT count(*), avg(score), min(score), max(score), avg(price), min(price), max(kind), count(amount) FROM events WHERE %s",
                "SELECT kind, avg(amount) FROM events WHERE t > '2024-03-09 23:10:07.5+00' AND t <= '2024-03-12 04:00+00' AND %s GROUP BY 1",
                "SELECT date_trunc('day', t), sum(quantity) FROM events WHERE store IN (1, 2) AND %s GROUP BY 1",
                "SELECT date_trunc('hour', t, 'Asia/Kathmandu'), count(*) FROM events WHERE %s GROUP BY 1",
                "SELECT date_bin('7 minutes', t, '2000-01-01'), upper(kind), count(1) FROM events WHERE %s GROUP BY 1, 2",
                "SELECT extract(hour FROM t), count(DISTINCT store) FROM events WHERE %s GROUP BY 1",
                "SELECT sum(amount) FILTER (WHERE t < '2024-03-11 01:02:03+00'), sum(CASE WHEN kind = 'kind1' THEN quantity END) FROM events WHERE %s",
                "SELECT area, sum(amount) FROM events e LEFT JOIN dimension d ON d.store = e.store WHERE %s GROUP BY 1",
                """
                SELECT day, kind, sum(amount) FROM events JOIN dimension d ON t >= (day + interval '2 hours') AT TIME ZONE zone
                  AND t < (day + interval '5:00:30') AT TIME ZONE zone WHERE %s GROUP BY 1, 2""",
                """
                SELECT day, count(*) FROM events JOIN dimension d ON (t AT TIME ZONE 'Asia/Kolkata')::date = day
                  AND extract(hour FROM t AT TIME ZONE 'Asia/Kolkata') = 7 WHERE %s GROUP BY 1""")) {
            // With a maximum of text the gateway reads the cells, and without one mostly a new view does.
            for (String variant : List.of(query, query.replace(" FROM events", ", max(kind) FROM events"))) {
                assertThat(checker.explainRefresh(addNewLiteral(variant)))
                        .as(variant)
                        .contains("a summary");
                checker.checkRefresh(addNewLiteral(variant));
            }
        }
        assertThat(checker.isIncremental(addNewLiteral("SELECT count(*) FROM events WHERE t > '2024-03-10' AND %s")))
                .isTrue();
    }

    @Test
    void viewReadsThePartialHourFromASummaryOfMinutes() throws SQLException {
        cluster.execute(
                "CREATE MATERIALIZED VIEW hours AS SELECT date_trunc('hour', t, 'UTC') AS hour, kind, count(*), sum(quantity), sum(amount) AS amount FROM events GROUP BY 1, 2",
                "CREATE MATERIALIZED VIEW minutes AS SELECT date_trunc('minute', t, 'UTC') AS minute, kind, count(*), sum(quantity) FROM events WHERE t >= '2024-03-13 05:00+00' GROUP BY 1, 2");
        try {
            await().atMost(TIMEOUT)
                    .pollInSameThread()
                    .until(() -> checker.runRefresh(
                                            "SELECT 1 FROM sonmar.summaries WHERE NOT backfilling AND cardinality(view_names) > 0")
                                    .rows()
                                    .size()
                            == 2);
            cluster.execute(writeInsert(148_500, 148_600));
            String query =
                    "SELECT date_trunc('hour', t, 'UTC'), count(*), sum(quantity) FROM events WHERE t >= '2024-03-10 00:00+00' AND t < '2024-03-13 05:55:10+00' AND %s GROUP BY 1";

            // The partial hour has 1,655 archived rows.
            await().atMost(TIMEOUT).pollInSameThread().untilAsserted(() -> {
                String panel = addNewLiteral(query);
                List<String> plans = List.of(checker.explainRefresh(panel), checker.explainRefresh(panel));
                checker.checkRefresh(panel);
                assertThat(plans)
                        .anyMatch(plan -> plan.contains(
                                        CacheOutcome.FROM_SUMMARY.toCacheUse().explanation())
                                && RefreshChecker.sumMatches("(\\d+) rows read", plan) < 1000);
            });
        } finally {
            cluster.execute("DROP MATERIALIZED VIEW hours", "DROP MATERIALIZED VIEW minutes");
        }
    }

    @Test
    void formulasAndDispersionsEqualTheirScans() throws SQLException {
        String measures = """
                sum(amount * quantity), avg(-amount * 1.07 + 0.005), sum(coalesce(amount, 0)), sum(amount::float8), max(abs(amount - 50)),
                sum(CASE WHEN kind = 'kind1' THEN -amount WHEN kind = 'kind0' THEN amount ELSE 0 END), sum(price * price),
                avg(coalesce(amount, price, 1)), stddev(amount), var_pop(amount), stddev_pop(quantity), variance(coalesce(amount, price, 1)), stddev(quantity::numeric * amount)""";
        String query = "SELECT date_trunc('day', t), " + measures
                + " FROM events WHERE t >= '2024-03-10 03:10:07+00' AND %s GROUP BY 1";
        waitForSummary(query.replace("t >= '2024-03-10 03:10:07+00' AND", ""));
        assertThat(checker.runRefresh("SELECT measures FROM sonmar.summaries")
                        .rows()
                        .toString())
                .contains(
                        "sum(amount * quantity)",
                        "sum(coalesce(amount, 0",
                        "sum(amount::float8)",
                        "max(abs(amount - 50))");

        // With a maximum of text the gateway reads the plain states, and without one a view reads the counted ones.
        String plain = query.replace(" FROM events", ", max(kind) FROM events");
        waitForSummary(plain.replace("t >= '2024-03-10 03:10:07+00' AND", ""));
        checker.checkRefresh(addNewLiteral(plain));
        String panel = startFromSummary(query);
        checker.checkRefresh(panel);
        checker.checkRefresh(panel.replace("03:10:07", "04:20:00"));
    }

    @Test
    void eachGroupKeepsTheScaleOfItsOwnValues() throws SQLException {
        cluster.execute(
                "INSERT INTO events (t, kind, amount) VALUES ('2024-02-01', 'none', NULL), ('2024-02-01', 'some', 2.5)",
                "CALL sonmar.tier('events')");
        String query =
                "SELECT kind, sum(coalesce(amount, 1)), max(kind) FROM events WHERE t < '2024-03-01' AND %s GROUP BY 1";
        waitForSummary(query.replace("t < '2024-03-01' AND", ""));
        assertThat(checker.explainRefresh(addNewLiteral(query))).contains("a summary");
        assertThat(checker.checkRefresh(addNewLiteral(query)).rows())
                .extracting(row -> row.get(1))
                .containsExactlyInAnyOrder("1", "2.50");
    }

    @Test
    void queriesThatCellsCannotAnswerAreScanned() throws SQLException {
        waitForSummary("SELECT date_trunc('minute', t), kind, sum(amount) FROM events WHERE %s GROUP BY 1, 2");
        for (String query : List.of(
                "SELECT date_bin('10 seconds', t, '2000-01-01'), count(*) FROM events WHERE %s GROUP BY 1",
                "SELECT count(*) FROM events WHERE extract(second FROM t) < 5 AND %s",
                "SELECT max(t) FROM events WHERE %s",
                "SELECT approx_count_distinct(kind) FROM events WHERE %s",
                "SELECT sum(amount / quantity) FROM events WHERE %s",
                "SELECT sum(quantity * 2) FROM events WHERE %s",
                "SELECT customer, count(*) FROM events WHERE %s GROUP BY 1")) {
            assertThat(checker.explainRefresh(addNewLiteral(query))).as(query).doesNotContain("a summary");
            checker.checkRefresh(addNewLiteral(query));
        }
    }

    @Test
    void viewStartsFromASummaryAndFollowsTheLog() throws SQLException {
        waitForSummary(
                "SELECT kind, sum(amount), sum(quantity), max(amount), min(score), max(kind) FROM events WHERE %s GROUP BY 1");
        String panel =
                "SELECT kind, count(*), sum(amount), max(amount), min(score) FROM events WHERE t >= '2024-03-10 03:10:07+00' AND %s GROUP BY 1";
        String started = startFromSummary(panel);
        checker.checkRefresh(started);
        cluster.execute(writeInsert(14_000, 16_000));
        assertThat(checker.explainRefresh(started))
                .contains(CacheOutcome.REFRESHED.toCacheUse().explanation());
        checker.checkRefresh(started);

        // The window's start passes rows that have the extremums of their cells.
        for (String start : List.of("03:10:09", "03:14:00", "03:59:59", "04:30:00")) {
            checker.checkRefresh(started.replace("03:10:07", start));
        }

        // A stored maximum of text cannot start a retractable state.
        String maximum = "SELECT max(kind) FROM events WHERE t >= '2024-03-10 03:10:07+00'";
        for (int run = 0; run < 3; run++) {
            assertThat(checker.explainRefresh(maximum)).contains("a summary by (kind)");
            checker.checkRefresh(maximum);
        }
    }

    @Test
    void changesOutsideTheLogInvalidateTheirDays(@TempDir Path directory) throws Exception {
        String query = "SELECT t::date, kind, count(*), sum(amount) FROM events WHERE %s GROUP BY 1, 2";
        waitForSummary(query);
        Random random = new Random(1);
        FactRow.importRows(
                cluster,
                "events",
                Stream.generate(() -> FactRow.drawRow(random, 0, START))
                        .limit(500)
                        .toList(),
                name -> name,
                directory);
        checker.checkRefresh(addNewLiteral(query));
        waitForSummary(query);

        cluster.execute("DELETE FROM events WHERE id % 1000 = 7 AND id < 60000");
        checker.checkRefresh(addNewLiteral(query));
        waitForSummary(query);

        long days = START.until(Instant.now()).toDays() - 1;
        cluster.execute(
                "ALTER TABLE events SET (retention = '%d days')".formatted(days), "CALL sonmar.expire('events')");
        checker.checkRefresh(addNewLiteral(query));
        waitForSummary(query);

        cluster.execute("TRUNCATE events", writeInsert(100_000, 101_000), "CALL sonmar.tier('events')");
        assertThat(checker.runRefresh("SELECT * FROM sonmar.summaries").rows()).isEmpty();
        checker.checkRefresh(addNewLiteral(query));
    }

    @Test
    void summaryFollowsRenamesAndEndsWithItsColumns() throws SQLException {
        waitForSummary("SELECT store, sum(quantity) FROM events WHERE %s GROUP BY 1");
        cluster.execute(
                "ALTER TABLE events RENAME store TO swapped",
                "ALTER TABLE events RENAME quantity TO store",
                "ALTER TABLE events DROP customer");
        String query = "SELECT swapped, sum(store) FROM events WHERE %s GROUP BY 1";
        assertThat(checker.explainRefresh(addNewLiteral(query))).contains("a summary");
        checker.checkRefresh(addNewLiteral(query));

        cluster.execute(
                "ALTER TABLE events ALTER swapped TYPE bigint",
                "INSERT INTO events (t, swapped) VALUES ('2024-03-10', 5e9)");
        checker.checkRefresh(addNewLiteral(query));

        cluster.execute("ALTER TABLE events DROP store", "ALTER TABLE events ADD store integer");
        checker.checkRefresh(addNewLiteral(query));
        waitForSummary(query);
    }

    @Test
    void mergesExpiryAndRestartsKeepTheAnswers() throws Exception {
        String query = TOTALS.replace("GROUP", "WHERE %s GROUP");
        waitForSummary(query);
        int roundCount = 24;
        for (int round = 0; round < roundCount; round++) {
            cluster.execute(writeInsert(round * 100, round * 100 + 99), "CALL sonmar.tier('events')");
            checker.checkRefresh(addNewLiteral(query));
        }
        await().atMost(TIMEOUT)
                .pollInSameThread()
                .until(() -> readNumber("SELECT max(file_count) FROM sonmar.summaries") < 2 * roundCount);
        cluster.getProcesses().killNode("tiering-1");
        cluster.getProcesses().startNode("tiering-1");
        cluster.execute(
                writeInsert(0, 99),
                "CALL sonmar.tier('events')",
                "CALL sonmar.compact('events')",
                "CALL sonmar.expire('events')");
        assertThat(checker.explainRefresh(addNewLiteral(query))).contains("a summary");
        checker.checkRefresh(addNewLiteral(query));
    }

    @Test
    void randomPanelsEqualTheirScans() throws SQLException {
        cluster.execute(
                "CREATE TABLE dimension (store integer PRIMARY KEY, area text, rate numeric(6,3), zone text, opened timestamptz)",
                "INSERT INTO dimension SELECT i, 'area' || i %% 2, i, 'UTC', timestamptz '%s' + i * interval '9:10:07' FROM generate_series(1, 4) i"
                        .formatted(START));
        waitForSummary("""
                SELECT date_trunc('minute', t), store, kind, quantity, sum(amount), count(amount), min(amount), max(amount), sum(quantity),
                  count(quantity), min(quantity), max(quantity), sum(score), count(score), min(score), max(score)
                FROM events WHERE %s GROUP BY 1, 2, 3, 4""");
        cluster.execute(writeInsert(50_000, 51_000));
        Random random = new Random(1);
        RandomPanels panels = new RandomPanels(random, "Australia/Lord_Howe");
        int summarizedCount = 0;
        for (int index = 0; index < 300; index++) {
            String panel = RandomTables.resolveNames(
                    panels.drawPanel(),
                    Map.of(
                            "orders", "events",
                            "stores", "dimension",
                            "extra", "quantity",
                            "scope", Integer.toString(random.nextInt(4)),
                            "now", "(timestamptz '" + START.plusMillis(random.nextInt(300_000_000)) + "')"));
            checker.checkRefresh(panel);
            summarizedCount += checker.explainRefresh(panel).contains("a summary") ? 1 : 0;
            checker.checkRefresh(panel);
        }
        assertThat(summarizedCount).isGreaterThan(5);
    }

    /** Returns {@code panel} with a literal for which a view has started from a summary. */
    private String startFromSummary(String panel) throws SQLException {
        checker.checkRefresh("SELECT count(*) FROM events WHERE t > now() - interval '1 minute'");
        AtomicReference<String> started = new AtomicReference<>();
        await().atMost(TIMEOUT).pollInSameThread().untilAsserted(() -> {
            cluster.execute("CALL sonmar.tier('events')", writeInsert(14_000, 16_000));
            started.set(addNewLiteral(panel));
            assertThat(checker.explainRefresh(started.get()) + checker.explainRefresh(started.get()))
                    .contains(CacheOutcome.FROM_SUMMARY.toCacheUse().explanation());
        });
        return started.get();
    }

    /** Repeats {@code query} until a summary covers all times and answers it, and checks that answer. */
    private void waitForSummary(String query) throws SQLException {
        await().atMost(TIMEOUT).pollInSameThread().untilAsserted(() -> {
            assertThat(checker.explainRefresh(addNewLiteral(query))).contains("a summary");
            assertThat(readNumber("SELECT coalesce(min(covered_hours), 0) + 1 FROM sonmar.summaries"))
                    .isGreaterThanOrEqualTo(Duration.between(Instant.parse("1973-01-01T00:00:00Z"), Instant.now())
                            .toHours());
        });
        checker.checkRefresh(addNewLiteral(query));
    }

    /** Fills in a condition that every row passes and that no view has. */
    private String addNewLiteral(String query) {
        return query.replace("%s", "coalesce(kind, '') <> 'unused" + literalCount++ + "'");
    }

    private long readNumber(String query) throws SQLException {
        return Long.parseLong(checker.runRefresh(query).rows().getFirst().getFirst());
    }

    private static String writeInsert(int firstId, int lastId) {
        return """
                INSERT INTO events SELECT i, CASE WHEN i %% 101 > 0 THEN timestamptz '%s' + i * interval '2 seconds' END, nullif(i %% 4, 3),
                  'kind' || nullif(i / 7 %% 3, 2), i %% 10000, nullif(i %% 97, 0) + 0.25, 1 + i / 50 %% 4,
                  CASE WHEN i %% 9001 = 0 THEN 1e100 WHEN i %% 11 = 0 THEN '-0'::float8 ELSE 1.1::float8 * (i %% 7) END, round(i / 7.0, i %% 4)
                FROM generate_series(%d, %d) i""".formatted(START, firstId, lastId);
    }
}
