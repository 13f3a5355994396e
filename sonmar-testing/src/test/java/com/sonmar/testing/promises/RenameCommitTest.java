package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes beside DDL that gives the name of a table, view or column to another one. */
class RenameCommitTest extends TwoSessionFixture {
    private static final String SET_KEY = "SET sonmar.idempotency_key = 'key';";
    private static final String RENAME = "ALTER TABLE source RENAME TO first_copy;";
    private static final String CREATE = "CREATE TABLE source (id int PRIMARY KEY, n bigint);";
    private static final String ROTATE = RENAME + CREATE;
    private static final String PUBLISH = "ALTER TABLE target RENAME TO source;";
    private static final String REPLACE_COLUMN = "ALTER TABLE source RENAME n TO m; ALTER TABLE source ADD n bigint;";
    private static final String SWAP_COLUMN =
            "UPDATE source SET m = n; ALTER TABLE source RENAME n TO old_n; ALTER TABLE source RENAME m TO n;";
    private static final String FIRST_INSERT = "INSERT INTO source VALUES (1, 10);";
    private static final String SECOND_INSERT = "INSERT INTO source VALUES (2, 20);";
    private static final String LOAD = "INSERT INTO target VALUES (2, 20);";
    private static final String AUDIT = "INSERT INTO second_copy VALUES (1);";
    private static final String SPLIT_LOAD = LOAD + AUDIT + "INSERT INTO target VALUES (3, 30);";
    private static final String LIVE_LOAD = SECOND_INSERT + AUDIT + "INSERT INTO source VALUES (3, 30);";

    @AfterEach
    void dropViews() throws SQLException {
        second.execute("DROP VIEW IF EXISTS live, former, inner_view");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ROTATE + "INSERT INTO source SELECT * FROM first_copy",
                ROTATE + "INSERT INTO target SELECT * FROM first_copy",
                "INSERT INTO target SELECT * FROM source;" + RENAME + PUBLISH,
                "TABLE source;" + ROTATE,
                "UPDATE source SET m = n; ALTER TABLE source RENAME n TO old_n; ALTER TABLE source RENAME m TO n"
            })
    void replacesACopiedTableOnlyWithoutAConcurrentWrite(String rebuild) throws SQLException {
        first.execute("ALTER TABLE source ADD m bigint; ALTER TABLE target ADD m bigint;" + FIRST_INSERT);
        String transaction = "BEGIN;" + rebuild.replace("n bigint", "n bigint, m bigint");
        first.execute(transaction);
        second.execute(SECOND_INSERT);
        first.assertFails("40001", "COMMIT");
        assertRows("source", "1:10:null 2:20:null");
        assertRows("target", "");
        first.execute(transaction + "; COMMIT");
    }

    @ParameterizedTest
    @ValueSource(strings = {ROTATE, "TABLE source;" + RENAME, "TABLE target;" + RENAME + PUBLISH})
    void renamesBesideAConcurrentWrite(String change) throws SQLException {
        first.execute("BEGIN;" + change);
        second.execute(SECOND_INSERT);
        first.execute("COMMIT");
        assertRows("first_copy", "2:20");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                SECOND_INSERT,
                SET_KEY + SECOND_INSERT,
                LOAD + SECOND_INSERT,
                "UPDATE source SET n = 11",
                "DELETE FROM source",
                SECOND_INSERT + "CREATE TABLE second_copy (id int)"
            })
    void refusesALateWriteToAReplacedTable(String write) throws SQLException {
        first.execute(FIRST_INSERT);
        first.execute("BEGIN;" + write);
        second.execute(ROTATE);
        first.assertFails("40001", "COMMIT");
        assertRows("first_copy", "1:10");
        assertRows("target", "");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                REPLACE_COLUMN,
                REPLACE_COLUMN + "COMMIT; ALTER TABLE source DROP m",
                "ALTER TABLE source ADD m bigint; ALTER TABLE source DROP n; ALTER TABLE source RENAME m TO n"
            })
    void refusesALateValueOfAReplacedColumn(String migration) throws SQLException {
        String write = "BEGIN; SET sonmar.idempotency_key = '%s'; INSERT INTO source (id, n) VALUES (2, 20);"
                .formatted(migration);
        first.execute(write);
        second.execute(migration);
        first.assertFails("40001", "COMMIT");
        first.execute(write + "COMMIT");
        assertRows("(SELECT id, n FROM source) amounts", "2:20");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE source SET n = NULL WHERE id = 1",
                "INSERT INTO source VALUES (1, NULL) ON CONFLICT (id) DO UPDATE SET n = excluded.n"
            })
    void refusesALateUpdateOfAReplacedColumnToNull(String write) throws SQLException {
        first.execute(FIRST_INSERT + "ALTER TABLE source ADD m bigint");
        first.execute("BEGIN;" + write);
        second.execute("BEGIN;" + SWAP_COLUMN + "COMMIT");
        first.assertFails("40001", "COMMIT");
        assertRows("source", "1:10:10");
    }

    @Test
    void swapsAColumnInOnlyAfterItsBackfill() throws SQLException {
        first.execute(FIRST_INSERT + "ALTER TABLE source ADD m bigint; CREATE TABLE second_copy (id int)");
        first.execute("BEGIN;" + AUDIT + SWAP_COLUMN);
        second.execute("DROP TABLE second_copy");
        assertThatThrownBy(() -> first.execute("COMMIT")).hasMessageContaining("second_copy");
        assertRows("(SELECT id, n FROM source) amounts", "1:10");

        first.execute("BEGIN;" + SWAP_COLUMN + "COMMIT");
        assertRows("(SELECT id, n, old_n FROM source) amounts", "1:10:10");
    }

    @ParameterizedTest
    @ValueSource(strings = {RENAME, "ALTER TABLE source RENAME n TO m", "ALTER TABLE source DROP n"})
    void refusesALateWriteAfterANameIsRemoved(String change) throws SQLException {
        first.execute("BEGIN;" + LOAD + SECOND_INSERT);
        second.execute(change);
        first.assertFails("40001", "COMMIT");
        assertRows("target", "");
    }

    @ParameterizedTest
    @CsvSource({"ADD m int, 2:20:null", "ALTER id TYPE bigint, 2:20"})
    void storesALateWriteAfterAColumnIsAddedOrWidened(String change, String expectedRows) throws SQLException {
        first.execute("BEGIN;" + SECOND_INSERT);
        second.execute("ALTER TABLE source " + change);
        first.execute("COMMIT");
        assertRows("source", expectedRows);
    }

    @Test
    void copyOfARenamedTableHasEveryWriteToItsFormerName() throws SQLException {
        first.execute("BEGIN;" + SECOND_INSERT);
        second.execute(RENAME);
        second.execute("INSERT INTO target SELECT * FROM first_copy");
        first.assertFails("40001", "COMMIT");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                FIRST_INSERT + ROTATE + SECOND_INSERT + "| 2:20",
                FIRST_INSERT + RENAME + PUBLISH + SECOND_INSERT + "| 2:20",
                ROTATE + "INSERT INTO first_copy VALUES (1, 10);" + SECOND_INSERT + "| 2:20",
                RENAME + PUBLISH + SECOND_INSERT + "ALTER TABLE first_copy RENAME TO target;"
                        + "ALTER TABLE source RENAME TO first_copy;" + PUBLISH + FIRST_INSERT + "| 1:10",
                FIRST_INSERT + REPLACE_COLUMN + "INSERT INTO source (id, n) VALUES (2, 20); | 1:10:null 2:null:20",
                FIRST_INSERT + "ALTER TABLE source DROP n; ALTER TABLE source ADD n int; | 1:null",
                "TABLE source;" + FIRST_INSERT + "UPDATE source SET n = 11;" + ROTATE + SECOND_INSERT + "| 2:20",
                ROTATE
                        + "INSERT INTO source SELECT count(*), 0 FROM first_copy; INSERT INTO first_copy VALUES (1, 1); | 0:0"
            })
    void ownRenamesAreNoConflict(String changes, String expectedRows) throws SQLException {
        for (String begin : new String[] {"BEGIN;", ""}) {
            first.execute(begin + changes + "COMMIT");
            assertRows("source", expectedRows);
            closeSessions();
            createTables();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                AUDIT + LOAD + RENAME + PUBLISH,
                AUDIT + LOAD + "DROP TABLE source;" + PUBLISH,
                "DROP TABLE source;" + AUDIT + LOAD + PUBLISH,
                "DROP TABLE target; CREATE TABLE target (id int, n bigint);" + AUDIT + LOAD + RENAME + PUBLISH,
                "DROP TABLE source;" + CREATE + AUDIT + SECOND_INSERT,
                ROTATE + AUDIT + SECOND_INSERT
            })
    void swapsATableInOnlyAfterItsLoad(String refresh) throws SQLException {
        assertLoadPrecedesSwap("source", refresh);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE target;" + SPLIT_LOAD + "DROP TABLE source;" + PUBLISH,
                "DROP TABLE target; CREATE TABLE target (id int); ALTER TABLE target ADD n bigint;" + SPLIT_LOAD
                        + RENAME + PUBLISH
            })
    void keepsTheLiveTableDuringALoadThatNeedsEarlierDdl(String refresh) throws SQLException {
        assertInterruptedLoadKeepsLiveTable(refresh);
    }

    @Test
    void publishesAnAlteredNewTableOnlyAfterItsLoad() throws SQLException {
        assertInterruptedLoadKeepsLiveTable(RENAME + "CREATE TABLE source (id int); ALTER TABLE source ADD n bigint;"
                + SPLIT_LOAD.replace("target", "source"));
    }

    @Test
    void dropsTheLiveTableOnlyAfterATruncatedOneIsLoaded() throws SQLException {
        assertInterruptedLoadKeepsLiveTable("DROP TABLE source; TRUNCATE target;" + SPLIT_LOAD + PUBLISH);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                RENAME + "TRUNCATE target;" + SPLIT_LOAD + PUBLISH,
                "TRUNCATE target; DROP TABLE source;" + SPLIT_LOAD + PUBLISH,
                "DROP TABLE source; ALTER TABLE target DROP n; ALTER TABLE target ADD n int;" + SPLIT_LOAD + PUBLISH,
                "DROP TABLE source; CREATE TABLE first_copy (id int); TRUNCATE first_copy, target;" + SPLIT_LOAD
                        + PUBLISH,
                "DROP TABLE source;" + PUBLISH + LIVE_LOAD,
                "DROP TABLE source;" + PUBLISH + "TRUNCATE source;" + LIVE_LOAD,
                ROTATE + "TRUNCATE source;" + LIVE_LOAD,
                "DROP TABLE source; CREATE TABLE source (id int); ALTER TABLE source ADD n int;" + LIVE_LOAD,
                ROTATE + "TRUNCATE source; CREATE VIEW live AS TABLE source;" + LIVE_LOAD
            })
    void dropOrRenameFollowsALoadThatNeedsLaterDdl(String refresh) throws SQLException {
        assertInterruptedLoadKeepsLiveTable(refresh);

        first.execute("CREATE TABLE second_copy (id int)");
        first.execute("BEGIN;" + refresh + "COMMIT");
        assertRows("source", "2:20 3:30");
    }

    @Test
    void viewKeepsTheColumnsThatPrecedeALaterAlteration() throws SQLException {
        first.execute("BEGIN;" + ROTATE + "CREATE VIEW live AS TABLE source; ALTER TABLE source ADD m int;"
                + SECOND_INSERT + "COMMIT");
        assertRows("live", "2:20");
    }

    @Test
    void dropFollowsTheLoadOfATableWhoseFormerNameIsReused() throws SQLException {
        assertInterruptedLoadKeepsLiveTable(
                "DROP TABLE source;" + PUBLISH + "CREATE TABLE target (id int); TRUNCATE source;" + LIVE_LOAD);
    }

    @Test
    void reorderedDdlResultsInTheSameColumnsAndComments() throws SQLException {
        first.execute(FIRST_INSERT + "BEGIN;" + ROTATE + """
                COMMENT ON COLUMN source.n IS 'former';
                ALTER TABLE source RENAME n TO m;
                ALTER TABLE source ADD n bigint;
                ALTER TABLE first_copy ADD k int;
                INSERT INTO source (id, m, n) VALUES (2, 20, 200);
                COMMIT""");
        assertRows("(SELECT id, m, n, col_description('source'::regclass, 2) FROM source) amounts", "2:20:200:former");
        assertRows("first_copy", "1:10:null");
    }

    /** The commit fails during the load. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "live | DROP VIEW live; CREATE VIEW live AS TABLE source; TRUNCATE target;" + SPLIT_LOAD
                        + "ALTER TABLE target RENAME TO first_copy",
                "target | ALTER TABLE target RENAME TO first_copy; ALTER TABLE source RENAME TO target;"
                        + "TRUNCATE first_copy; INSERT INTO first_copy VALUES (2, 20);" + AUDIT
                        + "ALTER TABLE first_copy RENAME TO source"
            })
    void failedCommitSwapsNoTable(String relation, String refresh) throws SQLException {
        first.execute("CREATE VIEW live AS TABLE target; CREATE TABLE second_copy (id int);" + FIRST_INSERT);
        first.execute("BEGIN;" + refresh);
        second.execute("DROP TABLE second_copy");
        first.assertFails("42P01", "COMMIT");
        assertRows(relation, "");
        assertRows("source", "1:10");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE OR REPLACE VIEW live AS TABLE target",
                "DROP VIEW live; CREATE VIEW live AS TABLE target",
                "CREATE VIEW inner_view AS TABLE target; CREATE OR REPLACE VIEW live AS TABLE inner_view",
                "CREATE VIEW inner_view AS TABLE target; ALTER VIEW live RENAME TO former; ALTER VIEW inner_view RENAME TO live"
            })
    void switchesAViewOnlyAfterTheLoad(String swap) throws SQLException {
        first.execute("CREATE VIEW live AS TABLE source");
        assertLoadPrecedesSwap("live", AUDIT + LOAD + swap);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE expiring", "TRUNCATE expiring", "ALTER TABLE expiring DROP n"})
    void retentionIsNoConflict(String removal) throws SQLException {
        first.execute("""
                DROP TABLE IF EXISTS expiring;
                CREATE TABLE expiring (t timestamptz, n int) WITH (time_column = 't', retention = '2 days', buckets = 2);
                INSERT INTO expiring VALUES (now() - interval '10 days', 1), (now(), 2);
                CALL sonmar.tier('expiring')""");
        first.execute("BEGIN");
        assertThat(first.queryValue("SELECT sum(n) FROM expiring")).isEqualTo("3");
        second.execute("CALL sonmar.expire('expiring')");
        assertRows("(SELECT n FROM expiring) remaining", "2");
        first.execute(removal + "; COMMIT");
    }

    @ParameterizedTest
    @ValueSource(strings = {FIRST_INSERT, "DELETE FROM source", "TRUNCATE source"})
    void refusesAnIsolationLevelAfterAChange(String change) throws SQLException {
        first.execute("BEGIN;" + change);
        first.assertFails("25001", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
        first.execute("ROLLBACK");
        first.execute(change);
        first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; COMMIT");
    }

    /** The commit of {@code refresh} fails because of a write between the two inserts of its load. */
    private void assertInterruptedLoadKeepsLiveTable(String refresh) throws SQLException {
        first.execute("CREATE TABLE second_copy (id int);" + FIRST_INSERT);
        first.execute("BEGIN;" + refresh);
        second.execute("DROP TABLE second_copy");
        assertThatThrownBy(() -> first.execute("COMMIT")).hasMessageContaining("second_copy");
        assertRows("source", "1:10");
        assertRows("target", "");
    }

    private void assertLoadPrecedesSwap(String relation, String refresh) throws SQLException {
        first.execute("CREATE TABLE second_copy (id int);" + FIRST_INSERT);
        first.execute("BEGIN;" + refresh);
        second.execute("DROP TABLE second_copy");
        first.assertFails("42P01", "COMMIT");
        assertRows(relation, "1:10");

        first.execute("CREATE TABLE second_copy (id int)");
        first.execute("BEGIN;" + refresh + "; COMMIT");
        assertRows(relation, "2:20");
    }
}
