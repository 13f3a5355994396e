package com.sonmar.testing.promises;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction that reads a table at a token and then removes its rows. */
class TokenExportTest extends TwoSessionFixture {
    @ParameterizedTest
    @ValueSource(strings = {"/*+ cut('%s') */ TABLE target", "SET LOCAL sonmar.cut = '%s'; TABLE target"})
    void truncateKeepsARowThatIsWrittenAfterTheExport(String export) throws SQLException {
        second.execute("INSERT INTO target VALUES (1, 10)");
        String token = second.queryValue("SELECT sonmar.current_cut()");
        first.execute("BEGIN;" + export.formatted(token));
        second.execute("INSERT INTO target VALUES (2, 20)");
        first.execute("TRUNCATE target");
        first.assertFails("40001", "COMMIT");
        assertRows("target", "1:10 2:20");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO target VALUES (2, 20)",
                "TRUNCATE target",
                "DROP TABLE target; CREATE TABLE target (id int, n bigint)"
            })
    void reloadReturnsToTheRowsOfAToken(String change) throws SQLException {
        second.execute("INSERT INTO target VALUES (1, 10)");
        String token = second.queryValue("SELECT sonmar.current_cut()");
        second.execute(change);
        first.execute("BEGIN; /*+ cut('%s') */ TABLE target".formatted(token));
        first.execute("TRUNCATE target; INSERT INTO target VALUES (1, 10); COMMIT");
        assertRows("target", "1:10");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        TRUNCATE target                                           | ON CONFLICT DO NOTHING
        DROP TABLE target; CREATE TABLE target (id int, n bigint) | ''
        """)
    void exportHidesNoWriteSinceTheRemoval(String removal, String conflictClause) throws SQLException {
        String token = second.queryValue("SELECT sonmar.current_cut()");
        first.execute("BEGIN;" + removal);
        second.execute("INSERT INTO target VALUES (2, 20) " + conflictClause);
        first.execute("/*+ cut('%s') */ TABLE target".formatted(token));
        first.assertFails("40001", "INSERT INTO target VALUES (1, 10); COMMIT");
        assertRows("target", "2:20");
    }

    @Test
    void reloadWithAnExportKeepsAnInsertSinceItsTruncate() throws SQLException {
        String token = second.queryValue("SELECT sonmar.current_cut()");
        first.execute("BEGIN; TRUNCATE target");
        second.execute("INSERT INTO target VALUES (2, 20)");
        first.execute("/*+ cut('%s') */ TABLE target".formatted(token));
        first.execute("INSERT INTO target VALUES (1, 10); COMMIT");
        assertRows("target", "1:10 2:20");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE target; INSERT INTO target VALUES (1, 10)",
                "DROP TABLE target; ALTER TABLE first_copy RENAME TO target"
            })
    void blockUndoesASwapAfterAnExportAtAnEarlierToken(String undo) throws SQLException {
        second.execute("INSERT INTO target VALUES (1, 10)");
        String token = second.queryValue("SELECT sonmar.current_cut()");
        second.execute("ALTER TABLE target RENAME TO first_copy; CREATE TABLE target (id int, n bigint)");
        first.execute("BEGIN; /*+ cut('%s') */ TABLE target".formatted(token));
        first.execute(undo + "; COMMIT");
        assertRows("target", "1:10");
    }

    @Test
    void messageCountsItsOwnWritesBeforeTheExport() throws SQLException {
        String token = second.queryValue("SELECT sonmar.current_cut()");
        first.execute(
                "INSERT INTO target VALUES (1, 10); /*+ cut('%s') */ TABLE target; TRUNCATE target".formatted(token));
        assertRows("target", "");
    }
}
