package com.sonmar.benchmark;

import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.load.LiveIngest;
import java.time.Duration;

/** The disk space and memory that a run of the {@code dashboards} workload needs at its peak. */
record ResourceEstimate(double diskBytes, double memoryBytes) {
    private static final double BASE_DISK_BYTES = 2e9;
    private static final double BYTES_PER_IMPORTED_ROW = 15;
    private static final double BYTES_PER_TIERED_ROW = 18;

    /** All three replicas together. */
    private static final double LOG_BYTES_PER_ROW = 70;

    /** A row stays in the log for a tiering and an expiry interval beyond {@code cut.retention}, or until it is offloaded. */
    private static final double TRIM_DELAY_SECONDS = 60;

    private static final double OFFLOAD_DELAY_SECONDS = 240;
    private static final double IMPORTED_ROWS_PER_SECOND = 6e6;
    private static final double BASE_MEMORY_BYTES = 6e9;
    private static final double MEMORY_BYTES_PER_SCALE = 58e9;

    static ResourceEstimate estimateRun(
            DashboardBenchmark.Options options, long historyRowCount, Duration loadDuration, Duration cutRetention) {
        double rate = options.getSize().changesPerSecond();
        double windowRowCount = rate * Micros.toSeconds(Dataset.WINDOW_MICROS);
        boolean importsWindow = options.fill() == DashboardBenchmark.Fill.IMPORT;
        double fillRate = importsWindow ? rate : rate * LiveIngest.getCatchUpFactor(rate);
        double fillSeconds = windowRowCount / (importsWindow ? IMPORTED_ROWS_PER_SECOND : fillRate - rate);
        double logSeconds = Math.min(OFFLOAD_DELAY_SECONDS, cutRetention.toSeconds() + TRIM_DELAY_SECONDS);
        double liveRowCount = fillRate * fillSeconds + rate * loadDuration.toSeconds();
        double logRowCount = fillRate * Math.min(logSeconds, fillSeconds)
                + rate * Math.clamp(logSeconds - fillSeconds, 0, (double) loadDuration.toSeconds());
        return new ResourceEstimate(
                BASE_DISK_BYTES
                        + (historyRowCount + (importsWindow ? windowRowCount : 0)) * BYTES_PER_IMPORTED_ROW
                        + liveRowCount * BYTES_PER_TIERED_ROW
                        + logRowCount * LOG_BYTES_PER_ROW,
                BASE_MEMORY_BYTES + options.scale() * MEMORY_BYTES_PER_SCALE);
    }
}
