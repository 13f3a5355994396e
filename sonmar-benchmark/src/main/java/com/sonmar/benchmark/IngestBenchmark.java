package com.sonmar.benchmark;

import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.data.Retail;
import com.sonmar.benchmark.data.Rows;
import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.Latencies;
import com.sonmar.benchmark.load.MeasuredInterval;
import com.sonmar.benchmark.model.Answer;
import com.sonmar.benchmark.target.ClusterMonitor;
import com.sonmar.benchmark.target.SonmarSession;
import com.sonmar.benchmark.target.SonmarTarget;
import com.sonmar.benchmark.target.TemporaryCluster;
import com.sonmar.common.concurrent.TaskGroup;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** The {@code ingest} workload, which docs/benchmarks.md describes. */
public final class IngestBenchmark {
    private static final double BASE_DISK_BYTES = 3e9;
    private static final double DISK_BYTES_PER_ROW = 100;
    private static final double MEMORY_BYTES = 6e9;
    private static final double MAX_EXPECTED_ROWS_PER_SECOND = 5e6;
    private static final long COUNT_TIMEOUT_MICROS = 5 * Micros.MINUTE;

    /** An odd multiplier, which maps consecutive numbers to distinct keys all over the range of bigint. */
    private static final long KEY_MULTIPLIER = 0xd1342543de82ef95L;

    private final Options options;
    private final Console console;
    private final Latencies latencies = new Latencies();
    private final AtomicLong nextRequest = new AtomicLong();
    private final LongAdder totalRowCount = new LongAdder();
    private final LongAdder measuredRowCount = new LongAdder();
    private final BitSet writtenKeys = new BitSet();

    /**
     * @param table {@code EVENTS} for appends, {@code ORDERS} for upserts
     * @param rowsPerSecond the offered rate, or 0 for each client to send as soon as its last request is acknowledged
     * @param keyCount the number of keys that upserts choose from
     */
    public record Options(
            Table table,
            SonmarTarget.WriteFormat format,
            boolean pausesTiering,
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
        try (TemporaryCluster cluster =
                        TemporaryCluster.startCluster(clusterOptions, diskBytes, MEMORY_BYTES, console);
                SonmarTarget target = new SonmarTarget(cluster, console)) {
            target.createTable(options.table);
            if (options.pausesTiering) {
                target.runStatement("CALL sonmar.pause_tiering('" + options.table.getSqlName() + "')");
            }
            console.printProgress(
                    "Warming up for %d s, then measuring for %d s",
                    options.warmUp.toSeconds(), options.duration.toSeconds());
            long start = Micros.readClock();
            long warmUpEnd = start + Micros.fromDuration(options.warmUp);
            MeasuredInterval interval =
                    new MeasuredInterval(warmUpEnd, warmUpEnd + Micros.fromDuration(options.duration));
            ClusterMonitor monitor = new ClusterMonitor(cluster, target, interval);
            try (monitor;
                    TaskGroup clients = new TaskGroup(options.clientCount)) {
                for (int client = 0; client < options.clientCount; client++) {
                    clients.submit(() -> sendRequests(target, start, interval));
                }
                clients.awaitCompletion();
            }
            recordUnsentRequests(start, interval);
            console.printLine("%n%s", Workloads.describeMachine(cluster));
            console.printLine(
                    "Table %s, format %s, tiering %s, %d clients, %,d rows a request%n",
                    options.table.getSqlName(),
                    options.format,
                    options.pausesTiering ? "paused" : "on",
                    options.clientCount,
                    options.requestRowCount);
            console.printLatencyHeader();
            console.printLatencies("acknowledgement", latencies);
            monitor.printReport(console);
            boolean isCountRight = checkRowCount(target);
            console.printLine(
                    isCountRight ? "%.0f rows/s" : "invalid: wrong row count",
                    measuredRowCount.sum() / interval.getSeconds());
            return isCountRight;
        }
    }

    private void sendRequests(SonmarTarget target, long startMicros, MeasuredInterval interval) {
        while (Micros.readClock() < interval.endMicros()) {
            long request = nextRequest.getAndIncrement();
            Runnable write = target.prepareWrite(generateRows(request), options.format, "request-" + request);
            long dueTime = options.rowsPerSecond > 0 ? getDueTime(startMicros, request) : Micros.readClock();
            Micros.sleepUntil(Math.min(dueTime, interval.endMicros()));
            write.run();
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

    private Rows generateRows(long request) {
        Rows rows = new Rows(options.table, options.requestRowCount);
        long now = Micros.readClock();
        if (options.table == Table.EVENTS) {
            for (int row = 0; row < options.requestRowCount; row++) {
                Retail.appendEvent(
                        rows, options.seed, (request * options.requestRowCount + row) * KEY_MULTIPLIER, now + row);
            }
            return rows;
        }
        int[] keyIndexes = new SplittableRandom(options.seed + request)
                .ints(options.requestRowCount, 0, options.keyCount)
                .toArray();
        for (int keyIndex : keyIndexes) {
            Retail.appendOrder(rows, options.seed, keyIndex * KEY_MULTIPLIER, request, now);
        }
        synchronized (writtenKeys) {
            Arrays.stream(keyIndexes).forEach(writtenKeys::set);
        }
        return rows;
    }

    private boolean checkRowCount(SonmarTarget target) {
        long expectedCount = options.table == Table.EVENTS ? totalRowCount.sum() : writtenKeys.cardinality();
        long deadline = Micros.readClock() + COUNT_TIMEOUT_MICROS;
        try (SonmarSession session = target.openSession(deadline)) {
            Answer answer = session.runStatement("SELECT count(*) FROM " + options.table.getSqlName(), deadline);
            long actualCount = ((BigDecimal) answer.rows().getFirst().getFirst()).longValueExact();
            console.printProgress(
                    "%,d rows were acknowledged; the table has %,d, expected %,d",
                    totalRowCount.sum(), actualCount, expectedCount);
            return actualCount == expectedCount;
        }
    }
}
