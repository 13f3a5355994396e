package com.sonmar.benchmark.load;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A latency distribution for each query shape, with the shape's slowest execution. Thread-safe. */
public final class ShapeLatencies {
    private static final int PRINTED_SHAPE_COUNT = 12;

    /** A run can have thousands of shapes, so their histograms are coarser than the others. */
    private static final int SIGNIFICANT_DIGITS = 2;

    private final Map<String, Shape> shapes = new ConcurrentHashMap<>();

    private record Execution(DashboardPanel panel, long timeMicros, long latencyMicros) {}

    private static final class Shape {
        private final Latencies latencies = new Latencies(SIGNIFICANT_DIGITS);
        private @Nullable Execution slowest;

        synchronized void addExecution(Execution execution) {
            latencies.recordLatency(execution.latencyMicros);
            if (slowest == null || execution.latencyMicros > slowest.latencyMicros) {
                slowest = execution;
            }
        }

        synchronized void printShape(Console console) {
            Execution execution = requireNonNull(slowest);
            console.printLatencies(execution.panel.getQueryClass().getLabel(), latencies);
            console.printLine(
                    "    %s", execution.panel.writeSql(execution.timeMicros).replaceAll("\\s+", " "));
        }
    }

    void recordLatency(String shapeKey, DashboardPanel panel, long timeMicros, long latencyMicros) {
        shapes.computeIfAbsent(shapeKey, _ -> new Shape())
                .addExecution(new Execution(panel, timeMicros, latencyMicros));
    }

    /** Prints the shapes with the highest p99. Call it after the last query has ended. */
    public void printSlowestShapes(Console console) {
        if (shapes.isEmpty()) {
            return;
        }
        console.printLine("%nThe shapes with the highest p99, each without its first run and with its slowest query:");
        console.printLatencyHeader();
        shapes.values().stream()
                .sorted(Comparator.<Shape>comparingDouble(shape -> shape.latencies.getMillis(99))
                        .thenComparingLong(shape -> shape.latencies.getFailureCount())
                        .reversed())
                .limit(PRINTED_SHAPE_COUNT)
                .forEach(shape -> shape.printShape(console));
    }
}
