package com.sonmar.benchmark;

import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.Latencies;

/** Measures the p99 latency of panel queries at one offered rate. */
public final class FixedRate extends Scenario {
    public FixedRate(DashboardBenchmark.Options options, Console console) {
        super(options, console);
    }

    @Override
    String measureLoad(DashboardRun run) {
        DashboardRun.Measurement measurement = run.measureInterval(options.queryRate(), options.warmUp());
        run.printReport(measurement);
        return "p99 " + Latencies.formatMillis(run.getP99Millis(measurement)) + " ms";
    }
}
