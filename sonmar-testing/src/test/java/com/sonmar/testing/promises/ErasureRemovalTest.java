package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.testing.SqlClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The bytes of erased rows leave the disks of all nodes. */
class ErasureRemovalTest {
    private static final String ERASED_VALUE = "Zq8xK2vW7pLm4TfR";
    private static final String KEPT_VALUE = "Hy3nB9sD5gJc6VeU";
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    @Test
    void bytesLeaveOnceNoSavedCutHoldsThem(@TempDir Path directory) throws Exception {
        Map<String, String> settings =
                Map.of("log.shards", "2", "tiering.interval", "1s", "cut.retention", "3s", "tiering.purge-delay", "1s");
        try (InProcessDatabase database = new InProcessDatabase(directory, settings)) {
            SqlClient client = database.client;
            client.execute("CREATE TABLE t (at timestamptz, email text) WITH (time_column = 'at')");
            client.execute("INSERT INTO t VALUES (now() - interval '2 days', '%s'), (now() - interval '2 days', '%s')"
                    .formatted(ERASED_VALUE, KEPT_VALUE));
            client.execute("CREATE MATERIALIZED VIEW v AS SELECT email, count(*) FROM t GROUP BY 1");
            client.execute("CALL sonmar.tier('t')");
            await().atMost(TIMEOUT)
                    .until(() -> client.queryValue("SELECT count(*) FROM sonmar.summaries WHERE cell_count > 0")
                            .equals("1"));
            client.execute("CALL sonmar.save_cut('close', sonmar.current_cut())");

            client.execute("DELETE FROM t WHERE email = '%s'".formatted(ERASED_VALUE));
            assertThat(client.queryRows("SELECT * FROM v")).containsExactly(List.of(KEPT_VALUE, "1"));
            await().atMost(TIMEOUT)
                    .until(() -> client.queryValue("SELECT purged_at IS NOT NULL FROM sonmar.erasures")
                            .equals("t"));
            client.execute("CALL sonmar.expire('t')");
            assertThat(
                            client.queryRows(
                                    "SELECT table_name, user_name, row_count, saved_cuts, removed_at IS NULL FROM sonmar.erasures"))
                    .containsExactly(List.of("t", "sonmar", "1", "{close}", "t"));
            assertThat(client.queryValue("SELECT /*+ cut('close') */ count(*) FROM t"))
                    .isEqualTo("2");

            client.execute("CALL sonmar.drop_cut('close')");
            await().atMost(TIMEOUT)
                    .until(() -> client.queryValue("SELECT removed_at IS NOT NULL FROM sonmar.erasures")
                            .equals("t"));
            assertThat(listObjectsWithValue(database, ERASED_VALUE)).isEmpty();
            assertThat(listObjectsWithValue(database, KEPT_VALUE)).isNotEmpty();
            assertThat(client.queryRows("SELECT * FROM v")).containsExactly(List.of(KEPT_VALUE, "1"));
        }
    }

    @Test
    void savedCutsKeepOnlyTheLogEntriesThatTheyRead(@TempDir Path directory) throws Exception {
        Map<String, String> settings = Map.of(
                "log.shards", "1", "tiering.interval", "1h", "cut.retention", "3s", "tiering.expiry-interval", "1h");
        try (InProcessDatabase database = new InProcessDatabase(directory, settings)) {
            SqlClient client = database.client;
            // One offloaded object has the entries of both cuts, and the erased row's between them.
            List.of(
                            "CREATE TABLE t (email text)",
                            "INSERT INTO t VALUES ('truncated')",
                            "CALL sonmar.save_cut('earlier', sonmar.current_cut())",
                            "TRUNCATE t",
                            "INSERT INTO t VALUES ('%s'), ('%s')".formatted(ERASED_VALUE, KEPT_VALUE),
                            "DELETE FROM t WHERE email = '%s'".formatted(ERASED_VALUE),
                            "CALL sonmar.pause_tiering('t')",
                            "CALL sonmar.compact('t')")
                    .forEach(database::execute);
            assertThat(client.queryValue("SELECT count(purged_at) FROM sonmar.erasures"))
                    .isEqualTo("1");
            List.of(
                            "INSERT INTO t VALUES ('untiered')",
                            "CALL sonmar.save_cut('later', sonmar.current_cut())",
                            "CALL sonmar.resume_tiering('t')",
                            "CALL sonmar.tier('t')",
                            "CALL sonmar.backup()")
                    .forEach(database::execute);
            database.log.trim(database.readEndPositions()).join();

            await().atMost(TIMEOUT).pollInterval(Duration.ofSeconds(1)).until(() -> {
                client.execute("CALL sonmar.expire('t')");
                return client.queryValue("SELECT count(removed_at) FROM sonmar.erasures")
                        .equals("1");
            });
            assertThat(listObjectsWithValue(database, ERASED_VALUE)).isEmpty();
            database.restartWorkers();
            assertThat(client.queryRows("SELECT /*+ cut('earlier') */ email FROM t"))
                    .containsExactly(List.of("truncated"));
            assertThat(client.queryRows("SELECT /*+ cut('later') */ email FROM t"))
                    .containsExactlyInAnyOrder(List.of(KEPT_VALUE), List.of("untiered"));
        }
    }

    private static List<String> listObjectsWithValue(InProcessDatabase database, String value) {
        ObjectStore store = database.archive.getStore();
        return store.list(store.toLocation("")).stream()
                .filter(location -> {
                    try {
                        return Bytes.indexOf(store.read(location), value.getBytes(StandardCharsets.UTF_8)) >= 0;
                    } catch (SonmarException e) {
                        assertThat(e.getState()).isEqualTo(SqlState.UNDEFINED_FILE);
                        return false;
                    }
                })
                .toList();
    }
}
