package com.sonmar.benchmark.metadata;

import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.Latencies;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/** The latencies of named operations, overall and since the last checkpoint, and the failed checks. Thread-safe. */
final class Measurements {
    static final String COMMIT = "commit";
    static final String COLD_PLAN = "holiday plan, cold";
    static final String WARM_PLAN = "holiday plan, warm";

    private final Map<String, Latencies> totals = new ConcurrentSkipListMap<>();
    private final Map<String, Latencies> sinceCheckpoint = new ConcurrentHashMap<>();
    private final List<String> failures = new CopyOnWriteArrayList<>();

    <T> T timeCall(String operation, Supplier<T> call) {
        long startMicros = Micros.readClock();
        T result = call.get();
        recordLatency(operation, Micros.readClock() - startMicros);
        return result;
    }

    void timeRun(String operation, Runnable action) {
        long startMicros = Micros.readClock();
        action.run();
        recordLatency(operation, Micros.readClock() - startMicros);
    }

    void checkEqual(String subject, long expected, long actual) {
        if (expected != actual) {
            failures.add("%s: expected %d, found %d".formatted(subject, expected, actual));
        }
    }

    List<String> getFailures() {
        return failures;
    }

    double getMillis(String operation, double percentile) {
        return totals.getOrDefault(operation, new Latencies()).getMillis(percentile);
    }

    /** Returns the median latency since the previous call for {@code operation}. */
    double takeMedianMillis(String operation) {
        return Objects.requireNonNullElseGet(sinceCheckpoint.remove(operation), Latencies::new)
                .getMillis(50);
    }

    void printLatencies(Console console) {
        console.printLatencyHeader();
        totals.forEach(console::printLatencies);
    }

    private void recordLatency(String operation, long micros) {
        totals.computeIfAbsent(operation, _ -> new Latencies()).recordLatency(micros);
        sinceCheckpoint.computeIfAbsent(operation, _ -> new Latencies()).recordLatency(micros);
    }
}
