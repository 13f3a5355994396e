package com.sonmar.testing.refresh;

import static com.sonmar.incremental.request.CacheOutcome.FROM_CUBE;
import static com.sonmar.incremental.request.CacheOutcome.FROM_SEGMENTS;
import static com.sonmar.incremental.request.CacheOutcome.REFRESHED;
import static com.sonmar.incremental.request.CacheOutcome.SEEDED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.metadata.Role;
import com.sonmar.testing.TestCluster;
import com.sonmar.testing.refresh.RefreshChecker.Answer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares views with scans on two serving groups of two workers. The workers' memory is so small that a few hundred
 * thousand rows need cubes and seeds, and {@code EXPLAIN ANALYZE} shows that each case takes its path.
 */
class ViewServingTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final int HISTORY_ROW_COUNT = 300_000;

    /** The time of the row with ID 0. The others follow at intervals of 2 s. */
    private static final Instant START = Instant.parse("2024-06-01T00:00:00Z");

    private static TestCluster cluster;
    private RefreshChecker checker;

    @BeforeAll
    static void startCluster() throws SQLException {
        cluster = TestCluster.start(options -> options.setNodeCount(Role.GATEWAY, 2)
                .setNodeCount(Role.WORKER, 4)
                .addJvmOption(Role.WORKER, "-Xmx320m")
                .addJvmOption(Role.WORKER, "-XX:MaxDirectMemorySize=512m")
                .putSetting("memory.off-heap-fraction", "0.022")
                .putSetting("log.shards", "4")
                .putSetting("tiering.interval", "1h"));
        createArchivedTable("history", false, HISTORY_ROW_COUNT);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void openChecker() throws SQLException {
        checker = new RefreshChecker(cluster, "UTC");
    }

    @AfterEach
    void dropTables() throws SQLException {
        checker.close();
        cluster.execute("DROP TABLE IF EXISTS events", "DROP TABLE IF EXISTS orders", "DROP TABLE IF EXISTS dimension");
    }

    @Test
    void cubeServesOtherLiteralsAndIncludesLateRows() throws SQLException {
        String panel =
                "SELECT kind, count(*), sum(amount), max(t) FROM history WHERE store = %d AND t >= '2024-06-01 03:10:07' GROUP BY 1";
        for (int store = 0; store < 4; store++) {
            assertThat(startView(panel.formatted(store))).contains(FROM_CUBE);
        }
        Answer oldAnswer = checker.checkRefresh(panel.formatted(0));
        cluster.execute(writeInsert("history", 5000, 7000), "CALL sonmar.tier('history')");
        cluster.execute(writeInsert("history", 90_000, 91_000));

        assertThat(startView(panel.formatted(5))).contains(FROM_CUBE);
        checker.checkRefresh(panel.formatted(0));
        checker.checkRerun(panel.formatted(6), oldAnswer.cutToken());
        checker.checkRerun(panel.formatted(6), oldAnswer.cutToken());
    }

    @Test
    void cubeServesACalendarJoin() throws SQLException {
        cluster.execute(
                "CREATE TABLE dimension (id integer PRIMARY KEY, start_time timestamptz)",
                "INSERT INTO dimension SELECT i, timestamptz '%s' + i * interval '25:00:07' FROM generate_series(0, 5) i"
                        .formatted(START));
        String panel = """
                SELECT d.id, count(*), sum(quantity) FROM history JOIN dimension d
                ON t > d.start_time AND t <= d.start_time + interval '22 hours' GROUP BY 1""";

        assertThat(startView(panel)).contains(FROM_CUBE);
        checkChanges(
                List.of(panel),
                writeInsert("history", 39_000, 46_000),
                "UPDATE dimension SET start_time = start_time - interval '5 hours' WHERE id = 2");
    }

    @Test
    void liftedFilterRaisesNoErrorOfExcludedRows() throws SQLException {
        for (int store = 0; store < 4; store++) {
            checker.runRefresh("SELECT count(*) FROM history WHERE store = " + store);
        }
        String panel = "SELECT sum(100 / (store - 9)) FROM history WHERE store = ";
        for (int store = 0; store < 9; store++) {
            startView(panel + store);
        }
        checker.checkFailure("22012", panel + 9);
    }

    @Test
    void viewStartsWithoutAnOversizedCube() throws SQLException {
        cluster.execute(
                "CREATE TABLE dimension (id bigint PRIMARY KEY)",
                "INSERT INTO dimension SELECT i * 7 FROM generate_series(0, 999) i");

        assertThat(startView("SELECT count(*), count(d.id), sum(amount), avg(score) FROM history h"
                        + " LEFT JOIN dimension d ON d.id = h.id"))
                .doesNotContain(FROM_CUBE)
                .containsAnyOf(FROM_SEGMENTS, SEEDED);
    }

    @Test
    void scanSeedsAViewWhoseRowsDoNotFit() throws SQLException {
        createArchivedTable("orders", true, 400_000);
        List<String> panels = List.of(
                "SELECT kind, count(*), sum(amount), count(DISTINCT customer) FROM orders GROUP BY 1",
                "SELECT store, sum(quantity) FROM orders WHERE quantity % 10 = 7 GROUP BY 1");
        for (String panel : panels) {
            assertThat(startView(panel)).as(panel).contains(SEEDED);
        }

        checkChanges(
                panels,
                "UPDATE orders SET quantity = 7, kind = 'moved' WHERE id BETWEEN 1000 AND 1500",
                "CALL sonmar.tier('orders')",
                "DELETE FROM orders WHERE id BETWEEN 1400 AND 1900");
        assertRefreshed(panels);
        assertThat(explainOutcomes("SELECT * FROM orders WHERE id = 7")).containsExactly(CacheOutcome.KEY_LOOKUP);
    }

    @Test
    void viewSurvivesAChangeOfALargeDimension() throws SQLException {
        createArchivedTable("events", false, 20_000);
        cluster.execute(
                "CREATE TABLE dimension (customer bigint PRIMARY KEY, rate numeric(6, 2))",
                "INSERT INTO dimension SELECT i, i % 7 FROM generate_series(0, 4999) i");
        String panel = "SELECT sum(e.amount * d.rate) FROM events e JOIN dimension d USING (customer)";
        startView(panel);

        checker.execute("UPDATE dimension SET rate = 9 WHERE customer < 100");

        assertRefreshed(List.of(panel));
    }

    @Test
    void shardOwnersCountEachImportedRowOnce(@TempDir Path directory) throws SQLException, IOException {
        createArchivedTable("events", false, 5000);
        Random random = new Random(1);
        FactRow.importRows(
                cluster,
                "events",
                Stream.generate(() -> FactRow.drawRow(random, random.nextInt(100), START))
                        .limit(500)
                        .toList(),
                name -> name,
                directory);
        String panel = "SELECT kind, count(*), count(t), sum(amount) FROM events GROUP BY 1";

        assertThat(startView(panel)).contains(FROM_SEGMENTS);
        checkChanges(List.of(panel), writeInsert("events", 0, 99));
    }

    @Test
    void viewsReadTablesWithADateColumnOrNoTimeColumn() throws SQLException {
        String insert = """
                INSERT INTO %s SELECT i, CASE WHEN i %% 11 > 0 THEN date '1969-12-01' + i %% 90 END, 'kind' || i %% 5
                FROM generate_series(%d, %d) i""";
        cluster.execute(
                "CREATE TABLE events (id bigint, day date, kind text) WITH (time_column = 'day', buckets = 16)",
                "CREATE TABLE orders (id bigint PRIMARY KEY, day date, kind text) WITH (buckets = 16)");
        for (String table : List.of("events", "orders")) {
            cluster.execute(insert.formatted(table, 0, 4999), "CALL sonmar.tier('" + table + "')");
            List<String> panels = Stream.of(
                            "day >= '1970-01-05' AND kind = 'kind1'",
                            "day >= '1970-01-06' AND kind = 'kind1'",
                            "day < '1969-12-20' AND kind IN ('kind2', 'kind4')",
                            "day IS NULL OR day > '1970-02-01'")
                    .map(filter ->
                            "SELECT kind, count(*), max(day) FROM %s WHERE %s GROUP BY 1".formatted(table, filter))
                    .toList();
            for (String panel : panels) {
                assertThat(startView(panel)).as(panel).contains(FROM_SEGMENTS);
            }
            checkChanges(panels, insert.formatted(table, 4900, 5200));
        }
    }

    @Test
    void repeatOfAJoinWithManyTimeBoundsReadsFewerRowsThanAScan() throws SQLException {
        createArchivedTable("events", false, 100_000);
        cluster.execute(
                "CREATE TABLE dimension (customer bigint PRIMARY KEY, signup timestamptz)",
                "INSERT INTO dimension SELECT i, timestamptz '%s' + i * interval '17 seconds' FROM generate_series(0, 9999) i"
                        .formatted(START));
        for (String table : List.of("events", "history")) {
            String panel = "SELECT count(*) FROM " + table + " JOIN dimension USING (customer) WHERE t >= signup";

            assertThat(startView(panel)).doesNotContain(FROM_CUBE);
            checker.execute(writeInsert(table, 0, 99));
            assertThat(checker.isIncremental(panel)).as(panel).isTrue();
            checker.checkRefresh(panel);
        }
    }

    @Test
    void ordinaryPanelsAreIncremental() throws SQLException {
        cluster.execute(
                "CREATE TABLE dimension (store integer PRIMARY KEY, rate numeric(6,3), zone text)",
                "INSERT INTO dimension VALUES (1, 1.1, 'Asia/Kathmandu'), (2, 0.9, 'America/New_York')");
        for (String table : List.of("events", "orders")) {
            createArchivedTable(table, table.equals("orders"), 5000);
            List<String> panels = Stream.of(
                            "SELECT kind, sum(amount * quantity) FROM %s GROUP BY 1",
                            "SELECT sum(coalesce(amount, 0)) FROM %s",
                            "SELECT sum(score), avg(score) FROM %s",
                            "SELECT approx_count_distinct(customer), approx_percentile(amount, 0.9) FROM %s",
                            "SELECT sum(e.amount * d.rate) FROM %s e JOIN dimension d USING (store)",
                            "SELECT extract(hour FROM t AT TIME ZONE d.zone), count(*) FROM %s JOIN dimension d USING (store) GROUP BY 1",
                            "SELECT d.store, count(*) FROM %s JOIN dimension d ON t >= date_trunc('century', now(), d.zone) GROUP BY 1",
                            "SELECT count(*) FROM %s WHERE now() - t < interval '1 hour'")
                    .map(panel -> panel.formatted(table))
                    .toList();
            for (String panel : panels) {
                startView(panel);
            }

            checker.execute("INSERT INTO " + table + " VALUES (41, now(), 2, 'new', 9999, 12.34, 3, 0.1)");
            assertRefreshed(panels);
        }
    }

    @Test
    void standbysRefreshViewsWhileAWorkerIsPausedOrLost() throws SQLException {
        createArchivedTable("orders", true, 5000);
        List<String> panels = IntStream.range(0, 6)
                .mapToObj("SELECT kind, count(*), sum(amount) FROM orders WHERE store = %d GROUP BY 1"::formatted)
                .toList();
        for (String panel : panels) {
            startView(panel);
        }
        checkChanges(panels, "DELETE FROM orders WHERE id < 100");

        cluster.getProcesses().pauseNode("worker-1");
        try {
            checker.execute(writeInsert("orders", 50, 150));
            assertRefreshed(panels);
        } finally {
            cluster.getProcesses().resumeNode("worker-1");
        }
        try {
            for (String worker : List.of("worker-2", "worker-3")) {
                cluster.getProcesses().killNode(worker);
                checkChanges(panels, "UPDATE orders SET amount = amount + 1 WHERE id < 300");
            }
            for (String panel : panels) {
                startView(panel);
            }
        } finally {
            List.of("worker-2", "worker-3").forEach(cluster.getProcesses()::startNode);
            cluster.getProcesses().waitUntilReady();
        }
        checkChanges(panels, "DELETE FROM orders WHERE id < 200");
        for (String panel : panels) {
            startView(panel);
        }
    }

    /** No query runs meanwhile, so the workers have to hand the views over by themselves before they report to be healthy. */
    @Test
    void viewsOutliveARollingRestart() throws SQLException {
        createArchivedTable("orders", true, 5000);
        List<String> panels = IntStream.range(0, 10)
                .mapToObj("SELECT kind, count(*), sum(amount) FROM orders WHERE store = %d GROUP BY 1"::formatted)
                .toList();
        for (String panel : panels) {
            startView(panel);
        }
        for (String worker : List.of("worker-1", "worker-2", "worker-3", "worker-4")) {
            cluster.getProcesses().stopNode(worker);
            cluster.getProcesses().startNode(worker);
            cluster.getProcesses().waitUntilReady();
        }
        checker.execute(writeInsert("orders", 50, 150));
        assertRefreshed(panels);
    }

    @Test
    void viewsOutliveTheLossOfAllWorkers() throws SQLException {
        createArchivedTable("orders", true, 5000);
        List<String> panels = IntStream.range(0, 10)
                .mapToObj("SELECT kind, count(*), min(amount) FROM orders WHERE store = %d GROUP BY 1"::formatted)
                .toList();
        for (String panel : panels) {
            startView(panel);
        }
        // Each worker saves its views every 15 s.
        Futures.sleep(Duration.ofSeconds(20));
        List<String> workers = List.of("worker-1", "worker-2", "worker-3", "worker-4");
        workers.forEach(cluster.getProcesses()::killNode);
        try {
            checker.execute(writeInsert("orders", 50, 150));
            checker.execute("CALL sonmar.tier('orders')");
        } finally {
            workers.forEach(cluster.getProcesses()::startNode);
            cluster.getProcesses().waitUntilReady();
        }
        assertRefreshed(panels);
    }

    /** Repeats {@code panel} until a view is refreshed, checks that view, and returns all outcomes so far. */
    private Set<CacheOutcome> startView(String panel) throws SQLException {
        Set<CacheOutcome> outcomes = EnumSet.noneOf(CacheOutcome.class);
        await().atMost(TIMEOUT).pollInSameThread().pollDelay(Duration.ZERO).untilAsserted(() -> {
            outcomes.addAll(explainOutcomes(panel));
            assertThat(outcomes).as(panel).contains(REFRESHED);
        });
        checker.checkRefresh(panel);
        return outcomes;
    }

    private void assertRefreshed(List<String> panels) throws SQLException {
        for (String panel : panels) {
            assertThat(explainOutcomes(panel)).as(panel).contains(REFRESHED);
        }
        for (String panel : panels) {
            checker.checkRefresh(panel);
        }
    }

    private List<CacheOutcome> explainOutcomes(String panel) throws SQLException {
        String plan = checker.explainRefresh(panel);
        return Stream.of(CacheOutcome.values())
                .filter(outcome -> plan.contains(outcome.toCacheUse().explanation()))
                .toList();
    }

    /** Checks the panels after each change, and at the cut before it. */
    private void checkChanges(List<String> panels, String... changes) throws SQLException {
        for (String change : changes) {
            String previousCut = checker.runRefresh(panels.getFirst()).cutToken();
            checker.execute(change);
            for (String panel : panels) {
                checker.checkRefresh(panel);
                checker.checkRerun(panel, previousCut);
            }
        }
    }

    private static void createArchivedTable(String table, boolean isKeyed, int rowCount) throws SQLException {
        cluster.execute(FactRow.writeCreateTable(table, isKeyed));
        for (int firstId = 0; firstId < rowCount; firstId += 50_000) {
            cluster.execute(writeInsert(table, firstId, Math.min(rowCount, firstId + 50_000) - 1));
        }
        cluster.execute("CALL sonmar.tier('" + table + "')");
    }

    private static String writeInsert(String table, int firstId, int lastId) {
        return """
                INSERT INTO %s SELECT i, CASE WHEN i %% 101 > 0 THEN timestamptz '%s' + i * interval '2 seconds' END, i %% 10,
                  'kind' || i %% 3, i %% 10000, i %% 97 + 0.25, 1 + i %% 4, 1.1 + i %% 7 FROM generate_series(%d, %d) i""".formatted(table, START, firstId, lastId);
    }
}
