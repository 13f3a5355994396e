package com.sonmar.testing.promises;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sonmar.testing.SqlClient;
import com.sonmar.testing.gateway.WireClient;
import com.sonmar.union.Cut;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Other sessions' changes while a message with DDL waits for the input of its COPY, or a block for its COMMIT. */
class ConcurrentMessageTest extends TwoSessionFixture {
    private static final String COPY = "COPY target FROM STDIN;";
    private static final String RELOAD = "TRUNCATE target;" + COPY;
    private static final String LOAD = "INSERT INTO target VALUES (1, 10);";
    private static final String LIVE_INSERT = "INSERT INTO target VALUES (2, 20)";

    private WireClient loader;

    @BeforeEach
    void openLoader() throws IOException {
        loader = new WireClient(database.sqlPort);
        loader.sendBytes(WireClient.STARTUP);
        loader.readUntil('Z');
    }

    @AfterEach
    void closeLoader() throws IOException {
        loader.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {RELOAD, "BEGIN;" + RELOAD + "COMMIT", RELOAD + "TRUNCATE target;" + LOAD})
    void reloadOfAnAppendOnlyTableKeepsTheRowsThatAreWrittenDuringItsLoad(String message) throws Exception {
        second.execute("DROP TABLE target; CREATE TABLE target AS SELECT 9 AS id, 90 AS n");
        startMessage(message);
        second.execute(LIVE_INSERT + "; CALL sonmar.tier('target'); INSERT INTO target VALUES (3, 30)");
        assertRows("target", "2:20 3:30 9:90");
        assertThat(finishMessage()).isEmpty();
        assertRows("target", "1:10 2:20 3:30");
        second.execute("CALL sonmar.tier('target')");
        assertRows("target", "1:10 2:20 3:30");
    }

    /** The concurrent transaction would follow the reload in {@code target}, and precede it in {@code source}. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        TRUNCATE target; TRUNCATE source; INSERT INTO target VALUES (1, 10) | SELECT 1
        TRUNCATE target; INSERT INTO target VALUES (1, 10)         | TRUNCATE source
        TRUNCATE target                                            | INSERT INTO target TABLE source
        TRUNCATE target                                            | DROP TABLE target; CREATE TABLE target AS SELECT 1
        """)
    void reloadSplitsNoConcurrentTransaction(String before, String after) throws SQLException {
        second.execute("DROP TABLE target; CREATE TABLE target (id int, n bigint)");
        first.execute("BEGIN;" + before);
        second.execute(LIVE_INSERT + "; INSERT INTO source VALUES (2, 20)");
        first.assertFails("40001", after + "; COMMIT");
        assertRows("target", "2:20");
        assertRows("source", "2:20");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        TRUNCATE target, source                                        | ''
        TRUNCATE target, first_copy; INSERT INTO target VALUES (1, 10) | 1:10 2:20 2:20
        TRUNCATE target, source; INSERT INTO target VALUES (1, 10)     | 1:10 2:20 2:20
        """)
    void truncateOfTwoTablesTreatsAConcurrentTransactionAlike(String reload, String expectedRows) throws SQLException {
        second.execute(
                "DROP TABLE target; CREATE TABLE target (id int, n bigint); CREATE TABLE first_copy AS TABLE target");
        String otherTable = reload.contains("source") ? "source" : "first_copy";
        first.execute("BEGIN;" + reload);
        second.execute(LIVE_INSERT + "; INSERT INTO " + otherTable + " VALUES (2, 20)");
        first.execute("COMMIT");
        assertRows("(TABLE target UNION ALL TABLE " + otherTable + ") united", expectedRows);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO target SELECT id + 10, n FROM target",
                "INSERT INTO target SELECT id + 10, n FROM first_copy",
                "BEGIN; TABLE target; INSERT INTO target VALUES (19, 90); COMMIT"
            })
    void reloadFailsBesideACopyOfATruncatedRow(String copy) throws SQLException {
        createAppendOnlyTables();
        first.execute("BEGIN; TRUNCATE target, first_copy;" + LOAD);
        second.execute(copy);
        first.assertFails("40001", "COMMIT");
        assertRows("target", "9:90 19:90");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE target DROP n; ALTER TABLE target ADD n numeric(9)",
                "ALTER TABLE target RENAME n TO m; ALTER TABLE target RENAME id TO n; ALTER TABLE target RENAME m TO id",
                "ALTER TABLE target RENAME TO second_copy; CREATE TABLE target (id int, n bigint)"
            })
    void reloadKeepsNoRowThatWasWrittenForOtherNames(String change) throws SQLException {
        createAppendOnlyTables();
        first.execute("BEGIN; TRUNCATE target;" + LOAD + change);
        second.execute(LIVE_INSERT);
        first.assertFails("40001", "COMMIT");
        assertRows("target", "2:20 9:90");
    }

    @Test
    void reloadKeepsNoRowWithAFormerDefault() throws SQLException {
        createAppendOnlyTables();
        first.execute("BEGIN; TRUNCATE target;" + LOAD + "ALTER TABLE target ALTER n SET DEFAULT 5");
        second.execute("INSERT INTO target (id) VALUES (2)");
        first.assertFails("40001", "COMMIT");
        assertRows("target", "2:null 9:90");
    }

    @Test
    void reloadKeepsNoRowOfAWriterThatUsedAnotherTablesFormerDefault() throws SQLException {
        createAppendOnlyTables();
        first.execute("BEGIN; TRUNCATE target;" + LOAD + "ALTER TABLE source ALTER n SET DEFAULT 5");
        second.execute(LIVE_INSERT + "; INSERT INTO source (id) VALUES (2)");

        first.assertFails("40001", "COMMIT");
        assertRows("target", "2:20 9:90");
    }

    @ParameterizedTest
    @ValueSource(strings = {"TABLE source", "TABLE target", "CREATE TABLE second_copy AS TABLE source"})
    void readAfterADroppedColumnFollowsTheWritersOfThatColumn(String read) throws SQLException {
        createAppendOnlyTables();
        first.execute("BEGIN; ALTER TABLE target DROP COLUMN n;" + read);
        second.execute(LIVE_INSERT + "; INSERT INTO source VALUES (2, 20)");

        first.assertFails("40001", "COMMIT");
        assertRows("target", "2:20 9:90");
    }

    /** Each reply and the final rows are those of the serial order: write, block, later write. */
    @Test
    void writeBesideAnUncommittedDropPrecedesItsBlock() throws SQLException {
        createAppendOnlyTables();
        first.execute("BEGIN; CREATE TABLE second_copy AS SELECT 1 AS id; DROP TABLE target");
        second.execute(LIVE_INSERT + "; INSERT INTO source VALUES (2, 20)");
        assertRows("target", "2:20 9:90");
        second.assertFails("42P01", "TABLE second_copy");

        first.execute("COMMIT");

        second.assertFails("42P01", LIVE_INSERT);
        assertRows("second_copy", "1");
        assertRows("source", "2:20");
    }

    /** These blocks have read a state without the write, so the write cannot precede them. */
    @ParameterizedTest
    @ValueSource(strings = {"TABLE target; DROP TABLE target", "DROP TABLE target; TABLE source"})
    void dropThatCannotFollowAConcurrentWriteFails(String block) throws SQLException {
        createAppendOnlyTables();
        first.execute("BEGIN;" + block);
        second.execute(LIVE_INSERT + "; INSERT INTO source VALUES (2, 20)");
        first.assertFails("40001", "COMMIT");
        assertRows("target", "2:20 9:90");
    }

    @Test
    void reloadThatAddsAColumnKeepsAConcurrentRow() throws SQLException {
        createAppendOnlyTables();
        first.execute("BEGIN; TRUNCATE target;" + LOAD + "ALTER TABLE target ADD m int");
        second.execute(LIVE_INSERT);
        first.execute("COMMIT");
        assertRows("target", "1:10:null 2:20:null");
    }

    /** The concurrent row would get the offset that the block has saved as its own row's. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT max(_offset) FROM first_copy",
                "INSERT INTO source SELECT 1, max(_offset) FROM first_copy"
            })
    void blockThatReadsTheOffsetOfItsOwnRowFailsBesideAWrite(String read) throws SQLException {
        second.execute("CREATE TABLE first_copy (id int) WITH (buckets = 1)");
        String block = "BEGIN; INSERT INTO first_copy VALUES (1);" + read;
        first.execute(block);
        second.execute("INSERT INTO first_copy VALUES (2)");
        assertThatThrownBy(() -> first.execute("COMMIT"))
                .hasFieldOrPropertyWithValue("SQLState", "40001")
                .hasMessageContaining("_offset");

        first.execute(block + "; COMMIT");
        assertRows("(SELECT _offset, id FROM first_copy) offsets", "0:2 1:1");
    }

    @Test
    void blockThatOnlyExplainsAReadOfOffsetsCommitsBesideAWrite() throws SQLException {
        createAppendOnlyTables();
        first.execute("BEGIN;" + LOAD + "EXPLAIN SELECT max(_offset) FROM target");
        second.execute(LIVE_INSERT);
        first.execute("COMMIT");
        assertRows("target", "1:10 2:20 9:90");
    }

    @Test
    void reloadKeepsACopyOfAnUnchangedTable() throws SQLException {
        createAppendOnlyTables();
        first.execute("BEGIN; TRUNCATE target; INSERT INTO target SELECT 1, 10 FROM first_copy");
        second.execute("INSERT INTO target SELECT id + 10, n FROM first_copy");
        first.execute("COMMIT");
        assertRows("target", "1:10 19:90");
    }

    @ParameterizedTest
    @ValueSource(strings = {"target", "source"})
    void copyOfTruncatedRowsFailsAfterTheTruncate(String table) throws SQLException {
        createAppendOnlyTables();
        second.execute("INSERT INTO source TABLE target");
        first.execute("BEGIN; INSERT INTO %1$s SELECT id + 10, n FROM %1$s".formatted(table));
        second.execute("TRUNCATE " + table);
        first.assertFails("40001", "COMMIT");
        assertRows(table, "");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE target SET n = (SELECT max(n) FROM target) WHERE id = 19",
                "MERGE INTO target t USING target s ON t.id = s.id + 10 WHEN MATCHED THEN UPDATE SET n = s.n"
            })
    void copyIntoAnUncommittedRowConflictsWithATruncate(String update) throws SQLException {
        createAppendOnlyTables();
        String copy = "INSERT INTO target VALUES (19, 0);" + update;
        first.execute("BEGIN; TRUNCATE target;" + LOAD);
        second.execute(copy);
        first.assertFails("40001", "COMMIT");

        second.execute("DELETE FROM target WHERE id = 19");
        first.execute("BEGIN;" + copy);
        second.execute("TRUNCATE target");
        first.assertFails("40001", "COMMIT");
        assertRows("target", "");
    }

    @Test
    void reloadFailsBesideACopyOfATableThatItRenames() throws SQLException {
        createAppendOnlyTables();
        first.execute("BEGIN; TRUNCATE target;" + LOAD
                + "ALTER TABLE first_copy RENAME TO second_copy; CREATE TABLE first_copy (id int, n int)");
        second.execute("INSERT INTO target SELECT id + 10, n FROM first_copy");
        first.assertFails("40001", "COMMIT");
        assertRows("target", "9:90 19:90");
    }

    @Test
    void reloadFailsBesideACopyThroughAnUpdate() throws SQLException {
        createAppendOnlyTables();
        second.execute("INSERT INTO source VALUES (19, 0)");
        first.execute("BEGIN; TRUNCATE target;" + LOAD);
        second.execute("UPDATE source SET n = (SELECT min(n) FROM target); INSERT INTO target TABLE source");
        first.assertFails("40001", "COMMIT");
        assertRows("target", "9:90 19:90");
    }

    @Test
    void copyOfDroppedRowsFailsInTheReplacedTable() throws SQLException {
        createAppendOnlyTables();
        first.execute("BEGIN; TABLE target");
        second.execute("DROP TABLE target; CREATE TABLE target (id int, n bigint);" + LOAD);
        first.assertFails("40001", "INSERT INTO target VALUES (19, 90); COMMIT");
        assertRows("target", "1:10");
    }

    /** The concurrent transaction would follow the reload in {@code target}, and precede it in {@code source}. */
    @Test
    void reloadOverwritesNoKeyOfATransactionThatItKeeps() throws SQLException {
        createAppendOnlyTables();
        first.execute("BEGIN; TRUNCATE target;" + LOAD + "INSERT INTO source VALUES (2, 10)");
        second.execute(LIVE_INSERT + "; INSERT INTO source VALUES (2, 20)");
        first.assertFails("40001", "COMMIT");
        assertRows("target", "2:20 9:90");
        assertRows("source", "2:20");
    }

    private void createAppendOnlyTables() throws SQLException {
        second.execute(
                "DROP TABLE target; CREATE TABLE target AS SELECT 9 AS id, 90 AS n; CREATE TABLE first_copy AS TABLE target");
    }

    @Test
    void concurrentReloadsOfAnAppendOnlyTableStoreOneLoad() throws Exception {
        second.execute("DROP TABLE target; CREATE TABLE target (id int, n bigint)");
        startMessage(RELOAD);
        second.execute("TRUNCATE target;" + LIVE_INSERT);
        assertThat(finishMessage()).contains("C40001");
        assertRows("target", "2:20");
    }

    @ParameterizedTest
    @ValueSource(strings = {RELOAD, "BEGIN;" + RELOAD + "COMMIT", RELOAD + "TRUNCATE target;" + LOAD})
    void reloadOfAKeyedTablePrecedesTheUpsertsDuringItsLoad(String message) throws Exception {
        second.execute("INSERT INTO target VALUES (9, 90)");
        startMessage(message);
        second.execute("INSERT INTO target VALUES (1, 11);" + LIVE_INSERT + "; CALL sonmar.tier('target')");
        second.execute("INSERT INTO target VALUES (1, 12) ON CONFLICT (id) DO UPDATE SET n = excluded.n");

        assertThat(finishMessage()).isEmpty();

        assertRows("target", "1:12 2:20");
        second.execute("CALL sonmar.tier('target')");
        assertRows("target", "1:12 2:20");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        UPDATE target SET n = n + 1                                                      | 9:91
        INSERT INTO target VALUES (9, 1) ON CONFLICT (id) DO UPDATE SET n = target.n + 1 | 9:91
        INSERT INTO target SELECT id + 10, n FROM target                                 | 9:90 19:90
        BEGIN; TABLE target; INSERT INTO target VALUES (19, 90); COMMIT                  | 9:90 19:90
        DELETE FROM target WHERE id = 1; INSERT INTO target VALUES (19, 90)              | 9:90 19:90
        INSERT INTO target VALUES (9, 1) ON CONFLICT DO NOTHING; INSERT INTO target VALUES (19, 90) | 9:90 19:90
        """)
    void reloadOfAKeyedTableFailsBesideAWriteThatHasReadIt(String write, String expectedRows) throws SQLException {
        second.execute("INSERT INTO target VALUES (9, 90)");
        first.execute("BEGIN; TRUNCATE target;" + LOAD);
        second.execute(write);

        first.assertFails("40001", "COMMIT");
        assertRows("target", expectedRows);
    }

    @Test
    @ExpectedToFail("An UPDATE of a row that the reload removes can neither precede nor follow it, and does not wait")
    void reloadOfAKeyedTableCommitsBesideAnUpdate() throws SQLException {
        second.execute("INSERT INTO target VALUES (1, 0)");
        first.execute("BEGIN; TRUNCATE target;" + LOAD);
        second.execute("UPDATE target SET n = n + 1");

        first.execute("COMMIT");
        assertRows("target", "1:11");
    }

    @Test
    void reloadKeepsTheRowsOfAnAppendOnlyTableThatItTruncatesAfterAKeyedOne() throws SQLException {
        createAppendOnlyTables();
        first.execute("BEGIN; TRUNCATE source; TRUNCATE target;" + LOAD);
        second.execute(LIVE_INSERT);

        first.execute("COMMIT");
        assertRows("target", "1:10 2:20");
    }

    @Test
    void replacementOfAKeyedTableFailsBesideAWrite() throws Exception {
        second.execute("INSERT INTO target VALUES (9, 90)");
        startMessage("DROP TABLE target; CREATE TABLE target (id int, n bigint);" + COPY);
        second.execute(LIVE_INSERT);

        assertThat(finishMessage()).contains("C40001");
        assertRows("target", "2:20 9:90");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE target;" + LOAD,
                "TRUNCATE target; SET sonmar.idempotency_key = 'key'; INSERT INTO target TABLE source",
                "TRUNCATE target;" + LOAD + "TRUNCATE source",
                "TRUNCATE target; TABLE source",
                "TRUNCATE target; SAVEPOINT s; TRUNCATE target; ROLLBACK TO s;" + LOAD,
                "DROP TABLE target; CREATE TABLE target (id int, n bigint);" + LOAD,
                "DROP TABLE target; CREATE TABLE target AS TABLE source",
                "DROP TABLE target; INSERT INTO source VALUES (1, 10); ALTER TABLE source RENAME TO target"
            })
    void blockReplacesRowsOnlyWithoutAConcurrentWrite(String reload) throws SQLException {
        second.execute("INSERT INTO target VALUES (9, 90); INSERT INTO source VALUES (1, 10)");
        first.execute("BEGIN;" + reload);
        // A TRUNCATE can keep a write that reads no row.
        second.execute(LIVE_INSERT + (reload.startsWith("TRUNCATE") ? " ON CONFLICT DO NOTHING" : ""));

        first.assertFails("40001", "COMMIT");
        assertRows("target", "2:20 9:90");
        assertRows("source", "1:10");

        first.execute("BEGIN;" + reload + "; COMMIT");
        assertRows("target", reload.endsWith("; TABLE source") ? "" : "1:10");
    }

    @ParameterizedTest
    @ValueSource(strings = {LOAD, "INSERT INTO target TABLE source;"})
    void reloadThatDropsTheRenamedTableLastKeepsAConcurrentWrite(String load) throws SQLException {
        second.execute("INSERT INTO source VALUES (1, 10)");
        String reload =
                "BEGIN; ALTER TABLE target RENAME TO first_copy; CREATE TABLE target (id int, n bigint);" + load;
        first.execute(reload);
        second.execute(LIVE_INSERT);
        first.assertFails("40001", "DROP TABLE first_copy; COMMIT");
        assertRows("target", "2:20");

        first.execute(reload + "DROP TABLE first_copy; COMMIT");
        assertRows("target", "1:10");
    }

    @Test
    void reloadStoresItsRowsBeforeItDropsAColumn() throws SQLException {
        second.execute(LIVE_INSERT);
        first.execute("BEGIN; TRUNCATE target;" + LOAD + "ALTER TABLE target DROP n; COMMIT");
        assertRows("target", "1");
    }

    @Test
    void blockKeepsARowThatIsImportedDuringItsLoad(@TempDir Path directory) throws Exception {
        first.execute("BEGIN; TRUNCATE target;" + LOAD);
        importRow(directory, "target", 2, 20);
        first.assertFails("40001", "COMMIT");
        assertRows("target", "2:20");
    }

    /** The outcome is that of the write, followed by the whole block. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE target",
                "TABLE source; TRUNCATE target",
                "ALTER TABLE target DROP COLUMN n; TABLE source",
                "ALTER TABLE target ADD m int; SELECT id FROM target; ALTER TABLE target DROP COLUMN n",
                "TRUNCATE target; INSERT INTO source VALUES (1, 10)",
                "DROP TABLE target; CREATE TABLE target (id int)",
                "DROP TABLE target; CREATE TABLE first_copy AS TABLE source",
                "SAVEPOINT s; TRUNCATE target;" + LOAD + "ROLLBACK TO s;" + LOAD
            })
    void blockThatReplacesNoRowsCommitsBesideAWrite(String change) throws SQLException {
        first.execute("BEGIN;" + change);
        second.execute(LIVE_INSERT);
        first.execute("COMMIT");
    }

    @Test
    void reloadInABlockIgnoresEarlierWritesAndTiering() throws SQLException {
        try (SqlClient client = database.openSimpleQueryClient()) {
            client.execute(LIVE_INSERT + "; SELECT 1; BEGIN; TRUNCATE target;" + LOAD);
            second.execute("INSERT INTO source VALUES (3, 30); CALL sonmar.tier('target')");
            client.execute("COMMIT");
        }
        assertRows("target", "1:10");
    }

    @Test
    void reloadReadsItsRowsAfterAChangeOfAnotherTable() throws Exception {
        startMessage(RELOAD + "UPDATE target SET n = n + 1");
        second.execute("ALTER TABLE source ADD m int");
        assertThat(finishMessage()).isEmpty();
        assertRows("target", "1:11");
    }

    @Test
    void rotationFailsIfItsCopyLacksAConcurrentRow() throws Exception {
        startMessage("ALTER TABLE source RENAME TO first_copy; CREATE TABLE source (id int, n bigint);"
                + "INSERT INTO target TABLE first_copy;" + COPY);
        second.execute("INSERT INTO source VALUES (2, 20)");
        assertThat(finishMessage()).contains("C40001");
        assertRows("source", "2:20");
        assertRows("target", "");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE source ADD IF NOT EXISTS m int;",
                "COMMENT ON TABLE target IS 'raw'; ALTER TABLE source ADD IF NOT EXISTS m int;",
                "COMMENT ON TABLE target IS 'raw'; CREATE TABLE IF NOT EXISTS first_copy (id int);"
            })
    void sessionsRunTheSameConditionalDdl(String script) throws Exception {
        startMessage(script + COPY);
        second.execute(script);
        assertThat(finishMessage()).isEmpty();
        assertRows("target", "1:10");
    }

    @Test
    void queryReadsNoOlderCutThanTheWriteBeforeIt() throws Exception {
        second.execute("CREATE TABLE first_copy (t timestamptz); INSERT INTO source VALUES (1, 10)");
        try (SqlClient client = database.openSimpleQueryClient()) {
            client.execute("BEGIN; INSERT INTO first_copy SELECT now() FROM source; SELECT now(); COMMIT");
            String token = client.queryValue("SHOW sonmar.last_cut");
            assertThat(first.queryValue("SELECT (extract(epoch FROM t) * 1000000)::bigint FROM first_copy"))
                    .asLong()
                    .isLessThanOrEqualTo(Cut.parseToken(token).timestampMicros());
        }
    }

    /** The name source has the key 7 at every instant. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO target SELECT id, 0 FROM source",
                "CREATE TEMP TABLE ids AS SELECT id FROM source; INSERT INTO target SELECT id, 0 FROM ids"
            })
    void writeDoesNotReadTheLaterRowsOfASwappedOutTable(String copy) throws Exception {
        second.execute("CREATE TABLE second_copy AS SELECT 7 AS id; INSERT INTO source VALUES (7, 70)");
        loader.sendBytes(WireClient.createMessage('Q', """
                BEGIN;
                INSERT INTO target SELECT 1, count(*) FROM generate_series(1, 2000) a, generate_series(1, 3000) b WHERE md5((a + b)::text) = '';
                """ + copy + "; COMMIT"));
        await().atMost(Duration.ofMinutes(1))
                .until(() -> !second.queryRows("SELECT 1 FROM pg_stat_activity WHERE query LIKE '%md' || '5(%'")
                        .isEmpty());
        second.execute(
                "BEGIN; ALTER TABLE source RENAME TO first_copy; ALTER TABLE second_copy RENAME TO source; COMMIT");
        second.execute("DELETE FROM first_copy");
        assertRows("target", loader.readErrorFields().contains("C40001") ? "" : "1:0 7:0");
    }

    /** The concurrent change of its row makes the statement run again, at a cut at which its source has another name. */
    @Test
    void repeatedStatementDoesNotReadASwappedOutTable() throws Exception {
        createAppendOnlyTables();
        second.execute("CREATE TABLE second_copy AS SELECT 9 AS id; INSERT INTO source VALUES (9, 0)");
        // Only pg_stat_activity can show that the DELETE has run, since a Flush would report its row count.
        for (String sql :
                List.of("DELETE FROM target WHERE id NOT IN (SELECT id FROM source) OR n = 90", "RESET TimeZone")) {
            loader.sendBytes(WireClient.createMessage('P', "", sql, (short) 0));
            loader.sendBytes(WireClient.createMessage('B', "", "", (short) 0, (short) 0, (short) 0));
            loader.sendBytes(WireClient.createMessage('E', "", 0));
        }
        await().atMost(Duration.ofMinutes(1))
                .until(() -> !second.queryRows("SELECT 1 FROM pg_stat_activity WHERE query = 'RESET TimeZone'")
                        .isEmpty());
        second.execute("UPDATE target SET n = 91");
        second.execute(
                "BEGIN; ALTER TABLE source RENAME TO swapped; ALTER TABLE second_copy RENAME TO source; ALTER TABLE swapped RENAME TO second_copy; COMMIT");
        second.execute("DELETE FROM second_copy");

        loader.sendBytes(WireClient.createMessage('S'));

        assertThat(loader.readErrorFields()).contains("C40001");
        assertRows("target", "9:91");
    }

    private void startMessage(String sql) throws IOException {
        loader.sendBytes(WireClient.createMessage('Q', sql));
        loader.readUntil('G');
    }

    /** Sends one row, and returns the fields of the message's error, if any. */
    private List<String> finishMessage() throws IOException {
        loader.sendBytes(WireClient.createMessage('d', (Object) "1\t10\n".getBytes(UTF_8)));
        loader.sendBytes(WireClient.createMessage('c'));
        return loader.readErrorFields();
    }
}
