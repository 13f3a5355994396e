package com.sonmar.testing.promises;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Retries of messages and transactions in which a write reads the table of another one. */
class MessageRetryTest extends TwoSessionFixture {
    private static final String SET_KEY = "SET sonmar.idempotency_key = 'key';";
    private static final String COPY = SET_KEY + "INSERT INTO target SELECT id, n / 10 FROM source;";
    private static final String CHARGE =
            "UPDATE source SET n = source.n - target.n FROM target WHERE target.id = source.id";
    private static final String READER = "DELETE FROM source WHERE id NOT IN (SELECT id FROM target);";
    private static final String LOAD = SET_KEY + "INSERT INTO target VALUES (1, 1), (2, 1);";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM target;" + READER + LOAD,
                "UPDATE target SET n = 0;" + READER + LOAD + "DELETE FROM target WHERE n = 0",
                "UPDATE target SET n = 0;" + READER + "DELETE FROM target;" + LOAD
            })
    void retriedReloadKeepsItsRows(String message) throws SQLException {
        first.execute("INSERT INTO target VALUES (1, 5), (9, 5)");
        for (int attempt = 0; attempt < 3; attempt++) {
            first.execute(message);
            assertRows("target", "1:1 2:1");
        }
    }

    @Test
    void updateInALaterStageThanItsReloadIsAppliedOnce() throws SQLException {
        for (int attempt = 0; attempt < 3; attempt++) {
            first.execute("DELETE FROM target;" + LOAD + READER + "UPDATE target SET n = n + 1");
            assertRows("target", "1:2 2:2");
        }
    }

    @Test
    void changeThatReadsTheCopyIsAppliedOnce() throws SQLException {
        first.execute("INSERT INTO source VALUES (1, 100)");
        for (int attempt = 0; attempt < 3; attempt++) {
            first.execute(COPY + CHARGE);
            assertRows("source", "1:90");
        }
    }

    @Test
    void retryOfAnInterruptedMoveChangesOnlyCopiedRows() throws SQLException {
        first.execute("INSERT INTO source VALUES (1, 100)");
        first.execute(COPY);
        second.execute("UPDATE source SET n = 200");
        first.assertFails("0A000", COPY + "DELETE FROM source WHERE id IN (SELECT id FROM target)");
        assertRows("source", "1:200");

        second.execute("UPDATE source SET n = 100");
        first.execute(COPY + CHARGE);
        assertRows("source", "1:90");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN;" + COPY + "DELETE FROM source WHERE id = 1; DELETE FROM source; COMMIT",
                "BEGIN;" + COPY + "INSERT INTO source VALUES (9, 0); DELETE FROM source; COMMIT",
                "BEGIN;" + COPY + "INSERT INTO source VALUES (3, 0) ON CONFLICT (id) DO UPDATE SET n = source.n - 30;"
                        + "DELETE FROM source WHERE id = 1; COMMIT",
                "UPDATE source SET n = -n;" + COPY + "DELETE FROM source WHERE n < 0"
            })
    void retriedMoveChangesNoRowThatItHasNotCopied(String move) throws SQLException {
        first.execute("INSERT INTO source VALUES (1, 10), (2, 20)");
        first.execute(move);
        second.execute("DELETE FROM source; INSERT INTO source VALUES (3, 30)");

        first.assertFails("0A000", move);

        assertRows("source", "3:30");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DELETE FROM source", "TRUNCATE source", "DROP TABLE source"})
    void retriedMoveKeepsTheRowsOfAReplacedSource(String removal) throws SQLException {
        String move = "BEGIN;" + COPY + removal + "; COMMIT";
        first.execute("INSERT INTO source VALUES (1, 10)");
        first.execute(move);
        second.execute("DROP TABLE IF EXISTS source; CREATE TABLE source (id int PRIMARY KEY, n bigint)");
        second.execute("INSERT INTO source VALUES (3, 30)");

        first.assertFails("0A000", move);

        assertRows("source", "3:30");
    }

    @Test
    void deleteComparesTheOffsetsOfItsMessagesRows() throws SQLException {
        first.execute("INSERT INTO target VALUES (1, 10), (2, 20)");
        first.execute("INSERT INTO target VALUES (2, 21), (3, 30);"
                + "DELETE FROM target WHERE _offset IN (SELECT _offset FROM target WHERE id = 2) AND n = 21");
        assertRows("target", "1:10 3:30");
    }

    @Test
    void retryCompletesTheDeletesOfUnchangedRowsUnlessTheyDependOnItsTime() throws SQLException {
        String move = COPY + "DELETE FROM source WHERE id = 1;";
        first.execute("INSERT INTO source VALUES (1, 10), (2, 20)");
        first.execute(move);

        first.assertFails("0A000", move + "DELETE FROM source WHERE n < extract(epoch FROM now())");
        first.execute(move + "DELETE FROM source");

        assertRows("source", "");
        assertRows("target", "1:1 2:2");
    }

    @Test
    @ExpectedToFail(
            value = "the move's own change looks like that of another session",
            withExceptions = SQLException.class)
    void retryCompletesAMoveThatHasChangedItsSource() throws SQLException {
        String storedWrites = COPY + "SET sonmar.idempotency_key = 'mark'; UPDATE source SET n = 0;";
        first.execute("INSERT INTO source VALUES (1, 10)");
        first.execute(storedWrites);

        first.execute(storedWrites + "SET sonmar.idempotency_key = 'delete'; DELETE FROM source");

        assertRows("source", "");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DELETE FROM source", "TRUNCATE source"})
    void retryRemovesNoRowThatItsSkippedUpdateHasNotRead(String removal) throws SQLException {
        first.execute("INSERT INTO target VALUES (3, 0), (4, 0); INSERT INTO source VALUES (3, 10)");
        String transaction = "BEGIN ISOLATION LEVEL REPEATABLE READ;"
                + "UPDATE target SET n = target.n + source.n FROM source WHERE source.id = target.id;" + LOAD + removal
                + "; COMMIT";
        first.execute(transaction);
        first.execute(transaction);
        second.execute("INSERT INTO source VALUES (4, 5)");

        first.assertFails("0A000", transaction);

        assertRows("target", "1:1 2:1 3:10 4:0");
        assertRows("source", "4:5");
    }
}
