package com.sonmar.testing.refresh;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An import or retention keeps the views of other times, although its files span many days. An erasure keeps all views. */
class ContentChangeTest {
    private static final String RECENT_PANEL =
            "SELECT count(*), sum(quantity) FROM facts WHERE t > now() - interval '5 days'";
    private static final List<String> PANELS = List.of(
            RECENT_PANEL,
            "SELECT count(*), sum(id) FROM facts WHERE t > now() - interval '35 days'",
            "SELECT count(*), max(id) FROM facts WHERE t < now() - interval '29 days'",
            "SELECT count(*), min(id) FROM facts WHERE t IS NULL",
            "SELECT count(*), count(t) FROM facts");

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

    @BeforeEach
    void openChecker() throws SQLException {
        checker = new RefreshChecker(cluster, "UTC");
    }

    @AfterEach
    void dropTable() throws SQLException {
        checker.close();
        cluster.execute("DROP TABLE facts");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retentionKeepsTheViewsOfRetainedTimes(boolean isKeyed) throws SQLException {
        createTable(isKeyed);

        checker.execute("ALTER TABLE facts SET (retention = '30 days')");
        checker.execute("CALL sonmar.expire('facts')");
        checker.execute("INSERT INTO facts (id, t, quantity) VALUES (1, now(), 5), (950, now(), 7)");

        assertThat(checker.explainRefresh(RECENT_PANEL)).contains("a view was refreshed");
        checkPanels();
        assertThat(checker.checkRefresh("SELECT count(*) FROM facts WHERE t < now() - interval '32 days'")
                        .rows())
                .containsExactly(List.of("0"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void importKeepsTheViewsOfLaterTimes(boolean hasNullTime, @TempDir Path directory)
            throws SQLException, IOException {
        createTable(false);
        Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);

        FactRow.importRows(
                cluster,
                "facts",
                Stream.of(
                                now.minus(Duration.ofDays(20)),
                                now.minus(Duration.ofDays(33)),
                                hasNullTime ? null : now.minus(Duration.ofDays(7)))
                        .map(ContentChangeTest::createRow)
                        .toList(),
                name -> name,
                directory);

        assertThat(checker.explainRefresh(RECENT_PANEL)).contains("a view was refreshed");
        checkPanels();
    }

    @Test
    void erasuresKeepTheViewsOfTheirTimes() throws SQLException {
        createTable(false);
        String firstToken = checker.runRefresh(RECENT_PANEL).cutToken();
        for (String statement : List.of(
                "DELETE FROM facts WHERE quantity = 1",
                "INSERT INTO facts (id, t, quantity) VALUES (2000, now(), 2), (2001, NULL, 2), (2002, now() - interval '1 day', 3)",
                "DELETE FROM facts WHERE quantity = 2",
                "UPDATE facts SET t = t + interval '3 days', quantity = 9 WHERE quantity = 3",
                "DELETE FROM facts WHERE t < now() - interval '39 days'")) {
            checker.execute(statement);
            if (!statement.startsWith("INSERT")) {
                assertThat(checker.explainRefresh(RECENT_PANEL)).as(statement).contains("a view was refreshed");
                checkPanels();
                checker.checkRefresh("SELECT quantity, count(*), min(id) FROM facts GROUP BY 1 ORDER BY 1");
            }
        }
        for (String panel : PANELS) {
            checker.checkRerun(panel, firstToken);
        }
        checkPanels();
    }

    /** The table has a row for each hour of 40 days, and some without a time. Each panel has a view. */
    private void createTable(boolean isKeyed) throws SQLException {
        checker.execute(FactRow.writeCreateTable("facts", isKeyed));
        checker.execute(
                "INSERT INTO facts (id, t, quantity) SELECT i, now() - nullif(i, 99) * interval '1 hour', i % 7 FROM generate_series(1, 960) i");
        checker.execute("CALL sonmar.tier('facts')");
        for (int round = 0; round < 3; round++) {
            checkPanels();
        }
    }

    private void checkPanels() throws SQLException {
        for (String panel : PANELS) {
            checker.checkRefresh(panel);
        }
    }

    private static FactRow createRow(@Nullable Instant time) {
        List<Optional<Object>> values = new ArrayList<>(Collections.nCopies(FactRow.COLUMNS.size(), Optional.empty()));
        values.set(0, Optional.of(0L));
        values.set(1, Optional.ofNullable(time));
        return new FactRow(values);
    }
}
