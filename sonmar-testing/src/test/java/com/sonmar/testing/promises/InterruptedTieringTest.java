package com.sonmar.testing.promises;

import static com.sonmar.testing.promises.PromiseClusters.addCutHint;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.RowGroup;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.metadata.TableEntry;
import com.sonmar.testing.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tiering and compaction overlap a crash, a dropped table, or changes to their input. */
class InterruptedTieringTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final String TOTALS_QUERY = "SELECT count(*), sum(amount) FROM t";

    private static InProcessDatabase database;

    private final CompletableFuture<Void> heldUpload = new CompletableFuture<>();
    private final CompletableFuture<Void> release = new CompletableFuture<>();

    @BeforeAll
    static void startDatabase(@TempDir Path directory) throws SQLException {
        database = new InProcessDatabase(directory, Map.of("log.shards", "2", "tiering.interval", "1h"));
    }

    @AfterAll
    static void stopDatabase() throws SQLException {
        database.close();
    }

    @BeforeEach
    void createTable() {
        database.execute("CREATE TABLE t (id bigint PRIMARY KEY, amount bigint)");
        database.execute("INSERT INTO t SELECT id, 1 FROM generate_series(1, 100) AS id");
        database.execute("CALL sonmar.tier('t')");
        database.execute("INSERT INTO t SELECT id, 2 FROM generate_series(51, 200) AS id");
    }

    @AfterEach
    void dropTable() {
        release.complete(null);
        database.execute("DROP TABLE t");
    }

    @Test
    void offsetsNeverPassAnUploadThatLaterOnesOvertake() throws Exception {
        TableEntry before = database.readHead("t");
        int fileCount = countDataFiles(before);
        holdUpload("-shard0.parquet");
        Future<?> call = startTiering();
        await("the other shard's upload").atMost(TIMEOUT).until(() -> countDataFiles(before) > fileCount);
        assertThat(database.readHead("t")).isEqualTo(before);

        database.restartTieringNode();
        call.get();

        assertThat(database.archive.loadSnapshot(database.readHead("t")).planFiles(ScanBounds.ALL).stream()
                        .mapToInt(ArchiveFile::getLiveRowCount)
                        .sum())
                .isEqualTo(200);
        assertThat(database.client.queryRows(TOTALS_QUERY)).containsExactly(List.of("200", "350"));
    }

    @Test
    void commitForADroppedTableDoesNotReachItsSuccessor() throws Exception {
        String token = database.client.queryValue("SELECT sonmar.current_cut()");
        holdUpload(".metadata.json");
        Future<?> call = startTiering();

        database.execute("DROP TABLE t");
        database.execute("CREATE TABLE t (id bigint PRIMARY KEY, amount bigint)");
        release.complete(null);

        assertThatThrownBy(call::get)
                .cause()
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState())
                                .as(error.getMessage())
                                .isEqualTo("42P01"));
        assertThat(database.readHead("t").archive()).isNull();
        assertThat(database.client.queryValue("SELECT count(*) FROM t")).isEqualTo("0");
        database.execute("INSERT INTO t VALUES (1, 7)");
        database.execute("CALL sonmar.tier('t')");
        database.execute("CALL sonmar.expire('t')");
        assertThat(database.client.queryRows(TOTALS_QUERY)).containsExactly(List.of("1", "7"));
        assertThat(database.client.queryRows(addCutHint(TOTALS_QUERY, token))).containsExactly(List.of("200", "350"));
    }

    @Test
    void compactionKeepsLoggedChangesAndDropsAWhollyDeletedRowGroup() throws SQLException {
        database.execute("DROP TABLE t");
        database.execute("CREATE TABLE t (id bigint PRIMARY KEY, amount bigint) WITH (buckets = 1)");
        database.execute("INSERT INTO t SELECT id, 1 FROM generate_series(0, 269999) AS id");
        database.execute("CALL sonmar.tier('t')");
        TableEntry before = database.readHead("t");
        List<ArchiveFile> files = database.archive.loadSnapshot(before).planFiles(ScanBounds.ALL);
        assertThat(files).hasSize(1);
        assertThat(new ArchiveReader(database.archive.getStore(), 0)
                        .listRowGroups(before.definition(), files.getFirst(), ScanBounds.ALL))
                .extracting(RowGroup::rowCount)
                .containsExactly(90_000, 90_000, 90_000);
        database.execute("DELETE FROM t WHERE id >= 90000 AND id < 180000");
        database.execute("CALL sonmar.tier('t')");
        // These changes stay in the log while compaction moves the rows that they supersede.
        database.execute("DELETE FROM t WHERE id IN (89999, 180000)");
        database.execute("UPDATE t SET amount = 1000 WHERE id IN (0, 269999)");

        for (String procedure : List.of("expire", "compact", "tier", "compact")) {
            database.execute("CALL sonmar." + procedure + "('t')");
            assertThat(database.client.queryRows(TOTALS_QUERY))
                    .as("after " + procedure)
                    .containsExactly(List.of("179998", "181996"));
            assertThat(database.client.queryRows("SELECT id FROM t WHERE id BETWEEN 89998 AND 180001 ORDER BY id"))
                    .containsExactly(List.of("89998"), List.of("180001"));
        }
        assertThat(database.archive.loadSnapshot(database.readHead("t")).planFiles(ScanBounds.ALL))
                .allMatch(file -> file.deletionVector() == null);
    }

    /** Holds the next upload whose key ends with {@code suffix} until {@link #release} completes. */
    private void holdUpload(String suffix) {
        database.setUploadListener(key -> {
            if (key.endsWith(suffix) && heldUpload.complete(null)) {
                release.join();
            }
        });
    }

    /** Returns the running {@code CALL sonmar.tier} once its upload is held. */
    private Future<?> startTiering() {
        FutureTask<Integer> call = new FutureTask<>(() -> {
            try (SqlClient client = database.openClient()) {
                return client.execute("CALL sonmar.tier('t')");
            }
        });
        Thread.startVirtualThread(call);
        await("the held upload").atMost(TIMEOUT).until(heldUpload::isDone);
        return call;
    }

    private static int countDataFiles(TableEntry entry) {
        ObjectStore store = database.archive.getStore();
        String location = ObjectLocations.getTableLocation(
                store,
                database.node.metadata().getClusterInfo().clusterId(),
                entry.definition().id());
        return (int) store.list(location + "/").stream()
                .filter(key -> key.endsWith(".parquet"))
                .count();
    }
}
