package com.sonmar.benchmark;

import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Holiday;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.load.AnalystLoad;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.DashboardLoad;
import com.sonmar.benchmark.load.Latencies;
import com.sonmar.benchmark.load.LiveIngest;
import com.sonmar.benchmark.load.MeasuredInterval;
import com.sonmar.benchmark.load.QueryClient;
import com.sonmar.benchmark.model.Sample;
import com.sonmar.benchmark.query.PanelGenerator;
import com.sonmar.benchmark.target.ClusterMonitor;
import com.sonmar.benchmark.target.SonmarTarget;
import com.sonmar.benchmark.target.TemporaryCluster;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.util.List;
import java.util.Map;

/** The {@code dashboards} workload, which docs/benchmarks.md describes. */
public final class DashboardBenchmark {
    /** The settings of the workload's cluster, unless the user overrides them. */
    public static final Map<String, String> SETTINGS =
            Map.of("cut.retention", "2m", "object-store.latency", "20ms", "object-store.failure-rate", "0.01");

    private static final int PEAK_HOUR = 12;
    private static final int SAMPLES_PER_CLASS = 30;
    private static final long FILL_TIMEOUT_MICROS = 10 * Micros.MINUTE;
    private static final double BASE_DISK_BYTES = 3e9;
    private static final double DISK_BYTES_PER_SCALE = 58e9;
    private static final double DISK_BYTES_PER_LIVE_ROW = 20;
    private static final double BASE_MEMORY_BYTES = 6e9;
    private static final double MEMORY_BYTES_PER_SCALE = 58e9;

    private final Options options;
    private final Console console;

    /** {@code scale} multiplies the event rate and the history, and {@code queryRate} is in queries per second. */
    public record Options(
            double scale,
            double queryRate,
            int analystCount,
            Duration warmUp,
            Duration duration,
            Duration timeout,
            long seed) {}

    public DashboardBenchmark(Options options, Console console) {
        this.options = options;
        this.console = console;
    }

    /** Runs the workload and prints its report. Returns whether every checked answer was right. */
    public boolean runWorkload(TemporaryCluster.Options clusterOptions) {
        Dataset.Size size = Dataset.Size.FULL.multiply(options.scale);
        double liveRowCount =
                size.changesPerSecond() * options.warmUp.plus(options.duration).toSeconds();
        double diskBytes =
                BASE_DISK_BYTES + options.scale * DISK_BYTES_PER_SCALE + liveRowCount * DISK_BYTES_PER_LIVE_ROW;
        double memoryBytes = BASE_MEMORY_BYTES + options.scale * MEMORY_BYTES_PER_SCALE;
        Dataset dataset;
        Outcome outcome;
        try (TemporaryCluster cluster = TemporaryCluster.startCluster(clusterOptions, diskBytes, memoryBytes, console);
                SonmarTarget target = new SonmarTarget(cluster, console)) {
            dataset = new Dataset(options.seed, size, Micros.readClock(), PEAK_HOUR);
            console.printProgress("Loading %,d rows of history", dataset.getHistoryRowCount());
            target.loadHistory(dataset);
            outcome = measureLoad(cluster, target, dataset, size);
        }
        console.printProgress("Checking %d answers against the model", outcome.samples.size());
        int wrongCount = Workloads.countWrongAnswers(dataset, outcome.samples, console);
        console.printProgress("Checked %d answers at their own cuts: %d wrong", outcome.samples.size(), wrongCount);
        console.printLine("%s", wrongCount == 0 ? outcome.figure : "invalid: " + wrongCount + " wrong answers");
        return wrongCount == 0;
    }

    private record Outcome(List<Sample> samples, String figure) {}

    private Outcome measureLoad(TemporaryCluster cluster, SonmarTarget target, Dataset dataset, Dataset.Size size) {
        int dashboardCount = (int) Math.ceil(options.queryRate
                * Micros.toSeconds(DashboardLoad.REFRESH_MICROS)
                / PanelGenerator.PANELS_PER_DASHBOARD);
        LiveIngest ingest = new LiveIngest(target, dataset);
        QueryClient client = new QueryClient(
                target, ingest, Micros.fromDuration(options.warmUp.plus(options.duration)) / SAMPLES_PER_CLASS);
        DashboardLoad dashboards = new DashboardLoad(client, dataset, options.seed, dashboardCount, options.timeout);
        boolean isWindowFull;
        MeasuredInterval interval;
        AnalystLoad analysts;
        ClusterMonitor monitor;
        try (ingest) {
            isWindowFull = Workloads.fillWindow(ingest, FILL_TIMEOUT_MICROS, console);
            long start = Micros.readClock() + Micros.fromDuration(options.warmUp);
            interval = new MeasuredInterval(start, start + Micros.fromDuration(options.duration));
            ingest.setMeasuredInterval(interval);
            console.printProgress(
                    "Warming up for %d s, then measuring for %d s",
                    options.warmUp.toSeconds(), options.duration.toSeconds());
            analysts = new AnalystLoad(client, dataset, options.seed, options.analystCount, interval);
            monitor = new ClusterMonitor(cluster, target, interval);
            try (analysts;
                    monitor) {
                dashboards.refreshDashboards(interval, computeHourShiftSeconds(interval));
                ingest.waitUntilAcknowledged(
                        interval.endMicros(), interval.endMicros() + Micros.fromDuration(options.timeout));
            }
        }
        console.printLine("%n%s", Workloads.describeMachine(cluster));
        console.printLine(
                "Scale %s, seed %d: %,d rows of history, %,d live rows, %,.0f changes/s offered",
                options.scale,
                options.seed,
                dataset.getHistoryRowCount(),
                ingest.getAcknowledgedRowCount(),
                size.changesPerSecond());
        DashboardLoad.Results results = dashboards.getResults();
        console.printLine(
                "%,d dashboards, %,.1f queries/s offered, %,d distinct panels of %d shapes, %d analysts",
                dashboardCount,
                results.queries().getCount() / interval.getSeconds(),
                dashboards.getDistinctPanelCount(),
                dashboards.getShapeCount(),
                options.analystCount);
        console.printLine("Every figure is measured over %.0f s; none is extrapolated.%n", interval.getSeconds());
        printLatencies(results, ingest, analysts);
        console.printFailures("Sampled answers whose cut could not be read", client.getSamplingFailures());
        monitor.printReport(console);
        if (!isWindowFull) {
            console.printLine("Ingest did not catch up before the warm-up, so the offered load was not reached.");
        }
        double p99 = isWindowFull ? results.queries().getMillis(99) : Double.POSITIVE_INFINITY;
        return new Outcome(client.getSamples(), "p99 " + Latencies.formatMillis(p99) + " ms");
    }

    private void printLatencies(DashboardLoad.Results results, LiveIngest ingest, AnalystLoad analysts) {
        console.printLatencyHeader();
        console.printLatencies("all panels", results.queries());
        results.byClass()
                .forEach((queryClass, latencies) -> console.printLatencies("  " + queryClass.getLabel(), latencies));
        console.printLatencies("whole dashboard", results.dashboards());
        console.printLatencies("first run of new literals", results.newLiterals());
        console.printLatencies("first run of a new shape", results.newShapes());
        console.printLatencies("acknowledgement", ingest.getLatencies());
        console.printLatencies("ad hoc query", analysts.getLatencies());
        console.printLine(
                "%nAd hoc queries completed: %d",
                analysts.getLatencies().getCount() - analysts.getLatencies().getFailureCount());
        console.printFailures("Failed panel queries, including the warm-up", results.failures());
        console.printFailures("Failed ad hoc queries", analysts.getFailures());
        console.printFailures("Retried writes", ingest.getFailures());
    }

    /** Returns the shift that moves the middle of {@code interval} to the end of the first peak hour of its day. */
    private static long computeHourShiftSeconds(MeasuredInterval interval) {
        Instant middle = Micros.toInstant((interval.startMicros() + interval.endMicros()) / 2);
        return Duration.between(middle, middle.atZone(Holiday.TIME_ZONE).with(LocalTime.of(PEAK_HOUR + 1, 0)))
                .toSeconds();
    }
}
