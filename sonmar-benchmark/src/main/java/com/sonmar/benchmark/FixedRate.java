package com.sonmar.benchmark;

import com.google.common.collect.Comparators;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.Latencies;
import java.time.Duration;

/** Measures the p99 latency of panel queries at one offered rate. */
public final class FixedRate extends Scenario {
    /** One tiering round. */
    private static final Duration MAX_INGEST_ONLY_DURATION = Duration.ofSeconds(30);

    public FixedRate(DashboardBenchmark.Options options, Console console) {
        super(options, console);
    }

    @Override
    Duration getIngestOnlyDuration() {
        return Comparators.min(options.warmUp(), MAX_INGEST_ONLY_DURATION);
    }

    @Override
    String measureLoad(DashboardRun run) {
        DashboardRun.Measurement measurement = run.measureInterval(options.queryRate(), options.warmUp());
        run.printReport(measurement);
        return "p99 " + Latencies.formatMillis(run.getP99Millis(measurement)) + " ms";
    }
}
