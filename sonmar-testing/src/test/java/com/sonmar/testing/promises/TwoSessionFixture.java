package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.archive.parquet.ParquetFileWriter;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.DataType;
import com.sonmar.testing.SqlClient;
import com.sonmar.tiering.importer.ChangedFilePolicy;
import com.sonmar.tiering.importer.Importer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Two sessions, and the empty tables {@code source} and {@code target} with the columns {@code id} and {@code n}. */
abstract class TwoSessionFixture {
    static InProcessDatabase database;

    SqlClient first;
    SqlClient second;

    @BeforeAll
    static void startDatabase(@TempDir Path directory) throws SQLException {
        database = new InProcessDatabase(directory, Map.of("log.shards", "2", "tiering.interval", "1h"));
    }

    @AfterAll
    static void stopDatabase() throws SQLException {
        database.close();
    }

    @BeforeEach
    void createTables() throws SQLException {
        first = database.openClient();
        second = database.openClient();
        first.execute("""
                DROP TABLE IF EXISTS source, target, first_copy, second_copy;
                CREATE TABLE source (id int PRIMARY KEY, n bigint);
                CREATE TABLE target (id int PRIMARY KEY, n bigint)""");
    }

    @AfterEach
    void closeSessions() throws SQLException {
        first.close();
        second.close();
    }

    /** {@code expectedRows} has spaces between rows, in ascending order, and colons between values. */
    final void assertRows(String relation, String expectedRows) throws SQLException {
        assertThat(formatRows(second, relation)).as(relation).isEqualTo(expectedRows);
    }

    static String formatRows(SqlClient client, String relation) throws SQLException {
        return client.queryRows("SELECT * FROM " + relation + " ORDER BY 1").stream()
                .map(row -> String.join(":", row))
                .collect(Collectors.joining(" "));
    }

    /** Imports one row into {@code table}, through a file in {@code directory}. */
    static void importRow(Path directory, String table, long id, long n) throws IOException {
        ParquetFileWriter writer = new ParquetFileWriter(
                List.of(new Column(1, "id", DataType.BIGINT, false), new Column(2, "n", DataType.BIGINT, false)));
        writer.writeRowGroup(Batch.of(LongVector.of(id), LongVector.of(n)));
        Path file = Files.write(directory.resolve(table + ".parquet"), writer.finishFile());
        new Importer(database.node.metadata(), database.log, database.archive.getStore(), _ -> {})
                .importFiles(table, List.of(file), ChangedFilePolicy.REPLACE);
    }
}
