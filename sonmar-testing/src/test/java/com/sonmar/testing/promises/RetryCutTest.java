package com.sonmar.testing.promises;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Retries in which a write with a key keeps its first attempt's cut, while the tables and the time have changed. */
class RetryCutTest extends TwoSessionFixture {
    private static final String BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ;";
    private static final String SET_KEY = "SET sonmar.idempotency_key = 'key';";
    private static final String COPY = SET_KEY + "INSERT INTO target TABLE source;";
    private static final String LOAD_MARKS = SET_KEY + "INSERT INTO marks SELECT id, 0, now() FROM source;";
    private static final String MARKS = "(SELECT id, n FROM marks) selected";

    @BeforeEach
    void insertRows() throws SQLException {
        first.execute("""
                DROP TABLE IF EXISTS marks; CREATE TABLE marks (id int PRIMARY KEY, n bigint, marked_at timestamptz);
                INSERT INTO marks VALUES (9, 0, '2020-01-01'); INSERT INTO source VALUES (1, 10), (2, 20)""");
    }

    static String[] listSweeps() {
        return new String[] {
            "DELETE FROM marks WHERE marked_at < now()",
            "DELETE FROM marks WHERE id NOT IN (SELECT id FROM source)",
            "UPDATE marks SET n = 1 WHERE marked_at < now(); DELETE FROM marks WHERE n = 1",
            "UPDATE marks SET n = (marked_at < now())::int; DELETE FROM marks WHERE n = 1"
        };
    }

    @ParameterizedTest
    @MethodSource("listSweeps")
    void retrySkipsACompletedSweep(String sweep) throws SQLException {
        for (int attempt = 0; attempt < 3; attempt++) {
            first.execute(BEGIN + LOAD_MARKS + sweep + "; COMMIT");
            assertRows(MARKS, "1:0 2:0");
            second.execute("DELETE FROM source WHERE id = 2");
        }
    }

    @ParameterizedTest
    @MethodSource("listSweeps")
    void interruptedSweepOfTheLoadedRowsIsRefused(String sweep) throws SQLException {
        first.execute(LOAD_MARKS);
        second.execute("DELETE FROM source WHERE id = 2");

        first.assertFails("0A000", BEGIN + LOAD_MARKS + sweep + "; COMMIT");

        assertRows(MARKS, "1:0 2:0 9:0");
    }

    @ParameterizedTest
    @MethodSource("listSweeps")
    void sweepOfRowsThatTheRetryStillLoadsIsRefused(String sweep) throws SQLException {
        interruptBeforeAppend(LOAD_MARKS);
        second.execute("DELETE FROM source WHERE id = 2");

        first.assertFails("0A000", BEGIN + LOAD_MARKS + sweep + "; COMMIT");

        assertRows(MARKS, "9:0");
    }

    @Test
    void laterWriteGroupSweepsNoLoadedRow() throws SQLException {
        String sweep = "SELECT 1; DELETE FROM marks WHERE marked_at <= now()";
        first.execute(LOAD_MARKS);

        first.assertFails("0A000", LOAD_MARKS + sweep);
        first.execute(LOAD_MARKS + sweep + " - interval '30 days'");
        assertRows(MARKS, "1:0 2:0");

        first.execute(sweep);
        assertRows(MARKS, "");
    }

    @Test
    void sweepAfterAnInterruptedReloadIsRefused() throws SQLException {
        String reload = BEGIN + "UPDATE marks SET n = 5;" + LOAD_MARKS;
        first.execute(reload + "COMMIT");

        first.assertFails("0A000", reload + "DELETE FROM marks WHERE marked_at < now(); COMMIT");

        assertRows(MARKS, "1:0 2:0 9:5");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM marks WHERE marked_at < now() - interval '30 days'",
                "DELETE FROM marks WHERE id NOT IN (SELECT id FROM source)",
                "UPDATE marks SET marked_at = now(); DELETE FROM marks WHERE id = 9"
            })
    void retryCompletesAHarmlessSweep(String sweep) throws SQLException {
        first.execute(LOAD_MARKS);

        first.execute(BEGIN + LOAD_MARKS + sweep + "; COMMIT");

        assertRows(MARKS, "1:0 2:0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                COPY + "INSERT INTO source SELECT id, 0 FROM source",
                COPY + "INSERT INTO source VALUES (3, 0)",
                COPY + "SELECT 1; INSERT INTO source VALUES (3, 0)",
                COPY
                        + "SELECT 1; UPDATE marks SET n = 0; SELECT 1; INSERT INTO marks SELECT 9, max(id) - 2 FROM source",
                COPY + "INSERT INTO marks SELECT 9, max(id) - 2 FROM source",
                COPY + "UPDATE marks SET n = (SELECT count(*) - 2 FROM source)",
                COPY + "INSERT INTO marks SELECT 9, max(source.id) - max(target.id) FROM source, target",
                "INSERT INTO marks SELECT 9, max(id) - 2 FROM source;" + COPY,
                "UPDATE target SET n = (SELECT sum(n) FROM source);" + SET_KEY
                        + "INSERT INTO target VALUES (1, 1); INSERT INTO source SELECT id, 0 FROM source"
            })
    void retryNeitherOverwritesNorSkipsAnUncopiedRow(String message) throws SQLException {
        first.execute(message);
        second.execute("INSERT INTO source VALUES (3, 30)");
        first.assertFails("0A000", message);

        second.execute("DROP TABLE source; CREATE TABLE source (id int PRIMARY KEY, n bigint)");
        second.execute("INSERT INTO source VALUES (3, 30)");
        first.assertFails("0A000", message);

        assertRows("source", "3:30");
        assertRows(MARKS, "9:0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UPDATE marks SET marked_at = now()", "INSERT INTO marks VALUES (9, 0, now())"})
    void retryDoesNotAdvanceATimeWatermark(String advance) throws SQLException {
        String transaction = BEGIN + SET_KEY + "INSERT INTO target SELECT * FROM source WHERE to_timestamp(n) < now();"
                + advance + "; COMMIT";
        first.execute(transaction);
        String expectedTime = second.queryValue("SELECT marked_at FROM marks");

        first.assertFails("0A000", transaction);

        assertRows("marks", "9:0:" + expectedTime);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO source VALUES (1, 0)",
                "SELECT 1; INSERT INTO source VALUES (1, 0)",
                "SELECT 1; INSERT INTO marks SELECT 9, count(*), now() FROM source",
                "INSERT INTO marks SELECT 9, count(*), now() FROM source",
                "INSERT INTO marks SELECT 9, count(*) FROM target",
                "UPDATE marks SET marked_at = now()",
                "DELETE FROM marks WHERE marked_at < now()"
            })
    void harmlessWriteBesideACopyRunsAgain(String write) throws SQLException {
        interruptBeforeAppend(COPY);
        second.execute("UPDATE source SET n = 21 WHERE id = 2");
        for (int attempt = 0; attempt < 2; attempt++) {
            first.execute(COPY + write);
            assertRows("target", "1:10 2:20");
        }
    }

    @Test
    void overtakenAttemptDoesNotAdvanceTheWatermark() throws SQLException {
        String transaction = BEGIN + COPY + "INSERT INTO marks SELECT 9, max(id) FROM source";
        first.execute(transaction);
        second.execute("INSERT INTO source VALUES (3, 30)");
        second.execute(transaction);
        first.execute("COMMIT");

        second.assertFails("40003", "COMMIT");

        assertRows(MARKS, "9:2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE target SET n = target.n + source.n FROM source WHERE source.id = target.id",
                "INSERT INTO target TABLE source ON CONFLICT (id) DO UPDATE SET n = target.n + excluded.n"
            })
    void repeatableReadRetryCompletesAChangedRow(String write) throws SQLException {
        first.execute("INSERT INTO target VALUES (1, 0), (2, 0)");
        interruptBeforeAppend(SET_KEY + write);
        second.execute("UPDATE target SET n = 1 WHERE id = 1; UPDATE source SET n = 0");

        for (int attempt = 0; attempt < 2; attempt++) {
            first.execute(BEGIN + SET_KEY + write + "; COMMIT");
            assertRows("target", "1:11 2:20");
        }
    }

    @Test
    @ExpectedToFail(value = "the DELETE cannot omit the changed row", withExceptions = SQLException.class)
    void retryCompletesAMoveWhoseSourceRowHasChanged() throws SQLException {
        String move = COPY + "DELETE FROM source";
        interruptBeforeAppend(move);
        second.execute("UPDATE source SET n = 11 WHERE id = 1");

        first.execute(move);

        assertRows("source", "1:11");
        assertRows("target", "1:10 2:20");
    }

    @Test
    void interruptedMoveOfAChangedRowIsRefusedBeforeAnyWrite() throws SQLException {
        String move = COPY + "DELETE FROM source";
        interruptBeforeAppend(move);
        second.execute("UPDATE source SET n = 11 WHERE id = 1");

        first.assertFails("0A000", move);

        assertRows("source", "1:11 2:20");
        assertRows("target", "");
    }
}
