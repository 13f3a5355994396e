package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.util.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a write reads, at first and after a conflict. */
class WriteReevaluationTest extends TwoSessionFixture {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE target SET n = n + (SELECT max(n) FROM target)",
                "UPDATE target SET n = target.n + other.n FROM target other WHERE other.id = 101 - target.id",
                "UPDATE target SET n = n + (SELECT sum(n) FROM source)"
            })
    void rereadsOnlyTheChangedRow(String update) throws SQLException {
        first.execute("INSERT INTO target SELECT id, 10 FROM generate_series(1, 100) id");
        first.execute("INSERT INTO source VALUES (1, 10)");
        first.execute("BEGIN; " + update);
        second.execute("UPDATE target SET n = 1000 WHERE id = 1; INSERT INTO source VALUES (2, 5)");
        first.execute("COMMIT");
        assertRows("(SELECT n, count(*) FROM target GROUP BY n) counts", "20:99 1010:1");
    }

    /** An aggregate or a limit over several keys stays at the cut, as in PostgreSQL. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "(SELECT n FROM target WHERE id = 1) + 1 WHERE id = 1 | 1:101 2:20",
                "(SELECT max(n) FROM target) + 1 WHERE id = 1 | 1:21 2:20",
                "(SELECT n FROM target ORDER BY n DESC LIMIT 1) + 1 WHERE id = 1 | 1:21 2:20",
                "(SELECT count(*) FROM target) + n WHERE id = 1 | 1:102 2:20",
                "(SELECT sum(n) FROM target other WHERE other.id >= target.id) WHERE id = 1 | 1:30 2:20",
                "(SELECT n FROM target other WHERE other.id = target.id) + 1 | 1:101 2:21",
                "(SELECT max(n) FROM target other WHERE other.id = target.id) + 1 WHERE n > 0 | 1:101 2:21",
                "(SELECT n FROM target other WHERE other.id = target.id LIMIT 1) + 1 | 1:101 2:21",
                "(SELECT max(n) FROM target) + 1 | 1:21 2:21",
                "coalesce((SELECT max(n) FROM target other WHERE other.id = target.id), n) + 1 | 1:101 2:21",
                "CASE WHEN n < 0 THEN 0 ELSE (SELECT n FROM target other WHERE other.id = target.id LIMIT 1) + 1 END | 1:101 2:21",
                "other.n + 1 FROM target other WHERE other.id = target.id AND other._offset >= 0 | 1:101 2:21",
                "other.n + 1 FROM target other WHERE other.id = target.id | 1:101 2:21"
            })
    void losesNoChangeOfARowThatItReadsThroughAnotherScan(String assignment, String expectedRows) throws SQLException {
        first.execute("INSERT INTO target VALUES (1, 10), (2, 20)");
        first.execute("BEGIN; UPDATE target SET n = " + assignment);
        second.execute("UPDATE target SET n = 100 WHERE id = 1");
        first.execute("COMMIT");
        assertRows("target", expectedRows);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, n + 1 FROM target ON CONFLICT (id) DO UPDATE SET n = excluded.n",
                "SELECT id, n FROM target WHERE _offset >= 0 ON CONFLICT (id) DO UPDATE SET n = excluded.n + 1",
                "SELECT id, max(n) + 1 FROM target GROUP BY id ON CONFLICT (id) DO UPDATE SET n = excluded.n"
            })
    void upsertFromItsOwnTableLosesNoChange(String upsert) throws SQLException {
        first.execute("INSERT INTO target VALUES (1, 10), (2, 20)");
        first.execute("BEGIN; INSERT INTO target " + upsert);
        second.execute("UPDATE target SET n = 100 WHERE id = 1");
        first.execute("COMMIT");
        assertRows("target", "1:101 2:21");

        first.execute("BEGIN; INSERT INTO target " + upsert);
        second.execute("DELETE FROM target WHERE id = 1");
        first.assertFails("40001", "COMMIT");
        assertRows("target", "2:21");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UPDATE target SET n = 1", "DELETE FROM target"})
    void changesNoRowThatHasLeftALimitedSubquery(String write) throws SQLException {
        first.execute("INSERT INTO target VALUES (1, 0), (2, 0)");
        first.execute("BEGIN; " + write + " WHERE id IN (SELECT id FROM target WHERE n = 0 ORDER BY id LIMIT 2)");
        second.execute("UPDATE target SET n = 2 WHERE id = 1");
        first.assertFails("40001", "COMMIT");
        assertRows("target", "1:2 2:0");
    }

    @Test
    void losesNoChangeOfAColumnThatItAlsoCopies() throws SQLException {
        first.execute("ALTER TABLE target ADD previous bigint; INSERT INTO target VALUES (1, 10), (2, 20)");
        first.execute("BEGIN; UPDATE target SET previous = n, n = (SELECT max(n) FROM target) + 1");
        second.execute("UPDATE target SET n = 100 WHERE id = 1");
        first.execute("COMMIT");
        assertRows("target", "1:21:100 2:21:20");
    }

    @Test
    void givesAllRowsOneAggregateOfAnotherColumn() throws SQLException {
        first.execute("ALTER TABLE target ADD total bigint; INSERT INTO target VALUES (1, 10), (2, 20)");
        first.execute("BEGIN; UPDATE target SET total = (SELECT sum(n) FROM target)");
        second.execute("UPDATE target SET n = 100 WHERE id = 1");
        first.execute("COMMIT");
        assertRows("target", "1:100:30 2:20:30");
    }

    @Test
    void keepsTheResultsOfUnchangedRowsInARefusedPart() throws SQLException {
        first.execute("INSERT INTO target SELECT id, 0 FROM generate_series(1, 200) id");
        first.execute("BEGIN");
        int rowCount = first.execute("UPDATE target SET n = n + 1 WHERE id = 1 OR random() < 0.5");
        second.execute("UPDATE target SET n = 1000 WHERE id = 1");
        first.execute("COMMIT");
        assertRows("(SELECT sum(n) FROM target) total", Integer.toString(1000 + rowCount));
    }

    @Test
    void keepsNowOfTheStatement() throws SQLException {
        first.execute("INSERT INTO target SELECT id, 0 FROM generate_series(1, 100) id");
        first.execute("BEGIN; UPDATE target SET n = extract(epoch FROM now()) * 1000000");
        second.execute("UPDATE target SET n = 1 WHERE id = 1");
        first.execute("COMMIT");
        assertRows("(SELECT count(DISTINCT n) FROM target) times", "1");
    }

    @Test
    void givesBufferedRowsDistinctRandomValues() throws SQLException {
        first.execute("BEGIN; INSERT INTO target SELECT id, 0 FROM generate_series(1, 40000) id");
        first.execute("UPDATE target SET n = random() * 9e15; COMMIT");
        assertRows("(SELECT count(DISTINCT n) > 39990 FROM target) draws", "t");
    }

    @Test
    void evaluatesNoRowThatTheTransactionHasReplaced() throws SQLException {
        first.execute("INSERT INTO target VALUES (1, 0), (2, 0), (3, 5), (4, 50)");
        first.execute("BEGIN; DELETE FROM target WHERE id = 1; UPDATE target SET n = 2 WHERE id = 2");
        assertThat(first.execute("UPDATE target SET n = 100 / n WHERE 100 / n > 2"))
                .isEqualTo(2);
        first.execute("COMMIT");
        assertRows("target", "2:50 3:20 4:50");
    }

    @Test
    void rereadsHiddenColumns() throws SQLException {
        first.execute("INSERT INTO target VALUES (1, 0)");
        first.execute("BEGIN; UPDATE target SET n = 1 WHERE id = 1 AND _offset = 0");
        second.execute("INSERT INTO target VALUES (1, 0)");
        first.assertFails("40001", "COMMIT");
        assertRows("target", "1:0");
    }

    @Test
    void conflictsWithAnImport(@TempDir Path directory) throws SQLException, IOException {
        importRow(directory, "target", 1, 10);
        first.execute("BEGIN; UPDATE target SET n = n + 1");
        importRow(directory, "target", 1, 1000);
        first.execute("COMMIT");
        assertRows("target", "1:1001");

        first.execute("BEGIN; INSERT INTO source VALUES (1, 0) ON CONFLICT DO NOTHING");
        importRow(directory, "source", 1, 10);
        first.assertFails("40001", "COMMIT");
        assertRows("source", "1:10");
    }

    /** The UPDATE commits after the import has found the log empty, and before the import commits. */
    @Test
    void importCommitsNothingAfterAWriteHasOvertakenIt(@TempDir Path directory) throws Exception {
        importRow(directory, "target", 1, 10);
        var sources = database.archive.loadLedger(database.readHead("target")).sources();
        FutureTask<Integer> update = new FutureTask<>(() -> first.execute("UPDATE target SET n = n + 1"));
        database.setUploadListener(path -> {
            if (path.endsWith(".metadata.json")) {
                update.run();
                // The upload may time out and be sent again.
                Futures.getUnchecked(update);
            }
        });
        SonmarException error =
                catchThrowableOfType(SonmarException.class, () -> importRow(directory, "target", 1, 1000));
        database.setUploadListener(_ -> {});

        assertThat(update.get()).isOne();
        // The logged row would hide an imported one, and tiering may change the snapshot.
        assertThat(database.archive.loadLedger(database.readHead("target")).sources())
                .isEqualTo(sources);
        assertThat(error.getState()).isEqualTo(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
        assertRows("target", "1:11");
    }

    @Test
    void conflictsWithRetention() throws SQLException {
        first.execute("""
                CREATE TABLE carts (id int PRIMARY KEY, day date, n int) WITH (time_column = 'day');
                INSERT INTO carts VALUES (1, current_date - 40, 10);
                CALL sonmar.tier('carts')""");
        first.execute("BEGIN; UPDATE carts SET n = n + 1");
        second.execute("ALTER TABLE carts SET (retention = '30 days'); CALL sonmar.expire('carts')");
        assertRows("carts", "");
        first.assertFails("40001", "COMMIT");
        assertRows("carts", "");
    }

    @Test
    void commitsAfterTieringAndOtherTablesChanges() throws SQLException {
        first.execute("INSERT INTO target VALUES (1, 0), (2, 0)");
        first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE target SET n = (SELECT count(*) FROM target)");
        second.execute("CALL sonmar.tier('target'); TRUNCATE source");
        first.execute("COMMIT");
        assertRows("target", "1:2 2:2");
    }

    @Test
    void repeatableReadMovesOnlyTheRowsOfItsCut() throws SQLException {
        first.execute("INSERT INTO source VALUES (1, 10)");
        first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO target SELECT * FROM source");
        second.execute("INSERT INTO source VALUES (2, 20)");
        assertThat(first.queryValue("SELECT count(*) FROM source")).isEqualTo("1");
        first.execute("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO target SELECT * FROM source");
        second.execute("INSERT INTO source VALUES (3, 30)");
        assertThat(first.execute("DELETE FROM source")).isEqualTo(2);
        first.execute("COMMIT");
        assertRows("source", "3:30");
        assertRows("target", "1:10 2:20");
    }

    @Test
    void repeatableReadDoesNotDeleteANewerRowThanItHasCopied() throws SQLException {
        first.execute("INSERT INTO source VALUES (1, 10)");
        first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO target SELECT * FROM source");
        first.execute("DELETE FROM source");
        second.execute("UPDATE source SET n = 11");
        first.assertFails("40001", "COMMIT");
        assertRows("source", "1:11");
        assertRows("target", "");
    }

    @Test
    void refusesRepeatableReadAfterAWriteOfTheMessage() throws SQLException {
        String update = "UPDATE target SET n = extract(epoch FROM now()) * 1000000 WHERE id = ";
        first.execute("INSERT INTO target VALUES (1, 0), (2, 0)");
        first.assertFails("25001", update + "1; BEGIN ISOLATION LEVEL REPEATABLE READ; " + update + "2; COMMIT");
        first.execute("ROLLBACK");
        assertRows("target", "1:0 2:0");
    }

    @Test
    void refusesAnotherIsolationLevelAfterAWrite() throws SQLException {
        first.execute("INSERT INTO target VALUES (1, 0), (2, 0)");
        first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE source SET n = 0");
        second.execute("UPDATE target SET n = 100 WHERE id = 2");
        first.assertFails(
                "25001", "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; UPDATE target SET n = n + 1 WHERE id = 1");
        first.execute("ROLLBACK");
        assertRows("target", "1:0 2:100");
    }

    @Test
    void writesOfAMessageReadTheOffsetsOfItsEarlierRows() throws SQLException {
        first.execute("INSERT INTO source VALUES (1, 5)");
        first.execute(
                "INSERT INTO target VALUES (1, 0); DELETE FROM target WHERE _offset < (SELECT max(n) FROM source)");
        first.execute("INSERT INTO target VALUES (2, 0); UPDATE target SET n = 1 WHERE id = 2 AND _offset < 5");
        first.assertFails("22012", "INSERT INTO target VALUES (3, 0); DELETE FROM target WHERE _offset / n < 5");
        assertRows("target", "2:1");
    }

    @Test
    void repeatableReadSkipsNoInsertForADeletedRow() throws SQLException {
        first.execute("INSERT INTO target VALUES (1, 10), (2, 20)");
        first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE source SET n = 0");
        second.execute("DELETE FROM target WHERE id = 2");
        assertThat(first.execute("INSERT INTO target VALUES (1, 7) ON CONFLICT DO NOTHING"))
                .isZero();
        first.execute("INSERT INTO target VALUES (2, 7) ON CONFLICT DO NOTHING; COMMIT");
        assertRows("target", "1:10 2:7");
    }

    @Test
    void repeatableReadFillsNewTablesFromOneCut() throws SQLException {
        first.execute("INSERT INTO source VALUES (1, 10)");
        first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TABLE first_copy AS SELECT * FROM source");
        second.execute("UPDATE source SET n = 11");
        first.execute("""
                CREATE TABLE second_copy (id int PRIMARY KEY, n bigint);
                INSERT INTO second_copy SELECT * FROM source ON CONFLICT DO NOTHING;
                UPDATE second_copy SET n = 2 * n;
                CREATE TABLE empty_table (id int)""");
        assertThat(first.queryValue("SELECT n + (SELECT count(*) FROM empty_table) FROM source"))
                .isEqualTo("10");
        first.execute("COMMIT");
        assertRows("first_copy", "1:10");
        assertRows("second_copy", "1:20");
    }
}
