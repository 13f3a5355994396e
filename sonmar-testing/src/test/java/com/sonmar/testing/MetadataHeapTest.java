package com.sonmar.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Base64;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Large definitions behind a pinned cut do not exhaust the smallest heap of a metadata node. */
class MetadataHeapTest {
    private static final int LARGE_VIEW_BYTES = 300_000;
    private static final int SMALL_VIEW_BYTES = 10_000;

    @AutoClose
    private final TestCluster cluster = TestCluster.start(options -> options.setNodeCount(Role.WORKER, 1)
            .addJvmOption(Role.METADATA, "-Xmx128m")
            .putSetting("cut.retention", "1s"));

    private final Random random = new Random(1);

    @Test
    void refusesLargeViewsUntilTheirVersionsExpire() throws SQLException {
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.execute("CREATE TABLE events (id int) WITH (buckets = 2)");
            try (SqlClient reader = new SqlClient(cluster.openConnection())) {
                reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
                reader.queryValue("SELECT count(*) FROM events");

                assertThat(replaceViewUntilRefused(client, LARGE_VIEW_BYTES)).isGreaterThan(80);

                client.execute("BEGIN");
                client.execute("INSERT INTO events VALUES (0)");
                client.execute(createViewStatement(-1, LARGE_VIEW_BYTES));
                client.assertFails("53200", "COMMIT");
                client.execute("CREATE TABLE other (id int) WITH (buckets = 2)");
                client.execute("INSERT INTO events VALUES (1)");
                client.execute("CALL sonmar.tier('events')");
                client.execute("DROP TABLE other");
                assertThat(client.queryValue("SELECT count(*) FROM events")).isEqualTo("1");
                cluster.restartNode("metadata-1");
            }

            await().atMost(Duration.ofMinutes(3))
                    .pollInterval(Duration.ofSeconds(1))
                    .ignoreExceptionsInstanceOf(SQLException.class)
                    .untilAsserted(() -> client.execute(createViewStatement(-2, LARGE_VIEW_BYTES)));
            assertThat(client.queryValue("SELECT version FROM large")).isEqualTo("-2");
        }
        assertThat(cluster.getProcesses().getNodes()).allMatch(NodeStatus::isRunning);
    }

    @Test
    void userCannotTakeTheRoomInWhichASuperuserRecovers() throws SQLException {
        cluster.execute(
                "CREATE USER ann", "CREATE TABLE events (id int) WITH (buckets = 1)", "GRANT READ ON events TO ann");
        String statement = "ALTER ROLE ann SET application_name = '%s'".formatted(createRandomText(3000));
        cluster.execute(statement);
        try (SqlClient user = new SqlClient(cluster.openConnection());
                SqlClient reader = new SqlClient(cluster.openConnection())) {
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
            reader.queryValue("SELECT count(*) FROM events");
            // A setting is small, so views first take nearly all room of large and of small DDL.
            replaceViewUntilRefused(user, LARGE_VIEW_BYTES);
            replaceViewUntilRefused(user, SMALL_VIEW_BYTES);
            user.execute("SET ROLE ann");

            assertThatThrownBy(() -> {
                        for (int index = 0; index < 500; index++) {
                            user.execute(statement);
                        }
                    })
                    .hasMessageContaining("the catalog is full");

            user.assertFails("53200", "ALTER ROLE ann PASSWORD 'secret'");
            cluster.execute("REVOKE READ ON events FROM ann", "ALTER ROLE ann NOLOGIN", "DROP USER ann");
        }
        assertThat(cluster.getProcesses().getNodes()).allMatch(NodeStatus::isRunning);
    }

    /** Returns how many replacements succeeded. */
    private int replaceViewUntilRefused(SqlClient client, int byteCount) throws SQLException {
        for (int version = 0; version < 500 * LARGE_VIEW_BYTES / byteCount; version++) {
            try {
                client.execute(createViewStatement(version, byteCount));
            } catch (SQLException e) {
                assertThat(e.getMessage()).contains("the catalog is full");
                assertThat(e.getSQLState()).isEqualTo("53200");
                assertThat(client.queryValue("SELECT version FROM large")).isEqualTo(Integer.toString(version - 1));
                return version;
            }
        }
        throw new AssertionError("no replacement was refused");
    }

    private String createViewStatement(int version, int byteCount) {
        return "CREATE OR REPLACE VIEW large AS SELECT %d AS version, '%s'::text AS body"
                .formatted(version, createRandomText(byteCount));
    }

    private String createRandomText(int byteCount) {
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes);
    }
}
