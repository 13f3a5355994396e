package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import com.sonmar.testing.promises.WriteHistory.Change;
import java.io.IOException;
import java.io.StringReader;
import java.net.http.HttpResponse;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;

/** Writes random changes to the buckets that it owns, through every write path, and records them in the history. */
final class HistoryWriter {
    private static final int MAX_ROW_COUNT = 6;

    private final TestCluster cluster;
    private final SqlClient client;
    private final WriteHistory history;
    private final List<Integer> keys;
    private final Map<Integer, Change> latestChanges = new HashMap<>();
    private final Random random;
    private final Consumer<SQLException> refusalHandler;

    /** @param refusalHandler takes each error that means that nothing was written; the statement is then sent again */
    HistoryWriter(
            TestCluster cluster,
            SqlClient client,
            WriteHistory history,
            List<Integer> keys,
            Consumer<SQLException> refusalHandler) {
        this.cluster = cluster;
        this.client = client;
        this.history = history;
        this.keys = new ArrayList<>(keys);
        this.refusalHandler = refusalHandler;
        random = new Random(keys.hashCode());
        keys.forEach(key -> latestChanges.put(key, Change.createRow(key, 0)));
    }

    void writeChanges() throws Exception {
        Collections.shuffle(keys, random);
        List<Change> rows = keys.stream()
                .limit(1 + random.nextInt(MAX_ROW_COUNT))
                .map(key -> Change.createRow(key, random.nextInt(1_000_000)))
                .toList();
        Change existing = latestChanges.get(keys.getFirst());
        switch (random.nextInt(history.isKeyed() && existing.amount() != null ? 7 : 3)) {
            case 0 -> write(rows, () -> execute(toInsert(rows), rows.size()));
            case 1 -> write(rows, () -> copyRows(rows));
            case 2 -> write(rows, () -> postTwice(rows));
            case 3 ->
                write(
                        rows,
                        () -> execute(
                                toInsert(rows)
                                        + " ON CONFLICT (id) DO UPDATE SET amount = excluded.amount, changed_at = excluded.changed_at",
                                rows.size()));
            case 4 ->
                write(
                        List.of(new Change(existing.key(), existing.amount() + 1, existing.time())),
                        () -> execute(
                                "UPDATE %s SET amount = amount + 1 WHERE id = %d"
                                        .formatted(history.getTable(), existing.key()),
                                1));
            case 5 ->
                write(
                        List.of(new Change(existing.key(), null, null)),
                        () -> execute("DELETE FROM %s WHERE id = %d".formatted(history.getTable(), existing.key()), 1));
            default -> {
                List<Change> delete = List.of(new Change(existing.key(), null, null));
                write(delete, () -> postTwice(delete));
            }
        }
    }

    private void write(List<Change> changes, BackgroundTasks.Step request) throws Exception {
        history.recordSent(changes);
        request.run();
        history.recordAcknowledged(changes);
        changes.forEach(change -> latestChanges.put(change.key(), change));
    }

    private void execute(String sql, int expectedRowCount) throws SQLException {
        while (true) {
            try {
                assertThat(client.execute(sql)).as(sql).isEqualTo(expectedRowCount);
                return;
            } catch (SQLException e) {
                refusalHandler.accept(e);
            }
        }
    }

    private String toInsert(List<Change> rows) {
        return rows.stream()
                .map(row -> "(%d, %d, %s)"
                        .formatted(row.key(), row.amount(), row.time() == null ? "NULL" : "'" + row.time() + "'"))
                .collect(Collectors.joining(", ", "INSERT INTO " + history.getTable() + " VALUES ", ""));
    }

    private void copyRows(List<Change> rows) throws SQLException, IOException {
        String csv = rows.stream()
                .map(row -> "%d,%d,%s\n".formatted(row.key(), row.amount(), Objects.toString(row.time(), "")))
                .collect(Collectors.joining());
        assertThat(client.connection()
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY " + history.getTable() + " FROM STDIN (FORMAT csv)", new StringReader(csv)))
                .isEqualTo(rows.size());
    }

    /** Sends one request to both gateways, as a client does after a lost reply. */
    private void postTwice(List<Change> changes) throws IOException, InterruptedException {
        String body = changes.stream()
                .map(change -> change.amount() == null
                        ? "{\"_op\": \"delete\", \"id\": %d}".formatted(change.key())
                        : "{\"id\": %d, \"amount\": %d, \"changed_at\": %s}"
                                .formatted(
                                        change.key(),
                                        change.amount(),
                                        change.time() == null ? null : "\"" + change.time() + "\""))
                .collect(Collectors.joining("\n"));
        String idempotencyKey = UUID.randomUUID().toString();
        for (String gateway : PromiseClusters.GATEWAYS) {
            HttpResponse<String> response = cluster.sendPost(
                    gateway, "/v1/tables/" + history.getTable() + "/events", body, "Idempotency-Key", idempotencyKey);
            assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        }
    }
}
