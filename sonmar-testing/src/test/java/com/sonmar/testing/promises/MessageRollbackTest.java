package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.testing.SqlClient;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** DDL and writes in one message or pipeline without BEGIN. */
class MessageRollbackTest extends TwoSessionFixture {
    private static final String SET_KEY = "SET sonmar.idempotency_key = 'key';";
    private static final String REPEATABLE_READ = "SET default_transaction_isolation = 'repeatable read'";
    private static final String FAILING_INSERT = "INSERT INTO target SELECT id, n / 0 FROM source";
    private static final String STATE = """
            SELECT 'source', concat_ws(':', id, n) FROM source UNION ALL SELECT 'target', concat_ws(':', id, n) FROM target
            UNION ALL SELECT table_name, column_name FROM information_schema.columns
            WHERE table_schema = 'public' AND table_name NOT LIKE '%staging%' ORDER BY 1, 2""";

    private SqlClient client;

    @BeforeEach
    void openClient() throws SQLException {
        client = database.openSimpleQueryClient();
        client.execute("INSERT INTO source VALUES (1, 10), (2, 20); INSERT INTO target VALUES (1, 5), (9, 9)");
    }

    @AfterEach
    void closeClient() throws SQLException {
        client.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE target;" + FAILING_INSERT,
                "TRUNCATE target;" + SET_KEY + FAILING_INSERT,
                "TRUNCATE target; INSERT INTO target VALUES (1, 1); INSERT INTO target VALUES (2, 1 / 0)",
                "TRUNCATE target;" + FAILING_INSERT + " ON CONFLICT DO NOTHING",
                "TRUNCATE target; INSERT INTO target TABLE source; UPDATE target SET n = 1 / (n - 20)",
                "TRUNCATE source, target; INSERT INTO source VALUES (3, 30);" + FAILING_INSERT,
                "TRUNCATE target; SELECT count(*) FROM source;" + FAILING_INSERT,
                "TRUNCATE target; SELECT n / 0 FROM source",
                "TRUNCATE target; DEALLOCATE ALL; ANALYZE; PREPARE load AS " + FAILING_INSERT + "; EXECUTE load",
                "DELETE FROM target; ALTER TABLE target ADD m int;" + FAILING_INSERT,
                "ALTER TABLE target DROP n; ALTER TABLE target ADD n bigint;" + FAILING_INSERT,
                "DROP TABLE target; CREATE TABLE target (id int, n bigint);" + FAILING_INSERT,
                "DROP TABLE target; CREATE TABLE target AS SELECT id, n / 0 AS n FROM source",
                "CREATE TABLE first_copy AS TABLE target; DROP TABLE target; ALTER TABLE first_copy RENAME TO target;"
                        + FAILING_INSERT,
                "CREATE TABLE first_copy (id int); CREATE VIEW source_view AS TABLE source;" + FAILING_INSERT
            })
    void failedMessageChangesNothing(String message) throws SQLException {
        assertFailsWithoutChange("22012", message);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE target; INSERT INTO missing VALUES (1)",
                "DELETE FROM target; DROP TABLE missing",
                "TRUNCATE target; INSERT INTO target VALUES (1, 1); TRUNCATE target, missing"
            })
    void messageWithAnUnknownTableChangesNothing(String message) throws SQLException {
        assertFailsWithoutChange("42P01", message);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " ON CONFLICT DO NOTHING"})
    void reloadWithAReusedKeyChangesNothing(String action) throws SQLException {
        client.execute(SET_KEY + "INSERT INTO target VALUES (7, 7)");
        assertFailsWithoutChange("22023", "TRUNCATE target;" + SET_KEY + "INSERT INTO target TABLE source" + action);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TRUNCATE target; INSERT INTO target TABLE source ON CONFLICT DO NOTHING | 1:10 2:20
            TRUNCATE target; INSERT INTO target SELECT * FROM source WHERE id NOT IN (SELECT id FROM target) | 1:10 2:20
            TRUNCATE target; INSERT INTO target TABLE source; UPDATE target SET n = n + 1; DELETE FROM target WHERE n = 11 | 2:21
            TRUNCATE target; INSERT INTO target TABLE source; INSERT INTO target SELECT -id, n FROM target; TRUNCATE source | -2:20 -1:10 1:10 2:20
            TRUNCATE target; INSERT INTO target TABLE source; SELECT * FROM target; TRUNCATE target; INSERT INTO target VALUES (3, 3) | 3:3
            TRUNCATE target; INSERT INTO target VALUES (3, 3); UPDATE target SET n = 4; TRUNCATE target; INSERT INTO target VALUES (5, 5) | 5:5
            TRUNCATE target; SELECT * FROM target; BEGIN; INSERT INTO target VALUES (3, 3); COMMIT | 3:3
            TRUNCATE target; BEGIN; INSERT INTO target TABLE source ON CONFLICT DO NOTHING; COMMIT | 1:10 2:20
            TRUNCATE target; ROLLBACK | 1:5 9:9
            ALTER TABLE target ADD m bigint; UPDATE target SET m = n + 1; ALTER TABLE target DROP n | 1:6 9:10
            INSERT INTO target VALUES (2, 2); ALTER TABLE target ADD m bigint; UPDATE target SET m = n | 1:5:5 2:2:2 9:9:9
            UPDATE target SET n = 0; ALTER TABLE target ADD m bigint; ALTER TABLE target DROP m | 1:0 9:0
            DROP TABLE target; CREATE TABLE target (id int); INSERT INTO target VALUES (4); CALL sonmar.tier('target'); TABLE target | 4
            CREATE TABLE first_copy (id int); INSERT INTO first_copy VALUES (4); DROP TABLE target; CREATE TABLE target AS TABLE first_copy | 4
            CREATE TABLE first_copy (id int); INSERT INTO first_copy VALUES (4); INSERT INTO target SELECT id, 0 FROM first_copy; DROP TABLE first_copy | 1:5 4:0 9:9
            """)
    void scriptSeesItsOwnChanges(String message, String expectedRows) throws SQLException {
        client.execute(message);
        assertRows("target", expectedRows);
        closeSessions();
        createTables();
        client.execute("INSERT INTO source VALUES (1, 10), (2, 20); INSERT INTO target VALUES (1, 5), (9, 9)");
        first.execute(message);
        assertRows("target", expectedRows);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " ON CONFLICT DO NOTHING", " ON CONFLICT (id) DO UPDATE SET n = target.n + 1"})
    void retriedReloadStoresItsRowsOnce(String action) throws SQLException {
        String load = SET_KEY + "INSERT INTO target TABLE source" + action;
        for (SqlClient session : List.of(client, first, client)) {
            session.execute("TRUNCATE target;" + load);
            assertRows("target", "1:10 2:20");
            second.execute(load);
            assertRows("target", "1:10 2:20");
        }
    }

    @Test
    void scriptExceedsTheSizeOfAMetadataTransaction() throws SQLException {
        String comment = "x".repeat(100_000);
        client.execute(IntStream.range(0, 12)
                .mapToObj(index -> "COMMENT ON TABLE target IS '" + comment + index + "'")
                .collect(Collectors.joining(";")));
        assertThat(second.queryValue("SELECT obj_description('target'::regclass)"))
                .isEqualTo(comment + 11);
    }

    @Test
    @ExpectedToFail(value = "the query needs the commit of the TRUNCATE", withExceptions = AssertionError.class)
    void failedMessageUndoesATruncateThatItHasQueried() throws SQLException {
        assertFailsWithoutChange("22012", "TRUNCATE target; TABLE target;" + FAILING_INSERT);
    }

    @Test
    void repeatableReadMessageReadsOneCut() throws SQLException {
        String cutTime = "extract(epoch FROM now()) * 1000000";
        for (SqlClient session : List.of(client, first)) {
            session.execute(REPEATABLE_READ);
            session.execute(
                    "INSERT INTO target SELECT id, " + cutTime + " FROM source; UPDATE source SET n = " + cutTime);
            assertRows("(TABLE source EXCEPT TABLE target) changed", "");
            session.execute("SELECT set_config('application_name', now()::text, false);"
                    + "SELECT 1 / count(*) FROM pg_settings WHERE name = 'application_name' AND setting = now()::text");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM source WHERE id IN (SELECT id FROM target)",
                "CALL sonmar.tier('target'); DELETE FROM source",
                "SELECT 1; DELETE FROM source"
            })
    void repeatableReadMoveIsRefusedWithoutItsFirstCut(String removal) throws SQLException {
        client.execute(REPEATABLE_READ);
        client.assertFails("0A000", "INSERT INTO target TABLE source;" + removal);
        assertRows("source", "1:10 2:20");
    }

    @Test
    void repeatableReadScriptSeesItsOwnChanges() throws SQLException {
        first.execute(REPEATABLE_READ);
        first.execute("CREATE TABLE first_copy (id int); INSERT INTO first_copy SELECT id FROM source;"
                + "SELECT 1 / count(*) FROM first_copy; DROP TABLE first_copy");
    }

    /** {@code client} sends one message, and {@code first} a pipeline. */
    private void assertFailsWithoutChange(String sqlState, String message) throws SQLException {
        List<List<String>> expectedState = second.queryRows(STATE);
        for (SqlClient session : List.of(client, first)) {
            session.assertFails(sqlState, message);
            assertThat(second.queryRows(STATE)).isEqualTo(expectedState);
        }
    }
}
