package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.archive.parquet.ParquetFileWriter;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.DataType;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;

/** Imports of files that were imported before, on a cluster whose bucket is not the default. */
class RepeatedImportTest {
    private static final String REPLACE = "--changed-files=replace";
    private static final String REFUSE = "--changed-files=refuse";
    private static final long TODAY = LocalDate.now(ZoneOffset.UTC).toEpochDay();

    private static TestCluster cluster;

    @TempDir
    private Path directory;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(options -> options.putSetting("object-store.bucket", "history"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void writesOnlyWhereTheClusterReads() throws Exception {
        createTable("");
        writeFile("a.parquet", 1);

        assertThat(runImport(1, "--set=object-store.bucket=other")).contains("object-store.bucket=other", "history");
        String endpoint = cluster.queryRows("SHOW sonmar.object_store_endpoints")
                .getFirst()
                .getFirst();
        assertThat(runImport(1, "--set=object-store.endpoints=" + endpoint + "," + endpoint))
                .contains("object-store.endpoints", "differs");
        ImportRunner.runImport(cluster, 0, "--table=t", directory.toString());
        writeFile("b.parquet", 2);
        runImport(0, "--set=object-store.bucket=history");

        assertAges(1, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "PRIMARY KEY"})
    void correctedFileIsRefusedOrReplacesItsRows(String key) throws Exception {
        createTable(key);
        writeFile("a.parquet", 1, 2, 3);
        writeFile("b.parquet", 10, 11);
        ImportRunner.runImport(cluster, 0, "--table=t", directory + "/./");
        cluster.execute("CALL sonmar.compact('t')");
        assertAges(1, 2, 3, 10, 11);
        String oldCut =
                cluster.queryRows("SELECT sonmar.current_cut()").getFirst().getFirst();

        writeFile("a.parquet", 1, 2, 4);
        writeFile("c.parquet", 20);
        assertThat(ImportRunner.runImport(cluster, 1, "--table=t", directory.toString()))
                .contains("a.parquet has changed", REPLACE);
        assertAges(1, 2, 3, 10, 11);

        runImport(0, REPLACE);
        assertAges(1, 2, 4, 10, 11, 20);
        assertThat(runImport(0, REFUSE)).contains("skipped 3 files");
        assertThat(cluster.queryRows("SELECT /*+ cut('" + oldCut + "') */ sum(age) FROM t"))
                .containsExactly(List.of("27"));

        writeFile("a.parquet", 1, 2, 3);
        runImport(0, REPLACE);
        assertAges(1, 2, 3, 10, 11, 20);
        writeFile("c.parquet", 10, 11);
        runImport(0, REPLACE);
        assertAges(1, 2, 3, 10, 11);
    }

    @Test
    void replacementKeepsTheRulesOfKeyedTables() throws Exception {
        createTable("PRIMARY KEY");
        writeFile("a.parquet", 1, 2);
        writeFile("b.parquet", 3);
        runImport(0, REFUSE);
        writeFile("a.parquet", 1, 3);
        assertThat(runImport(1, REPLACE)).contains("duplicate key (age)=(3)");
        writeFile("a.parquet", 1, 4);
        runImport(0, REPLACE);

        cluster.execute("DELETE FROM t WHERE age = 1", "CALL sonmar.tier('t')");
        assertThat(runImport(0, REFUSE)).contains("1 of its 2 rows have since been updated, deleted");
        writeFile("a.parquet", 1, 5);
        assertThat(runImport(1, REPLACE)).contains("only before its first logged write");
        assertAges(3, 4);
    }

    @Test
    void reusedPathAddsRowsOnRequestOrAfterRotation() throws Exception {
        createTable("");
        writeFile("a.parquet", 1);
        runImport(0, REFUSE);
        writeFile("a.parquet", 2);
        runImport(0, "--changed-files=append");
        runImport(0, REFUSE);
        Files.move(directory.resolve("a.parquet"), directory.resolve("rotated.parquet"));
        writeFile("a.parquet", 3);
        runImport(0, REFUSE);

        assertAges(1, 2, 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "PRIMARY KEY"})
    void expiredRowsAreReportedAndLoadedOnceRetentionAdmitsThem(String key) throws Exception {
        createTable(key);
        writeFile("expired.parquet", 100, 101);
        writeFile("mixed.parquet", 1, 102);
        writeFile("recent.parquet", 2);
        ImportRunner.runImport(cluster, 0, "--table=t", directory.toString());
        cluster.execute("ALTER TABLE t SET (retention = '30 days')", "CALL sonmar.expire('t')");
        assertAges(1, 2);

        writeFile("new.parquet", 3);
        assertThat(ImportRunner.runImport(cluster, 1, "--table=t", directory.toString()))
                .contains("expired.parquet", "mixed.parquet", "retention of '30 days'");
        assertAges(1, 2, 3);

        cluster.execute("ALTER TABLE t RESET (retention)");
        assertThat(runImport(0, REFUSE)).contains("Imported 4 rows from 2 files");
        assertThat(runImport(0, REFUSE)).contains("skipped 4 files");
        assertAges(1, 2, 3, 100, 101, 102);
    }

    @Test
    void reloadKeepsEqualFilesApartAfterTheirPartitionColumnIsDropped() throws Exception {
        createTable("");
        cluster.execute("ALTER TABLE t ADD region text");
        for (String partition : List.of("region=a", "region=b")) {
            Files.createDirectory(directory.resolve(partition));
            writeFile(partition + "/a.parquet", 100);
        }
        runImport(0, REFUSE);
        cluster.execute("ALTER TABLE t DROP region");
        for (int reload = 0; reload < 2; reload++) {
            cluster.execute(
                    "ALTER TABLE t SET (retention = '30 days')",
                    "CALL sonmar.expire('t')",
                    "ALTER TABLE t RESET (retention)");
            runImport(0, REFUSE);
            assertAges(100, 100);
        }
    }

    @ParameterizedTest
    @CsvSource({"region, false", "region, true", "age, true"})
    void reloadIsRefusedWhileARenamedColumnWouldLoseItsValues(String column, boolean isNameReused) throws Exception {
        createTable("");
        cluster.execute("ALTER TABLE t ADD region bigint");
        Files.createDirectory(directory.resolve("region=7"));
        writeFile("region=7/a.parquet", 7, 100);
        runImport(0, REFUSE);
        cluster.execute(
                "ALTER TABLE t SET (retention = '30 days')",
                "CALL sonmar.expire('t')",
                "ALTER TABLE t RESET (retention)",
                "ALTER TABLE t RENAME " + column + " TO renamed");
        if (isNameReused) {
            cluster.execute("ALTER TABLE t ADD " + column + " bigint");
        }

        assertThat(runImport(1, REFUSE)).contains("cannot reload", "a.parquet");
        assertThat(cluster.queryRows("SELECT renamed FROM t")).containsExactly(List.of("7"));
        cluster.execute("ALTER TABLE t DROP IF EXISTS " + column, "ALTER TABLE t RENAME renamed TO " + column);
        runImport(0, REFUSE);
        assertThat(cluster.queryRows("SELECT sum(age), sum(region) FROM t")).containsExactly(List.of("107", "14"));
    }

    @Test
    void replacementKeepsLoggedRowsOfTheSameArchiveFile() throws Exception {
        createTable("");
        writeFile("a.parquet", 5, 5);
        runImport(0, REFUSE);
        cluster.execute(
                "INSERT INTO t SELECT DISTINCT 7, day FROM t", "CALL sonmar.tier('t')", "CALL sonmar.compact('t')");
        String query = "SELECT *, _bucket, _offset FROM t WHERE age = 7";
        List<List<String>> loggedRows = cluster.queryRows(query);

        writeFile("a.parquet", 6);
        runImport(0, REPLACE);

        assertAges(6, 7);
        assertThat(cluster.queryRows(query)).isEqualTo(loggedRows);
    }

    @Test
    void changedFileRestoresAnErasedRowOnlyOnRequest() throws Exception {
        createTable("");
        writeFile("a.parquet", 1, 2);
        writeFile("b.parquet", 3);
        runImport(0, REFUSE);
        cluster.execute("DELETE FROM t WHERE age = 2");
        writeFile("b.parquet", 4);
        runImport(0, REPLACE);
        assertAges(1, 4);

        writeFile("a.parquet", 2, 5);
        assertThat(runImport(1, REPLACE)).contains("a.parquet", "erased", "--allow-erased-rows");
        assertAges(1, 4);
        ImportRunner.runImport(cluster, 0, "--table=t", REPLACE, "--allow-erased-rows", directory.toString());
        assertAges(2, 4, 5);
    }

    @Test
    void reloadKeepsAColumnThatAnEarlierReloadHasFilled() throws Exception {
        createTable("");
        Files.createDirectory(directory.resolve("region=7"));
        writeFile("region=7/a.parquet", 7, 100);
        runImport(0, REFUSE);
        String[] expiry = {
            "ALTER TABLE t SET (retention = '30 days')", "CALL sonmar.expire('t')", "ALTER TABLE t RESET (retention)"
        };
        cluster.execute(expiry);
        cluster.execute("ALTER TABLE t ADD region bigint");
        runImport(0, REFUSE);
        cluster.execute(expiry);
        cluster.execute("ALTER TABLE t RENAME region TO renamed");

        assertThat(runImport(1, REFUSE)).contains("cannot reload", "a.parquet");
        assertThat(cluster.queryRows("SELECT renamed FROM t")).containsExactly(List.of("7"));
    }

    @Test
    void unchangedCopyRevivesNoReplacedRowAfterADirectoryColumnIsAdded() throws Exception {
        createTable("");
        Files.createDirectory(directory.resolve("region=7"));
        writeFile("region=7/a.parquet", 1);
        writeFile("region=7/b.parquet", 1);
        runImport(0, REFUSE);
        writeFile("region=7/a.parquet", 2);
        ImportRunner.runImport(
                cluster,
                0,
                "--table=t",
                REPLACE,
                directory.resolve("region=7/a.parquet").toString());
        cluster.execute("ALTER TABLE t ADD region bigint");

        for (String policy : List.of(REFUSE, REPLACE)) {
            assertThat(runImport(1, policy)).contains("b.parquet", "corrected copy");
        }
        assertAges(2);
    }

    @Test
    @ExpectedToFail(
            value = "the file shares neither its path nor its content with its earlier version",
            withExceptions = AssertionError.class)
    void fileThatIsRenamedAndCorrectedReplacesItsRows() throws Exception {
        createTable("");
        writeFile("a.parquet", 1);
        runImport(0, REFUSE);
        Files.delete(directory.resolve("a.parquet"));
        writeFile("b.parquet", 2);

        runImport(0, REPLACE);
        assertAges(2);
    }

    @Test
    void loadsTheFileThatCopyToWrites() throws Exception {
        cluster.execute(
                "DROP TABLE IF EXISTS t",
                "CREATE TABLE t (a time, b interval, c numeric, d integer[], e text[], f numeric(5,2)[], g timestamptz[], h real[])",
                """
                INSERT INTO t VALUES ('24:00', '-1 mon 2 days 03:00:00.5', 1.50, '{1,NULL}', '{"a,b","NULL",NULL,""}', '{1.25}', '{"2024-03-04 05:06+02"}',
                    '{0.1,NaN}'), (NULL, NULL, NULL, '{}', NULL, NULL, NULL, NULL)""");
        List<List<String>> expectedRows = cluster.queryRows("TABLE t ORDER BY a");
        try (Connection connection = cluster.openConnection();
                OutputStream output = Files.newOutputStream(directory.resolve("t.parquet"))) {
            connection.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY t TO STDOUT (FORMAT parquet)", output);
        }
        cluster.execute("TRUNCATE t");

        runImport(0, REFUSE);

        assertThat(cluster.queryRows("TABLE t ORDER BY a")).isEqualTo(expectedRows);
    }

    private static void createTable(String key) throws SQLException {
        cluster.execute(
                "DROP TABLE IF EXISTS t",
                "CREATE TABLE t (age bigint " + key + ", day date) WITH (time_column = 'day')");
    }

    /** The aggregate is repeated, so that the cache answers it. */
    private static void assertAges(long... expectedAges) throws SQLException {
        assertThat(cluster.queryRows("SELECT age FROM t ORDER BY age"))
                .isEqualTo(LongStream.of(expectedAges)
                        .mapToObj(age -> List.of("" + age))
                        .toList());
        for (int run = 0; run < 3; run++) {
            assertThat(cluster.queryRows("SELECT sum(age) FROM t"))
                    .containsExactly(List.of("" + LongStream.of(expectedAges).sum()));
        }
    }

    /** Writes a row for each of {@code ages}, in days. */
    private void writeFile(String name, long... ages) throws IOException {
        ParquetFileWriter writer = new ParquetFileWriter(
                List.of(new Column(1, "age", DataType.BIGINT, false), new Column(2, "day", DataType.DATE, false)));
        writer.writeRowGroup(Batch.of(
                LongVector.of(ages),
                LongVector.of(LongStream.of(ages).map(age -> TODAY - age).toArray())));
        Files.write(directory.resolve(name), writer.finishFile());
    }

    private String runImport(int expectedExitStatus, String option) {
        return ImportRunner.runImport(cluster, expectedExitStatus, "--table=t", option, directory.toString());
    }
}
