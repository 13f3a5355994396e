package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.testing.SqlClient;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Retries of a copy beside TRUNCATE, DROP TABLE or DROP COLUMN. */
class DestructiveRetryTest extends TwoSessionFixture {
    private static final String SET_KEY = "SET sonmar.idempotency_key = 'key';";
    private static final String COPY = SET_KEY + "INSERT INTO target TABLE source;";
    private static final String LOAD = SET_KEY + "INSERT INTO source VALUES (1, 10);";
    private static final String RELOAD = "TRUNCATE target;" + COPY;
    private static final String REBUILD = "INSERT INTO report TABLE source;";
    private static final String CREATE_COPY = "CREATE TABLE first_copy AS TABLE source;";
    private static final String ALL_ROWS = """
            SELECT 'source', * FROM source UNION ALL SELECT 'target', * FROM target
            UNION ALL SELECT 'report', * FROM report ORDER BY 1, 2""";

    private SqlClient client;

    @BeforeEach
    void openClient() throws SQLException {
        client = database.openSimpleQueryClient();
        client.execute("DROP TABLE IF EXISTS report; CREATE TABLE report (id int PRIMARY KEY, n bigint);"
                + "INSERT INTO source VALUES (1, 10)");
    }

    @AfterEach
    void closeClient() throws SQLException {
        client.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN; DROP TABLE report; CREATE TABLE report AS TABLE source;" + COPY + "TRUNCATE source; COMMIT",
                "BEGIN; TRUNCATE report;" + REBUILD + COPY + "DELETE FROM source; COMMIT",
                "BEGIN;" + COPY + "DELETE FROM report;" + REBUILD + "DELETE FROM source; COMMIT",
                "BEGIN;" + COPY + "COMMIT; TRUNCATE source",
                "TRUNCATE report;" + REBUILD
                        + "SELECT set_config('sonmar.idempotency_key', 'key', false); INSERT INTO target TABLE source; TRUNCATE source",
                "TRUNCATE target; INSERT INTO report VALUES (1, extract(epoch FROM now()) * 1000000);" + SET_KEY
                        + "INSERT INTO target SELECT * FROM source WHERE to_timestamp(n) < now()",
                "TRUNCATE target, report;" + COPY + "TRUNCATE source;" + SET_KEY + "INSERT INTO source VALUES (3, 30);"
                        + SET_KEY + "INSERT INTO report VALUES (4, 40)",
                RELOAD + "SET sonmar.idempotency_key = 'second'; INSERT INTO target SELECT -id, n FROM target",
                SET_KEY + "INSERT INTO source VALUES (3, 30); TRUNCATE report;" + REBUILD + "TRUNCATE source",
                "DELETE FROM report;" + REBUILD + SET_KEY + "INSERT INTO target TABLE report; DELETE FROM source",
                "TRUNCATE report;" + REBUILD + COPY + "TRUNCATE source",
                "TRUNCATE target; BEGIN;" + COPY + "TRUNCATE source; COMMIT",
                "TRUNCATE target; INSERT INTO report SELECT 1, count(*) FROM source;" + COPY + "DELETE FROM source",
                RELOAD + "UPDATE target SET n = n * 100 WHERE id IN (SELECT id FROM source)",
                REBUILD + SET_KEY + "INSERT INTO target TABLE report; TRUNCATE source, report",
                CREATE_COPY + SET_KEY + "INSERT INTO target TABLE first_copy; TRUNCATE source; DROP TABLE first_copy",
                CREATE_COPY + "TRUNCATE source;" + SET_KEY
                        + "INSERT INTO source TABLE first_copy; DROP TABLE first_copy",
                "DEALLOCATE ALL; PREPARE copy_rows AS INSERT INTO target TABLE source; TRUNCATE report;" + REBUILD
                        + SET_KEY + "EXECUTE copy_rows; TRUNCATE source"
            })
    void refusedRetryChangesNothing(String message) throws SQLException {
        client.execute(message);
        assertRefusedWithoutChange(message);
        second.execute("INSERT INTO source VALUES (2, 20)");
        assertRefusedWithoutChange(message);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "BEGIN;"})
    void retriedMigrationOfConstantsKeepsItsColumn(String begin) throws SQLException {
        String migration =
                begin + "ALTER TABLE target ADD m bigint;" + SET_KEY + "INSERT INTO target (id, m) VALUES (1, 10);"
                        + "ALTER TABLE target DROP n; ALTER TABLE target RENAME m TO n; COMMIT";
        client.execute(migration);
        assertRefusedWithoutChange(migration);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                LOAD + "TRUNCATE report;" + REBUILD + "DELETE FROM source",
                LOAD + "DELETE FROM report;" + REBUILD + "DELETE FROM source",
                LOAD + "TABLE source; TRUNCATE report;" + REBUILD + "DELETE FROM source",
                LOAD + "TRUNCATE report;" + REBUILD + "TRUNCATE source",
                "BEGIN;" + LOAD + "COMMIT; BEGIN; TRUNCATE report;" + REBUILD + "DELETE FROM source; COMMIT",
                COPY + "DELETE FROM report; INSERT INTO report TABLE target; DELETE FROM target"
            })
    void retriedMessageOrPipelineKeepsItsRebuiltTable(String message) throws SQLException {
        client.execute(message);
        for (SqlClient session : List.of(client, first)) {
            session.assertFails("0A000", message);
            session.execute("ROLLBACK");
            assertRows("report", "1:10");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE report;" + REBUILD + COPY + "DELETE FROM source",
                "TRUNCATE report;" + REBUILD + COPY + "TRUNCATE source",
                "TRUNCATE report;" + REBUILD + SET_KEY + "INSERT INTO target TABLE report; TRUNCATE source"
            })
    void retriedMessageKeepsATableThatItRebuiltBeforeItsCopy(String message) throws SQLException {
        client.execute(message);
        assertRefusedWithoutChange(message);
    }

    @Test
    @ExpectedToFail(value = "the TRUNCATE commits before the key arrives", withExceptions = AssertionError.class)
    void retriedPipelineKeepsATableThatItRebuiltBeforeItsCopy() throws SQLException {
        String pipeline = "TRUNCATE report;" + REBUILD + COPY + "DELETE FROM source";
        first.execute(pipeline);
        first.assertFails("0A000", pipeline);
        assertRows("report", "1:10");
    }

    @Test
    @ExpectedToFail(value = "no key tells whether the load's rows still exist", withExceptions = AssertionError.class)
    void retriedPipelineKeepsATableThatItRebuiltFromAnAppendOnlyLoad() throws SQLException {
        client.execute("DROP TABLE source; CREATE TABLE source (id int, n bigint)");
        String pipeline = LOAD + "TRUNCATE report;" + REBUILD + "TRUNCATE source";
        first.execute(pipeline);
        first.assertFails("0A000", pipeline);
        assertRows("report", "1:10");
    }

    @Test
    void retryRemovesNoRowThatOnlyAnEarlierWriteGroupHasCopied() throws SQLException {
        String move = "DELETE FROM report;" + REBUILD + "SELECT 1;" + SET_KEY
                + "INSERT INTO target TABLE report; DELETE FROM source";
        client.execute(move);
        second.execute("INSERT INTO source VALUES (2, 20)");
        client.assertFails("0A000", move);
        assertRows("source", "2:20");
    }

    @Test
    @ExpectedToFail(
            value = "the changed rows look like those of another session",
            withExceptions = AssertionError.class)
    void retriedLoadThatWasUpdatedKeepsItsRebuiltTable() throws SQLException {
        for (int attempt = 0; attempt < 2; attempt++) {
            client.execute(LOAD + "TRUNCATE report;" + REBUILD + "UPDATE source SET n = 0");
        }
        assertRows("report", "1:10");
    }

    @Test
    @ExpectedToFail(value = "the dropped column's values cannot be stored", withExceptions = SQLException.class)
    void retryCompletesALoadAfterItsColumnIsCopiedAndDropped() throws SQLException {
        interruptBeforeAppend(SET_KEY + "INSERT INTO source VALUES (2, 20)");
        second.execute("BEGIN; INSERT INTO target TABLE source; ALTER TABLE source DROP n; COMMIT");
        client.execute(SET_KEY + "INSERT INTO source VALUES (2, 20)");
        assertRows("source", "1 2");
    }

    @Test
    void skippedStatementReportsItsOriginalRowCount() throws SQLException {
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(client.execute("DELETE FROM target;" + COPY)).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "INSERT INTO report VALUES (1, 1); INSERT INTO report SELECT 2, n FROM report WHERE id = 1;"
            })
    void skippedStatementsReportTheirOriginalRowCounts(String prefix) throws SQLException {
        client.execute("INSERT INTO target VALUES (2, 20), (3, 30), (4, 40)");
        String reload = prefix + "DELETE FROM target WHERE id < 4; UPDATE target SET n = 0 WHERE n > 0;" + SET_KEY
                + "INSERT INTO target VALUES (1, 1), (5, 5), (6, 6); DELETE FROM target WHERE n = 0";
        for (SqlClient session : List.of(client, first, client)) {
            assertThat(listRowCounts(session, reload)).endsWith(2, 1, 0, 3, 1);
            assertRows("target", "1:1 5:5 6:6");
        }
    }

    @Test
    @ExpectedToFail(value = "the count is sent before the key arrives", withExceptions = AssertionError.class)
    void skippedStatementOfABlockReportsItsOriginalRowCount() throws SQLException {
        for (int attempt = 0; attempt < 2; attempt++) {
            client.execute("BEGIN");
            int rowCount = client.execute("DELETE FROM target");
            client.execute(COPY + "COMMIT");
            assertThat(rowCount).isZero();
        }
    }

    @Test
    void retriedMigrationKeepsItsColumn() throws SQLException {
        String migration = "ALTER TABLE source ADD m bigint;" + SET_KEY
                + "UPDATE source SET m = n; ALTER TABLE source DROP n; ALTER TABLE source RENAME m TO n";
        client.execute(migration);
        assertRefusedWithoutChange(migration);

        first.assertFails("0A000", migration);
        assertRows("(SELECT n FROM source) amounts", "10");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                RELOAD,
                RELOAD + "INSERT INTO report SELECT 1, count(*) FROM target",
                RELOAD + "TRUNCATE report;" + SET_KEY + REBUILD,
                "TRUNCATE target, report;" + COPY + SET_KEY + REBUILD,
                "BEGIN;" + RELOAD + "DELETE FROM report; COMMIT",
                "DROP TABLE target; CREATE TABLE target (id int, n bigint);" + COPY,
                "TRUNCATE report;" + SET_KEY + "INSERT INTO target VALUES (1, 10) ON CONFLICT DO NOTHING"
            })
    void retryIsAccepted(String message) throws SQLException {
        for (SqlClient session : List.of(client, client, first, client)) {
            session.execute(message);
            assertRows("target", "1:10");
        }
    }

    @Test
    void retryRestoresATableThatAnEarlierMessageHasTruncated() throws SQLException {
        for (int attempt = 0; attempt < 2; attempt++) {
            client.execute("TRUNCATE target");
            client.execute("BEGIN;" + COPY + "TRUNCATE source; COMMIT");
            assertRows("target", "1:10");
        }
        client.execute("TRUNCATE target");
        client.assertFails("0A000", COPY + "TRUNCATE source");
        assertRows("target", "1:10");
    }

    @Test
    void retryRestoresATruncatedTableFromItsWorkTable() throws SQLException {
        for (int attempt = 0; attempt < 2; attempt++) {
            first.execute("TRUNCATE target");
            first.execute("TRUNCATE report;" + REBUILD + SET_KEY + "INSERT INTO target TABLE report");
            assertRows("target", "1:10");
        }
    }

    @Test
    void errorTellsWhetherTheWriteIsComplete() throws SQLException {
        interruptBeforeAppend(COPY);
        assertThatThrownBy(() -> client.execute(COPY + "TRUNCATE source")).hasMessageContaining("is incomplete");
        client.execute(COPY);
        assertThatThrownBy(() -> client.execute(COPY + "TRUNCATE source"))
                .hasMessageContaining("is complete")
                .hasMessageContaining("rows that it has not copied");
        client.execute("TRUNCATE source");
        assertRows("target", "1:10");
    }

    @ParameterizedTest
    @ValueSource(strings = {"COMMIT; TRUNCATE source", "TRUNCATE source; COMMIT"})
    void overtakenAttemptKeepsAnUncopiedRow(String ending) throws SQLException {
        first.execute("BEGIN;" + COPY);
        second.execute("UPDATE source SET n = 11");
        client.execute("BEGIN;" + COPY);
        first.execute("COMMIT");

        client.assertFails(ending.startsWith("COMMIT") ? "0A000" : "40003", ending);

        assertRows("source", "1:11");
    }

    @Test
    @ExpectedToFail(value = "the TRUNCATE commits before the key arrives", withExceptions = AssertionError.class)
    void retriedScriptOfSeparateMessagesKeepsItsRebuiltTable() throws SQLException {
        for (int attempt = 0; attempt < 2; attempt++) {
            client.execute("TRUNCATE report;" + REBUILD);
            client.execute(COPY + "DELETE FROM source");
        }
        assertRows("report", "1:10");
    }

    @Test
    @ExpectedToFail(value = "the constant does not show its source", withExceptions = AssertionError.class)
    void retryDoesNotAdvanceAWatermarkThatTheClientHasQueried() throws SQLException {
        for (int attempt = 0; attempt < 2; attempt++) {
            String maxId = client.queryValue("SELECT max(id) FROM source");
            client.execute("BEGIN;" + COPY + "INSERT INTO report VALUES (1, " + maxId + "); COMMIT");
            second.execute("INSERT INTO source VALUES (2, 20)");
        }
        assertRows("report", "1:1");
    }

    private static List<Integer> listRowCounts(SqlClient session, String message) throws SQLException {
        List<Integer> rowCounts = new ArrayList<>();
        try (Statement statement = session.connection().createStatement()) {
            for (statement.execute(message); statement.getUpdateCount() >= 0; statement.getMoreResults()) {
                rowCounts.add(statement.getUpdateCount());
            }
        }
        return rowCounts;
    }

    private void assertRefusedWithoutChange(String message) throws SQLException {
        List<List<String>> expectedRows = second.queryRows(ALL_ROWS);
        client.assertFails("0A000", message);
        assertThat(second.queryRows(ALL_ROWS)).isEqualTo(expectedRows);
    }
}
