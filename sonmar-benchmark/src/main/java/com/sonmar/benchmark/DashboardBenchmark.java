package com.sonmar.benchmark;

import com.sonmar.benchmark.clickhouse.ClickHouseTarget;
import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.LiveIngest;
import com.sonmar.benchmark.load.MeasuredInterval;
import com.sonmar.benchmark.load.Target;
import com.sonmar.benchmark.model.Sample;
import com.sonmar.benchmark.target.ClusterMonitor;
import com.sonmar.benchmark.target.SonmarTarget;
import com.sonmar.benchmark.target.TemporaryCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Runs a {@link Scenario} of the {@code dashboards} workload, which docs/benchmarks.md describes. */
public final class DashboardBenchmark {
    /** The settings of the workload's cluster, unless the user overrides them. */
    public static final Map<String, String> SETTINGS =
            Map.of("cut.retention", "2m", "object-store.latency", "20ms", "object-store.failure-rate", "0.01");

    private static final double BASE_DISK_BYTES = 3e9;
    private static final double DISK_BYTES_PER_SCALE = 46e9;
    private static final double DISK_BYTES_PER_LIVE_ROW = 20;
    private static final double BASE_MEMORY_BYTES = 6e9;
    private static final double MEMORY_BYTES_PER_SCALE = 58e9;

    private final Options options;
    private final Scenario scenario;
    private final Console console;

    /** {@code scale} multiplies the history, {@code orderFactor} the orders' history and changes, and {@code queryRate} is in queries per second. */
    public record Options(
            double scale,
            double changesPerSecond,
            double orderFactor,
            double queryRate,
            int analystCount,
            Duration warmUp,
            Duration duration,
            Duration timeout,
            long seed) {
        Dataset.Size getSize() {
            return Dataset.Size.FULL
                    .multiply(scale)
                    .withChangeRate(changesPerSecond)
                    .multiplyOrders(orderFactor);
        }
    }

    public DashboardBenchmark(Scenario scenario) {
        this.scenario = scenario;
        options = scenario.options;
        console = scenario.console;
    }

    /** Runs the workload on Sonmar and prints its report. Returns whether every checked answer was right. */
    public boolean runWorkload(TemporaryCluster.Options clusterOptions) {
        double liveRowCount = options.getSize().changesPerSecond()
                * (Micros.toSeconds(Dataset.WINDOW_MICROS)
                        + scenario.getLoadDuration().toSeconds());
        double diskBytes =
                BASE_DISK_BYTES + options.scale * DISK_BYTES_PER_SCALE + liveRowCount * DISK_BYTES_PER_LIVE_ROW;
        double memoryBytes = BASE_MEMORY_BYTES + options.scale * MEMORY_BYTES_PER_SCALE;
        Dataset dataset;
        String figure;
        List<Sample> samples;
        try (TemporaryCluster cluster = TemporaryCluster.startCluster(clusterOptions, diskBytes, memoryBytes, console);
                SonmarTarget target = new SonmarTarget(cluster, console)) {
            console.printLine("%s", Workloads.describeMachine(cluster));
            Target loadTarget = scenario.attachCluster(new Scenario.Cluster(cluster, target));
            dataset = loadHistory(target);
            try (DashboardRun run =
                    startRun(loadTarget, dataset, interval -> new ClusterMonitor(cluster, target, interval))) {
                run.fillWindow();
                figure = scenario.measureLoad(run);
                samples = run.getSamples();
            }
        }
        return printFigure(dataset, samples, figure);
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
            dataset = loadHistory(target);
            LiveIngest ingest;
            try (DashboardRun run = startRun(target, dataset, ClusterMonitor::new)) {
                run.fillWindow();
                figure = scenario.measureLoad(run);
                ingest = run.getIngest();
            }
            samples = target.sampleFinalAnswers(dataset, ingest::getAcknowledged);
        }
        return printFigure(dataset, samples, figure);
    }

    private Dataset loadHistory(Target target) {
        Dataset dataset = new Dataset(options.seed, options.getSize(), Micros.readClock(), DashboardRun.PEAK_HOUR);
        console.printProgress("Loading %,d rows of history", dataset.getHistoryRowCount());
        target.loadHistory(dataset);
        return dataset;
    }

    private DashboardRun startRun(
            Target target, Dataset dataset, Function<MeasuredInterval, ClusterMonitor> monitorFactory) {
        return new DashboardRun(target, dataset, options, scenario.getLoadDuration(), monitorFactory, console);
    }

    private boolean printFigure(Dataset dataset, List<Sample> samples, String figure) {
        console.printProgress("Checking %d answers against the model", samples.size());
        int wrongCount = Workloads.countWrongAnswers(dataset, samples, console);
        console.printProgress("Checked %d answers at their own cuts: %d wrong", samples.size(), wrongCount);
        console.printLine("%s", wrongCount == 0 ? figure : "invalid: " + wrongCount + " wrong answers");
        return wrongCount == 0;
    }
}
