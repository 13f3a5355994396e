package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** TRUNCATE, DROP TABLE and DROP COLUMN of what a transaction or message has read. */
class DestructiveCommitTest extends TwoSessionFixture {
    private static final String SET_KEY = "SET sonmar.idempotency_key = 'key';";
    private static final String COPY = "INSERT INTO target SELECT id, n FROM source;";
    private static final String CREATE_SOURCE = "CREATE TABLE source (id int PRIMARY KEY, n bigint);";
    private static final String FIRST_INSERT = "INSERT INTO source VALUES (1, 10);";
    private static final String SECOND_INSERT = "INSERT INTO source VALUES (2, 20);";
    private static final String PUBLISH = "BEGIN; TRUNCATE target;" + SET_KEY + COPY + "TRUNCATE source;";
    private static final String MIGRATION = "BEGIN;" + COPY + "ALTER TABLE source DROP n; COMMIT";
    private static final String SWAP = "ALTER TABLE source RENAME TO first_copy; ALTER TABLE target RENAME TO source;"
            + "ALTER TABLE first_copy RENAME TO target;";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE source",
                "DROP TABLE source",
                "ALTER TABLE source DROP n",
                "ALTER TABLE source RENAME TO first_copy; DROP TABLE first_copy"
            })
    void keepsATableThatReplacedTheCopiedOne(String removal) throws SQLException {
        first.execute("BEGIN;" + COPY);
        second.execute("DROP TABLE source;" + CREATE_SOURCE + SECOND_INSERT);
        first.assertFails("40001", removal + "; COMMIT");
        assertRows("source", "2:20");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE source;", "ALTER TABLE source RENAME TO first_copy;"})
    void keepsATableThatReplacedTheQueriedOneBeforeTheCommit(String removal) throws SQLException {
        first.execute("BEGIN; TABLE source; TRUNCATE source");
        second.execute(removal + CREATE_SOURCE + SECOND_INSERT);
        first.assertFails("40001", "COMMIT");
        assertRows("source", "2:20");
    }

    @Test
    void publicationBesideAWriteChangesNothing() throws SQLException {
        first.execute("INSERT INTO target VALUES (1, 10)");
        first.execute(PUBLISH);
        second.execute(SECOND_INSERT);
        first.assertFails("40001", "COMMIT");
        assertRows("target", "1:10");

        first.execute(PUBLISH + "COMMIT");
        assertRows("target", "2:20");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TABLE source;" + SECOND_INSERT + "UPDATE source SET n = 0; DELETE FROM source WHERE id = 1;",
                "TABLE source; TRUNCATE source;" + SECOND_INSERT + COPY,
                "ALTER TABLE source ADD m bigint; UPDATE source SET m = n; ALTER TABLE source DROP n;",
                "CREATE TABLE first_copy AS TABLE source; DROP TABLE source; ALTER TABLE first_copy RENAME TO source; TABLE source;",
                "COMMIT; TABLE source; DELETE FROM target; CALL sonmar.tier('source');",
                "COMMIT;" + COPY + SWAP + "CALL sonmar.tier('source');",
                COPY + SWAP,
                "TABLE target; BEGIN; SAVEPOINT s;" + SWAP + "ROLLBACK TO s;"
            })
    void ownChangesAreNoConflict(String changes) throws SQLException {
        first.execute(FIRST_INSERT + changes + "TRUNCATE source; COMMIT");
        assertRows("source", "");
    }

    @Test
    void messageKeepsARowThatArrivesBetweenItsCopyAndACall() throws SQLException {
        first.execute(FIRST_INSERT);
        executeAtNextUpload(SECOND_INSERT, ".parquet");
        first.assertFails("55000", COPY + "CALL sonmar.tier('target'); TRUNCATE source");
        assertRows("source", "1:10 2:20");
    }

    @Test
    void writeFailsWithAValueForAColumnThatWasCopiedAndDropped() throws SQLException {
        second.execute("BEGIN; INSERT INTO target VALUES (3, 30);" + SECOND_INSERT);
        first.execute(MIGRATION);
        second.assertFails("40001", "COMMIT");
        assertRows("source", "");
        assertRows("target", "");
    }

    @Test
    void writeSucceedsWithoutAValueForTheCopiedColumn() throws SQLException {
        second.execute("BEGIN; INSERT INTO source (id) VALUES (2)");
        first.execute(MIGRATION);
        second.execute("COMMIT");
        assertRows("source", "2");
    }

    @Test
    void importFailsAfterAColumnWasCopiedAndDropped(@TempDir Path directory) throws SQLException {
        executeAtNextUpload(MIGRATION, ".parquet");
        assertThatThrownBy(() -> importRow(directory, "source", 1, 10))
                .hasMessageContaining("dropped during the import");
        assertRows("source", "");
    }

    @ParameterizedTest
    @ValueSource(strings = {".parquet", ".metadata.json"})
    void importFailsAfterItsTableWasReplaced(String suffix, @TempDir Path directory) throws SQLException {
        executeAtNextUpload(SWAP, suffix);
        assertThatThrownBy(() -> importRow(directory, "source", 1, 10))
                .hasMessageContaining("replaced during the import");
        assertRows("target", "");
    }

    @Test
    void importFailsAfterAColumnWasReplaced(@TempDir Path directory) throws SQLException {
        executeAtNextUpload("ALTER TABLE source RENAME n TO m; ALTER TABLE source ADD n bigint", ".parquet");
        assertThatThrownBy(() -> importRow(directory, "source", 1, 10))
                .hasMessageContaining("replaced during the import");
        assertRows("source", "");
    }

    @ParameterizedTest
    @ValueSource(strings = {".parquet", ".metadata.json"})
    void importSucceedsAfterAPlainRename(String suffix, @TempDir Path directory) throws SQLException, IOException {
        executeAtNextUpload("ALTER TABLE source RENAME TO first_copy", suffix);
        importRow(directory, "source", 1, 10);
        assertRows("first_copy", "1:10");
    }

    private static void executeAtNextUpload(String sql, String pathSuffix) {
        AtomicBoolean hasRun = new AtomicBoolean();
        database.setUploadListener(path -> {
            if (path.endsWith(pathSuffix) && !hasRun.getAndSet(true)) {
                database.execute(sql);
            }
        });
    }
}
