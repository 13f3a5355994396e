package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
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
