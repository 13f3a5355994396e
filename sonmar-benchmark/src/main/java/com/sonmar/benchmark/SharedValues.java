package com.sonmar.benchmark;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.model.Answer;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The values that the load generators of one cluster agree on. They are kept in a table of that cluster, as JSON. */
record SharedValues(StatementRunner cluster) {
    private static final JsonMapper JSON = new JsonMapper();
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    interface StatementRunner {
        Answer runStatement(String sql);
    }

    void createTable() {
        cluster.runStatement("CREATE TABLE bench_values (name text PRIMARY KEY, value text) WITH (buckets = 1)");
    }

    /** Stores {@code value} unless {@code name} has one, and returns the stored value. */
    <T> T putIfAbsent(String name, T value, Class<T> type) throws IOException {
        cluster.runStatement("INSERT INTO bench_values VALUES (%s, %s) ON CONFLICT (name) DO NOTHING"
                .formatted(quoteText(name), quoteText(JSON.writeValueAsString(value))));
        return findValue(name, type).orElseThrow();
    }

    <T> Optional<T> findValue(String name, Class<T> type) throws IOException {
        List<List<Object>> rows = cluster.runStatement("SELECT value FROM bench_values WHERE name = " + quoteText(name))
                .rows();
        return rows.isEmpty()
                ? Optional.empty()
                : Optional.of(JSON.readValue((String) rows.getFirst().getFirst(), type));
    }

    /** Polls through failed queries too, because a run with faults ends on a cluster that may still be recovering. */
    <T> T waitForValue(String name, Class<T> type, Duration timeout) throws IOException {
        long deadline = Micros.readClock() + Micros.fromDuration(timeout);
        String lastFailure = "none";
        for (; Micros.readClock() < deadline; Futures.sleep(POLL_INTERVAL)) {
            try {
                Optional<T> value = findValue(name, type);
                if (value.isPresent()) {
                    return value.get();
                }
            } catch (RuntimeException e) {
                lastFailure = e.toString();
            }
        }
        throw SqlState.QUERY_CANCELED.toException(
                "no load generator stored \"%s\" within %d s; the last failure was: %s",
                name, timeout.toSeconds(), lastFailure);
    }

    private static String quoteText(String text) {
        return "'" + text.replace("'", "''") + "'";
    }
}
