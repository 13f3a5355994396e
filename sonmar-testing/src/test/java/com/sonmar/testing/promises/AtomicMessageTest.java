package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.schema.CatalogObject;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.TableEntry;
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

/** A message or pipeline without BEGIN is one transaction, with its DDL, and reads its own changes. */
class AtomicMessageTest extends TwoSessionFixture {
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE target;",
                "DELETE FROM target; COMMENT ON TABLE target IS 'empty';",
                "DELETE FROM target; TABLE target; SHOW TimeZone;",
                "DROP TABLE target; CREATE TABLE target (id int, n bigint);",
                "ALTER TABLE target RENAME TO first_copy; CREATE TABLE target AS TABLE source;",
                "ALTER TABLE target ADD m int; UPDATE target SET m = 1;",
                "CREATE USER reader; GRANT SELECT ON target TO reader; TRUNCATE target;"
            })
    void failedMessageOrPipelineLeavesNothing(String changes) throws SQLException {
        long expectedVersion = readContentVersion();
        for (SqlClient session : List.of(client, first)) {
            session.assertFails("22012", changes + FAILING_INSERT);
            // The boundary of a TRUNCATE is a content version that changes no table.
            expectedVersion += changes.contains("TRUNCATE") ? 1 : 0;
            assertRows("target", "1:5 9:9");
            assertThat(readContentVersion()).isEqualTo(expectedVersion);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        INSERT INTO target VALUES (2, 2); DELETE FROM target WHERE id = 9; UPDATE target SET n = n + 1 | 1:6 2:3
        INSERT INTO target VALUES (2, 2); ALTER TABLE target ADD m int; UPDATE target SET m = id WHERE id > 1 | 1:5:null 2:2:2 9:9:9
        INSERT INTO target VALUES (2, 2); ALTER TABLE target DROP n; ALTER TABLE target ADD n text | 1:null 2:null 9:null
        ALTER TABLE target ALTER id TYPE bigint; INSERT INTO target VALUES (5000000000, 0) | 1:5 9:9 5000000000:0
        INSERT INTO target VALUES (2, 2); TRUNCATE target; INSERT INTO target VALUES (1, 1) ON CONFLICT DO NOTHING | 1:1
        SAVEPOINT s; TRUNCATE target; INSERT INTO target VALUES (2, 2); ROLLBACK TO s; DELETE FROM target WHERE id = 1 | 9:9
        DROP TABLE target; CREATE TABLE target AS TABLE source; INSERT INTO target TABLE target | 1:10 1:10 2:20 2:20
        """)
    void onlyItsOwnQueriesSeeATransactionBeforeItsCommit(String changes, String expectedRows) throws SQLException {
        first.execute("BEGIN;" + changes);
        assertThat(formatRows(first, "target")).isEqualTo(expectedRows);
        second.assertFails("22023", "SET sonmar.cut = '%s'".formatted(first.queryValue("SHOW sonmar.last_cut")));
        assertRows("target", "1:5 9:9");
        first.execute("COMMIT");
        assertRows("target", expectedRows);
    }

    @Test
    void systemTablesShowTheTransactionsOwnDdl() throws SQLException {
        first.execute("BEGIN; CREATE VIEW constant AS SELECT 1; CREATE TABLE first_copy AS TABLE source;"
                + "TRUNCATE target; DROP TABLE source; CREATE USER reader; GRANT SELECT ON first_copy TO reader");
        String relations = "(SELECT relname FROM pg_class WHERE relnamespace = 2200 AND relkind <> 'i') relations";
        assertThat(formatRows(first, relations)).isEqualTo("constant first_copy target");
        assertRows(relations, "source target");
        for (List<String> table :
                first.queryRows("SELECT table_name FROM information_schema.tables WHERE table_schema = 'sonmar'")) {
            first.queryRows("TABLE sonmar." + table.getFirst());
        }
        first.queryRows("SELECT * FROM pg_class");
        first.execute("ROLLBACK");
    }

    @Test
    void writeWithASubqueryIsRefusedAtASessionCut() throws SQLException {
        first.execute("SET sonmar.cut = '%s'".formatted(first.queryValue("SELECT sonmar.current_cut()")));
        first.assertFails("0A000", "UPDATE target SET n = (SELECT max(n) FROM target)");
        assertRows("target", "1:5 9:9");
    }

    @Test
    void conflictOnARowThatAQueryHasReadFailsTheCommit() throws SQLException {
        first.execute("BEGIN; UPDATE target SET n = n + 1; TABLE target");
        second.execute("UPDATE target SET n = 50 WHERE id = 1");
        first.assertFails("40001", "COMMIT");
        assertRows("target", "1:50 9:9");
    }

    @Test
    void heldCursorKeepsTheRowsThatItsTransactionHadWritten() throws SQLException {
        first.execute("BEGIN; DELETE FROM target WHERE id = 1; INSERT INTO target VALUES (2, 2);"
                + "DECLARE held CURSOR WITH HOLD FOR SELECT id FROM target ORDER BY id; DELETE FROM target; COMMIT");
        assertThat(first.queryRows("FETCH ALL held")).containsExactly(List.of("2"), List.of("9"));
    }

    @Test
    void repeatableReadLosesNoUpdateAfterAQuery() throws SQLException {
        String transaction = "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE target;";
        first.execute(transaction);
        second.execute("UPDATE target SET n = 50 WHERE id = 1");
        first.assertFails("40001", "UPDATE target SET n = 6 WHERE id = 1; COMMIT");
        first.execute("ROLLBACK;" + transaction);
        second.execute("UPDATE target SET n = 90 WHERE id = 9");
        first.execute("UPDATE target SET n = 51 WHERE id = 1; COMMIT");
        assertRows("target", "1:51 9:90");
    }

    @Test
    void lockAndStagingTableOfAnEarlierReleaseAreHarmless() throws SQLException {
        String stagingName = "_sonmar_staging_1700000000000000_ab";
        TableEntry target = database.readHead("target");
        CatalogStore store = database.node.metadata().getCatalogStore();
        store.createTable(target.definition().withIdentity(0, stagingName), database.readEndPositions());
        store.editCatalog(latest -> List.of(CatalogEdit.forObject(new CatalogObject.WriteLock(
                latest.getVersion() + 1, target.definition().id(), false))));

        first.execute("UPDATE target SET n = 0");
        assertRows("(SELECT relname FROM pg_class WHERE relname LIKE '%staging%') hidden", "");
        first.execute("INSERT INTO source TABLE target; DROP TABLE target");
        assertRows("source", "1:0 2:20 9:0");
        assertThat(store.readLatest().hasRelation(stagingName)).isFalse();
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
    void scriptBeyondTheSizeOfAMetadataTransactionIsRefusedWhole() throws SQLException {
        String comment = "x".repeat(100_000);
        client.assertFails(
                "54000",
                IntStream.range(0, 12)
                        .mapToObj(index -> "COMMENT ON TABLE target IS '" + comment + index + "'")
                        .collect(Collectors.joining(";")));
        assertThat(second.queryValue("SELECT obj_description('target'::regclass)"))
                .isNull();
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
    @ValueSource(strings = {"DELETE FROM source WHERE id IN (SELECT id FROM target)", "SELECT 1; DELETE FROM source"})
    void repeatableReadMoveRemovesItsCopiedRows(String removal) throws SQLException {
        client.execute(REPEATABLE_READ);
        client.execute("INSERT INTO target TABLE source;" + removal);
        assertRows("source", "");
        assertRows("target", "1:10 2:20 9:9");
    }

    @Test
    @ExpectedToFail(value = "CALL commits the statements before it", withExceptions = AssertionError.class)
    void messageThatFailsAfterACallWritesNothing() throws SQLException {
        client.assertFails("22012", "INSERT INTO target VALUES (2, 2); CALL sonmar.tier('target');" + FAILING_INSERT);
        assertRows("target", "1:5 9:9");
    }

    @Test
    void repeatableReadMoveIsRefusedAfterACall() throws SQLException {
        client.execute(REPEATABLE_READ);
        client.assertFails("0A000", "INSERT INTO target TABLE source; CALL sonmar.tier('target'); DELETE FROM source");
        assertRows("source", "1:10 2:20");
    }

    @Test
    void repeatableReadUpsertOfItsOwnTableLosesNoUpdate() throws SQLException {
        String upsert = "INSERT INTO target SELECT id, n + 1 FROM target; COMMIT";
        first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE target");
        second.execute("UPDATE target SET n = 50 WHERE id = 1");
        first.assertFails("40001", upsert);
        first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE target;" + upsert);
        assertRows("target", "1:51 9:10");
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

    private static long readContentVersion() {
        return database.node.metadata().getCatalogStore().readLatest().getContentVersion();
    }
}
