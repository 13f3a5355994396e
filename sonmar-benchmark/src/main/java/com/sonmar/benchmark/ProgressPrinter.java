package com.sonmar.benchmark;

import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.DashboardLoad;
import com.sonmar.benchmark.load.Latencies;
import com.sonmar.benchmark.load.LiveIngest;
import com.sonmar.benchmark.load.Timeline;
import com.sonmar.benchmark.target.ClusterMonitor;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Prints a line after each period of a {@link Timeline}: the panels and changes that ended in it, and each role's CPU use. */
record ProgressPrinter(DashboardLoad dashboards, LiveIngest ingest, ClusterMonitor monitor, Console console) {
    private record Counters(long timeMicros, long rowCount, Map<String, Duration> cpuTimes) {}

    /** {@code startMicros} is the start of a period. */
    void printPeriods(long startMicros, long endMicros) {
        Micros.sleepUntil(startMicros);
        Counters earlier = readCounters();
        for (long time = startMicros; time + Timeline.PERIOD_MICROS <= endMicros; time += Timeline.PERIOD_MICROS) {
            Micros.sleepUntil(time + Timeline.PERIOD_MICROS);
            Counters current = readCounters();
            Latencies panels = dashboards.getCompletions().getLatencies(time);
            console.printProgress(
                    "+%.0f s: %,d queries, %,d failed, %,d pending, p50 %s, p99 %s ms; %,.0f changes/s, %.1f s behind; cores: %s",
                    Micros.toSeconds(time + Timeline.PERIOD_MICROS - startMicros),
                    panels.getCount(),
                    panels.getFailureCount(),
                    dashboards.getPendingCount(),
                    Latencies.formatMillis(panels.getMillis(50)),
                    Latencies.formatMillis(panels.getMillis(99)),
                    (current.rowCount - earlier.rowCount) / Micros.toSeconds(current.timeMicros - earlier.timeMicros),
                    Micros.toSeconds(ingest.getLagMicros()),
                    formatCoreCounts(earlier, current));
            earlier = current;
        }
    }

    private Counters readCounters() {
        return new Counters(Micros.readClock(), ingest.getAcknowledgedRowCount(), monitor.readCpuTimes());
    }

    private static String formatCoreCounts(Counters earlier, Counters current) {
        return current.cpuTimes.entrySet().stream()
                .map(role -> {
                    Duration used = role.getValue().minus(earlier.cpuTimes.get(role.getKey()));
                    double coreCount = (double) Micros.fromDuration(used) / (current.timeMicros - earlier.timeMicros);
                    return role.getKey() + String.format(Locale.ROOT, " %.1f", coreCount);
                })
                .collect(Collectors.joining(", "));
    }
}
