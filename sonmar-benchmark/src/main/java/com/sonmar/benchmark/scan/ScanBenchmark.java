package com.sonmar.benchmark.scan;

import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.data.RowChunk;
import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.query.Panel;
import com.sonmar.benchmark.query.PanelTemplates;
import com.sonmar.benchmark.query.Query;
import com.sonmar.benchmark.target.SonmarTarget;
import com.sonmar.benchmark.target.TemporaryCluster;
import com.sonmar.common.concurrent.TaskGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** The {@code scan} workload: uncached queries on each tier beside DuckDB, as docs/performance-scans.md describes. */
public final class ScanBenchmark {
    private static final String TAIL_TABLE = "tail_events";
    private static final int PEAK_HOUR = 12;
    private static final int WRITER_COUNT = 4;

    private static final double BASE_BYTES = 3e9;
    private static final double ARCHIVE_BYTES_PER_ROW = 30;
    private static final double TAIL_BYTES_PER_ROW = 100;
    private static final String ROW_FORMAT = "%-22s %14s %14s %6s %11s %11s";

    private final Options options;
    private final Console console;
    private int wrongCount;

    public enum Tier {
        TAIL,
        ARCHIVE
    }

    /** {@code scale} multiplies the history of the {@code dashboards} workload. */
    public record Options(double scale, Set<Tier> tiers, int sampleCount, long seed) {}

    public ScanBenchmark(Options options, Console console) {
        this.options = options;
        this.console = console;
    }

    /** Runs the workload and prints its report. Returns whether both engines gave the same answers. */
    public boolean runWorkload(TemporaryCluster.Options clusterOptions) {
        Dataset dataset =
                new Dataset(options.seed, Dataset.Size.FULL.multiply(options.scale), Micros.readClock(), PEAK_HOUR);
        List<RowChunk> events = dataset.listHistory(Table.EVENTS);
        long rowCount = events.stream().mapToLong(RowChunk::rowCount).sum();
        double bytes = BASE_BYTES
                + rowCount * (ARCHIVE_BYTES_PER_ROW + (options.tiers.contains(Tier.TAIL) ? TAIL_BYTES_PER_ROW : 0));
        List<String> figures = new ArrayList<>();
        try (TemporaryCluster cluster = TemporaryCluster.startCluster(clusterOptions, bytes, bytes, console);
                SonmarTarget target = new SonmarTarget(cluster, console);
                ScanEngine sonmar = ScanEngine.connectToCluster(cluster);
                ScanEngine duckDb = ScanEngine.connectToDuckDb()) {
            target.createTables(dataset);
            // Compaction would replace the files that DuckDB reads.
            target.runStatement("CALL sonmar.pause_tiering('events')");
            target.importHistory(dataset);
            prepareDuckDb(duckDb, sonmar, cluster);
            console.printLine(
                    "%n%,d events on %d cores", rowCount, Runtime.getRuntime().availableProcessors());
            if (options.tiers.contains(Tier.ARCHIVE)) {
                timeFirstExecutions(sonmar, dataset);
                figures.add("archive " + compareEngines(sonmar, duckDb, "events", rowCount));
            }
            if (options.tiers.contains(Tier.TAIL)) {
                writeTail(target, events);
                duckDb.runStatement("CREATE TABLE " + TAIL_TABLE + " AS SELECT * FROM events");
                figures.add("tail " + compareEngines(sonmar, duckDb, TAIL_TABLE, rowCount));
            }
        }
        console.printLine(
                "%n%s",
                wrongCount == 0
                        ? "rows per CPU second relative to DuckDB, geometric mean: " + String.join(", ", figures)
                        : "invalid: " + wrongCount + " answers differ from DuckDB's");
        return wrongCount == 0;
    }

    /** DuckDB reads the archive's own files from the local disk, and gets copies of the small tables. */
    private static void prepareDuckDb(ScanEngine duckDb, ScanEngine sonmar, TemporaryCluster cluster) {
        duckDb.createParquetView("events", duckDb.listAppendOnlyFiles(cluster));
        duckDb.runStatement("CREATE TABLE stores (store_id integer, district integer)");
        duckDb.runStatement(
                "INSERT INTO stores VALUES " + toValues(sonmar.runStatement("SELECT store_id, district FROM stores")));
        duckDb.runStatement("CREATE TABLE holidays (holiday_date date, time_zone text)");
        duckDb.runStatement("INSERT INTO holidays VALUES "
                + toValues(sonmar.runStatement("SELECT holiday_date, time_zone FROM holidays")));
    }

    private static String toValues(List<List<String>> rows) {
        return rows.stream().map(row -> "('" + String.join("', '", row) + "')").collect(Collectors.joining(", "));
    }

    private void writeTail(SonmarTarget target, List<RowChunk> events) {
        console.printProgress("Writing the same events to the log");
        target.createTable(Table.EVENTS, TAIL_TABLE);
        target.runStatement("CALL sonmar.pause_tiering('" + TAIL_TABLE + "')");
        try (TaskGroup tasks = new TaskGroup(WRITER_COUNT)) {
            events.forEach(chunk -> tasks.submit(
                    () -> target.writeRows(TAIL_TABLE, chunk.generator().get(), "scan-" + chunk.minTimeMicros())));
            tasks.awaitCompletion();
        }
    }

    /** Times the holiday panel on each peak hour, whose data no worker has read yet. The first also runs cold code. */
    private void timeFirstExecutions(ScanEngine sonmar, Dataset dataset) {
        for (int hour = PEAK_HOUR; hour < PEAK_HOUR + 2; hour++) {
            long hourStart = dataset.getHolidays().getLast().getHourStart(hour);
            Panel panel = PanelTemplates.HOLIDAY_REFUNDS.withTimeStyle(Panel.TimeStyle.LITERAL);
            long startNanos = System.nanoTime();
            sonmar.runStatement(new Query(panel, hourStart, 0).toSql());
            console.printLine(
                    "Holiday panel on unread data of hour %d: %,.0f ms", hour, (System.nanoTime() - startNanos) / 1e6);
        }
    }

    /** Prints each query's median sample, and returns the geometric mean of the ratios. */
    private String compareEngines(ScanEngine sonmar, ScanEngine duckDb, String table, long rowCount) {
        console.printLine("%n%-22s %36s %23s", table, "M rows per CPU second (worst)", "wall time in ms");
        console.printLine(ROW_FORMAT, "", "Sonmar", "DuckDB", "ratio", "Sonmar", "DuckDB");
        double logRatioSum = 0;
        for (ScanQuery query : ScanQuery.values()) {
            String sql = query.toSql(table);
            String peerSql = query.toPeerSql(table);
            if (!sonmar.runStatement(sql).equals(duckDb.runStatement(peerSql))) {
                console.printLine("WRONG ANSWER: %s", sql);
                wrongCount++;
            }
            Samples.Pair samples = Samples.timeAlternately(sonmar, sql, duckDb, peerSql, options.sampleCount);
            Samples own = samples.own();
            Samples peer = samples.peer();
            double ratio = peer.getMedian(ScanEngine.Timing::cpuSeconds) / own.getMedian(ScanEngine.Timing::cpuSeconds);
            logRatioSum += Math.log(ratio);
            console.printLine(
                    ROW_FORMAT,
                    query.getLabel(),
                    own.formatRate(rowCount),
                    peer.formatRate(rowCount),
                    formatRatio(ratio),
                    Math.round(1000 * own.getMedian(ScanEngine.Timing::wallSeconds)),
                    Math.round(1000 * peer.getMedian(ScanEngine.Timing::wallSeconds)));
        }
        return formatRatio(Math.exp(logRatioSum / ScanQuery.values().length));
    }

    static String formatRatio(double ratio) {
        return String.format(Locale.ROOT, "%.2fx", ratio);
    }
}
