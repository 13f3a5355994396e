package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.mutation.ReadVersion;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.testing.SqlClient;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that have both DDL and writes. */
class SchemaCommitTest extends TwoSessionFixture {
    private static final String MOVE = "BEGIN; INSERT INTO target SELECT * FROM source; TRUNCATE source";
    private static final String REBUILD = """
            BEGIN;
            ALTER TABLE source RENAME TO old_source;
            CREATE TABLE source (id bigint PRIMARY KEY, n bigint);
            INSERT INTO source SELECT * FROM old_source;
            DROP TABLE old_source""";

    @Test
    void commitReadsNoRowAfterARoundAndUnrelatedDdl() throws SQLException {
        first.execute("INSERT INTO target VALUES (1, 0)");
        first.execute("BEGIN; UPDATE target SET n = n + 1 WHERE id = 1");
        second.execute("INSERT INTO target VALUES (2, 0); CALL sonmar.tier('target')");
        second.execute("CREATE TABLE first_copy (n int)");

        assertThat(commitAndCountRowReads()).isZero();
        assertRows("target", "1:1 2:0");
    }

    @Test
    void commitReadsItsRowsAgainAfterAnImport(@TempDir Path firstDirectory, @TempDir Path secondDirectory)
            throws SQLException, IOException {
        importRow(firstDirectory, "target", 1, 0);
        first.execute("BEGIN; UPDATE target SET n = n + 1 WHERE id = 1");
        importRow(secondDirectory, "target", 2, 0);

        assertThat(commitAndCountRowReads()).isPositive();
        assertRows("target", "1:1 2:0");
    }

    @Test
    void roundAndUnrelatedDdlNeedNoReplay(@TempDir Path directory) throws Exception {
        CatalogStore store = database.node.metadata().getCatalogStore();
        TableDefinition table = database.readHead("target").definition();
        Supplier<ReadVersion> readVersion =
                () -> new ReadVersion(List.of(), store.readLatest().getContentVersion(), database.readHead("target"));
        Predicate<ReadVersion> isCurrent =
                version -> version.hasSameArchive(store.readLatest(), table, database.archive);

        ReadVersion beforeImport = readVersion.get();
        importRow(directory, "target", 1, 1);
        ReadVersion afterImport = readVersion.get();
        second.execute("INSERT INTO target VALUES (2, 0); CALL sonmar.tier('target'); CREATE TABLE first_copy (n int)");

        assertThat(isCurrent).accepts(afterImport).rejects(beforeImport);
        second.execute("TRUNCATE target");
        assertThat(isCurrent).rejects(afterImport);
    }

    @ParameterizedTest
    @ValueSource(strings = {"TRUNCATE source", "DROP TABLE source", "ALTER TABLE source DROP COLUMN n"})
    void storesWritesBeforeTheirSourceIsDestroyed(String definition) throws SQLException {
        first.execute("INSERT INTO source VALUES (1, 10), (2, 20)");
        first.execute("""
                BEGIN;
                INSERT INTO target SELECT id, 0 FROM source;
                UPDATE target SET n = target.n + source.n FROM source WHERE source.id = target.id;
                %s;
                COMMIT""".formatted(definition));
        assertRows("target", "1:10 2:20");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE source SET new_n = n",
                "UPDATE source SET new_n = 1 WHERE n > 0",
                "INSERT INTO target SELECT id, n FROM source",
                "SELECT n FROM source"
            })
    void dropsACopiedColumnOnlyWithoutAConcurrentWrite(String copy) throws SQLException {
        first.execute("ALTER TABLE source ADD new_n bigint; INSERT INTO source VALUES (1, 10)");
        String transaction = "BEGIN; " + copy + "; ALTER TABLE source DROP n";
        first.execute(transaction);
        second.execute("INSERT INTO source VALUES (2, 20)");
        first.assertFails("40001", "COMMIT");
        assertRows("source", "1:10:null 2:20:null");
        first.execute(transaction + "; COMMIT");
        second.assertFails("42703", "SELECT n FROM source");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, n FROM source",
                "INSERT INTO source (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET m = source.n"
            })
    void laterUpdateHidesNoWriteFromADroppedColumn(String read) throws SQLException {
        first.execute("ALTER TABLE source ADD m bigint");
        first.execute("INSERT INTO source VALUES (1, 10, 0)");
        first.execute("BEGIN;" + read);
        second.execute("INSERT INTO source VALUES (2, 20, 0)");
        first.execute("UPDATE source SET m = 10 WHERE id = 1; ALTER TABLE source DROP n");
        first.assertFails("40001", "COMMIT");
        assertRows("source", "1:10:0 2:20:0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"TRUNCATE source", "DROP TABLE source", "ALTER TABLE source DROP n"})
    void laterQueryHidesNoWrite(String removal) throws SQLException {
        first.execute("INSERT INTO source VALUES (1, 10)");
        first.execute("BEGIN; SELECT id, n FROM source");
        second.execute("INSERT INTO source VALUES (2, 20)");
        first.execute("SELECT id FROM source WHERE id = 1; INSERT INTO target VALUES (1, 10);" + removal);
        first.assertFails("40001", "COMMIT");
        assertRows("source", "1:10 2:20");
    }

    @Test
    void dropsAnUnusedColumnBesideAConcurrentWrite() throws SQLException {
        first.execute("ALTER TABLE source ADD unused bigint; INSERT INTO source VALUES (1, 10)");
        first.execute("BEGIN; SELECT sum(n) FROM source; UPDATE source SET n = n + 1; ALTER TABLE source DROP unused");
        second.execute("INSERT INTO source VALUES (2, 20)");
        first.execute("COMMIT");
        assertRows("source", "1:11 2:20");
    }

    @Test
    void alternatesWritesAndTheChangesOfTheirColumns() throws SQLException {
        first.execute("INSERT INTO source VALUES (1, 10); INSERT INTO target VALUES (2, 20)");
        first.execute("""
                BEGIN;
                UPDATE target SET n = n + 1;
                ALTER TABLE target ADD COLUMN note text;
                INSERT INTO target SELECT id, n, 'copied' FROM source;
                ALTER TABLE target ADD COLUMN rank int;
                TRUNCATE source;
                INSERT INTO source VALUES (3, 30)""");
        second.execute("INSERT INTO target VALUES (4, 40)");
        first.execute("COMMIT");
        assertRows("target", "1:10:copied:null 2:21:null:null 4:40:null:null");
        assertRows("source", "3:30");
    }

    @Test
    void destroysNothingIfAWriteFails() throws SQLException {
        first.execute("INSERT INTO source VALUES (1, 10); INSERT INTO target VALUES (1, 0)");
        first.execute(
                "BEGIN; UPDATE target SET n = source.n FROM source WHERE source.id = target.id; DROP TABLE source");
        second.execute("DELETE FROM target");
        first.assertFails("40001", "COMMIT");
        assertRows("source", "1:10");
    }

    @Test
    void storesNothingIfTheSchemaChangeFails() throws SQLException {
        first.execute("INSERT INTO source VALUES (1, 10)");
        first.execute(MOVE + "; ALTER TABLE source RENAME TO first_copy");
        second.execute("CREATE TABLE first_copy (id int)");
        first.assertFails("42P07", "COMMIT");
        assertRows("source", "1:10");
        assertRows("target", "");
    }

    @ParameterizedTest
    @ValueSource(strings = {MOVE, REBUILD, "BEGIN; SELECT * FROM source; DROP TABLE source"})
    void keepsARowThatArrivesAfterItsTableWasRead(String transaction) throws SQLException {
        first.execute("INSERT INTO source VALUES (1, 10)");
        first.execute(transaction);
        second.execute("INSERT INTO source VALUES (2, 20)");
        first.assertFails("40001", "COMMIT");
        assertRows("source", "1:10 2:20");
        assertRows("target", "");

        first.execute(transaction);
        second.execute("CALL sonmar.tier('source'); INSERT INTO target VALUES (3, 30)");
        first.execute("COMMIT");
    }

    @Test
    void keepsARowThatIsImportedAfterItsTableWasRead(@TempDir Path directory) throws SQLException, IOException {
        first.execute(MOVE);
        importRow(directory, "source", 1, 10);
        first.assertFails("40001", "COMMIT");
        assertRows("source", "1:10");
    }

    /** The writer's pauses vary, so that some of its rows arrive during a commit. */
    @Test
    void losesNoRowThatRacesWithTheCommit() throws Exception {
        AtomicBoolean isDone = new AtomicBoolean();
        try (ExecutorService threads = Executors.newSingleThreadExecutor()) {
            Future<Integer> insertedCount = threads.submit(() -> insertUntil(isDone));
            try {
                for (int attempt = 0; attempt < 40; attempt++) {
                    try {
                        first.execute(MOVE + "; COMMIT");
                    } catch (SQLException e) {
                        assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo("40001");
                    }
                }
            } finally {
                isDone.set(true);
            }
            int expectedCount = insertedCount.get();
            first.execute(MOVE + "; COMMIT");
            assertRows("(SELECT count(*) FROM target) total", Integer.toString(expectedCount));
        }
    }

    @Test
    void refusesAProcedureOnATableThatTheTransactionHasAltered() throws SQLException {
        first.execute("BEGIN; ALTER TABLE source RENAME TO first_copy; ALTER TABLE target RENAME TO source");
        first.assertFails("0A000", "CALL sonmar.pause_tiering('source')");
        assertThat(database.readHead("source").tieringPaused()).isFalse();
    }

    private int commitAndCountRowReads() throws SQLException {
        int previousCount = database.getRowReadCount();
        first.execute("COMMIT");
        return database.getRowReadCount() - previousCount;
    }

    private static int insertUntil(AtomicBoolean isDone) throws SQLException, InterruptedException {
        int count = 0;
        try (SqlClient client = database.openClient()) {
            do {
                client.execute("INSERT INTO source VALUES (" + count++ + ", 0)");
                Thread.sleep(count % 8 * 20L);
            } while (!isDone.get());
        }
        return count;
    }
}
