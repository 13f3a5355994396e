package com.sonmar.benchmark;

import com.sonmar.benchmark.clickhouse.ClickHouseTarget;
import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.data.RowChunk;
import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.LiveIngest;
import com.sonmar.benchmark.load.MeasuredInterval;
import com.sonmar.benchmark.load.PanelWorkload;
import com.sonmar.benchmark.load.Target;
import com.sonmar.benchmark.load.TemplateDashboards;
import com.sonmar.benchmark.model.CheckResult;
import com.sonmar.benchmark.model.Sample;
import com.sonmar.benchmark.target.ClusterMonitor;
import com.sonmar.benchmark.target.HistoryCache;
import com.sonmar.benchmark.target.SonmarTarget;
import com.sonmar.benchmark.target.TemporaryCluster;
import com.sonmar.benchmark.varied.VariedWorkload;
import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.MetadataSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Scenario} of the {@code dashboards} workload, which docs/benchmarks.md describes. */
public final class DashboardBenchmark {
    /** The settings of the workload's cluster, unless the user overrides them. */
    public static final Map<String, String> SETTINGS =
            Map.of("cut.retention", "2m", "object-store.latency", "20ms", "object-store.failure-rate", "0.01");

    private static final long WEEK_MICROS = 7 * 24 * Micros.HOUR;

    private final Options options;
    private final Scenario scenario;
    private final Console console;

    /** Where the panels come from: a list of templates, or a grammar. */
    public enum Workload {
        STANDARD,
        VARIED,
        /** Like {@link #VARIED}, with top rows, joins of large tables, ageing and nested aggregates. */
        RETAIL
    }

    /** The event rate of the history that panels read. */
    public enum History {
        /** Set by the scale, and about a thousandth of the live rate. */
        SPARSE,
        /** The live rate. */
        DENSE
    }

    /** How the last ten minutes of rows are loaded before the queries start. */
    public enum Fill {
        /** The live streams start ten minutes in the past, and catch up. */
        LOG,
        /** Those ten minutes are imported, while the live streams run in real time. */
        IMPORT
    }

    /** {@code scale} multiplies the history, {@code orderFactor} the orders' history and changes, {@code queryRate} is in queries per second, and {@code checkCount} is the number of answers of each class that are checked. {@code historyDirectory} is null or a {@link HistoryCache}. */
    public record Options(
            double scale,
            double changesPerSecond,
            double orderFactor,
            double queryRate,
            int analystCount,
            Duration warmUp,
            Duration duration,
            Duration timeout,
            History history,
            Fill fill,
            int checkCount,
            long seed,
            @Nullable Path historyDirectory) {
        Dataset.Size getSize() {
            Dataset.Size size = Dataset.Size.FULL
                    .multiply(scale)
                    .withChangeRate(changesPerSecond)
                    .multiplyOrders(orderFactor);
            return history == History.DENSE ? size.withDensePeakHours() : size;
        }
    }

    public DashboardBenchmark(Scenario scenario) {
        this.scenario = scenario;
        options = scenario.options;
        console = scenario.console;
    }

    /** Runs the workload on Sonmar and prints its report. Returns whether every checked answer was right. */
    public boolean runWorkload(TemporaryCluster.Options clusterOptions, Workload workload) {
        Optional<HistoryCache> cache = Optional.ofNullable(options.historyDirectory)
                .map(directory -> new HistoryCache(directory, describeHistory(workload), clusterOptions));
        Optional<HistoryCache.Manifest> saved = cache.flatMap(HistoryCache::findManifest);
        saved.ifPresent(manifest -> clusterOptions.cluster().setBasePort(manifest.basePort()));
        long importMicros = saved.map(HistoryCache.Manifest::importMicros).orElseGet(Micros::readClock);
        Dataset history = createHistory(importMicros, workload);
        Duration cutRetention =
                new Settings(clusterOptions.cluster().getSettings()).get(MetadataSettings.CUT_RETENTION);
        ResourceEstimate estimate = ResourceEstimate.estimateRun(
                options,
                saved.isPresent() ? 0 : history.getHistoryRowCount(),
                scenario.getLoadDuration().plus(scenario.getIngestOnlyDuration()),
                cutRetention);
        CheckResult scanChecks;
        Dataset dataset;
        String figure;
        List<Sample> samples;
        try (TemporaryCluster cluster = TemporaryCluster.startCluster(
                        clusterOptions,
                        estimate.diskBytes() + scenario.getExtraDiskBytes(),
                        estimate.memoryBytes(),
                        console);
                SonmarTarget target = new SonmarTarget(cluster, console)) {
            console.printLine("%s", Workloads.describeMachine(cluster));
            Target loadTarget = scenario.attachCluster(new Scenario.Cluster(cluster, target));
            if (saved.isPresent()) {
                console.printProgress("Reusing the history that was imported at %s", Micros.toInstant(importMicros));
                cache.orElseThrow().restoreData(cluster);
            } else {
                loadHistory(target, history);
                cache.ifPresent(entry -> entry.saveData(cluster, importMicros));
            }
            // A restart has closed the pooled connections.
            target.closeIdleSessions();
            long now = Micros.readClock();
            dataset = options.fill == Fill.IMPORT
                    ? history.withWindowBefore(now)
                    : history.withStart(now - Dataset.WINDOW_MICROS);
            // A keyed table takes imports only before its first write.
            importWindow(target, Table.ORDERS, history, dataset);
            try (PanelWorkload panels = workload != Workload.STANDARD
                    ? new VariedWorkload(
                            target,
                            dataset,
                            workload == Workload.RETAIL,
                            options.checkCount,
                            scenario.getLoadDuration(),
                            cutRetention,
                            console)
                    : createStandardWorkload(dataset)) {
                try (DashboardRun run = startRun(
                        loadTarget, dataset, panels, interval -> new ClusterMonitor(cluster, target, interval))) {
                    importWindow(target, Table.EVENTS, history, dataset);
                    run.fillWindow();
                    tierTables(target);
                    if (scenario.getIngestOnlyDuration().isPositive()) {
                        run.measureIngest(scenario.getIngestOnlyDuration());
                        tierTables(target);
                    }
                    figure = scenario.measureLoad(run);
                    samples = run.getSamples();
                }
                scanChecks = panels.checkAnswers();
            }
        }
        return printFigure(dataset, samples, scanChecks, figure);
    }

    /** Is like {@link #runWorkload} for ClickHouse, which has no cuts: its answers are checked after ingest has stopped. */
    public boolean runWorkload(ClickHouseTarget.Options peerOptions) {
        Dataset dataset;
        String figure;
        List<Sample> samples;
        try (ClickHouseTarget target = new ClickHouseTarget(peerOptions, console)) {
            console.printLine(
                    "Machine: %d cores, shared by ClickHouse %s and the load generator in one process",
                    Runtime.getRuntime().availableProcessors(), target.readVersion());
            Dataset history = createHistory(Micros.readClock(), Workload.STANDARD);
            loadHistory(target, history);
            dataset = history.withStart(Micros.readClock() - Dataset.WINDOW_MICROS);
            LiveIngest ingest;
            try (DashboardRun run = startRun(target, dataset, createStandardWorkload(dataset), ClusterMonitor::new)) {
                run.fillWindow();
                figure = scenario.measureLoad(run);
                ingest = run.getIngest();
            }
            samples = target.sampleFinalAnswers(dataset, ingest::getAcknowledged);
        }
        return printFigure(dataset, samples, CheckResult.EMPTY, figure);
    }

    private Dataset createHistory(long nowMicros, Workload workload) {
        Dataset history = new Dataset(options.seed, options.getSize(), nowMicros, DashboardRun.PEAK_HOUR);
        if (options.history == History.DENSE) {
            // Only varied panels compare a period with that of the week before.
            return (workload == Workload.VARIED ? history.withDenseDay(WEEK_MICROS) : history).withDenseDay(0);
        }
        return workload == Workload.VARIED ? VariedWorkload.addDenseRange(history, getDenseDuration()) : history;
    }

    private Duration getDenseDuration() {
        return options.warmUp.plus(options.duration);
    }

    /** Returns all that determines the history's rows, except the time of their import. */
    private String describeHistory(Workload workload) {
        return "seed %d, %s, %s, dense range %s"
                .formatted(
                        options.seed,
                        options.getSize(),
                        options.history,
                        workload == Workload.VARIED ? getDenseDuration() : Duration.ZERO);
    }

    /** Catching up leaves a longer tail than steady ingest does. */
    private void tierTables(SonmarTarget target) {
        console.printProgress("Waiting for tiering to catch up");
        Arrays.stream(Table.values()).forEach(table -> target.callProcedure("tier", table));
    }

    private void loadHistory(Target target, Dataset history) {
        console.printProgress("Loading %,d rows of history", history.getHistoryRowCount());
        target.loadHistory(history);
    }

    /** Imports the rows that {@code dataset} has beyond those of {@code history}. */
    private static void importWindow(SonmarTarget target, Table table, Dataset history, Dataset dataset) {
        List<RowChunk> chunks = dataset.listHistory(table);
        target.importRows(table, chunks.subList(history.listHistory(table).size(), chunks.size()));
    }

    private static PanelWorkload createStandardWorkload(Dataset dataset) {
        return (client, queryRate, _, hourShiftSeconds) -> new TemplateDashboards(
                client, dataset, dataset.getSeed(), TemplateDashboards.countDashboards(queryRate), hourShiftSeconds);
    }

    private DashboardRun startRun(
            Target target,
            Dataset dataset,
            PanelWorkload panels,
            Function<MeasuredInterval, ClusterMonitor> monitorFactory) {
        return new DashboardRun(target, dataset, panels, options, scenario.getLoadDuration(), monitorFactory, console);
    }

    private boolean printFigure(Dataset dataset, List<Sample> samples, CheckResult scanChecks, String figure) {
        Workloads.printProblems(scanChecks.problems(), console);
        console.printProgress("Checking %d answers against the model", samples.size());
        int wrongCount = scanChecks.problems().size() + Workloads.countWrongAnswers(dataset, samples, console);
        console.printProgress(
                "Checked %d answers at their own cuts: %d wrong",
                scanChecks.checkedCount() + samples.size(), wrongCount);
        console.printLine("%s", wrongCount == 0 ? figure : "invalid: " + wrongCount + " wrong answers");
        return wrongCount == 0;
    }
}
