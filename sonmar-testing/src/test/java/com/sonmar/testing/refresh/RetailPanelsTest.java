package com.sonmar.testing.refresh;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import com.sonmar.testsupport.PostgresOracle;
import com.sonmar.testsupport.QueryResult;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The panels of retail-panels.sql are right under all kinds of change, and a refresh costs what has changed. */
class RetailPanelsTest {
    private static final int SMALL_ROW_COUNT = 4000;
    private static final int WARM_UP_STEP_COUNT = 4;
    private static final int RANDOM_STEP_COUNT = 12;

    /** A step changes about 60 rows, and a panel has up to four views. */
    private static final long MAX_READ_ROW_COUNT = 1000;

    private static final long MAX_TRANSFERRED_GROUP_COUNT = 400;

    private static TestCluster cluster;
    private RefreshChecker checker;

    @BeforeAll
    static void startCluster() {
        // A quarter of the heap must hold the mirrors of all panels.
        cluster = RefreshChecker.startCluster(options -> options.addJvmOption(Role.GATEWAY, "-Xmx3g"));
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
        cluster.execute("DROP TABLE " + String.join(", ", RetailTables.ALL_TABLES));
    }

    @ParameterizedTest
    @ValueSource(ints = {SMALL_ROW_COUNT, 10 * SMALL_ROW_COUNT})
    void refreshReadsAndTransfersOnlyChanges(int rowCount) throws SQLException, IOException {
        RetailTables tables = createTables(rowCount);
        List<String> panels = RetailTables.readPanels();
        for (int step = 0; step < WARM_UP_STEP_COUNT; step++) {
            for (String panel : panels) {
                checker.runRefresh(RetailTables.writePanel(panel, step, "now()"));
            }
            executeAll(tables.drawChanges());
        }

        SoftAssertions softly = new SoftAssertions();
        for (String panel : panels) {
            String plan = checker.explainRefresh(RetailTables.writePanel(panel, WARM_UP_STEP_COUNT, "now()"));
            String stages = panel + "\n" + plan.substring(plan.indexOf("Stage 1"));
            softly.assertThat(RefreshChecker.sumMatches("(\\d+) rows read", plan))
                    .as(stages)
                    .isLessThan(MAX_READ_ROW_COUNT);
            softly.assertThat(RefreshChecker.sumMatches("Output: (\\d+) rows", plan))
                    .as(stages)
                    .isLessThan(MAX_TRANSFERRED_GROUP_COUNT);
        }
        softly.assertAll();
    }

    /** {@code -Drefresh.first-seed} selects the seed. */
    @Test
    void refreshesEqualScansAndPostgres() throws SQLException, IOException {
        RetailTables tables = createTables(SMALL_ROW_COUNT);
        Random random = new Random(getSeed());
        List<String> cuts = new ArrayList<>();
        try (PostgresOracle oracle = PostgresOracle.start();
                SqlClient postgres = new SqlClient(oracle.connect())) {
            postgres.execute("SET TIME ZONE 'UTC'; SET jit = off");
            for (String sql : tables.listDefinitions("")) {
                postgres.execute(sql);
            }
            postgres.execute("CREATE INDEX ON events (store, t); CREATE INDEX ON orders (store, t); ANALYZE");

            for (int step = 0; step < RANDOM_STEP_COUNT; step++) {
                for (String panel : RetailTables.readPanels()) {
                    int choice = random.nextInt(8);
                    if (choice == 0 && !cuts.isEmpty()) {
                        checker.checkRerun(
                                RetailTables.writePanel(panel, step, "now()"), FactRow.drawElement(random, cuts));
                    } else if (choice > 1) {
                        cuts.add(checkRefresh(panel, choice == 2 ? step - 3 : step, postgres));
                    }
                }
                List<String> changes = new ArrayList<>(tables.drawChanges());
                if (step % 3 == 2) {
                    changes.add(tables.drawLargeChange());
                    checker.execute("CALL sonmar.tier('" + FactRow.drawElement(random, RetailTables.ALL_TABLES) + "')");
                }
                executeAll(changes);
                postgres.execute(String.join(";", changes));
            }
        }
    }

    /** The deleted rows stay in the segments with their removals, and are more than an extremum's state keeps. */
    @Test
    void maximumIsIncrementalAfterTheNewestRowsAreDeleted() throws SQLException {
        createTables(SMALL_ROW_COUNT);
        String panel = "SELECT max(t) FROM orders";
        for (int step = 0; step < WARM_UP_STEP_COUNT; step++) {
            checker.checkRefresh(panel);
        }
        checker.execute("DELETE FROM orders WHERE id >= " + (SMALL_ROW_COUNT - 500));
        checker.checkRefresh(panel);

        assertThat(checker.explainRefresh(panel)).contains("a view was refreshed");
    }

    @Test
    void statisticsCountTheGroupsThatViewsSend() throws SQLException {
        createTables(SMALL_ROW_COUNT);
        String statistic = "SELECT groups_received FROM sonmar.query_statistics WHERE query LIKE 'SELECT avg(lines)%'";
        String panel = "SELECT avg(lines) FROM (SELECT count(*) lines FROM events GROUP BY id) b";
        for (int step = 0; step < WARM_UP_STEP_COUNT; step++) {
            checker.runRefresh(panel);
        }

        assertThat(checker.runRefresh(statistic).rows()).containsExactly(List.of(Integer.toString(SMALL_ROW_COUNT)));
    }

    /** Returns the refresh's cut. */
    private String checkRefresh(String panel, int step, SqlClient postgres) throws SQLException {
        RefreshChecker.Answer answer = checker.checkRefresh(RetailTables.writePanel(panel, step, "now()"));
        String now = panel.contains("$now") ? checker.queryCutTime(answer.cutToken()) : "";
        assertThat(normalizeRows(answer.rows()))
                .as(answer.sql())
                .isEqualTo(normalizeRows(
                        postgres.queryRows(RetailTables.writePanel(panel, step, "timestamptz '" + now + "'"))));
        return answer.cutToken();
    }

    private RetailTables createTables(int rowCount) throws SQLException {
        RetailTables tables = new RetailTables(getSeed(), rowCount);
        executeAll(tables.listDefinitions("WITH (time_column = 't', buckets = 16)"));
        for (String table : RetailTables.ALL_TABLES) {
            checker.execute("CALL sonmar.tier('" + table + "')");
        }
        return tables;
    }

    private void executeAll(List<String> statements) throws SQLException {
        for (String sql : statements) {
            checker.execute(sql);
        }
    }

    private static List<List<String>> normalizeRows(List<List<String>> rows) {
        return new QueryResult(QueryResult.SUCCESS, "", List.of(), rows)
                .normalizeNumbers()
                .sortRows()
                .rows();
    }

    private static long getSeed() {
        return Long.getLong("refresh.first-seed", 0);
    }
}
