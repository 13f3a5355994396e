package com.sonmar.benchmark.load;

import com.sonmar.benchmark.data.Micros;
import java.io.PrintWriter;
import java.util.Locale;

/** Prints progress and reports. */
public final class Console {
    private static final String LATENCY_FORMAT = "%-28s %9s %7s %9s %9s %9s %9s";

    private final PrintWriter output;
    private final long startMicros = Micros.readClock();

    public Console(PrintWriter output) {
        this.output = output;
    }

    public void printLine(String format, Object... arguments) {
        output.println(String.format(Locale.ROOT, format, arguments));
        output.flush();
    }

    /** Prints a line after the elapsed time. */
    public void printProgress(String format, Object... arguments) {
        printLine(
                "[%5.1f s] %s",
                Micros.toSeconds(Micros.readClock() - startMicros), String.format(Locale.ROOT, format, arguments));
    }

    public void printLatencyHeader() {
        printLine(LATENCY_FORMAT, "latency in ms", "count", "failed", "p50", "p99", "p99.9", "max");
    }

    public void printLatencies(String label, Latencies latencies) {
        printLine(
                LATENCY_FORMAT,
                label,
                latencies.getCount(),
                latencies.getFailureCount(),
                Latencies.formatMillis(latencies.getMillis(50)),
                Latencies.formatMillis(latencies.getMillis(99)),
                Latencies.formatMillis(latencies.getMillis(99.9)),
                Latencies.formatMillis(latencies.getMillis(100)));
    }

    /** Prints nothing if there were no failures. */
    public void printFailures(String label, FailureLog failures) {
        if (failures.getCount() > 0) {
            printLine("%s: %,d", label, failures.getCount());
            failures.getMessages().forEach(message -> printLine("  %s", message));
        }
    }
}
