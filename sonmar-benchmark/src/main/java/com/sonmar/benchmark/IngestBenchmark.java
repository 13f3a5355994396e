package com.sonmar.benchmark;

import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.ingest.FlussLoader;
import com.sonmar.benchmark.ingest.IngestMode;
import com.sonmar.benchmark.ingest.IngestRequests;
import com.sonmar.benchmark.ingest.IngestTarget;
import com.sonmar.benchmark.ingest.PointRequests;
import com.sonmar.benchmark.ingest.RowRequests;
import com.sonmar.benchmark.ingest.SonmarIngestTarget;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.Latencies;
import com.sonmar.benchmark.load.MeasuredInterval;
import com.sonmar.benchmark.target.ClusterMonitor;
import com.sonmar.benchmark.target.SonmarTarget;
import com.sonmar.benchmark.target.TemporaryCluster;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** The {@code ingest} workload, which docs/benchmarks.md describes. */
public final class IngestBenchmark {
    private static final double BASE_DISK_BYTES = 3e9;
    private static final double DISK_BYTES_PER_ROW = 100;
    private static final double MEMORY_BYTES = 6e9;
    private static final Duration REFUSAL_DELAY = Duration.ofSeconds(1);
    private static final double MAX_EXPECTED_ROWS_PER_SECOND = 5e6;

    /** {@code CATCH_UP} pauses tiering during the writes, and then times it. */
    public enum Tiering {
        PAUSED,
        ON,
        CATCH_UP
    }

    private final Options options;
    private final Console console;
    private final Latencies latencies = new Latencies();
    private final AtomicLong nextRequest = new AtomicLong();
    private final LongAdder totalRowCount = new LongAdder();
    private final LongAdder measuredRowCount = new LongAdder();

    /**
     *  @param rowsPerSecond the offered rate, or 0 for each client to send as soon as its last request is acknowledged
     * @param keyCount the number of keys that upserts choose from, or that point statements find
     */
    public record Options(
            IngestMode mode,
            SonmarTarget.WriteFormat format,
            Tiering tiering,
            double rowsPerSecond,
            int clientCount,
            int requestRowCount,
            int keyCount,
            Duration warmUp,
            Duration duration,
            long seed) {}

    public IngestBenchmark(Options options, Console console) {
        this.options = options;
        this.console = console;
    }

    /** Runs the workload and prints its report. Returns whether the table has the expected number of rows. */
    public boolean runWorkload(TemporaryCluster.Options clusterOptions) {
        double rowsPerSecond = options.rowsPerSecond > 0 ? options.rowsPerSecond : MAX_EXPECTED_ROWS_PER_SECOND;
        double diskBytes = BASE_DISK_BYTES
                + rowsPerSecond * options.warmUp.plus(options.duration).toSeconds() * DISK_BYTES_PER_ROW;
        try (SonmarIngestTarget target = new SonmarIngestTarget(
                TemporaryCluster.startCluster(clusterOptions, diskBytes, MEMORY_BYTES, console),
                options.mode.getTable(),
                options.format,
                console)) {
            target.createTable();
            if (options.tiering != Tiering.ON) {
                target.pauseTiering();
            }
            return measureRequests(
                    target,
                    options.mode.isPointStatement()
                            ? new PointRequests(target, options.mode, options.keyCount, options.seed)
                            : createRowRequests(target));
        }
    }

    /** Runs appends or upserts on Apache Fluss. */
    public boolean runOnFluss(Path parentDirectory) {
        try (IngestTarget target = FlussLoader.startTarget(options.mode.getTable(), parentDirectory)) {
            return measureRequests(target, createRowRequests(target));
        }
    }

    private IngestRequests createRowRequests(IngestTarget target) {
        return new RowRequests(
                target, options.mode.getTable(), options.requestRowCount, options.keyCount, options.seed);
    }

    private boolean measureRequests(IngestTarget target, IngestRequests requests) {
        console.printProgress(
                "Warming up for %d s, then measuring for %d s",
                options.warmUp.toSeconds(), options.duration.toSeconds());
        long start = Micros.readClock();
        long warmUpEnd = start + Micros.fromDuration(options.warmUp);
        MeasuredInterval interval = new MeasuredInterval(warmUpEnd, warmUpEnd + Micros.fromDuration(options.duration));
        ClusterMonitor monitor = target.startMonitor(interval);
        try (monitor;
                TaskGroup clients = new TaskGroup(options.clientCount)) {
            for (int client = 0; client < options.clientCount; client++) {
                clients.submit(() -> sendRequests(requests, start, interval));
            }
            clients.awaitCompletion();
        }
        recordUnsentRequests(start, interval);
        console.printLine(
                "%n%s, sharing %d cores with the load generator",
                target.describeSetup(), Runtime.getRuntime().availableProcessors());
        console.printLine(
                "Mode %s, %d clients, %,d rows a request%n",
                options.mode, options.clientCount, options.requestRowCount);
        console.printLatencyHeader();
        console.printLatencies("acknowledgement", latencies);
        monitor.printReport(console);
        new CpuCosts(monitor.getCoreCounts(), measuredRowCount.sum() / interval.getSeconds()).printEventCosts(console);
        if (options.tiering == Tiering.CATCH_UP && target instanceof SonmarIngestTarget sonmar) {
            sonmar.measureCatchUp(totalRowCount.sum(), console);
        }
        IngestRequests.Total total = requests.readTotal(totalRowCount.sum());
        console.printProgress(
                "%,d rows were acknowledged; for %s the table has %,d, expected %,d",
                totalRowCount.sum(), total.name(), total.actual(), total.expected());
        boolean isRight = total.actual() == total.expected();
        console.printLine(
                isRight ? "%.0f rows/s" : "invalid: wrong " + total.name(),
                measuredRowCount.sum() / interval.getSeconds());
        return isRight;
    }

    private void sendRequests(IngestRequests requests, long startMicros, MeasuredInterval interval) {
        while (Micros.readClock() < interval.endMicros()) {
            long request = nextRequest.getAndIncrement();
            Runnable write = requests.prepareRequest(request);
            long dueTime = options.rowsPerSecond > 0 ? getDueTime(startMicros, request) : Micros.readClock();
            Micros.sleepUntil(Math.min(dueTime, interval.endMicros()));
            runUntilAdmitted(write, interval);
            long now = Micros.readClock();
            totalRowCount.add(options.requestRowCount);
            if (interval.containsTime(dueTime)) {
                latencies.recordLatency(now - dueTime);
            }
            if (interval.containsTime(now)) {
                measuredRowCount.add(options.requestRowCount);
            }
        }
    }

    /** A gateway refuses writes while many wait, as with hundreds of clients before its code is compiled. The delay counts as latency. */
    private static void runUntilAdmitted(Runnable write, MeasuredInterval interval) {
        while (true) {
            try {
                write.run();
                return;
            } catch (SonmarException e) {
                if (e.getState() != SqlState.INSUFFICIENT_RESOURCES
                        || Micros.readClock() > interval.endMicros() + Micros.MINUTE) {
                    throw e;
                }
                Futures.sleep(REFUSAL_DELAY);
            }
        }
    }

    private void recordUnsentRequests(long startMicros, MeasuredInterval interval) {
        for (long request = nextRequest.get();
                options.rowsPerSecond > 0 && getDueTime(startMicros, request) < interval.endMicros();
                request++) {
            if (interval.containsTime(getDueTime(startMicros, request))) {
                latencies.recordFailure();
            }
        }
    }

    private long getDueTime(long startMicros, long request) {
        return startMicros + (long) (request * options.requestRowCount / options.rowsPerSecond * Micros.SECOND);
    }
}
