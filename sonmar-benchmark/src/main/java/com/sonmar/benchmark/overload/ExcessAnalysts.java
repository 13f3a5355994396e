package com.sonmar.benchmark.overload;

import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.load.AnalystLoad;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.FailureLog;
import com.sonmar.benchmark.load.Latencies;
import com.sonmar.benchmark.load.MeasuredInterval;
import com.sonmar.benchmark.load.RunningLoad;
import com.sonmar.benchmark.query.PanelGenerator;
import java.util.SplittableRandom;

/** Analysts whose queries each hold tens of millions of rows. */
public final class ExcessAnalysts implements ExcessLoad {
    private static final int ANALYST_COUNT = 40;

    private final RunningLoad load;
    private Latencies singleLatencies = new Latencies();
    private Latencies latencies = new Latencies();
    private FailureLog failures = new FailureLog();

    public ExcessAnalysts(RunningLoad load) {
        this.load = load;
    }

    @Override
    public void measureCapacity(MeasuredInterval interval) {
        singleLatencies = runAnalysts(1, interval).getLatencies();
    }

    @Override
    public void sendExcess(MeasuredInterval interval) {
        AnalystLoad analysts = runAnalysts(ANALYST_COUNT, interval);
        latencies = analysts.getLatencies();
        failures = analysts.getFailures();
    }

    @Override
    public String printReport(MeasuredInterval interval, Console console) {
        console.printLatencies("large query, 1 analyst", singleLatencies);
        console.printLatencies("large query, " + ANALYST_COUNT + " analysts", latencies);
        console.printFailures("Failed large queries", failures);
        return "%d large queries completed, %d failed"
                .formatted(latencies.getSuccessCount(), latencies.getFailureCount());
    }

    private AnalystLoad runAnalysts(int analystCount, MeasuredInterval interval) {
        long seed = new SplittableRandom(load.dataset().getSeed() + analystCount).nextLong();
        try (AnalystLoad analysts = new AnalystLoad(
                load.client(), load.dataset(), seed, analystCount, interval, PanelGenerator::createLargeQuery)) {
            Micros.sleepUntil(interval.endMicros());
            return analysts;
        }
    }
}
