package com.sonmar.benchmark.chaos.workload;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.sonmar.benchmark.chaos.history.Assertion;
import com.sonmar.benchmark.chaos.history.Interval;
import com.sonmar.benchmark.chaos.history.Table;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.common.concurrent.TaskGroup;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Sends the changes of a new key of a table with a version column at once, in any order and through any gateway. */
record VersionClient(Gateways gateways, Consumer<Assertion> assertions) {
    private static final String TABLE = "chaos_versions";
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(90);

    /** Returns the statements that replace the table. Each may be retried. */
    static List<String> listSetupStatements() {
        return List.of(
                "DROP TABLE IF EXISTS " + TABLE,
                "CREATE TABLE IF NOT EXISTS %s (id text PRIMARY KEY, version bigint, a integer, b integer) WITH (version_column = 'version', buckets = %d)"
                        .formatted(TABLE, Table.BUCKET_COUNT));
    }

    /** Versions 1 to 3, of which one is a delete, are followed by updates of two columns and by a stale one. */
    void runKeyLifecycle(Random random) throws SQLException {
        String id = UUID.randomUUID().toString();
        int deleteVersion = 1 + random.nextInt(3);
        sendConcurrently(
                random,
                id,
                IntStream.rangeClosed(1, 3)
                        .mapToObj(version -> version == deleteVersion
                                ? "\"_op\": \"delete\", \"version\": " + version
                                : "\"version\": %1$d, \"a\": %1$d, \"b\": %1$d".formatted(version))
                        .toList(),
                false);
        checkRow(random, id, deleteVersion == 3 ? "" : "3,3,3");
        sendConcurrently(
                random,
                id,
                List.of(
                        "\"_op\": \"update\", \"version\": 4, \"a\": 40",
                        "\"_op\": \"update\", \"version\": 4, \"b\": 41",
                        "\"version\": 2, \"a\": 0, \"b\": 0"),
                deleteVersion == 3);
        checkRow(random, id, deleteVersion == 3 ? "" : "4,40,41");
    }

    private void sendConcurrently(Random random, String id, List<String> changes, boolean isDeleted)
            throws SQLException {
        Map<String, Random> randomsByChange = Maps.toMap(changes, _ -> new Random(random.nextLong()));
        List<Optional<SQLException>> failures = TaskGroup.mapConcurrently(changes, changes.size(), change -> {
            String body = "{\"id\": \"%s\", %s}".formatted(id, change);
            String key = UUID.randomUUID().toString();
            try {
                gateways.sendWithRetries(
                        requireNonNull(randomsByChange.get(change)),
                        RETRY_TIMEOUT,
                        gateway -> sendChange(gateway, body, key, isDeleted));
                return Optional.empty();
            } catch (SQLException e) {
                return Optional.of(e);
            }
        });
        for (Optional<SQLException> failure : failures) {
            if (failure.isPresent()) {
                throw failure.get();
            }
        }
    }

    /** Returns the row count. The update of a deleted key is refused, which is its final outcome. */
    private static long sendChange(Gateway gateway, String body, String key, boolean isDeleted) throws SQLException {
        try {
            return gateway.postEvents(TABLE, body, key);
        } catch (SQLException e) {
            if (isDeleted
                    && body.contains("\"update\"")
                    && String.valueOf(e.getMessage()).contains("a later version or no row")) {
                return 0;
            }
            throw e;
        }
    }

    private void checkRow(Random random, String id, String expectedRow) throws SQLException {
        long startMicros = Micros.readClock();
        String sql = "SELECT version, a, b FROM %s WHERE id = '%s'".formatted(TABLE, id);
        List<String> lines = gateways.sendWithRetries(
                random,
                RETRY_TIMEOUT,
                gateway -> gateway.runInSession(statement -> Gateway.queryLines(statement, sql)));
        assertions.accept(new Assertion(
                Assertion.Subject.VERSION, Interval.endNow(startMicros), sql, expectedRow, String.join(" ", lines)));
    }
}
