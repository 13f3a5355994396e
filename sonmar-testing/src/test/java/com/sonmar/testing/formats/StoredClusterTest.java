package com.sonmar.testing.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sonmar.testing.RestoreSteps;
import com.sonmar.testing.SqlClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens a cluster directory that an earlier build wrote, so that a stored format cannot change unnoticed. */
class StoredClusterTest {
    private static final String ORDERS_QUERY =
            "SELECT concat_ws(' ', note, count(*), sum(total)) FROM orders GROUP BY note ORDER BY note";

    /** {@link StoredFeatureWriter} wrote it with the programs of release 0.4.0. */
    private static final String FEATURE_FIXTURE = "stored-features-v4.zip";

    /** The token of the saved cut, and the value of {@code random()} at it, as the second release returned them. */
    private static final String VERSION_2_TOKEN = "c1_Dse2iKK5kpkDFBVK2H2E";

    private static final String VERSION_2_RANDOM_VALUE = "0.8319116164606906";

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void readsAndExtendsStoredCluster(int version, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws IOException, SQLException {
        StoredCluster.extractFixture(version, directory);
        assertThat(String.join(" ", StoredCluster.listDataFiles(directory)))
                .contains(".wal", ".parquet", ".puffin", "/entries/", "/backups/");

        try (StoredCluster cluster = StoredCluster.start(directory, "1h");
                SqlClient client = cluster.openClient("sonmar");
                SqlClient analyst = cluster.openClient("analyst", "example")) {
            if (version == 2) {
                // A retry must have the time zone of its first attempt.
                client.execute("SET TimeZone = 'UTC'");
                assertThat(client.queryValue("SELECT /*+ cut('%s') */ random()".formatted(VERSION_2_TOKEN)))
                        .isEqualTo(VERSION_2_RANDOM_VALUE);
            }
            retryStoredWrites(client);
            if (version >= 3) {
                client.execute("SET sonmar.idempotency_key = 'updated'");
                assertThat(client.execute(StoredClusterWriter.UPDATE_ORDERS)).isEqualTo(20);
            }
            assertContent(client, "870 870");
            assertThat(client.queryValue("SELECT obj_description('orders'::regclass)"))
                    .isEqualTo("One row for each order");
            assertThat(analyst.queryValue("SELECT total FROM orders WHERE id = 7"))
                    .isEqualTo("2");
            analyst.assertFails("42501", "TABLE events");

            client.execute("INSERT INTO orders VALUES (500, 11), (1000, 100)");
            for (String procedure : List.of("resume_tiering", "tier", "compact", "expire")) {
                client.execute("CALL sonmar.%1$s('events'); CALL sonmar.%1$s('orders')".formatted(procedure));
            }
            assertContent(client, "871 980");
        }
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, false", "2, true", "3, false", "3, true", "4, false", "4, true"})
    void restoresStoredBackup(
            int version, boolean hasLogDisks, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws IOException, SQLException {
        try (StoredCluster cluster = StoredCluster.start(directory, "1h")) {
            deleteData(cluster, directory);
            StoredCluster.extractFixture(version, directory);

            RestoreSteps steps = new RestoreSteps(directory, cluster.processes());
            if (hasLogDisks) {
                steps.replaceMetadata("log-1", "log-2", "log-3");
                assertThat(steps.runRestore("--allow-data-loss")).contains("Restored 2 tables");
            } else {
                steps.replaceMetadata();
                assertThat(steps.runRestore("--allow-data-loss")).contains("Restored 2 tables");
            }
            steps.startRemainingNodes();

            try (SqlClient client = cluster.openClient("sonmar")) {
                if (hasLogDisks) {
                    assertContent(client, "870 870");
                } else {
                    assertContentOfSavedCut(client);
                    client.execute("SET sonmar.cut = 'month_end'");
                    assertContentOfSavedCut(client);
                    client.execute("RESET sonmar.cut");
                }
                client.execute("INSERT INTO orders VALUES (2000, 1); CALL sonmar.backup()");
                assertThat(client.queryValue("SELECT total FROM orders WHERE id = 2000"))
                        .isEqualTo("1");
            }
        }
    }

    /** The bucket still has the earlier release's backup, and the disks have entries of both releases. */
    @Test
    void restoresAnUpgradedClusterBeforeItsFirstBackup(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws IOException, SQLException {
        StoredCluster.extractFixture(3, directory);
        try (StoredCluster cluster = StoredCluster.start(directory, "1h")) {
            cluster.processes().killNode("tiering-1");
            try (SqlClient client = cluster.openClient("sonmar")) {
                client.execute(
                        "BEGIN; CREATE TABLE added AS SELECT 1 AS id; INSERT INTO orders VALUES (500, 11), (1000, 100); COMMIT");
            }

            RestoreSteps steps = new RestoreSteps(directory, cluster.processes());
            steps.replaceMetadata("log-1", "log-2", "log-3");
            assertThat(steps.runRestore()).contains("No acknowledged write is lost", "Restored 3 tables");
            steps.startRemainingNodes();

            try (SqlClient client = cluster.openClient("sonmar")) {
                retryStoredWrites(client);
                assertContent(client, "871 980");
                assertThat(client.queryValue("TABLE added")).isEqualTo("1");
            }
        }
    }

    @Test
    void readsAndExtendsStoredFeatures(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws IOException, SQLException {
        StoredCluster.extractFixture(FEATURE_FIXTURE, directory);
        try (StoredCluster cluster = StoredCluster.start(directory, "1h");
                SqlClient client = cluster.openClient("sonmar")) {
            // Tiering is paused, so the cells are the stored ones.
            assertThat(client.queryRows("EXPLAIN ANALYZE TABLE sales.store_totals")
                            .toString())
                    .contains("a summary");
            client.execute("SET sonmar.idempotency_key = 'transaction'");
            client.execute(StoredFeatureWriter.KEYED_TRANSACTION);
            assertFeatures(cluster, client);
            assertThat(client.queryValue("SELECT count(*) FROM sonmar.erasures WHERE purged_at IS NULL"))
                    .isEqualTo("2");

            for (String procedure : List.of("resume_tiering", "tier", "compact", "expire")) {
                client.execute(
                        "CALL sonmar.%1$s('sales.visits'); CALL sonmar.%1$s('sales.orders')".formatted(procedure));
            }
            assertFeatures(cluster, client);

            client.execute("INSERT INTO sales.orders (id, version) VALUES (1, 6)");
            assertThat(client.queryRows("SELECT total, status FROM sales.orders WHERE id = 1"))
                    .containsExactly(List.of("7", "new"));
            assertThat(client.execute("DELETE FROM sales.visits WHERE store_id > 0"))
                    .isEqualTo(1475);
            assertThat(client.queryRows("SELECT store_id, count FROM sales.store_totals"))
                    .containsExactly(List.of("0", "425"));
        }
    }

    @Test
    void restoresStoredFeaturesFromTheBucket(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws IOException, SQLException {
        try (StoredCluster cluster = StoredCluster.start(directory, "1h")) {
            deleteData(cluster, directory);
            StoredCluster.extractFixture(FEATURE_FIXTURE, directory);
            RestoreSteps steps = new RestoreSteps(directory, cluster.processes());
            steps.replaceMetadata();
            assertThat(steps.runRestore("--allow-data-loss")).contains("Restored");
            steps.startRemainingNodes();
            try (SqlClient client = cluster.openClient("sonmar")) {
                assertFeatures(cluster, client);
            }
        }
    }

    /** The start has only created the configuration, so that no node of this build opens a fixture before its restore. */
    private static void deleteData(StoredCluster cluster, Path directory) throws IOException {
        cluster.processes().getNodes().forEach(node -> cluster.processes().killNode(node.name()));
        MoreFiles.deleteRecursively(directory.resolve("data"), RecursiveDeleteOption.ALLOW_INSECURE);
        Files.delete(directory.resolve("cluster.json"));
    }

    private static void assertFeatures(StoredCluster cluster, SqlClient client) throws SQLException {
        String expectedVisits = """
                (SELECT id, event_time, store_id, CASE id WHEN 1 THEN 0 ELSE amount END amount, local_time, duration, ratio, item_ids
                FROM sales.generated_visits WHERE id % 10 <> 0 OR id > 2000) expected""";
        assertThat(client.queryRows("TABLE sales.visits ORDER BY id"))
                .hasSize(1900)
                .isEqualTo(client.queryRows("SELECT * FROM " + expectedVisits + " ORDER BY id"));
        assertThat(client.queryRows("TABLE sales.store_totals ORDER BY 1"))
                .isEqualTo(client.queryRows(
                        "SELECT store_id, count(*), sum(amount) FROM " + expectedVisits + " GROUP BY 1 ORDER BY 1"));
        assertThat(client.queryRows("SELECT /*+ cut('before_erasures') */ * FROM sales.visits ORDER BY id"))
                .isEqualTo(client.queryRows("SELECT * FROM sales.generated_visits WHERE id <= 2000 ORDER BY id"));
        assertThat(client.queryRows("SELECT table_name, row_count FROM sonmar.erasures ORDER BY row_count"))
                .containsExactly(List.of("sales.visits", "1"), List.of("sales.visits", "200"));

        // The delete of key 1 is archived, and that of key 2 logged.
        assertThat(client.execute("INSERT INTO sales.orders (id, version) VALUES (1, 4), (2, 4), (3, 5), (4, 4)"))
                .isZero();
        assertThat(client.queryRows("TABLE sales.order_totals")).containsExactly(List.of("new", "99", "205"));

        try (SqlClient manager = cluster.openClient("ann", "example")) {
            assertThat(manager.queryValue("SELECT string_agg(id::text, ' ' ORDER BY id) FROM visits"))
                    .isEqualTo("2 6 14 18");
            assertThat(manager.queryValue("SELECT count(id) FROM orders")).isEqualTo("99");
            manager.assertFails("42501", "SELECT total FROM orders");
        }
    }

    /** The first key is in a key block, and the second in untrimmed entries. */
    private static void retryStoredWrites(SqlClient client) throws SQLException {
        client.execute("SET sonmar.idempotency_key = 'offloaded'");
        assertThat(client.execute(StoredClusterWriter.INSERT_EVENTS.formatted(2001, 2500)))
                .isEqualTo(500);
        client.execute("SET sonmar.idempotency_key = 'logged'");
        assertThat(client.execute(StoredClusterWriter.INSERT_EVENTS.formatted(2501, 3000)))
                .isEqualTo(500);
    }

    private static void assertContent(SqlClient client, String expectedWithoutNote) throws SQLException {
        assertThat(client.queryRows("TABLE events ORDER BY id"))
                .hasSize(3000)
                .isEqualTo(client.queryRows("TABLE expected_events"));
        assertThat(client.queryRows(ORDERS_QUERY))
                .map(List::getFirst)
                .containsExactly("archived 10 20", "logged 20 100", expectedWithoutNote);

        client.execute("SET sonmar.cut = 'month_end'");
        assertContentOfSavedCut(client);
        client.execute("RESET sonmar.cut");
    }

    private static void assertContentOfSavedCut(SqlClient client) throws SQLException {
        assertThat(client.queryValue("SELECT count(*) FROM events")).isEqualTo("2500");
        assertThat(client.queryRows(ORDERS_QUERY)).map(List::getFirst).containsExactly("archived 20 40", "970 970");
    }
}
