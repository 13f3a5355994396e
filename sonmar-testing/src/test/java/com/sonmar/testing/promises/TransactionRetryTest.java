package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.testing.SqlClient;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An idempotency key names its whole transaction: a retry changes nothing, or else runs all of it afresh. */
class TransactionRetryTest extends TwoSessionFixture {
    private static final String SET_KEY = "SET sonmar.idempotency_key = '$key';";
    private static final String SET_SECOND_KEY = "SET sonmar.idempotency_key = '$key-second';";
    private static final String COPY = SET_KEY + "INSERT INTO target TABLE source;";
    private static final String LOAD = SET_KEY + "INSERT INTO source VALUES (3, 30);";
    private static final String REBUILD = "TRUNCATE report; INSERT INTO report TABLE source;";
    private static final String ALL_ROWS = """
            SELECT 'source', row_to_json(source)::text FROM source UNION ALL SELECT 'target', row_to_json(target)::text FROM target
            UNION ALL SELECT 'report', row_to_json(report)::text FROM report ORDER BY 1, 2""";

    private final String key = UUID.randomUUID().toString();
    private SqlClient client;

    /** @param rowCounts of each statement that returns no rows */
    private record Reply(List<Integer> rowCounts, boolean isDuplicate) {}

    @BeforeEach
    void openClient() throws SQLException {
        client = database.openSimpleQueryClient();
        client.execute("DROP TABLE IF EXISTS report; CREATE TABLE report (id int PRIMARY KEY, n bigint)");
        client.execute("INSERT INTO source VALUES (1, 10), (2, 20); INSERT INTO target VALUES (1, 5), (9, 9)");
    }

    @AfterEach
    void closeClient() throws SQLException {
        client.close();
    }

    static Stream<String> listTransactions() {
        return Stream.of(
                COPY + "TRUNCATE source",
                COPY + "SELECT 1; DELETE FROM source",
                COPY + "INSERT INTO source SELECT id, 0 FROM source",
                COPY + "UPDATE source SET n = source.n - target.n FROM target WHERE target.id = source.id",
                COPY + "INSERT INTO report SELECT 9, max(id) FROM source",
                COPY + SET_SECOND_KEY + "UPDATE source SET n = 0; DELETE FROM source WHERE id = 1",
                COPY + "DELETE FROM report; INSERT INTO report TABLE target; DELETE FROM target",
                COPY + "DROP TABLE source; CREATE TABLE source (id int PRIMARY KEY, n bigint)",
                "TRUNCATE target;" + COPY + "TRUNCATE source",
                "TRUNCATE target;" + COPY + "UPDATE target SET n = n * 100 WHERE id IN (SELECT id FROM source)",
                "TRUNCATE target;" + COPY + "INSERT INTO target SELECT id + 1, n FROM source ON CONFLICT DO NOTHING",
                "TRUNCATE target; INSERT INTO target TABLE source;" + SET_KEY + "INSERT INTO report TABLE target;"
                        + SET_SECOND_KEY + "UPDATE target SET n = n + 1 WHERE to_timestamp(n) < now()",
                "DELETE FROM target;" + COPY + "UPDATE target SET n = n + 1",
                "UPDATE target SET n = 0;" + COPY + "DELETE FROM target WHERE n = 0",
                "UPDATE source SET n = -n;" + COPY + "DELETE FROM source WHERE n < 0",
                "UPDATE target SET n = target.n + source.n FROM source WHERE source.id = target.id;" + SET_KEY
                        + "INSERT INTO target VALUES (3, 0); TRUNCATE source",
                REBUILD + COPY + "DELETE FROM source",
                REBUILD + "SELECT 1;" + SET_KEY + "INSERT INTO target TABLE report; TRUNCATE source",
                REBUILD + "SELECT set_config('sonmar.idempotency_key', '$key', false);"
                        + "INSERT INTO target TABLE source; TRUNCATE source",
                LOAD + REBUILD + "TRUNCATE source",
                LOAD + REBUILD + "UPDATE source SET n = 0",
                "DROP TABLE report; CREATE TABLE report AS TABLE source;" + COPY + "TRUNCATE source",
                "DROP TABLE target; CREATE TABLE target (id int PRIMARY KEY, n bigint);" + COPY,
                SET_KEY + "CREATE TABLE IF NOT EXISTS first_copy AS TABLE source; TRUNCATE source",
                "DROP TABLE report;" + SET_KEY + "CREATE TABLE report AS TABLE source; TRUNCATE source",
                "CREATE TABLE first_copy AS TABLE source; TRUNCATE source;" + SET_KEY
                        + "INSERT INTO source SELECT id, n + 1 FROM first_copy; DROP TABLE first_copy",
                "CREATE TABLE first_copy (id int, n bigint);" + SET_KEY + "INSERT INTO first_copy TABLE source;"
                        + "DROP TABLE report; ALTER TABLE first_copy RENAME TO report; DELETE FROM source",
                "ALTER TABLE source ADD m bigint;" + SET_KEY
                        + "UPDATE source SET m = n + 1; ALTER TABLE source DROP n; ALTER TABLE source RENAME m TO n",
                "DEALLOCATE ALL; PREPARE copy_rows AS INSERT INTO target TABLE source;" + REBUILD + SET_KEY
                        + "EXECUTE copy_rows; TRUNCATE source");
    }

    @ParameterizedTest
    @MethodSource("listTransactions")
    void retryOfACommittedTransactionChangesNothing(String transaction) throws SQLException {
        assertThat(runScript(client, transaction).isDuplicate()).isFalse();
        assertDuplicate(client, transaction);
        second.execute("INSERT INTO source VALUES (7, 70); UPDATE target SET n = n + 1000");
        assertDuplicate(client, "/* at another offset */ " + transaction);
        assertDuplicate(first, transaction);
        assertDuplicate(first, "BEGIN;" + transaction + "; COMMIT");
    }

    @ParameterizedTest
    @MethodSource("listTransactions")
    void failedAttemptLeavesNothingAndItsRetryRunsAfresh(String transaction) throws SQLException {
        List<List<String>> initialRows = second.queryRows(ALL_ROWS);
        first.execute("CREATE TABLE second_copy (id int)");
        runScript(first, "BEGIN;" + transaction + "; INSERT INTO second_copy VALUES (1)");
        second.execute("DROP TABLE second_copy");
        first.assertFails("42P01", "COMMIT");
        assertThat(second.queryRows(ALL_ROWS)).isEqualTo(initialRows);

        assertThat(runScript(client, transaction).isDuplicate()).isFalse();
        assertThat(second.queryRows(ALL_ROWS)).isNotEqualTo(initialRows);
    }

    @ParameterizedTest
    @MethodSource("listTransactions")
    void overtakenAttemptChangesNothing(String transaction) throws SQLException {
        runScript(first, "BEGIN;" + transaction);
        runScript(client, transaction);
        second.execute("INSERT INTO source VALUES (7, 70)");
        List<List<String>> expectedRows = second.queryRows(ALL_ROWS);
        try {
            assertThat(runScript(first, "COMMIT").isDuplicate()).isTrue();
        } catch (SQLException e) {
            assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo("40001");
        }
        assertThat(second.queryRows(ALL_ROWS)).isEqualTo(expectedRows);
    }

    @Test
    void attemptThatIsOvertakenBetweenItsKeysIsADuplicate() throws SQLException {
        String secondWrite = SET_SECOND_KEY + "DELETE FROM source;";
        runScript(first, "BEGIN;" + COPY);
        runScript(client, COPY + secondWrite);
        assertThat(assertDuplicate(first, secondWrite + "COMMIT").rowCounts()).containsExactly(0, 2, 0);
    }

    @Test
    void overtakenAttemptFailsIfItHasReportedAnotherRowCount() throws SQLException {
        runScript(first, "BEGIN;" + COPY);
        second.execute("INSERT INTO source VALUES (7, 70)");
        runScript(client, COPY);
        first.assertFails("40001", "COMMIT");
        assertThat(assertDuplicate(first, "BEGIN;" + COPY + "COMMIT").rowCounts())
                .containsExactly(0, 0, 3, 0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                SET_KEY + "CREATE TABLE first_copy (id int); INSERT INTO first_copy VALUES (1)",
                SET_KEY + "CREATE TABLE first_copy AS TABLE source",
                SET_KEY + "ALTER TABLE target ADD m int; UPDATE target SET m = 1",
                SET_KEY + "INSERT INTO target TABLE first_source; DROP TABLE first_source",
                COPY + "DROP TABLE first_source"
            })
    void retryThatItsOwnDdlInvalidatesSaysThatItWasApplied(String transaction) throws SQLException {
        client.execute("CREATE TABLE first_source AS TABLE source");
        runScript(client, transaction);
        assertRefused("55000", transaction);
        client.execute("DROP TABLE IF EXISTS first_source");
    }

    @Test
    void rollbackToASavepointRestoresTheKeyOfItsDiscardedWrite() throws SQLException {
        for (int attempt = 0; attempt < 2; attempt++) {
            runScript(client, SET_KEY);
            client.execute(
                    "BEGIN; SAVEPOINT s; DELETE FROM target; ROLLBACK TO s; UPDATE target SET n = n + 1; COMMIT");
            assertRows("target", "1:6 9:10");
        }
    }

    @Test
    void retriedPipelineFailsIfItHasRebuiltATableFromTheMovedOne() throws SQLException {
        String pipeline = REBUILD + "COMMIT;" + COPY + "DELETE FROM source";
        runScript(first, pipeline);
        first.assertFails("55000", pipeline.replace("$key", key));
    }

    @ParameterizedTest
    @ValueSource(strings = {"CALL sonmar.tier('target');", "COMMIT;"})
    void retryAdvancesNoWatermarkPastAnUncopiedRow(String separator) throws SQLException {
        second.execute("TRUNCATE report");
        String message = COPY + separator + "INSERT INTO report SELECT 9, max(id) FROM source";
        runScript(client, message);
        second.execute("INSERT INTO source VALUES (7, 70)");
        assertRefused("55000", message);
        assertThat(second.queryValue("SELECT max(n) FROM report")).isNotNull().isNotEqualTo("7");
    }

    @Test
    void retryOfAMessageWhoseTransactionsAllHaveKeysIsADuplicate() throws SQLException {
        String message = LOAD + "COMMIT;" + SET_SECOND_KEY + "DELETE FROM source WHERE id = 1; COMMIT;" + COPY;
        runScript(client, message);
        assertDuplicate(client, message);
    }

    @Test
    void retrySucceedsIfARepeatedDeleteHasRemovedNoRow() throws SQLException {
        for (int attempt = 0; attempt < 2; attempt++) {
            first.execute("DELETE FROM target WHERE id = 9");
            runScript(
                    first, SET_KEY + "INSERT INTO target TABLE source ON CONFLICT (id) DO UPDATE SET n = target.n + 1");
            assertRows("target", "1:6 2:20");
        }
    }

    @Test
    void retryReportsTheRecordedRowCounts() throws SQLException {
        String reload = "DELETE FROM target WHERE id = 1; UPDATE target SET n = 0 WHERE n > 0;" + SET_KEY
                + "INSERT INTO target VALUES (2, 2), (5, 5), (6, 6); DELETE FROM target WHERE n = 0";
        for (SqlClient session : List.of(client, first, client)) {
            assertThat(runScript(session, reload).rowCounts()).containsExactly(1, 1, 0, 3, 1);
        }
        assertThat(runScript(first, "BEGIN;" + reload + "; COMMIT").rowCounts()).endsWith(3, 1, 0);
        assertRows("target", "2:2 5:5 6:6");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                COPY + "DELETE FROM source",
                COPY + "TRUNCATE source",
                REBUILD + COPY,
                SET_KEY + "INSERT INTO target VALUES (1, 1)"
            })
    void keyOfOtherStatementsIsRefused(String transaction) throws SQLException {
        runScript(client, COPY);
        assertRefused("22023", transaction);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN;" + COPY + "COMMIT; TRUNCATE source",
                COPY + "COMMIT; DELETE FROM source",
                LOAD + "COMMIT; BEGIN;" + REBUILD + "DELETE FROM source; COMMIT",
                REBUILD + "COMMIT;" + COPY + "DELETE FROM source",
                "BEGIN;" + REBUILD + "COMMIT; BEGIN;" + COPY + "DELETE FROM source; COMMIT",
                REBUILD + "CALL sonmar.tier('report');" + COPY + "DELETE FROM source",
                "TRUNCATE target; COMMIT;" + COPY,
                COPY + "CALL sonmar.tier('target'); UPDATE source SET n = 0"
            })
    void retryOfAMessageWithSeveralTransactionsRemovesNoRow(String message) throws SQLException {
        runScript(client, message);
        second.execute("INSERT INTO source VALUES (7, 70)");
        assertRefused("55000", message);
    }

    @ParameterizedTest
    @ValueSource(strings = {COPY, "DELETE FROM target;" + COPY, "TRUNCATE target;" + COPY})
    void retryFailsAfterAnotherSessionsTruncate(String load) throws SQLException {
        runScript(client, load);
        second.execute("TRUNCATE target");
        assertThatThrownBy(() -> runScript(client, load)).hasMessageContaining(key);
        assertRefused("55000", load);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " ON CONFLICT DO NOTHING", " ON CONFLICT (id) DO UPDATE SET n = target.n + 1"})
    void retryFailsAfterItsSessionHasRepeatedADelete(String action) throws SQLException {
        String load = SET_KEY + "INSERT INTO target TABLE source" + action;
        client.execute("DELETE FROM target");
        runScript(client, load);
        assertDuplicate(client, load);

        client.execute("DELETE FROM target");
        assertRefused("55000", load);
        assertRefused("55000", load);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        INSERT INTO target (id, n) VALUES (2, 20)         | ALTER TABLE target RENAME n TO m
        INSERT INTO target VALUES (2, 20)                 | ALTER TABLE target DROP n
        INSERT INTO target VALUES (2, 20)                 | ALTER TABLE target ADD m int
        UPDATE target SET n = n + 1 WHERE id = 1          | ALTER TABLE target RENAME n TO m
        DELETE FROM target WHERE n = 5                    | ALTER TABLE target DROP n
        INSERT INTO target SELECT 2, count(n) FROM source | ALTER TABLE source DROP n
        """)
    void retryReportsItsRowCountAfterAlterTable(String write, String change) throws SQLException {
        runScript(first, SET_KEY + write);
        second.execute(change);
        for (SqlClient session : List.of(first, client)) {
            runScript(session, SET_KEY);
            assertThat(assertDuplicate(session, write).rowCounts()).containsExactly(1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"ADD m int", "DROP n", "ALTER n SET DEFAULT 7"})
    void retryIsADuplicateAfterAlterTableOfAWriteWithoutTheKey(String action) throws SQLException {
        String transaction = "INSERT INTO target (id) VALUES (2);" + LOAD + "INSERT INTO target (id) VALUES (3), (4)";
        runScript(client, transaction);
        second.execute("ALTER TABLE target " + action);
        assertThat(assertDuplicate(client, transaction).rowCounts()).containsExactly(1, 0, 1, 2);
        assertRefused("22023", transaction.replace("(4)", "(5)"));
    }

    @ParameterizedTest
    @CsvSource({
        "interval, 1 month, 30 days, 1 mon",
        "numeric, 1.0, 1.00, +1.0",
        "float8, 0, -0, 0.0",
        "numeric[], {1.0}, {1.00}, {+1.0}"
    })
    void keyOfAnotherValueThatIsEqualInSqlIsRefused(String type, String value, String equalValue, String otherSpelling)
            throws SQLException {
        client.execute("CREATE TABLE first_copy (v " + type + ")");
        String insert = SET_KEY + "INSERT INTO first_copy VALUES ('%s')";
        runScript(client, insert.formatted(value));
        assertRefused("22023", insert.formatted(equalValue));
        assertDuplicate(client, insert.formatted(otherSpelling));
    }

    @Test
    void keyOfTheSameValuesInOtherColumnsIsRefused() throws SQLException {
        client.execute("CREATE TABLE first_copy (a numeric, b numeric, c numeric, d numeric)");
        runScript(client, SET_KEY + "INSERT INTO first_copy VALUES (1.0, 1, 1, 1.0)");
        assertRefused("22023", SET_KEY + "INSERT INTO first_copy VALUES (1, 1.0, 1.0, 1)");

        client.execute("ALTER TABLE first_copy DROP d; ALTER TABLE first_copy ADD e numeric");

        assertRefused("22023", SET_KEY + "INSERT INTO first_copy (a, b, c, e) VALUES (1.0, 1, 1, 1.0)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE target DROP n",
                "ALTER TABLE target RENAME n TO m",
                "ALTER TABLE target RENAME n TO m; ALTER TABLE target ADD n smallint"
            })
    void retryIsADuplicateIfAWriteAfterTheKeyHasBecomeInvalid(String change) throws SQLException {
        String transaction =
                LOAD + "INSERT INTO target (id, n) VALUES (2, 100000), (3, 1); UPDATE target SET n = 1 WHERE id = 9";
        runScript(client, transaction);
        second.execute(change);
        assertThat(assertDuplicate(client, transaction).rowCounts()).containsExactly(0, 1, 2, 1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                LOAD + "CREATE TABLE first_copy (id int)",
                SET_KEY + "CREATE TABLE first_copy (id int)",
                LOAD + "ALTER TABLE report ADD m int",
                LOAD + "CREATE VIEW overlapping AS SELECT 1"
            })
    void attemptThatIsOvertakenAfterItsDdlCanBeRetried(String start) throws SQLException {
        String write = "INSERT INTO target VALUES (2, 20)";
        runScript(first, "BEGIN;" + start);
        runScript(client, start + ";" + write);
        first.assertFails("40001", write);
        first.execute("ROLLBACK; DROP VIEW IF EXISTS overlapping");
    }

    @Test
    void retryOfAFailedWriteFillsTheColumnThatHasItsNameNow() throws SQLException {
        String write = SET_KEY + "INSERT INTO target (id, n) VALUES (2, 20);";
        runScript(first, "BEGIN;" + write);
        second.execute("ALTER TABLE target RENAME n TO m; ALTER TABLE target ADD n bigint");
        second.execute("UPDATE target SET n = m");
        first.assertFails("40001", "COMMIT");

        runScript(first, write);
        assertRows("(SELECT id, n FROM target) swapped", "1:5 2:20 9:9");
    }

    private Reply assertDuplicate(SqlClient session, String script) throws SQLException {
        List<List<String>> expectedRows = second.queryRows(ALL_ROWS);
        Reply reply = runScript(session, script);
        assertThat(reply.isDuplicate()).as("whether %s is a duplicate", script).isTrue();
        assertThat(second.queryRows(ALL_ROWS)).isEqualTo(expectedRows);
        return reply;
    }

    private void assertRefused(String expectedState, String script) throws SQLException {
        List<List<String>> expectedRows = second.queryRows(ALL_ROWS);
        client.assertFails(expectedState, script.replace("$key", key));
        assertThat(second.queryRows(ALL_ROWS)).isEqualTo(expectedRows);
    }

    private Reply runScript(SqlClient session, String script) throws SQLException {
        List<Integer> rowCounts = new ArrayList<>();
        try (Statement statement = session.connection().createStatement()) {
            boolean hasRows = statement.execute(script.replace("$key", key));
            boolean isDuplicate = false;
            for (Throwable warning = statement.getWarnings();
                    warning instanceof SQLException notice;
                    warning = notice.getNextException()) {
                isDuplicate |= notice.getMessage().contains(key);
            }
            for (; hasRows || statement.getUpdateCount() >= 0; hasRows = statement.getMoreResults()) {
                if (!hasRows) {
                    rowCounts.add(statement.getUpdateCount());
                }
            }
            return new Reply(rowCounts, isDuplicate);
        }
    }
}
