package com.sonmar.testing.promises;

import static com.sonmar.testing.promises.PromiseClusters.addCutHint;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.log.ReadRequest;
import com.sonmar.testing.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Saved cuts and stalled tables keep their rows, and hold neither the log nodes' disks nor other versions' files. */
class OffloadedLogTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final String TOTALS_QUERY =
            "SELECT 'events', count(*), sum(amount), now() FROM events UNION ALL SELECT 'orders', count(*), sum(amount), now() FROM orders";

    private static InProcessDatabase database;
    private static SqlClient client;

    @BeforeAll
    static void startDatabase(@TempDir Path directory) throws SQLException {
        database = new InProcessDatabase(
                directory,
                Map.of(
                        "log.shards",
                        "2",
                        "tiering.interval",
                        "1h",
                        "cut.retention",
                        "2s",
                        "tiering.offload-interval",
                        "300ms"));
        client = database.client;
    }

    @AfterAll
    static void stopDatabase() throws SQLException {
        database.close();
    }

    @BeforeEach
    void createTables() {
        database.execute("CREATE TABLE events (id bigint, amount bigint) WITH (bucket_key = 'id')");
        database.execute("CREATE TABLE orders (id bigint PRIMARY KEY, amount bigint)");
    }

    @AfterEach
    void dropTables() {
        database.execute("DROP TABLE IF EXISTS events, orders");
    }

    @Test
    void savedCutOutlivesRetentionAndItsTablesUntilItIsDropped() throws SQLException {
        writeRows(100, 1);
        callOnTables("tier");
        writeRows(50, 2);
        database.execute("CALL sonmar.save_cut('close', sonmar.current_cut())");
        List<List<String>> expectedRows = client.queryRows(addCutHint(TOTALS_QUERY, "close"));
        String token = client.queryValue("SHOW sonmar.last_cut");
        assertThat(expectedRows)
                .map(row -> row.subList(0, 3))
                .containsExactly(List.of("events", "150", "200"), List.of("orders", "100", "150"));
        List<String> savedFiles = listHeadFiles();

        writeRows(70, 3);
        callOnTables("tier");
        callOnTables("compact");
        List<String> laterFiles = new ArrayList<>(listHeadFiles());
        laterFiles.removeAll(savedFiles);
        assertThat(laterFiles).isNotEmpty();
        dropTables();
        createTables();
        writeRows(10, 4);
        callOnTables("tier");
        await().atMost(TIMEOUT).until(() -> Collections.disjoint(listObjects("tables"), laterFiles));
        waitUntilLogNodesHaveNoRows();
        tierUntil(() -> findLastOffloadedPosition()
                < database.readHead("events").startPositions().getFirst());
        database.restartWorkers();

        assertThat(client.queryRows(addCutHint(TOTALS_QUERY, "close"))).isEqualTo(expectedRows);
        assertThat(client.queryRows(addCutHint(TOTALS_QUERY, token))).isEqualTo(expectedRows);
        assertThat(client.queryValue("SELECT sum(end_offset) FROM sonmar.cut_offsets('close')"))
                .isEqualTo("300");
        client.assertFails("42710", "CALL sonmar.save_cut('close', 'close')");
        database.execute("CALL sonmar.save_cut('copy', '" + token + "')");
        database.execute("CALL sonmar.drop_cut('close')");
        client.assertFails("22023", addCutHint(TOTALS_QUERY, "close"));
        database.execute("SET sonmar.cut = 'copy'");
        assertThat(client.queryRows(TOTALS_QUERY)).isEqualTo(expectedRows);
        database.execute("RESET sonmar.cut");

        database.execute("CALL sonmar.drop_cut('copy')");
        client.assertFails("72000", addCutHint(TOTALS_QUERY, token));
        client.assertFails("72000", "CALL sonmar.save_cut('late', '" + token + "')");
        tierUntil(() -> Collections.disjoint(listObjects("tables"), savedFiles) && findLastOffloadedPosition() == 0);
    }

    @Test
    void pausedTableIsReadAndTieredFromTheOffloadedLog() throws SQLException {
        database.execute("CALL sonmar.pause_tiering('orders')");
        writeRows(100, 1);
        writeRows(50, 2);
        database.execute("CALL sonmar.tier('events')");

        waitUntilLogNodesHaveNoRows();
        database.restartWorkers();

        assertThat(database.readHead("orders").archive()).isNull();
        assertThat(client.queryValue("SELECT sum(amount) FROM orders")).isEqualTo("150");
        database.execute("CALL sonmar.resume_tiering('orders')");
        database.execute("CALL sonmar.tier('orders')");
        tierUntil(() -> findLastOffloadedPosition() == 0);
        assertThat(client.queryValue("SELECT sum(amount) FROM orders")).isEqualTo("150");
    }

    private static void waitUntilLogNodesHaveNoRows() {
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> IntStream.range(0, database.log.getShardCount())
                        .allMatch(shard -> database.log
                                .readTrimPosition(shard)
                                .thenCompose(position -> database.log.read(
                                        new ReadRequest(shard, position, null, 1 << 20, Duration.ZERO)))
                                .join()
                                .entries()
                                .isEmpty()));
    }

    /** An idle table's archive must also advance before the segments at its end are unneeded. */
    private static void tierUntil(Callable<Boolean> condition) {
        await().atMost(TIMEOUT).until(() -> {
            callOnTables("tier");
            return condition.call();
        });
    }

    /** Returns where the last object with entries of shard 0 starts, plus one, or 0 if there is none. */
    private static long findLastOffloadedPosition() {
        return listObjects("log/0/entries").stream()
                .mapToLong(location -> 1 + Long.parseLong(location.replaceAll(".*/(\\d+)-.*", "$1")))
                .max()
                .orElse(0);
    }

    private static void writeRows(int idCount, int amount) {
        for (String table : List.of("events", "orders")) {
            database.execute(
                    "INSERT INTO %s SELECT id, %d FROM generate_series(1, %d) AS id".formatted(table, amount, idCount));
        }
    }

    private static void callOnTables(String procedure) {
        database.execute("CALL sonmar.%1$s('events'); CALL sonmar.%1$s('orders')".formatted(procedure));
    }

    private static List<String> listHeadFiles() {
        return Stream.of("events", "orders")
                .flatMap(table ->
                        database.archive.loadSnapshot(database.readHead(table)).planFiles(ScanBounds.ALL).stream())
                .map(ArchiveFile::path)
                .toList();
    }

    private static List<String> listObjects(String directory) {
        ObjectStore store = database.archive.getStore();
        return store.list(
                store.toLocation(database.node.metadata().getClusterInfo().clusterId() + "/" + directory + "/"));
    }
}
