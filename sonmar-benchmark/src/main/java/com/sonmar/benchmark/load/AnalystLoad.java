package com.sonmar.benchmark.load;

import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.query.PanelGenerator;
import com.sonmar.benchmark.query.Query;
import com.sonmar.common.concurrent.Futures;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;

/** Analysts who each send a new heavy query as soon as their last one ends. */
public final class AnalystLoad implements AutoCloseable {
    private static final long TIMEOUT_MICROS = 90 * Micros.SECOND;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Latencies latencies = new Latencies();
    private final FailureLog failures = new FailureLog();

    /** Starts the analysts, who send until the end of {@code interval}. */
    public AnalystLoad(QueryClient client, Dataset dataset, long seed, int analystCount, MeasuredInterval interval) {
        this(
                client,
                dataset,
                seed,
                analystCount,
                interval,
                generator -> new Query(generator.createAdHocQuery(), Micros.readClock(), 0));
    }

    public AnalystLoad(
            QueryClient client,
            Dataset dataset,
            long seed,
            int analystCount,
            MeasuredInterval interval,
            Function<PanelGenerator, Query> queryFactory) {
        for (int analyst = 1; analyst <= analystCount; analyst++) {
            PanelGenerator generator = new PanelGenerator(dataset, seed + analyst);
            threads.submit(() -> runQueries(client, () -> queryFactory.apply(generator), interval));
        }
    }

    /** Returns the latencies of the queries that ended in the measured interval. */
    public Latencies getLatencies() {
        return latencies;
    }

    public FailureLog getFailures() {
        return failures;
    }

    /** Cancels the queries that are still running. */
    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }

    private void runQueries(QueryClient client, Supplier<Query> queries, MeasuredInterval interval) {
        for (long start = Micros.readClock();
                start < interval.endMicros() && !threads.isShutdown();
                start = Micros.readClock()) {
            try {
                long end =
                        client.runQuery(queries.get(), start + TIMEOUT_MICROS).arrivalMicros();
                if (interval.containsTime(end)) {
                    latencies.recordLatency(end - start);
                }
            } catch (RuntimeException e) {
                if (interval.containsTime(Micros.readClock())) {
                    failures.recordFailure(e);
                    latencies.recordFailure();
                }
                Futures.sleep(RETRY_DELAY);
            }
        }
    }
}
