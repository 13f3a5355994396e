package com.sonmar.testing.refresh;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.testing.TestCluster;
import com.sonmar.testing.refresh.RefreshChecker.Answer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Cases in which "the previous answer plus what changed" is wrong unless a particular rule is followed. */
class RefreshRuleTest {
    private static final int WARM_UP_COUNT = 3;
    private static final int MAX_REFRESH_COUNT = 500;
    private static final String TIER_ORDERS = "CALL sonmar.tier('orders')";
    private static final String TIER_EVENTS = "CALL sonmar.tier('events')";
    private static final String EVENT_TOTALS = "SELECT kind, count(*), sum(amount), max(t) FROM events GROUP BY 1";
    private static final String ORDER_TOTALS = "SELECT kind, count(*), sum(amount) FROM orders GROUP BY 1";

    /** The time of the row with ID 0. The initial rows follow at intervals of 10 s. */
    private static final Instant START = Instant.parse("2024-06-01T00:00:00Z");

    private static TestCluster cluster;
    private RefreshChecker checker;

    @BeforeAll
    static void startCluster() {
        cluster = RefreshChecker.startCluster();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    /** The tables are large enough that a scan costs more than applying a few changes. */
    @BeforeEach
    void createTables() throws SQLException {
        checker = new RefreshChecker(cluster, "UTC");
        for (String table : List.of("events", "orders")) {
            checker.execute(FactRow.writeCreateTable(table, table.equals("orders")));
            checker.execute(writeInsert(table, 0, 4999));
        }
        checker.execute(
                "CREATE TABLE stores (store integer PRIMARY KEY, area text, rate numeric(6,3), opened timestamptz)");
        checker.execute(
                "INSERT INTO stores SELECT i, 'area' || i %% 3, 1 + i / 10.0, timestamptz '%s' + i * interval '1 hour' FROM generate_series(0, 7) i"
                        .formatted(START));
    }

    @AfterEach
    void dropTables() throws SQLException {
        checker.close();
        cluster.execute("DROP TABLE events", "DROP TABLE orders", "DROP TABLE stores");
    }

    /** Without this, every other case could be comparing two scans. */
    @Test
    void refreshReadsFewerRowsThanAScan() throws SQLException {
        for (String table : List.of("events", "orders")) {
            String panel = "SELECT kind, sum(amount) FROM " + table + " GROUP BY 1";
            int refreshCount = 0;
            do {
                assertThat(++refreshCount).as("refreshes of %s", panel).isLessThan(MAX_REFRESH_COUNT);
                checker.checkRefresh(panel);
                checker.execute(writeInsert(table, refreshCount, refreshCount));
            } while (!checker.isIncremental(panel));
        }
    }

    /** A comparison that is false at no time can still be NULL. */
    @Test
    void comparisonOfANullableFunctionOfTimeIsNoWindow() throws SQLException {
        String nullable = "nullif(extract(second FROM t), 10)";
        for (String condition : List.of("%1$s = %1$s", "%1$s >= %1$s", "NOT (%1$s <> %1$s)")) {
            for (String panel : List.of(
                    "SELECT count(*) FROM events WHERE t >= '2024-06-01' AND %s",
                    "SELECT count(*) FILTER (WHERE %s) FROM events")) {
                for (int index = 0; index < WARM_UP_COUNT; index++) {
                    checker.checkRefresh(panel.formatted(condition.formatted(nullable)));
                }
                checker.checkRefresh(panel.formatted(condition.formatted("nullif(extract(second FROM t), 11)")));
            }
        }
    }

    /** The bound alternates between NULL and a time, so the same rows leave and enter the filter. */
    @Test
    void boundThatBecomesNullChangesEveryRow() throws SQLException {
        String panel = "SELECT count(*) FILTER (WHERE t < CASE WHEN extract(microseconds FROM now()) % 2000 < 1000"
                + " THEN now() END) FROM events";
        for (int index = 0; index < 40; index++) {
            checker.execute(writeInsert("events", index, index));
            checker.checkRefresh(panel);
        }
    }

    /** The earliest times of the expiring bucket are all that its minimum has counted. */
    @Test
    void expiringBucketThatForgetsItsExtremumIsCountedAgainAlone() throws SQLException {
        String panel =
                "SELECT date_trunc('hour', t), min(t), approx_count_distinct(id) FROM events WHERE t >= '%s' GROUP BY 1";
        for (int index = 0; index < WARM_UP_COUNT; index++) {
            cluster.queryRows(panel.formatted(START));
        }
        for (int seconds = 20; seconds < 1000; seconds += 20) {
            String moved = panel.formatted(START.plusSeconds(seconds));
            assertThat(cluster.queryRows("EXPLAIN ANALYZE " + moved).toString()).contains("a view was refreshed");
            checker.checkRefresh(moved);
        }
    }

    @Test
    void columnsAreIdentifiedByFieldIdAndType() throws SQLException {
        for (String table : List.of("events", "orders")) {
            String alter = "ALTER TABLE " + table;
            checkChanges(
                    List.of("SELECT store, sum(quantity), count(customer) FROM " + table + " GROUP BY 1"),
                    "%1$s RENAME store TO swapped; %1$s RENAME quantity TO store; %1$s RENAME swapped TO quantity"
                            .formatted(alter),
                    alter + " ALTER quantity TYPE bigint",
                    "INSERT INTO " + table
                            + " (id, store, quantity) VALUES (1, 1, 9000000000000000000), (2, 1, 9000000000000000000)",
                    "%1$s DROP customer; %1$s ADD customer bigint".formatted(alter),
                    "INSERT INTO " + table + " (id, store, customer) VALUES (3, 1, 1)");
        }
    }

    @Test
    void replacedTableInheritsNoState() throws SQLException {
        checkChanges(
                List.of(EVENT_TOTALS, ORDER_TOTALS),
                "DELETE FROM orders WHERE id < 10",
                "ALTER TABLE events RENAME TO swapped; ALTER TABLE orders RENAME TO events; ALTER TABLE swapped RENAME TO orders",
                "TRUNCATE events",
                writeInsert("events", 0, 20),
                "DROP TABLE orders; " + FactRow.writeCreateTable("orders", true),
                writeInsert("orders", 5, 9));
    }

    @Test
    void sessionsInOtherTimeZonesShareNoState() throws SQLException {
        try (RefreshChecker other = new RefreshChecker(cluster, "Asia/Kathmandu")) {
            for (int id = 0; id < 2 * WARM_UP_COUNT; id++) {
                for (String panel : List.of(
                        "SELECT extract(hour FROM t), count(*) FROM events GROUP BY 1",
                        "SELECT count(*) FROM events WHERE t >= '2024-06-01 08:00'")) {
                    assertThat(other.checkRefresh(panel).rows())
                            .isNotEqualTo(checker.checkRefresh(panel).rows());
                }
                checker.execute(writeInsert("events", id, id));
            }
        }
    }

    @Test
    void changedDimensionRowsReachJoinedPanels() throws SQLException {
        checkChanges(
                List.of(
                        "SELECT area, sum(amount * rate) FROM events JOIN stores USING (store) GROUP BY 1",
                        "SELECT area, count(*), max(amount) FROM orders LEFT JOIN stores USING (store) GROUP BY 1",
                        "SELECT count(*) FROM events JOIN stores USING (store) WHERE t >= opened",
                        "SELECT sum(amount) FROM orders WHERE store NOT IN (SELECT store FROM stores WHERE area = 'area1')",
                        "SELECT count(*) FROM events WHERE amount > (SELECT sum(rate) FROM stores)"),
                "UPDATE stores SET rate = 9, area = 'area1', opened = opened - interval '1 hour' WHERE store = 2",
                "DELETE FROM stores WHERE store = 1; DELETE FROM orders WHERE id < 30; " + writeInsert("events", 0, 30),
                "INSERT INTO stores VALUES (9, NULL, 2, '2024-01-01')",
                "UPDATE stores SET area = CASE store WHEN 3 THEN 'area1' ELSE 'area0' END WHERE store IN (3, 4)");
    }

    @Test
    void importAndRetentionChangeRowsWithoutTheLog(@TempDir Path directory) throws SQLException, IOException {
        List<String> panels = List.of(EVENT_TOTALS, "SELECT count(*) FROM events WHERE t >= '2024-06-01 03:00'");
        List<Answer> answers =
                checkChanges(panels, "INSERT INTO events (id, t) VALUES (1, now()), (2, NULL)", TIER_EVENTS);

        Random random = new Random(1);
        FactRow.importRows(
                cluster,
                "events",
                Stream.generate(() -> FactRow.drawRow(random, 1, START))
                        .limit(50)
                        .toList(),
                name -> name,
                directory);
        assertThat(checker.checkRefresh(EVENT_TOTALS).rows())
                .isNotIn(answers.stream().map(Answer::rows).toList());

        checkChanges(panels, "ALTER TABLE events SET (retention = '30 days')", "CALL sonmar.expire('events')");
        checkChanges(
                List.of(ORDER_TOTALS),
                TIER_ORDERS,
                "UPDATE orders SET t = now() WHERE id < 3",
                "ALTER TABLE orders SET (retention = '30 days'); CALL sonmar.expire('orders')",
                writeInsert("orders", 2, 5));
        checkReruns(answers);
    }

    @Test
    void stateBuiltLaterAnswersAnEarlierCut() throws SQLException {
        checker.execute(TIER_ORDERS);
        String cutToken = checker.checkRefresh("SELECT count(*) FROM stores").cutToken();
        checker.execute("UPDATE orders SET amount = 1, t = t + interval '5 hours' WHERE id % 100 = 0");
        checker.execute(writeInsert("events", 0, 50));
        List<String> panels =
                List.of(EVENT_TOTALS, ORDER_TOTALS, "SELECT sum(amount) FROM orders WHERE t < '2024-06-01 03:00'");

        for (String change : List.of("DELETE FROM orders WHERE id % 150 = 0", TIER_ORDERS, TIER_EVENTS)) {
            checker.execute(change);
            for (String panel : panels) {
                warmUpPanel(panel);
                checker.checkRerun(panel, cutToken);
                checker.checkRefresh(panel);
            }
        }
    }

    @Test
    void columnFirstReadLaterIsRetractedToo() throws SQLException {
        List<Answer> answers = checkChanges(
                List.of(ORDER_TOTALS),
                TIER_ORDERS,
                "UPDATE orders SET quantity = 50, customer = 1 WHERE id < 20",
                "DELETE FROM orders WHERE id BETWEEN 10 AND 30");
        String panel = "SELECT sum(quantity), count(DISTINCT customer) FROM orders";
        checkChanges(List.of(panel), "UPDATE orders SET quantity = 70 WHERE id < 40");

        for (Answer answer : answers) {
            checker.checkRerun(panel, answer.cutToken());
        }
    }

    @Test
    void rowInBothTailAndFileIsRetractedOnce() throws SQLException {
        String update = "UPDATE orders SET amount = amount + 1 WHERE id < 20";
        checkChanges(
                List.of(ORDER_TOTALS),
                TIER_ORDERS + "; " + update,
                update + "; " + TIER_ORDERS + "; " + update,
                "DELETE FROM orders WHERE id < 10; " + TIER_ORDERS,
                writeInsert("orders", 0, 14),
                TIER_ORDERS + "; CALL sonmar.compact('orders'); " + update,
                "DELETE FROM orders WHERE id < 5; " + writeInsert("orders", 0, 2) + "; " + update);
    }

    @Test
    void compactedFilesAddNoRowTwice() throws SQLException {
        String append = writeInsert("events", 100, 120) + "; " + TIER_EVENTS;
        String compact = "CALL sonmar.compact('events')";
        String panel =
                "SELECT kind, count(*), min(amount) FROM events WHERE t >= '2020-01-01' AND store = %d GROUP BY 1";
        checkChanges(List.of(panel.formatted(1), panel.formatted(2)), append, append, append + "; " + compact);
        checkChanges(List.of(panel.formatted(3), panel.formatted(1)), append + "; " + append + "; " + compact);
    }

    @Test
    void numericSumLosesTheScaleOfRemovedRows() throws SQLException {
        String value = "CASE WHEN kind = 'rare' THEN 0.00001 ELSE amount END";
        checkInsertAndRemoval(
                "kind",
                "'rare'",
                "'kind1'",
                "SELECT sum(%1$s), avg(%1$s) FROM orders".formatted(value),
                "SELECT var_samp(" + value + ") FROM orders",
                "SELECT sum(round(amount, CASE kind WHEN 'rare' THEN 6 ELSE 1 END)) FROM orders");
    }

    @Test
    void numericKeyIsRepresentedByARemainingRow() throws SQLException {
        String key = "CASE quantity WHEN 100 THEN 1.0 WHEN 200 THEN 1.00 ELSE 2 END";
        checkChanges(
                List.of(
                        "SELECT " + key + ", count(*) FROM orders GROUP BY 1",
                        "SELECT min(" + key + ") FROM orders",
                        "SELECT sum(DISTINCT " + key + ") FROM orders"),
                "UPDATE orders SET quantity = 100 WHERE id = 1",
                "UPDATE orders SET quantity = 200 WHERE id = 2",
                "DELETE FROM orders WHERE id = 1",
                "UPDATE orders SET quantity = 100 WHERE id = 2");
    }

    @Test
    void zeroKeyHasTheSignOfARemainingRow() throws SQLException {
        checkChanges(
                List.of(
                        "SELECT score, count(*) FROM orders GROUP BY 1",
                        "SELECT min(score) FROM orders",
                        "SELECT sum(score) FROM orders WHERE score < 1"),
                "UPDATE orders SET score = '-0' WHERE id = 1",
                "UPDATE orders SET score = 0 WHERE id = 2",
                "DELETE FROM orders WHERE id = 1",
                "UPDATE orders SET score = '-0' WHERE id = 2");
    }

    @Test
    void extremesAndPercentilesExcludeRemovedRows() throws SQLException {
        checkInsertAndRemoval(
                "amount",
                "CASE id WHEN 1 THEN -99999 ELSE 99999 END",
                "5",
                "SELECT min(amount), max(amount), max(amount::text) FROM orders",
                "SELECT approx_percentile(amount, 0), approx_percentile(amount, 1) FROM orders",
                "SELECT percentile_cont(ARRAY[0, 0.5, 1]) WITHIN GROUP (ORDER BY amount) FROM orders",
                "SELECT bool_or(amount > 1000), bool_and(amount >= 0), bit_or(amount::integer) FROM orders");
    }

    @Test
    void distinctValueStaysUntilItsLastRowIsRemoved() throws SQLException {
        checkInsertAndRemoval(
                "store",
                "777",
                "1",
                "SELECT count(DISTINCT store), sum(DISTINCT store) FROM orders",
                "SELECT approx_count_distinct(store) FROM orders",
                "SELECT DISTINCT store FROM orders");
    }

    @Test
    void floatAggregatesRecoverFromRemovedSpecialValues() throws SQLException {
        List<String> panels = List.of(
                "SELECT sum(score), avg(score) FROM orders",
                "SELECT stddev_pop(score), var_samp(score) FROM orders",
                "SELECT min(score), max(score) FROM orders",
                "SELECT score, count(*) FROM orders GROUP BY 1");
        checkChanges(
                panels,
                "UPDATE orders SET score = 'NaN' WHERE id IN (1, 2)",
                "UPDATE orders SET score = 'Infinity' WHERE id = 1",
                "UPDATE orders SET score = '-Infinity' WHERE id = 2",
                "DELETE FROM orders WHERE id = 1",
                "UPDATE orders SET score = 1e100 WHERE id = 2",
                "DELETE FROM orders WHERE id = 2");
    }

    @Test
    void sumIsNullAgainAfterItsLastValueIsRemoved() throws SQLException {
        checkInsertAndRemoval(
                "quantity",
                "100",
                "NULL",
                "SELECT kind, sum(amount) FILTER (WHERE quantity = 100), avg(nullif(quantity / 100, 0)) FROM orders GROUP BY 1");
    }

    @Test
    void emptyGroupIsRemovedButNotTheGlobalGroup() throws SQLException {
        checkInsertAndRemoval(
                "kind",
                "'rare'",
                "'kind1'",
                "SELECT count(*), sum(amount), max(amount) FROM orders WHERE kind = 'rare'",
                "SELECT store, count(*) FROM orders WHERE kind = 'rare' GROUP BY ROLLUP (store)",
                "SELECT kind, count(*) FILTER (WHERE store < 0), sum(0) FROM orders GROUP BY 1");
    }

    /** The keys are in several shards, so one shard's delta empties a group that another's fills. */
    @Test
    void groupSurvivesDeltasThatCancel() throws SQLException {
        List<String> changes = new ArrayList<>(List.of("UPDATE orders SET kind = 'rare' WHERE id = 0"));
        for (int id = 1; id <= 6; id++) {
            changes.add("UPDATE orders SET kind = CASE id WHEN %1$d THEN 'rare' END WHERE id IN (%1$d - 1, %1$d)"
                    .formatted(id));
        }
        changes.add("UPDATE orders SET amount = amount + 1 WHERE id = 6");
        changes.add("UPDATE orders SET kind = 'transient' WHERE id = 9; DELETE FROM orders WHERE id = 9");
        checkChanges(List.of(ORDER_TOTALS), changes.toArray(String[]::new));
    }

    @Test
    void topRowsAreRefilledAfterARemoval() throws SQLException {
        checkInsertAndRemoval(
                "amount",
                "99999",
                "0",
                "SELECT customer, sum(amount) FROM orders GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
                "SELECT customer FROM orders GROUP BY 1 HAVING sum(amount) > 50000",
                "SELECT id, amount FROM orders ORDER BY amount DESC, id LIMIT 3");
    }

    @ParameterizedTest
    @EnumSource
    void localTimeBoundIsASetOfRanges(ClockChange change) throws SQLException {
        checker.execute(
                "INSERT INTO events (id, t) SELECT i, timestamptz '%s' + i * interval '10 seconds' FROM generate_series(-1500, 1500) i"
                        .formatted(change.getInstant()));
        try (RefreshChecker local = new RefreshChecker(cluster, change.getTimeZone())) {
            for (int seconds : new int[] {-4000, -2400, -600, -30, 0, 600, 2400, 4000, 300, -300}) {
                String now = "timestamptz '" + change.getInstant().plusSeconds(seconds) + "'";
                for (String condition : List.of(
                        "t::timestamp >= $now::timestamp - interval '20 minutes' AND t::timestamp < $now::timestamp",
                        "t AT TIME ZONE '$zone' > $now AT TIME ZONE '$zone'",
                        "t::date = $now::date",
                        "date_trunc('hour', t) = date_trunc('hour', $now)",
                        "t + interval '1 day' > $now + interval '24 hours'")) {
                    local.checkRefresh("SELECT extract(hour FROM t), count(*), sum(id) FROM events WHERE "
                            + condition.replace("$now", now).replace("$zone", change.getTimeZone()) + " GROUP BY 1");
                }
            }
        }
    }

    @Test
    void everySpellingOfTheCurrentTimeMoves() throws SQLException {
        // Rows pass the edge of a one-hour window for the next ten minutes.
        checker.execute(
                "INSERT INTO events (id, t, kind) SELECT i, now() - interval '1 hour' + i * interval '20 milliseconds', 'now' FROM generate_series(0, 30000) i");
        for (String panel : List.of(
                "SELECT count(*) FROM events WHERE t > now() - interval '1 hour'",
                "SELECT count(*) FROM events WHERE now() - t < interval '1 hour'",
                "SELECT count(*) FROM events WHERE NOT t + interval '1 hour' <= current_timestamp",
                "SELECT count(*) FROM events WHERE age(now(), t) < interval '1 hour'",
                "SELECT count(*) FROM events WHERE extract(epoch FROM t) > extract(epoch FROM now()) - 3600",
                "SELECT count(*) FROM events WHERE extract(epoch FROM t - now()) * -1000 < 3600000",
                "SELECT count(*) FROM events WHERE t > localtimestamp - interval '1 hour' OR store = 1",
                "SELECT sum(CASE WHEN t > now() - interval '1 hour' THEN 1 ELSE -1 END) FROM events",
                "SELECT min(id) FILTER (WHERE t > now() - interval '1 hour') FROM events",
                "SELECT t > now() - interval '1 hour', count(*) FROM events GROUP BY 1",
                "SELECT count(*) FROM events e JOIN stores s ON e.t > now() - s.store * interval '1 hour'",
                "SELECT max(now() - t) FROM events",
                "SELECT count(*) FROM events WHERE t > 'now'::timestamptz - interval '1 hour'",
                "SELECT max(CASE kind WHEN 'now' THEN kind::timestamptz END) FROM events",
                "SELECT sum(random()) FROM events")) {
            warmUpPanel(panel);
            Answer first = checker.checkRefresh(panel);
            for (int count = 0; checker.checkRefresh(panel).rows().equals(first.rows()); count++) {
                assertThat(count)
                        .as("refreshes with equal answers of %s", panel)
                        .isLessThan(MAX_REFRESH_COUNT);
            }
            checker.checkRerun(panel, first.cutToken());
        }
    }

    /** A step longer than the window makes its leading and trailing edges overlap, and so do the edges of two windows. */
    @Test
    void overlappingEdgesAreReadOnce() throws SQLException {
        for (String table : List.of("events", "orders")) {
            for (int minute : new int[] {100, 101, 102, 105, 112, 122, 140, 139, 125, 300, 100}) {
                checker.execute(writeInsert(table, minute * 6 - 65, minute * 6 - 55));
                String now = "timestamptz '" + START.plus(Duration.ofMinutes(minute)) + "'";
                for (String panel : List.of(
                        "SELECT count(*), sum(id) FROM $table WHERE t >= $now - interval '10 minutes' AND t < $now",
                        "SELECT date_trunc('minute', t), min(id), count(*) FROM $table WHERE t > $now - interval '3 minutes' AND t <= $now GROUP BY 1",
                        "SELECT sum(id) FILTER (WHERE t >= $now - interval '2 minutes'), sum(id) FILTER (WHERE t < $now - interval '1 minute') FROM $table WHERE t BETWEEN $now - interval '90 minutes' AND $now")) {
                    checker.checkRefresh(panel.replace("$table", table).replace("$now", now));
                }
            }
        }
    }

    @Test
    void rowAndBoundMoveInTheSameStep() throws SQLException {
        checker.execute(TIER_ORDERS);
        List<Answer> answers = new ArrayList<>();
        for (int minute = 60; minute < 68; minute++) {
            checker.execute(
                    "UPDATE orders SET t = t + (id % 5 - 2) * interval '45 seconds', amount = amount + 1 WHERE id BETWEEN 350 AND 420");
            checker.execute("UPDATE orders SET t = NULL WHERE id = " + minute * 6);
            answers.add(checker.checkRefresh("SELECT count(*), sum(amount), min(t) FROM orders WHERE t >= '%s'"
                    .formatted(START.plus(Duration.ofMinutes(minute)))));
        }
        checkReruns(answers);
        checker.checkRerun(answers.getLast().sql(), answers.getFirst().cutToken());
        checker.checkRefresh(answers.getFirst().sql());
    }

    @Test
    void supersededVersionRaisesNoError() throws SQLException {
        checkChanges(
                List.of(
                        "SELECT sum(100 / quantity) FROM orders",
                        "SELECT count(*) FROM orders WHERE 100 / quantity > 30"),
                "UPDATE orders SET quantity = 0 WHERE id = 1; UPDATE orders SET quantity = 50 WHERE id = 1",
                "INSERT INTO orders (id, quantity) VALUES (-1, 0); DELETE FROM orders WHERE id = -1");
    }

    @Test
    void rowBetweenTwoWindowsRaisesNoError() throws SQLException {
        checker.execute("INSERT INTO events (id, t, quantity) VALUES (1, '2024-06-01 02:30', 0)");
        for (int hour : new int[] {1, 3, 1}) {
            warmUpPanel(
                    "SELECT sum(100 / quantity) FROM events WHERE t >= '2024-06-01 0%d:00' AND t < '2024-06-01 0%d:00'"
                            .formatted(hour, hour + 1));
        }
    }

    @Test
    void failedRefreshLeavesNoPartialState() throws SQLException {
        String panel = "SELECT kind, sum(100 / quantity) FROM orders GROUP BY 1";
        warmUpPanel(panel);
        checker.execute("UPDATE orders SET quantity = id WHERE id < 50");
        checker.checkFailure("22012", panel);
        checker.execute("DELETE FROM orders WHERE id = 0");
        checkChanges(List.of(panel), "DELETE FROM orders WHERE id = 1");
    }

    /** Gives two orders {@code value} in {@code column}, deletes one while it is in the tail, and updates the other once archived. */
    private void checkInsertAndRemoval(String column, String value, String laterValue, String... panels)
            throws SQLException {
        checkChanges(
                List.of(panels),
                "UPDATE orders SET %s = %s WHERE id IN (1, 2)".formatted(column, value),
                "DELETE FROM orders WHERE id = 1",
                TIER_ORDERS,
                "UPDATE orders SET %s = %s WHERE id = 2".formatted(column, laterValue));
    }

    /**
     * Checks the panels after each change, then at each earlier cut, and then at a fresh cut again. A change may have several
     * statements, each committed by itself. Every panel's answer must change at least once.
     */
    private List<Answer> checkChanges(List<String> panels, String... changes) throws SQLException {
        List<Answer> answers = new ArrayList<>();
        for (String panel : panels) {
            warmUpPanel(panel);
            answers.add(checker.checkRefresh(panel));
        }
        for (String change : changes) {
            cluster.execute(change.split("; ", -1));
            for (String panel : panels) {
                answers.add(checker.checkRefresh(panel));
            }
        }
        checkReruns(answers);
        for (String panel : panels) {
            checker.checkRefresh(panel);
            assertThat(answers.stream()
                            .filter(answer -> answer.sql().equals(panel))
                            .map(Answer::rows)
                            .distinct())
                    .as("the distinct answers of %s", panel)
                    .hasSizeGreaterThan(1);
        }
        return answers;
    }

    private void checkReruns(List<Answer> answers) throws SQLException {
        for (Answer answer : answers.reversed()) {
            checker.checkRerun(answer.sql(), answer.cutToken());
        }
    }

    private void warmUpPanel(String panel) throws SQLException {
        for (int count = 0; count < WARM_UP_COUNT; count++) {
            checker.checkRefresh(panel);
        }
    }

    private static String writeInsert(String table, int firstId, int lastId) {
        return """
                INSERT INTO %s SELECT i, timestamptz '%s' + i * interval '10 seconds', i %% 10, 'kind' || i %% 3, i %% 700,
                  i %% 97 + 0.25, 1 + i %% 4, 1.1 + i %% 7 FROM generate_series(%d, %d) i""".formatted(table, START, firstId, lastId);
    }
}
