package com.sonmar.benchmark.metadata;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.data.Retail;
import com.sonmar.benchmark.data.Rows;
import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.Latencies;
import com.sonmar.benchmark.load.MeasuredInterval;
import com.sonmar.benchmark.target.ClusterMonitor;
import com.sonmar.benchmark.target.SonmarTarget;
import com.sonmar.benchmark.target.TemporaryCluster;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.union.Cut;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** The {@code tables} workload, which docs/benchmarks.md describes. */
public final class TablesBenchmark {
    private static final double BASE_DISK_BYTES = 3e9;
    private static final double DISK_BYTES_PER_ROW = 100;
    private static final double MEMORY_BYTES = 6e9;
    private static final int REQUESTS_PER_SECOND = 20;
    private static final int MAX_PENDING_REQUEST_COUNT = 64;
    private static final int DDL_CLIENT_COUNT = 4;

    private final Options options;
    private final Console console;
    private final AtomicLong sentRequestCount = new AtomicLong();
    private final AtomicLong acknowledgedRequestCount = new AtomicLong();
    private final AtomicLong wrongAnswerCount = new AtomicLong();
    private final Multiset<String> rowCountsByTable = ConcurrentHashMultiset.create();
    private final AtomicLong nextKey = new AtomicLong();

    public record Options(int tableCount, int rowsPerSecond, Duration duration, long seed) {
        int getRequestRowCount() {
            return rowsPerSecond / REQUESTS_PER_SECOND;
        }
    }

    public TablesBenchmark(Options options, Console console) {
        this.options = options;
        this.console = console;
    }

    /** Runs the workload and prints its report. Returns whether all answers were right. */
    public boolean runWorkload(TemporaryCluster.Options clusterOptions) {
        double diskBytes = BASE_DISK_BYTES
                + DISK_BYTES_PER_ROW
                        * options.rowsPerSecond
                        * options.duration.multipliedBy(5).toSeconds();
        try (TemporaryCluster cluster =
                        TemporaryCluster.startCluster(clusterOptions, diskBytes, MEMORY_BYTES, console);
                SonmarTarget target = new SonmarTarget(cluster, console)) {
            target.createTable(Table.EVENTS);
            double singleP99 = measurePhase(cluster, target, 0);
            console.printLine("%nWhile the other tables are created");
            Future<Double> creation =
                    CompletableFuture.supplyAsync(() -> createTables(target), Thread::startVirtualThread);
            measureInterval(cluster, target, 0);
            double creationSeconds = Futures.getResult(creation);
            double p99 = measurePhase(cluster, target, options.tableCount);
            checkRowCounts(target);
            if (wrongAnswerCount.get() > 0) {
                console.printLine("invalid: %d wrong answers", wrongAnswerCount.get());
                return false;
            }
            console.printLine(
                    "%d tables created in %.1f s; query p99 %s ms, %.2fx that of a single table",
                    options.tableCount, creationSeconds, Latencies.formatMillis(p99), p99 / singleP99);
            return true;
        }
    }

    /** Every other table is keyed, and each gets one row. Returns the seconds that the DDL took. */
    private double createTables(SonmarTarget target) {
        long start = Micros.readClock();
        forEachTable(index -> runStatement(
                target,
                "CREATE TABLE %s (id bigint%s, note text)"
                        .formatted(getTableName(index), index % 2 == 0 ? "" : " PRIMARY KEY")));
        double seconds = Micros.toSeconds(Micros.readClock() - start);
        console.printProgress("Created %,d tables in %.1f s", options.tableCount, seconds);
        forEachTable(index -> insertRow(target, index));
        return seconds;
    }

    private void forEachTable(IntConsumer action) {
        try (TaskGroup clients = new TaskGroup(DDL_CLIENT_COUNT)) {
            IntStream.range(0, options.tableCount).forEach(index -> clients.submit(() -> action.accept(index)));
            clients.awaitCompletion();
        }
    }

    /** Returns the p99 of the queries after the warm-up, in milliseconds. */
    private double measurePhase(TemporaryCluster cluster, SonmarTarget target, int tableCount) {
        console.printLine("%nWith %,d other tables, warm-up", tableCount);
        measureInterval(cluster, target, tableCount);
        console.printLine("%nWith %,d other tables", tableCount);
        return measureInterval(cluster, target, tableCount);
    }

    private double measureInterval(TemporaryCluster cluster, SonmarTarget target, int tableCount) {
        Latencies writes = new Latencies();
        Latencies queries = new Latencies();
        long startVersion = readCatalogVersion(target);
        long start = Micros.readClock();
        MeasuredInterval interval = new MeasuredInterval(start, start + Micros.fromDuration(options.duration));
        SplittableRandom random = new SplittableRandom(options.seed + nextKey.get());
        ClusterMonitor monitor = new ClusterMonitor(cluster, target, interval);
        try (monitor;
                TaskGroup requests = new TaskGroup(MAX_PENDING_REQUEST_COUNT)) {
            for (long request = 0; request < interval.getSeconds() * REQUESTS_PER_SECOND; request++) {
                long dueMicros = start + request * Micros.SECOND / REQUESTS_PER_SECOND;
                Micros.sleepUntil(dueMicros);
                requests.submit(() -> writeAndQuery(target, dueMicros, writes, queries));
                if (tableCount > 0 && request % REQUESTS_PER_SECOND == 0) {
                    int tableIndex = random.nextInt(tableCount);
                    requests.submit(() -> insertRow(target, tableIndex));
                }
            }
            requests.awaitCompletion();
        }
        console.printLatencyHeader();
        console.printLatencies("acknowledgement", writes);
        console.printLatencies("query", queries);
        monitor.printReport(console);
        console.printLine("New catalog versions: %,d", readCatalogVersion(target) - startVersion);
        return queries.getMillis(99);
    }

    /** Appends to the busy table, and then checks that a query counts those rows. */
    private void writeAndQuery(SonmarTarget target, long dueMicros, Latencies writes, Latencies queries) {
        int rowCount = options.getRequestRowCount();
        long request = sentRequestCount.getAndIncrement();
        Rows rows = new Rows(Table.EVENTS, rowCount);
        for (int row = 0; row < rowCount; row++) {
            Retail.appendEvent(rows, options.seed, request * rowCount + row, dueMicros);
        }
        target.prepareWrite(rows, "request-" + request).run();
        long minRowCount = acknowledgedRequestCount.incrementAndGet() * rowCount;
        long acknowledgedMicros = Micros.readClock();
        writes.recordLatency(acknowledgedMicros - dueMicros);
        target.runInSession(session -> {
            long count = toLong(session.runStatement("SELECT count(*) FROM events")
                    .rows()
                    .getFirst()
                    .getFirst());
            if (count < minRowCount || count > sentRequestCount.get() * rowCount) {
                wrongAnswerCount.incrementAndGet();
            }
        });
        queries.recordLatency(Micros.readClock() - acknowledgedMicros);
    }

    private void insertRow(SonmarTarget target, int tableIndex) {
        runStatement(
                target,
                "INSERT INTO %s VALUES (%d, 'note')".formatted(getTableName(tableIndex), nextKey.getAndIncrement()));
        rowCountsByTable.add(getTableName(tableIndex));
    }

    private void checkRowCounts(SonmarTarget target) {
        long start = Micros.readClock();
        Multiset<String> actual = HashMultiset.create();
        target.runStatement(
                        "SELECT table_name, archive_rows + tail_rows FROM sonmar.tiering WHERE table_name <> 'events'")
                .rows()
                .forEach(row -> actual.add(String.valueOf(row.getFirst()), Math.toIntExact(toLong(row.getLast()))));
        console.printProgress("Read sonmar.tiering in %.1f s", Micros.toSeconds(Micros.readClock() - start));
        if (!actual.equals(rowCountsByTable)) {
            wrongAnswerCount.incrementAndGet();
        }
    }

    private static long readCatalogVersion(SonmarTarget target) {
        AtomicLong version = new AtomicLong();
        target.runInSession(session -> {
            session.runStatement("SELECT count(*) FROM events");
            version.set(Cut.parseToken(session.readLastCutToken()).catalogVersion());
        });
        return version.get();
    }

    private static void runStatement(SonmarTarget target, String sql) {
        target.runInSession(session -> session.runStatement(sql));
    }

    private static long toLong(Object number) {
        return ((BigDecimal) number).longValueExact();
    }

    private static String getTableName(int index) {
        return "idle_" + index;
    }
}
