package com.sonmar.benchmark;

import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.Latencies;
import java.time.Duration;
import java.util.Locale;

/** Finds the highest query rate that a target sustains, by doubling or halving the rate and then bisecting. */
public final class RateSearch extends Scenario {
    /** Queues grow without bound under overload, so the median and the ingest lag reveal it whatever the slowest panel costs. */
    private static final double MAX_MEDIAN_MILLIS = 500;

    private static final double MAX_INGEST_LAG_MILLIS = 2000;
    private static final double PRECISION = 1.1;
    private static final double MIN_QUERY_RATE = 1.6;
    private static final int TYPICAL_STEP_COUNT = 7;

    private final Duration p99Limit;

    public RateSearch(DashboardBenchmark.Options options, Duration p99Limit, Console console) {
        super(options, console);
        this.p99Limit = p99Limit;
    }

    @Override
    Duration getLoadDuration() {
        return super.getLoadDuration().multipliedBy(TYPICAL_STEP_COUNT);
    }

    @Override
    String measureLoad(DashboardRun run) {
        double sustainedRate = 0;
        double failedRate = Double.POSITIVE_INFINITY;
        DashboardRun.Measurement best = null;
        double rate = Math.max(MIN_QUERY_RATE, options.queryRate());
        while (failedRate > sustainedRate * PRECISION && rate >= MIN_QUERY_RATE) {
            DashboardRun.Measurement measurement = run.measureInterval(rate, options.warmUp());
            if (checkStep(run, measurement)) {
                sustainedRate = rate;
                best = measurement;
            } else {
                failedRate = rate;
            }
            if (Double.isInfinite(failedRate)) {
                rate *= 2;
            } else {
                rate = sustainedRate == 0 ? rate / 2 : Math.sqrt(sustainedRate * failedRate);
            }
        }
        if (best == null) {
            return "0 queries/s";
        }
        run.printReport(best);
        return String.format(Locale.ROOT, "%.1f queries/s", getQueryRate(best));
    }

    /** Prints the step's result, and returns whether its rate was sustained. */
    private boolean checkStep(DashboardRun run, DashboardRun.Measurement measurement) {
        Latencies queries = measurement.getQueryLatencies();
        double acknowledgementMillis = measurement.acknowledgements().getMillis(99);
        boolean isSustained = queries.getMillis(50) <= MAX_MEDIAN_MILLIS
                && run.getP99Millis(measurement) <= p99Limit.toMillis()
                && acknowledgementMillis <= MAX_INGEST_LAG_MILLIS;
        console.printProgress(
                "%,.1f queries/s: p50 %s ms, p99 %s ms, %d failed, acknowledgement p99 %s ms: %s",
                getQueryRate(measurement),
                Latencies.formatMillis(queries.getMillis(50)),
                Latencies.formatMillis(queries.getMillis(99)),
                queries.getFailureCount(),
                Latencies.formatMillis(acknowledgementMillis),
                isSustained ? "sustained" : "not sustained");
        return isSustained;
    }

    private static double getQueryRate(DashboardRun.Measurement measurement) {
        return measurement.getQueryLatencies().getCount()
                / measurement.interval().getSeconds();
    }
}
