package com.sonmar.testing.refresh;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Panels that are more than a plain aggregation equal a scan, and their refreshes read or transfer few rows. */
class RefreshCostTest {
    private static final int ROW_COUNT = 60_000;
    private static final int ROUND_COUNT = 3;
    private static final String START = "timestamptz '2024-06-01 00:00+00'";

    private static TestCluster cluster;
    private RefreshChecker checker;
    private SqlClient client;

    @BeforeAll
    static void startCluster() {
        cluster = RefreshChecker.startCluster();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void openClients() throws SQLException {
        checker = new RefreshChecker(cluster, "UTC");
        client = new SqlClient(cluster.openConnection());
        client.execute("SET TIME ZONE 'UTC'");
    }

    @AfterEach
    void dropTables() throws SQLException {
        checker.close();
        client.close();
        cluster.execute("DROP TABLE facts", "DROP TABLE customers", "DROP TABLE stores", "DROP TABLE rates");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changeOfADimensionKeepsTheViews(boolean isKeyed) throws SQLException {
        createTables(isKeyed);
        List<String> plans = refreshPanels(
                List.of(
                        "SELECT segment, count(*), sum(amount - cost * quantity), stddev(amount), max(amount), sum(score) FROM facts JOIN customers USING (customer) WHERE %s GROUP BY 1",
                        "SELECT segment, store > 4, avg(amount / quantity), sum(cost), sum(-(amount + cost) * cost) FILTER (WHERE store > 2) FROM facts LEFT JOIN customers USING (customer) WHERE %s GROUP BY 1, 2",
                        "SELECT area, sum(amount * cost), sum(CASE WHEN store = 1 THEN amount ELSE 0 END) FROM facts JOIN customers USING (customer) JOIN stores USING (store) WHERE %s AND segment = 's1' GROUP BY 1",
                        "SELECT kind, sum(amount * rate), count(*) FROM facts JOIN rates USING (store) WHERE %s GROUP BY 1",
                        "SELECT count(*), min(t) FROM facts WHERE %s AND customer IN (SELECT customer FROM customers WHERE segment <> 's2')"));

        assertThat(plans).allSatisfy(plan -> {
            String stage = plan.substring(plan.indexOf("scan facts"));
            assertThat(stage).contains("a view was refreshed");
            assertThat(RefreshChecker.sumMatches("(\\d+) rows read", stage))
                    .as(plan)
                    .isLessThan(ROW_COUNT / 3);
        });
    }

    @Test
    void changeOfADimensionReadsOnlyItsChangedRows() throws SQLException {
        createTables(false);
        String plan = refreshPanels(List.of(
                        "SELECT segment, count(*) FROM facts JOIN customers USING (customer) WHERE %s GROUP BY 1"))
                .getFirst();

        assertThat(RefreshChecker.sumMatches("(\\d+) rows read", plan)).as(plan).isLessThan(10_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void distinctValuesStayWithTheirView(boolean isKeyed) throws SQLException {
        createTables(isKeyed);
        List<String> plans = refreshPanels(
                List.of(
                        "SELECT count(DISTINCT id), count(DISTINCT kind) FROM facts WHERE %s",
                        "SELECT kind, sum(amount) / count(DISTINCT customer), count(DISTINCT score) FILTER (WHERE store = 1) FROM facts WHERE %s GROUP BY 1",
                        "SELECT kind, percentile_cont(0.9) WITHIN GROUP (ORDER BY amount), percentile_disc(0.3) WITHIN GROUP (ORDER BY amount DESC) FROM facts WHERE %s GROUP BY 1",
                        "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY score) FROM facts WHERE %s",
                        "SELECT count(DISTINCT customer), percentile_cont(0.5) WITHIN GROUP (ORDER BY score) FROM facts WHERE %s AND store = 99"));

        assertThat(plans)
                .allSatisfy(plan -> assertThat(RefreshChecker.sumMatches("Output: (\\d+) rows", plan))
                        .as(plan)
                        .isBetween(1L, 9L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void topGroupsWithHavingAreSelectedByTheView(boolean isKeyed) throws SQLException {
        createTables(isKeyed);
        List<String> plans = refreshPanels(
                List.of(
                        "SELECT customer, sum(amount) FROM facts WHERE %s GROUP BY 1 HAVING count(*) >= 3 ORDER BY 2 DESC LIMIT 5",
                        "SELECT customer, sum(amount) FROM facts WHERE %s GROUP BY 1 HAVING max(store) = 3 ORDER BY 2, 1 LIMIT 5"));

        assertThat(plans)
                .allSatisfy(plan -> assertThat(RefreshChecker.sumMatches("Output: (\\d+) rows", plan))
                        .as(plan)
                        .isBetween(5L, 500L));
    }

    /** The expected values come from the parity and the extremes of each bit. */
    @Test
    void bitwiseAggregatesComeFromAView() throws SQLException {
        createTables(true);
        String panel =
                "SELECT id %% 26, bit_and(quantity), bit_or(customer) FILTER (WHERE id < 99), bit_xor(store), bit_xor(DISTINCT store) FROM facts WHERE %s GROUP BY 1";

        assertThat(refreshPanels(List.of(panel))).allSatisfy(RefreshCostTest::assertRefreshed);
        String values =
                "SELECT %s FROM (SELECT id %% 26 AS g, quantity %% 2 * (id %% 5 / 2 %% 2) AS v FROM facts) f GROUP BY g ORDER BY g";
        assertThat(client.queryRows(values.formatted("bit_and(v), bit_or(v), bit_xor(v), bit_xor(DISTINCT v)")))
                .isEqualTo(client.queryRows(values.formatted("min(v), max(v), sum(v) % 2, sum(DISTINCT v)")));
    }

    @Test
    void orderDependentAggregateComesFromAView() throws SQLException {
        createTables(false);

        assertThat(refreshPanels(List.of("SELECT jsonb_object_agg(kind, store) FROM facts WHERE %s")))
                .allSatisfy(RefreshCostTest::assertRefreshed);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH b AS (SELECT now() - interval '1 day' AS stop) SELECT count(*) FROM facts, b WHERE t < stop",
                "WITH a AS (SELECT now() AS n), b AS (SELECT n - interval '1 day' AS stop FROM a) SELECT count(*) FROM b, facts WHERE t < stop",
                "SELECT count(*) FROM facts JOIN (VALUES (now() - interval '100 years', now())) b (start, stop) ON t BETWEEN start AND stop"
            })
    void joinedRowOfTimeBoundsIsAWindow(String panel) throws SQLException {
        createTables(false);
        for (int round = 0; round < ROUND_COUNT; round++) {
            assertThat(checker.checkRefresh(panel).rows())
                    .containsExactly(List.of(Integer.toString(ROW_COUNT + round)));
            insertFacts(ROW_COUNT + round, 1);
        }

        assertRefreshed(checker.explainRefresh(panel));
    }

    /** NULL times sort first, and some are in a file and some in the tail. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void latestRowsSkipOlderFiles(boolean isKeyed) throws SQLException {
        createTables(isKeyed);
        String insert =
                "INSERT INTO facts (id, t, store) SELECT i, now() - nullif(i %% 500, 3) * interval '1 second', i %% 10 FROM generate_series(%d, %<d + 999) i";
        checker.execute(insert.formatted(ROW_COUNT));
        checker.execute("CALL sonmar.tier('facts')");
        List<String> panels = List.of(
                "SELECT t, id FROM facts ORDER BY %s DESC, id LIMIT 50",
                "SELECT t, id FROM facts WHERE store = 3 ORDER BY %s DESC, id DESC LIMIT 50",
                "SELECT t, id FROM facts WHERE store = 3 ORDER BY %s DESC NULLS LAST, id LIMIT 50",
                "SELECT t, id FROM facts WHERE t > '2020-01-01' AND store < 2 ORDER BY %s DESC, id LIMIT 50");
        for (int round = 1; round <= ROUND_COUNT; round++) {
            checker.execute(insert.formatted(ROW_COUNT + 1000 * round));
            for (String panel : panels) {
                assertThat(checker.checkRefresh(panel.formatted("t")).rows())
                        .isEqualTo(client.queryRows(panel.formatted("extract(epoch FROM t)")));
            }
        }
        checker.checkRefresh("SELECT t, id FROM facts WHERE kind = 'kind1' ORDER BY t DESC LIMIT 50");

        for (String panel : panels) {
            String plan =
                    client.queryRows("EXPLAIN ANALYZE " + panel.formatted("t")).toString();
            assertThat(RefreshChecker.sumMatches("(\\d+) rows read", plan))
                    .as(plan)
                    .isBetween(50L, 5000L);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rareLatestRowsComeFromAView(boolean isKeyed) throws SQLException {
        createTables(isKeyed);
        List<String> panels = List.of(
                "SELECT t, kind FROM facts WHERE store = 11 ORDER BY %s DESC, kind LIMIT 20",
                "SELECT t, kind FROM facts WHERE store = 11 ORDER BY %s DESC NULLS LAST, kind LIMIT 500",
                "SELECT t, kind, amount FROM facts WHERE store = 11 AND t > now() - interval '1 hour' ORDER BY %s DESC, kind LIMIT 7");
        for (int round = 0; round <= ROUND_COUNT; round++) {
            checker.execute(
                    "INSERT INTO facts (id, t, store, kind) SELECT i, now() - nullif(1 + i %% 30, 3) * interval '7 seconds', 11, 'kind' || i %% 2 FROM generate_series(%d, %<d + 59) i"
                            .formatted(ROW_COUNT + 100 * round));
            checker.checkRefresh("SELECT t, id FROM facts WHERE store = 11 ORDER BY t DESC LIMIT 21");
            if (isKeyed && round == 2) {
                checker.execute("DELETE FROM facts WHERE store = 11 AND t > now() - interval '3 minutes'");
            }
            for (String panel : panels) {
                assertThat(checker.checkRefresh(panel.formatted("t")).rows())
                        .isEqualTo(client.queryRows(panel.formatted("extract(epoch FROM t)")));
            }
        }
        for (String panel : panels) {
            checker.checkRefresh(panel.formatted("t"));
            assertThat(checker.explainRefresh(panel.formatted("t"))).as(panel).contains("a view was refreshed");
        }
        assertThat(
                        client.queryValue(
                                "SELECT bool_and(new_view_calls BETWEEN 1 AND calls - 1) FROM sonmar.query_statistics WHERE query LIKE 'SELECT t, kind%BY t DESC%'"))
                .isEqualTo("t");
    }

    @Test
    void groupKeyOfABuildSideFailsOnlyForAMatchedRow() throws SQLException {
        createTables(false);
        String panel =
                "SELECT (12 / s.store)::text, count(*) FROM facts f JOIN stores s USING (store) WHERE f.id IN (%s) GROUP BY 1";
        List<List<String>> expected = List.of(List.of("12", "2"), List.of("6", "1"));

        assertThat(client.queryRows(panel.formatted("1, 2, 11"))).isEqualTo(expected);
        assertThat(client.queryRows(panel.formatted("1, 2, 11) AND s.area IN ('area1', 'area2'")))
                .isEqualTo(expected);
        checker.checkFailure("22012", panel.formatted("1, 10"));
    }

    /** Some facts have no customer, or one that the dimension lacks. */
    private void createTables(boolean isKeyed) throws SQLException {
        checker.execute(FactRow.writeCreateTable("facts", isKeyed));
        insertFacts(0, ROW_COUNT);
        checker.execute("CALL sonmar.tier('facts')");
        checker.execute("CREATE TABLE customers (customer bigint PRIMARY KEY, segment text, cost numeric(12,2))");
        checker.execute(
                "INSERT INTO customers SELECT i, 's' || i % 5, nullif(i % 41, 0) / 4.0 FROM generate_series(1, 21000) i");
        checker.execute("CREATE TABLE stores (store integer PRIMARY KEY, area text)");
        checker.execute("INSERT INTO stores SELECT i, 'area' || i % 3 FROM generate_series(0, 7) i");
        checker.execute("CREATE TABLE rates (store integer PRIMARY KEY, rate numeric(8,4)) WITH (buckets = 1)");
        checker.execute("INSERT INTO rates SELECT i, 1 FROM generate_series(0, 7) i");
    }

    private void insertFacts(int firstId, int rowCount) throws SQLException {
        checker.execute("""
                INSERT INTO facts SELECT i, %s + i * interval '10 seconds', i %% 10, 'kind' || i %% 3, nullif(i %% 22000, 7),
                  nullif(i %% 997, 5) + 0.25, nullif(1 + i %% 13, 4), 1.1 + i %% 701 FROM generate_series(%d, %d) i""".formatted(START, firstId, firstId + rowCount - 1));
    }

    /** Checks the panels while the tables change and the window moves, and returns the plans of one more refresh. */
    private List<String> refreshPanels(List<String> panels) throws SQLException {
        for (int round = 0; round < ROUND_COUNT; round++) {
            for (String panel : panels) {
                checker.checkRefresh(addWindow(panel, round));
            }
            insertFacts(ROW_COUNT + 20 * round, 20);
            checker.execute("UPDATE customers SET cost = cost + 0.05, segment = 's1' WHERE customer % 5000 = " + round);
            checker.execute("UPDATE rates SET rate = rate + 0.01 WHERE store = " + round);
            checker.execute("DELETE FROM customers WHERE customer = " + (101 + round));
        }
        List<String> plans = new ArrayList<>();
        for (String panel : panels) {
            String sql = addWindow(panel, ROUND_COUNT);
            plans.add(client.queryRows("EXPLAIN ANALYZE " + sql).toString());
            checker.checkRefresh(sql);
        }
        return plans;
    }

    private static void assertRefreshed(String plan) {
        assertThat(Pattern.compile("Cache: [^.]*").matcher(plan).results())
                .as(plan)
                .isNotEmpty()
                .allMatch(line -> line.group().contains("a view was refreshed"));
    }

    private static String addWindow(String panel, int round) {
        return panel.formatted("t >= %s + interval '%d seconds'".formatted(START, 20 * round));
    }
}
