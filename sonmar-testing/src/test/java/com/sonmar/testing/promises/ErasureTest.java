package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.archive.parquet.ParquetFileWriter;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.DataType;
import com.sonmar.testing.SqlClient;
import com.sonmar.testsupport.PostgresOracle;
import com.sonmar.tiering.importer.ChangedFilePolicy;
import com.sonmar.tiering.importer.Importer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** UPDATE and DELETE of tables without a primary key. */
class ErasureTest extends TwoSessionFixture {
    private static final String SCRIPT = """
            INSERT INTO t SELECT i, timestamptz '2024-01-01' + nullif(i % 50, 7) * interval '5 hours', i % 10, 'n' || i % 3 FROM generate_series(1, 500) i
            INSERT INTO t SELECT * FROM t WHERE id <= 20
            INSERT INTO u VALUES (1, 10), (1, 10), (2, 20), (NULL, 0)
            DELETE FROM t WHERE customer = 7
            DELETE FROM t WHERE customer = 7
            DELETE FROM t WHERE at IS NULL
            UPDATE t SET note = NULL, at = at + interval '40 days' WHERE customer = 3
            UPDATE t AS x SET customer = u.n FROM u WHERE u.id = x.customer
            DELETE FROM t USING u WHERE t.id = u.n
            DELETE FROM t WHERE id IN (SELECT max(id) FROM t GROUP BY note)
            UPDATE t SET id = (SELECT count(*) FROM t AS o WHERE o.customer = t.customer) WHERE customer = 4
            UPDATE t SET id = NULL WHERE customer = 5
            UPDATE t SET id = 1 / (id - 15)
            DELETE FROM t WHERE at >= '2024-01-03' AND at < '2024-01-05'
            BEGIN
            INSERT INTO t VALUES (1000, NULL, 5, 'a'), (1001, '2024-01-02', 6, 'b'), (1002, NULL, 8, 'c')
            UPDATE t SET customer = customer + 1 WHERE customer IN (5, 6)
            UPDATE t SET note = note || customer WHERE customer IN (6, 8)
            SAVEPOINT s
            DELETE FROM t WHERE id > 100
            ROLLBACK TO s
            DELETE FROM t WHERE customer = 7
            DELETE FROM u WHERE id IN (SELECT id FROM t)
            INSERT INTO u SELECT count(*), sum(id) FROM t
            COMMIT
            BEGIN
            DELETE FROM t
            ROLLBACK
            BEGIN
            DELETE FROM t WHERE customer = 9
            ALTER TABLE t ADD COLUMN extra int
            UPDATE t SET extra = id WHERE customer = 8
            COMMIT
            BEGIN
            DELETE FROM u WHERE n = 0
            TRUNCATE u
            INSERT INTO u VALUES (1, 1), (2, 2)
            DELETE FROM u WHERE id = 1
            COMMIT
            UPDATE u SET n = n + 1
            DELETE FROM u
            DELETE FROM t""";

    @BeforeEach
    void createEvents() throws SQLException {
        first.execute("""
                DROP TABLE IF EXISTS t, u;
                CREATE TABLE t (id bigint NOT NULL, at timestamptz, customer int, note text) WITH (time_column = 'at', bucket_key = 'id', buckets = 8);
                CREATE TABLE u (id int, n bigint)""");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void statementsMatchPostgres(boolean compacts) throws Exception {
        try (PostgresOracle oracle = PostgresOracle.start();
                SqlClient postgres = new SqlClient(oracle.connect())) {
            postgres.execute(
                    "SET TIME ZONE 'UTC'; CREATE TABLE t (id bigint NOT NULL, at timestamptz, customer int, note text); CREATE TABLE u (id int, n bigint)");
            first.execute("SET TIME ZONE 'UTC'");
            for (String sql : SCRIPT.lines().toList()) {
                assertThat(runStatement(first, sql)).as(sql).isEqualTo(runStatement(postgres, sql));
                if (compacts) {
                    second.execute("CALL sonmar.tier('t'); CALL sonmar.compact('t')");
                }
                for (String table : List.of("t", "u")) {
                    String query = "SELECT * FROM " + table;
                    assertThat(first.queryRows(query))
                            .as("%s after %s", table, sql)
                            .containsExactlyInAnyOrderElementsOf(postgres.queryRows(query));
                }
            }
        }
    }

    @Test
    void earlierCutKeepsItsRowsAndOthersSeeOnlyTheCommit() throws SQLException {
        first.execute("INSERT INTO u VALUES (1, 1), (2, 2), (3, 3)");
        String token = first.queryValue("SELECT sonmar.current_cut()");
        first.execute(
                "BEGIN; DELETE FROM u WHERE id = 1; UPDATE u SET n = 20 WHERE id = 2; INSERT INTO target VALUES (1, 1)");
        second.execute("INSERT INTO u VALUES (1, 4); CALL sonmar.tier('u'); CALL sonmar.compact('u')");
        assertRows("(SELECT n, id FROM u) u", "1:1 2:2 3:3 4:1");
        first.execute("COMMIT");

        assertRows("u", "1:4 2:20 3:3");
        assertRows("target", "1:1");
        second.execute("CALL sonmar.compact('u'); CALL sonmar.expire('u')");
        second.execute("SET sonmar.cut = '" + token + "'");
        assertRows("u", "1:1 2:2 3:3");
    }

    @Test
    void reportedStatementFailsIfItsRowWasChanged() throws SQLException {
        first.execute("INSERT INTO u VALUES (1, 1), (2, 2)");
        first.execute("BEGIN");
        assertThat(first.execute("UPDATE u SET n = n + 10")).isEqualTo(2);
        second.execute("DELETE FROM u WHERE id = 1");

        first.assertFails("40001", "COMMIT");
        assertRows("u", "2:2");
    }

    @Test
    void queryFailsOnceItsTransactionsRowWasChanged() throws SQLException {
        first.execute("INSERT INTO t VALUES (1, '2024-01-01', 1), (2, '2024-01-01', 1)");
        first.execute("BEGIN; UPDATE t SET customer = 2 WHERE id = 1");
        second.execute("UPDATE t SET customer = 3 WHERE id = 2");
        assertThat(formatRows(first, "(SELECT id, customer FROM t) t")).isEqualTo("1:2 2:3");
        second.execute("UPDATE t SET customer = 4 WHERE id = 1");

        first.assertFails("40001", "SELECT * FROM t");
    }

    @Test
    void concurrentUpdatesLoseNoChange() throws SQLException {
        first.execute("INSERT INTO u VALUES (1, 0)");

        TaskGroup.mapConcurrently(List.of(1, 2, 3, 4), 4, _ -> {
            try (SqlClient client = database.openClient()) {
                for (int count = 0; count < 3; count++) {
                    assertThat(client.execute("UPDATE u SET n = n + 1")).isOne();
                }
                return true;
            } catch (SQLException e) {
                throw new AssertionError(e);
            }
        });

        assertRows("u", "1:12");
    }

    @Test
    void copyOfATableDoesNotRestoreAnErasedRow() throws SQLException {
        first.execute("INSERT INTO u VALUES (1, 1), (2, 2); CALL sonmar.tier('u')");
        first.execute(
                "BEGIN; CREATE TABLE first_copy AS SELECT * FROM u; DROP TABLE u; ALTER TABLE first_copy RENAME TO u");
        second.execute("DELETE FROM u WHERE id = 1");

        first.assertFails("40001", "COMMIT");
        assertRows("u", "2:2");
    }

    @Test
    void retryWithAKeyIsAppliedOnce() throws SQLException {
        first.execute("INSERT INTO u VALUES (1, 1), (2, 2)");
        for (int attempt = 0; attempt < 2; attempt++) {
            first.execute("SET sonmar.idempotency_key = 'increment'");
            assertThat(first.execute("UPDATE u SET n = n + 1")).isEqualTo(2);
        }
        assertRows("u", "1:2 2:3");
    }

    @Test
    void retriedLoadFailsAfterARepeatedDelete() throws SQLException {
        first.execute("INSERT INTO u VALUES (1, 1)");
        first.execute("DELETE FROM u");
        first.execute("SET sonmar.idempotency_key = 'reload'; INSERT INTO u VALUES (2, 2)");
        first.execute("DELETE FROM u");

        first.assertFails("55000", "SET sonmar.idempotency_key = 'reload'; INSERT INTO u VALUES (2, 2)");
    }

    @Test
    void deletesImportedRows(@TempDir Path directory) throws Exception {
        importRow(directory, "u", 1, 1);
        first.execute("INSERT INTO u VALUES (2, 1), (3, 3)");

        assertThat(first.execute("DELETE FROM u WHERE n = 1")).isEqualTo(2);
        assertRows("u", "3:3");
    }

    @Test
    void repeatedImportRestoresNoErasedRow(@TempDir Path directory) throws Exception {
        first.execute("DROP TABLE u; CREATE TABLE u (id int, n bigint, at date) WITH (time_column = 'at')");
        importRow(directory, "u", 1, 1);
        first.execute("UPDATE u SET n = 2");

        importRow(directory, "u", 1, 1);
        assertRows("(SELECT id, n FROM u) u", "1:2");
    }

    @Test
    void reloadRestoresNoRowThatIsErasedWhileItRuns(@TempDir Path directory) throws Exception {
        first.execute("DROP TABLE u; CREATE TABLE u (id bigint, at date) WITH (time_column = 'at')");
        long today = LocalDate.now(ZoneOffset.UTC).toEpochDay();
        ParquetFileWriter writer = new ParquetFileWriter(
                List.of(new Column(1, "id", DataType.BIGINT, false), new Column(2, "at", DataType.DATE, false)));
        writer.writeRowGroup(Batch.of(LongVector.of(1, 2, 3), LongVector.of(today - 100, today, today)));
        List<Path> files = List.of(Files.write(directory.resolve("u.parquet"), writer.finishFile()));
        Importer importer = new Importer(database.node.metadata(), database.log, database.archive.getStore(), line -> {
            if (line.contains("was imported before")) {
                database.execute("DELETE FROM u WHERE id = 2");
            }
        });
        importer.importFiles("u", files, ChangedFilePolicy.REFUSE);
        first.execute("ALTER TABLE u SET (retention = '30 days')");
        first.execute("CALL sonmar.expire('u')");
        first.execute("ALTER TABLE u RESET (retention)");

        assertThatThrownBy(() -> importer.importFiles("u", files, ChangedFilePolicy.REPLACE, true))
                .hasMessageContaining("run the import again");
        importer.importFiles("u", files, ChangedFilePolicy.REFUSE);
        assertRows("(SELECT id FROM u) u", "3");
    }

    @Test
    void pausedTableLosesOnlyArchivedRows() throws SQLException {
        first.execute("INSERT INTO u VALUES (1, 1); CALL sonmar.tier('u'); CALL sonmar.pause_tiering('u')");
        first.execute("INSERT INTO u VALUES (2, 2)");

        first.assertFails("55000", "DELETE FROM u");
        assertThat(first.execute("DELETE FROM u WHERE id = 1")).isOne();
        assertRows("u", "2:2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"at >= '2024-01-02' AND at < '2024-01-04'", "at::date IN ('2024-01-02', '2024-01-03')"})
    void deletingWholeDaysWritesNoRowsAndKeepsALaterOne(String condition) throws SQLException {
        insertDays();
        List<String> uploads = new CopyOnWriteArrayList<>();
        first.execute("BEGIN");
        assertThat(first.execute("DELETE FROM t WHERE " + condition)).isEqualTo(40_000);
        second.execute("INSERT INTO t VALUES (0, '2024-01-02 12:00'); CALL sonmar.tier('t')");
        database.setUploadListener(uploads::add);
        first.execute("COMMIT");
        database.setUploadListener(_ -> {});

        assertThat(uploads).isNotEmpty().noneMatch(path -> path.endsWith(".parquet") || path.endsWith(".puffin"));
        assertRows("(SELECT extract(day FROM at), count(*) FROM t GROUP BY 1) d", "1:20000 2:1 4:20000");
    }

    @Test
    void transactionReadsAfterDeletingDaysThatAreNoRange() throws SQLException {
        insertDays();
        assertThat(first.execute("DELETE FROM t WHERE extract(day FROM at) IN (1, 3)"))
                .isEqualTo(40_000);
        first.execute("BEGIN; DELETE FROM t WHERE at < '2024-01-03'");
        assertThat(first.queryValue("SELECT count(*) FROM t")).isEqualTo("20000");
        first.execute("ROLLBACK; INSERT INTO t VALUES (0)");

        assertThat(first.execute("DELETE FROM t")).isEqualTo(40_001);
        assertRows("t", "");
    }

    private void insertDays() throws SQLException {
        first.execute("SET TIME ZONE 'UTC'");
        second.execute("SET TIME ZONE 'UTC'");
        first.execute(
                "INSERT INTO t SELECT i, timestamptz '2024-01-01' + i % 4 * interval '1 day' + i * interval '1 second' FROM generate_series(1, 80000) i");
        first.execute("CALL sonmar.tier('t')");
    }

    /** Returns the row count, or the SQLSTATE of the error. */
    private static String runStatement(SqlClient client, String sql) {
        try {
            return Integer.toString(client.execute(sql));
        } catch (SQLException e) {
            return "SQLSTATE " + e.getSQLState();
        }
    }
}
