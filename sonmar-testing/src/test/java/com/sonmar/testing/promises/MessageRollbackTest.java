package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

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

    @Test
    @ExpectedToFail(value = "DDL commits at once without BEGIN", withExceptions = AssertionError.class)
    void failedMessageUndoesItsTruncate() throws SQLException {
        client.assertFails("22012", "TRUNCATE target;" + FAILING_INSERT);
        assertRows("target", "1:5 9:9");
    }

    @Test
    @ExpectedToFail(value = "DDL commits the write group", withExceptions = AssertionError.class)
    void failedPipelineUndoesADeleteBeforeItsDdl() throws SQLException {
        first.assertFails("22012", "DELETE FROM target; COMMENT ON TABLE target IS 'empty';" + FAILING_INSERT);
        assertRows("target", "1:5 9:9");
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

    @ParameterizedTest
    @ValueSource(strings = {"", "SET sonmar.idempotency_key = 'second';"})
    void retriedReloadWithTwoUpsertsStoresItsRows(String secondKey) throws SQLException {
        client.execute("CREATE TABLE first_copy AS SELECT id + 1 AS id, n FROM source");
        for (SqlClient session : List.of(client, first, client)) {
            session.execute("TRUNCATE target;" + SET_KEY + "INSERT INTO target TABLE source ON CONFLICT DO NOTHING;"
                    + secondKey + "INSERT INTO target TABLE first_copy ON CONFLICT DO NOTHING");
            assertRows("target", "1:10 2:20 3:20");
        }
    }

    @Test
    void retriedPipelineRepeatsTheDeleteAfterItsReload() throws SQLException {
        for (int attempt = 0; attempt < 2; attempt++) {
            first.execute("TRUNCATE target;" + SET_KEY + "INSERT INTO target VALUES (1, 1), (7, 7);"
                    + "SET sonmar.idempotency_key = 'second'; DELETE FROM target WHERE id IN (SELECT id FROM source)");
            assertRows("target", "7:7");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {SET_KEY, SET_KEY + "SELECT 1;", ""})
    void retriedReloadRepeatsAnUpdateWithASourceOnce(String prefix) throws SQLException {
        String update = "SET sonmar.idempotency_key = 'second';"
                + "UPDATE target SET n = target.n + source.n FROM source WHERE source.id = target.id";
        String reload = "TRUNCATE target;" + prefix + "INSERT INTO target VALUES (1, 1), (7, 7);";
        for (int attempt = 0; attempt < 4; attempt++) {
            if (attempt % 2 == 0) {
                first.execute(reload + update);
            } else {
                first.execute(reload);
                first.execute(update);
            }
            first.execute(update);
            second.execute(update);
            assertRows("target", "1:11 7:7");
        }
    }

    @Test
    void retriedPipelineKeepsItsReloadIfTheSourceOfItsDeleteHasChanged() throws SQLException {
        String pipeline = "TRUNCATE target;" + SET_KEY + "INSERT INTO target VALUES (1, 1), (7, 7);"
                + "SET sonmar.idempotency_key = 'second'; DELETE FROM target WHERE id IN (SELECT id FROM source)";
        first.execute(pipeline);
        second.execute("INSERT INTO source VALUES (7, 70)");
        first.assertFails("0A000", pipeline);
        assertRows("target", "1:1 7:7");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DELETE FROM target WHERE n > (SELECT avg(n) FROM target); %s UPDATE target SET n = n + 1 | 1:11
            SET sonmar.idempotency_key = 'second'; DELETE FROM target WHERE n > (SELECT avg(n) FROM target); %s UPDATE target SET n = n + 1 | 1:11
            %s UPDATE target SET n = n + 1; INSERT INTO first_copy SELECT 1, sum(n) FROM target | 1:11 2:21
            INSERT INTO first_copy TABLE target; %s DELETE FROM target WHERE n = 10 | 2:20
            UPDATE target SET n = n - (SELECT min(n) FROM target); %s INSERT INTO target TABLE source ON CONFLICT (id) DO UPDATE SET n = target.n + 1 | 1:1 2:11
            """)
    void retriedReloadThatReadsItsTableRepeatsItsChangeOnce(String statements, String expectedRows)
            throws SQLException {
        first.execute("CREATE TABLE first_copy (id int PRIMARY KEY, n bigint)");
        for (int attempt = 0; attempt < 3; attempt++) {
            first.execute("TRUNCATE target; INSERT INTO target TABLE source;" + statements.formatted(SET_KEY));
            assertRows("target", expectedRows);
        }
    }

    @Test
    void retriedReloadUpdatesTheNewRowsOfItsSourceOnce() throws SQLException {
        String update = SET_KEY + "UPDATE target SET n = n + 1";
        String reload = "TRUNCATE target; INSERT INTO target TABLE source;";
        first.execute("DELETE FROM source WHERE id = 2");
        first.execute(reload + update);
        first.execute("INSERT INTO source SELECT g, 10 FROM generate_series(2, 50) g");
        first.execute(reload + update);
        second.execute(update);
        assertRows("(SELECT n, count(*) FROM target GROUP BY n) counted", "11:50");
        first.execute(reload);
        second.execute(update);
        first.execute(update);
        assertRows("(SELECT n, count(*) FROM target GROUP BY n) counted", "11:50");
    }

    @Test
    void retriedReloadIsRefusedIfItsTimeConditionMatchesRowsOfOtherShards() throws SQLException {
        String pipeline = "TRUNCATE target; INSERT INTO target TABLE source;" + SET_KEY
                + "UPDATE target SET n = n + 1 WHERE to_timestamp(n) < now()";
        first.execute("DELETE FROM source WHERE id = 2");
        first.execute(pipeline);
        first.execute(pipeline);
        assertRows("target", "1:11");
        first.execute("INSERT INTO source SELECT g, 10 FROM generate_series(2, 50) g");
        first.assertFails("40003", pipeline);
    }

    @Test
    void retriedLoadIsRefusedIfAChangeWithAKeyFollowsTheRepeatedDelete() throws SQLException {
        String update = "SET sonmar.idempotency_key = 'second'; UPDATE target SET n = 0";
        String load = SET_KEY + "INSERT INTO target TABLE source";
        for (String statement : List.of("DELETE FROM target", update, load, "DELETE FROM target", update)) {
            first.execute(statement);
        }
        first.assertFails("0A000", load);
    }

    @Test
    @ExpectedToFail(value = "the UPDATE cannot read its first cut", withExceptions = AssertionError.class)
    void retriedReloadKeepsItsRowsAfterACopyWithAKey() throws SQLException {
        first.execute("CREATE TABLE first_copy (id int PRIMARY KEY, n bigint)");
        String pipeline = "TRUNCATE target; INSERT INTO target TABLE source;" + SET_KEY
                + "INSERT INTO first_copy TABLE target;" + SET_KEY + "UPDATE target SET n = n + 1";
        first.execute(pipeline);
        assertThatCode(() -> first.execute(pipeline)).doesNotThrowAnyException();
        assertRows("target", "1:11 2:21");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "VALUES (1, 10), (2, 20) ON CONFLICT DO NOTHING",
                "TABLE source ON CONFLICT (id) DO UPDATE SET n = excluded.n",
                "TABLE source ON CONFLICT (id) DO UPDATE SET n = target.n + 1"
            })
    void retriedUpsertIsRefusedIfARepeatedDeleteHasRemovedItsRows(String rows) throws SQLException {
        String upsert = SET_KEY + "INSERT INTO target " + rows;
        first.execute("DELETE FROM target");
        first.execute(upsert);
        first.execute(upsert);
        assertRows("target", "1:10 2:20");
        first.execute("DELETE FROM target");
        first.assertFails("0A000", upsert);
    }

    @Test
    @ExpectedToFail(
            value = "any missing row is attributed to the repeated DELETE",
            withExceptions = AssertionError.class)
    void retriedUpsertSucceedsIfALaterStatementHasDeletedItsRow() throws SQLException {
        String purge = "DELETE FROM target WHERE id = 9";
        String upsert = SET_KEY + "INSERT INTO target TABLE source ON CONFLICT (id) DO UPDATE SET n = target.n + 1";
        String delete = "SET sonmar.idempotency_key = 'second'; DELETE FROM target WHERE id = 2";
        for (String statement : List.of(purge, upsert, delete, purge)) {
            first.execute(statement);
        }
        assertThatCode(() -> first.execute(upsert)).doesNotThrowAnyException();
        assertRows("target", "1:6");
    }

    @Test
    void retriedUpsertSucceedsIfARepeatedDeleteHasKeptItsRows() throws SQLException {
        for (int attempt = 0; attempt < 2; attempt++) {
            first.execute("DELETE FROM target WHERE id = 9");
            first.execute(SET_KEY + "INSERT INTO target TABLE source ON CONFLICT (id) DO UPDATE SET n = target.n + 1");
            assertRows("target", "1:6 2:20");
        }
    }

    @ParameterizedTest
    @CsvSource({"keyed, PRIMARY KEY", "append_only, NOT NULL"})
    void retriedRebuildWithAUniqueKeyKeepsItsTable(String keyName, String constraint) throws SQLException {
        String rebuild = "BEGIN; DROP TABLE target; CREATE TABLE target (id int " + constraint + ");"
                + "SET sonmar.idempotency_key = 'sonmar-unique:" + keyName
                + "'; INSERT INTO target VALUES (1), (2); COMMIT";
        client.execute(rebuild);
        client.assertFails("0A000", rebuild);
        assertRows("target", "1 2");
    }

    @Test
    void queryReportsNoPreviewedRowCount() throws SQLException {
        client.execute("TRUNCATE source, target; INSERT INTO source SELECT g, g FROM generate_series(1, 20000) g;"
                + "INSERT INTO target SELECT * FROM source WHERE random() < 0.5; SELECT 'done'");
        assertRows("(SELECT count(*) FROM source) counted", "20000");
    }

    @Test
    void repeatableReadPipelineDeletesNoRowAfterItsQuery() throws SQLException {
        first.execute(REPEATABLE_READ);
        first.assertFails("0A000", "TABLE source; INSERT INTO target VALUES (3, 3); SELECT 1; DELETE FROM source");
        assertRows("source", "1:10 2:20");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE TABLE first_copy AS TABLE target; TRUNCATE target; TABLE first_copy; INSERT INTO target TABLE first_copy | 1:5 9:9
            INSERT INTO target SELECT 3, max(n) FROM target; INSERT INTO target SELECT 4, sum(n) FROM target | 1:5 3:9 4:23 9:9
            TABLE target; UPDATE target SET n = 0; TABLE target; UPDATE target SET n = n + 1 | 1:1 9:1
            TABLE target; DELETE FROM target WHERE id = 9 | 1:5
            SELECT 1; CREATE TABLE first_copy (id int); TABLE first_copy; BEGIN; DELETE FROM target WHERE id = 9; COMMIT | 1:5
            """)
    void repeatableReadMessageRunsWritesThatRemoveNoUnreadRow(String message, String expectedRows) throws SQLException {
        client.execute(REPEATABLE_READ);
        client.execute(message);
        assertRows("target", expectedRows);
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO source SELECT id + 10, n FROM source; SELECT 1",
                "DECLARE held CURSOR WITH HOLD FOR TABLE source"
            })
    void repeatableReadDeleteIsRefusedAfterAReadAtAnotherCut(String read) throws SQLException {
        client.execute(REPEATABLE_READ);
        client.assertFails("0A000", read + "; DELETE FROM source WHERE id < 10");
        assertRows("(SELECT * FROM source WHERE id < 10) kept", "1:10 2:20");
    }

    @Test
    void repeatableReadMessageFetchesFromAHeldCursor() throws SQLException {
        client.execute(REPEATABLE_READ);
        client.execute("SELECT 1; DECLARE held CURSOR WITH HOLD FOR TABLE source; FETCH held");
        assertThat(client.queryRows("FETCH ALL held")).hasSize(1);
    }

    @Test
    void repeatableReadScriptSeesItsOwnChanges() throws SQLException {
        first.execute(REPEATABLE_READ);
        first.execute("CREATE TABLE first_copy (id int); INSERT INTO first_copy SELECT id FROM source;"
                + "SELECT 1 / count(*) FROM first_copy; DROP TABLE first_copy");
    }
}
