package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cursor, a saved cut and a system table give all that was asked for, or an error. */
class CompleteResultTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void cursorSkipsNoRowOfACanceledFetch() throws SQLException {
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.execute(
                    "DECLARE numbers CURSOR WITH HOLD FOR SELECT n, n::float8 / 7 FROM generate_series(1, 5000000) n");
            assertThat(client.queryValue("FETCH 1 FROM numbers")).isEqualTo("1");
            client.assertFails("57014", "SET statement_timeout = 100; FETCH ALL FROM numbers");
            // The cancellation may also precede the first row.
            try {
                assertThat(client.queryValue("FETCH 1 FROM numbers")).isEqualTo("2");
            } catch (SQLException e) {
                assertThat(e.getSQLState()).isEqualTo("34000");
            }
        }
    }

    @Test
    void fetchWhoseClientReadsOnlySomeRowsMovesItsCursorByAllOfThem() throws SQLException {
        try (SqlClient client = new SqlClient(cluster.openConnection());
                Statement statement = client.connection().createStatement()) {
            client.execute("DECLARE numbers CURSOR WITH HOLD FOR SELECT generate_series(1, 100000)");
            statement.setMaxRows(1);
            statement.executeQuery("FETCH 50000 FROM numbers").close();
            client.assertFails("22012", "SELECT 1 / 0");
            assertThat(client.queryValue("FETCH 1 FROM numbers")).isEqualTo("50001");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rollbackToASavepointClosesOnlyTheResultsThatWereOpenedSince(boolean hasError) throws SQLException {
        String table = "results_" + hasError;
        cluster.execute("CREATE TABLE %s AS SELECT generate_series(1, 100000) AS n".formatted(table));
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.connection().setAutoCommit(false);
            ResultSet earlier = openResult(client, "SELECT n FROM %s ORDER BY n".formatted(table));
            client.execute("SAVEPOINT first");
            ResultSet later = openResult(client, "TABLE " + table);
            if (hasError) {
                client.assertFails("22012", "SELECT 1 / 0");
            }
            client.execute("ROLLBACK TO first");
            assertThat(catchThrowableOfType(SQLException.class, later::next).getSQLState())
                    .isEqualTo("34000");
            client.execute("ROLLBACK TO first");
            for (int expected = 2; expected <= 100_000; expected++) {
                assertThat(earlier.next()).isTrue();
                assertThat(earlier.getInt(1)).isEqualTo(expected);
                earlier.setFetchSize(10_000);
            }
            assertThat(earlier.next()).isFalse();
        }
    }

    @Test
    void resultGivesNoRowInAFailedTransactionOrAfterItsOwnError() throws SQLException {
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.connection().setAutoCommit(false);
            ResultSet valid = openResult(client, "SELECT generate_series(1, 10)");
            client.execute("DECLARE numbers CURSOR FOR SELECT generate_series(1, 100000)");
            ResultSet fetched = openResult(client, "FETCH ALL FROM numbers");
            client.execute("CLOSE numbers; SAVEPOINT first");
            fetched.setFetchSize(100_000);
            assertThat(catchThrowableOfType(SQLException.class, fetched::next).getSQLState())
                    .isEqualTo("34000");
            assertThat(catchThrowableOfType(SQLException.class, valid::next).getSQLState())
                    .isEqualTo("25P02");
            client.execute("ROLLBACK TO first");
            assertThat(valid.next()).isTrue();
            assertThat(valid.getInt(1)).isEqualTo(2);
            assertThat(catchThrowableOfType(SQLException.class, fetched::next).getMessage())
                    .contains("portal");
        }
    }

    /** Returns a result at its first row, whose next row needs another Execute message. The connection closes it. */
    private static ResultSet openResult(SqlClient client, String sql) throws SQLException {
        Statement statement = client.connection().createStatement();
        statement.setFetchSize(1);
        ResultSet result = statement.executeQuery(sql);
        assertThat(result.next()).isTrue();
        return result;
    }

    @ParameterizedTest
    @ValueSource(strings = {"transaction", "setting"})
    void savesTheCutThatTheSessionReads(String source) throws SQLException {
        String table = source + "_sales";
        cluster.execute("CREATE TABLE %s (amount int)".formatted(table), "INSERT INTO %s VALUES (1)".formatted(table));
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            if (source.equals("transaction")) {
                client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
            } else {
                client.execute("SET sonmar.cut = '%s'".formatted(client.queryValue("SELECT sonmar.current_cut()")));
            }
            assertThat(client.queryValue("SELECT sum(amount) FROM " + table)).isEqualTo("1");
            cluster.execute("INSERT INTO %s VALUES (10)".formatted(table));
            client.execute("CALL sonmar.save_cut('%s', sonmar.current_cut())".formatted(source));
        }
        assertThat(cluster.queryRows("SELECT /*+ cut('%s') */ sum(amount) FROM %s".formatted(source, table)))
                .containsExactly(List.of("1"));
    }

    @Test
    void snapshotsTableReportsAMissingMetadataFile() throws Exception {
        cluster.execute(
                "CREATE TABLE damaged (id int)", "INSERT INTO damaged VALUES (1)", "CALL sonmar.tier('damaged')");
        String location = cluster.queryRows(
                        "SELECT metadata_location FROM sonmar.snapshots WHERE table_name = 'damaged'")
                .getFirst()
                .getFirst();
        Path file;
        try (Stream<Path> files = Files.walk(
                cluster.getProcesses().getNodes(Role.OBJECT_STORE).getFirst().dataDirectory())) {
            file = files.filter(path -> path.endsWith(Path.of(location).getFileName()))
                    .findFirst()
                    .orElseThrow();
        }
        Path movedFile = Files.move(file, cluster.getDirectory().resolve("moved-metadata.json"));
        cluster.restartNode(TestCluster.FIRST_GATEWAY);
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.assertFails("58P01", "SELECT * FROM sonmar.snapshots");
        } finally {
            Files.move(movedFile, file);
        }
    }
}
