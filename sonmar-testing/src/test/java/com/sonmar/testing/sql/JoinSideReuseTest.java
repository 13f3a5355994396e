package com.sonmar.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A gateway that reuses the small side of a join still sees every change, also those through another gateway. */
class JoinSideReuseTest {
    private static final int REPETITION_COUNT = 4;
    private static final String QUERY = """
            SELECT d.*, count(*) FROM events e JOIN days d ON e.t >= d.day AND e.t < d.day + 1
            GROUP BY d.id, d.day HAVING sum(e.id) > 0 ORDER BY min(e.id) % 7, 1""";

    private static TestCluster cluster;

    @BeforeAll
    static void loadTables() throws SQLException {
        cluster = TestCluster.start(options -> {
            options.setNodeCount(Role.METADATA, 1);
            options.setNodeCount(Role.GATEWAY, 2);
        });
        cluster.execute("CREATE TABLE events (id integer, t timestamptz)", """
                INSERT INTO events
                SELECT g, timestamptz '2024-01-01 00:00Z' + g * g * interval '1 second' FROM generate_series(1, 2000) g""");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void repeatedJoinEqualsAScanAfterEachChange() throws SQLException {
        try (SqlClient reader = new SqlClient(cluster.openConnection());
                SqlClient writer = new SqlClient(cluster.openConnection("gateway-2"))) {
            writer.execute("CREATE TABLE days (id integer PRIMARY KEY, day date)");
            for (String change : List.of(
                    "INSERT INTO days VALUES (1, '2024-01-02'), (2, '2024-01-09')",
                    "INSERT INTO days VALUES (3, '2024-01-20')",
                    "UPDATE days SET day = day + 2 WHERE id = 2",
                    "DELETE FROM days WHERE id = 1",
                    "TRUNCATE days",
                    "INSERT INTO days VALUES (4, '2024-01-05'), (5, '2024-01-15')")) {
                writer.execute(change);
                for (String timeZone : List.of("UTC", "Asia/Tokyo")) {
                    reader.execute("SET TIME ZONE '" + timeZone + "'");
                    assertRepetitionsEqualScan(reader);
                }
            }

            List<List<String>> expectedRows = reader.queryRows(QUERY);
            String cut = reader.queryValue("SHOW sonmar.last_cut");
            writer.execute("UPDATE days SET day = day + 1");
            // The leaders of the new epochs have not seen the update.
            cluster.restartNode("log-1");
            assertRepetitionsEqualScan(reader);
            reader.execute("SET sonmar.cut = '" + cut + "'");
            assertThat(reader.queryRows(QUERY)).isEqualTo(expectedRows);
        }
    }

    @Test
    void sideThatDependsOnTheCutIsEvaluatedAgain() throws SQLException {
        cluster.execute("CREATE TABLE instants (id integer, instant text)", "INSERT INTO instants VALUES (1, 'now')");

        for (int index = 0; index < REPETITION_COUNT; index++) {
            assertThat(
                            cluster.queryRows(
                                    "SELECT max(i.t) = now() FROM events JOIN (SELECT id, instant::timestamptz AS t FROM instants) i USING (id)"))
                    .isEqualTo(cluster.queryRows("SELECT true"));
        }
    }

    private static void assertRepetitionsEqualScan(SqlClient reader) throws SQLException {
        reader.execute("SET sonmar.cache = off");
        List<List<String>> expectedRows = reader.queryRows(QUERY);
        reader.execute("SET sonmar.cache = on");
        for (int index = 0; index < REPETITION_COUNT; index++) {
            assertThat(reader.queryRows(QUERY)).isEqualTo(expectedRows);
        }
    }
}
