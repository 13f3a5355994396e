package com.sonmar.benchmark;

import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Holiday;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.load.AnalystLoad;
import com.sonmar.benchmark.load.ColdStart;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.DashboardLoad;
import com.sonmar.benchmark.load.DashboardSource;
import com.sonmar.benchmark.load.Latencies;
import com.sonmar.benchmark.load.LiveIngest;
import com.sonmar.benchmark.load.LoadPart;
import com.sonmar.benchmark.load.MeasuredInterval;
import com.sonmar.benchmark.load.PanelWorkload;
import com.sonmar.benchmark.load.QueryClient;
import com.sonmar.benchmark.load.RunningLoad;
import com.sonmar.benchmark.load.Target;
import com.sonmar.benchmark.load.Timeline;
import com.sonmar.benchmark.model.Sample;
import com.sonmar.benchmark.target.ClusterMonitor;
import com.sonmar.common.concurrent.TaskGroup;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The load of the {@code dashboards} workload on one target: continuous ingest, and any number of measured intervals. */
final class DashboardRun implements AutoCloseable {
    static final int PEAK_HOUR = 12;
    static final String ALL_PANELS = "all panels";

    /** The time to draw the dashboards before the first one is due. */
    private static final long START_DELAY_MICROS = 2 * Micros.SECOND;

    private static final long FILL_TIMEOUT_MICROS = 10 * Micros.MINUTE;

    private final Dataset dataset;
    private final PanelWorkload workload;
    private final DashboardBenchmark.Options options;
    private final Function<MeasuredInterval, ClusterMonitor> monitorFactory;
    private final Console console;
    private final LiveIngest ingest;
    private final QueryClient client;
    private @Nullable CpuCosts cpuCosts;
    private boolean isWindowFull;
    private boolean isCold = true;

    /** The outcome of one measured interval. */
    record Measurement(
            MeasuredInterval interval,
            DashboardLoad dashboards,
            AnalystLoad analysts,
            Latencies acknowledgements,
            ClusterMonitor monitor) {
        Latencies getQueryLatencies() {
            return dashboards.getResults().queries();
        }
    }

    /** Starts ingest. The samples of answers are spread over {@code loadDuration}. */
    DashboardRun(
            Target target,
            Dataset dataset,
            PanelWorkload workload,
            DashboardBenchmark.Options options,
            Duration loadDuration,
            Function<MeasuredInterval, ClusterMonitor> monitorFactory,
            Console console) {
        this.dataset = dataset;
        this.workload = workload;
        this.options = options;
        this.monitorFactory = monitorFactory;
        this.console = console;
        ingest = new LiveIngest(target, dataset);
        client = new QueryClient(target, ingest, Micros.fromDuration(loadDuration) / options.checkCount());
    }

    /** Waits until ingest has caught up with the clock. If it does not, every later p99 is infinite. */
    void fillWindow() {
        isWindowFull = Workloads.fillWindow(ingest, FILL_TIMEOUT_MICROS, console);
        if (!isWindowFull) {
            console.printLine("Ingest did not catch up before the warm-up, so the offered load was not reached.");
        }
    }

    /** Measures ingest without queries for {@code duration}, so that later reports have CPU times for an event and a query. */
    void measureIngest(Duration duration) {
        console.printProgress("Measuring ingest alone for %d s", duration.toSeconds());
        long start = Micros.readClock();
        long startRowCount = ingest.getAcknowledgedRowCount();
        MeasuredInterval interval = new MeasuredInterval(start, start + Micros.fromDuration(duration));
        try (ClusterMonitor monitor = monitorFactory.apply(interval)) {
            Micros.sleepUntil(interval.endMicros());
            cpuCosts = new CpuCosts(
                    monitor.getCoreCounts(),
                    (ingest.getAcknowledgedRowCount() - startRowCount) / interval.getSeconds());
        }
    }

    Measurement measureInterval(double queryRate, Duration warmUp) {
        return measureInterval(queryRate, warmUp, () -> {});
    }

    Measurement measureInterval(double queryRate, Duration warmUp, Runnable action) {
        return measureInterval(queryRate, warmUp, options.duration(), _ -> action.run());
    }

    /** Sends queries for {@code warmUp} and then for the measured {@code duration}, at whose start {@code action} runs. */
    Measurement measureInterval(double queryRate, Duration warmUp, Duration duration, Consumer<RunningLoad> action) {
        long loadStart = Timeline.roundUpToPeriod(Micros.readClock() + START_DELAY_MICROS);
        long start = loadStart + Micros.fromDuration(warmUp);
        MeasuredInterval interval = new MeasuredInterval(start, start + Micros.fromDuration(duration));
        Supplier<DashboardSource> sources =
                () -> workload.createSource(client, queryRate, loadStart, computeHourShiftSeconds(interval));
        DashboardLoad dashboards = new DashboardLoad(sources.get(), options.seed(), loadStart, options.timeout());
        ingest.startMeasuring(interval);
        console.printProgress("Warming up for %d s, then measuring for %d s", warmUp.toSeconds(), duration.toSeconds());
        Micros.sleepUntil(loadStart);
        try (AnalystLoad analysts = new AnalystLoad(client, dataset, options.seed(), options.analystCount(), interval);
                ClusterMonitor monitor = monitorFactory.apply(interval);
                TaskGroup actions = new TaskGroup(2)) {
            actions.submit(() -> new ProgressPrinter(dashboards, ingest, monitor, console)
                    .printPeriods(loadStart, interval.endMicros()));
            actions.submit(() -> {
                Micros.sleepUntil(start);
                action.accept(new RunningLoad(interval, dataset, client, dashboards, sources));
            });
            dashboards.refreshDashboards(interval, LoadPart.WHOLE);
            ingest.waitUntilAcknowledged(
                    interval.endMicros(), interval.endMicros() + Micros.fromDuration(options.timeout()));
            actions.awaitCompletion();
            if (isCold && dashboards.getDashboardCount() > 0) {
                ColdStart.fromTimeline(dashboards.getTimeline(), loadStart, interval.endMicros())
                        .printReport(console);
                isCold = false;
            }
            return new Measurement(interval, dashboards, analysts, ingest.finishMeasuring(), monitor);
        }
    }

    double getP99Millis(Measurement measurement) {
        return isWindowFull ? measurement.getQueryLatencies().getMillis(99) : Double.POSITIVE_INFINITY;
    }

    LiveIngest getIngest() {
        return ingest;
    }

    QueryClient getClient() {
        return client;
    }

    List<Sample> getSamples() {
        return client.getSamples();
    }

    void printReport(Measurement measurement) {
        measurement.dashboards.getResults().byShape().printSlowestShapes(console);
        console.printLine(
                "%nScale %s, seed %d: %,d rows of history, %,d live rows, %,.0f changes/s offered",
                options.scale(),
                options.seed(),
                dataset.getHistoryRowCount(),
                ingest.getAcknowledgedRowCount(),
                options.getSize().changesPerSecond());
        double seconds = measurement.interval.getSeconds();
        console.printLine(
                "%,d dashboards, %,.1f queries/s offered, %,d distinct panels of %d shapes, %d analysts",
                measurement.dashboards.getDashboardCount(),
                measurement.getQueryLatencies().getCount() / seconds,
                measurement.dashboards.getDistinctPanelCount(),
                measurement.dashboards.getShapeCount(),
                options.analystCount());
        console.printLine("Every figure is measured over %.0f s; none is extrapolated.%n", seconds);
        printLatencies(measurement);
        console.printFailures("Sampled answers whose cut could not be read", client.getSamplingFailures());
        measurement.monitor.printReport(console);
        Latencies queries = measurement.getQueryLatencies();
        long answerCount = queries.getCount() - queries.getFailureCount();
        if (cpuCosts != null && answerCount > 0) {
            cpuCosts.printQueryCosts(measurement.monitor.getCoreCounts(), answerCount / seconds, console);
        }
    }

    /** Stops ingest. */
    @Override
    public void close() {
        ingest.close();
    }

    private void printLatencies(Measurement measurement) {
        DashboardLoad.Results results = measurement.dashboards.getResults();
        Latencies adHocQueries = measurement.analysts.getLatencies();
        console.printLatencyHeader();
        labelLatencies(results, measurement.acknowledgements, adHocQueries).forEach(console::printLatencies);
        console.printLine("%nAd hoc queries completed: %d", adHocQueries.getCount() - adHocQueries.getFailureCount());
        console.printFailures("Failed panel queries, including the warm-up", results.failures());
        console.printFailures("Failed ad hoc queries", measurement.analysts.getFailures());
        console.printFailures("Retried writes", ingest.getFailures());
    }

    /** Returns the shift that moves the middle of {@code interval} to the end of the first peak hour of its day. */
    static long computeHourShiftSeconds(MeasuredInterval interval) {
        Instant middle = Micros.toInstant((interval.startMicros() + interval.endMicros()) / 2);
        return Duration.between(middle, middle.atZone(Holiday.TIME_ZONE).with(LocalTime.of(PEAK_HOUR + 1, 0)))
                .toSeconds();
    }

    /** Returns the lines of a report, in order. */
    static Map<String, Latencies> labelLatencies(
            DashboardLoad.Results results, Latencies acknowledgements, Latencies adHocQueries) {
        Map<String, Latencies> lines = new LinkedHashMap<>();
        lines.put(ALL_PANELS, results.queries());
        results.byClass().forEach((queryClass, latencies) -> lines.put("  " + queryClass.getLabel(), latencies));
        lines.put("whole dashboard", results.dashboards());
        lines.put("first run of new literals", results.newLiterals());
        lines.put("first run of a new shape", results.newShapes());
        lines.put("acknowledgement", acknowledgements);
        lines.put("ad hoc query", adHocQueries);
        return lines;
    }
}
