package com.sonmar.benchmark;

import static java.util.Objects.requireNonNull;

import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.Latencies;
import com.sonmar.benchmark.load.Target;
import com.sonmar.metadata.Role;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Compares the p99 before and after a pause of tiering, and then measures how fast tiering catches up. */
public final class LongTail extends Scenario {
    private static final String TIERED_ROWS_METRIC = "sonmar_tiering_rows_total";

    private final Duration pauseDuration;
    private final List<Table> pausedTables;
    private final boolean restartsWorker;
    private @Nullable Cluster cluster;

    /** With {@code restartsWorker}, a third interval begins with SIGKILL and a restart of one worker. */
    public LongTail(
            DashboardBenchmark.Options options,
            Duration pauseDuration,
            List<Table> pausedTables,
            boolean restartsWorker,
            Console console) {
        super(options, console);
        this.pauseDuration = pauseDuration;
        this.pausedTables = pausedTables;
        this.restartsWorker = restartsWorker;
    }

    @Override
    Duration getLoadDuration() {
        return options.warmUp().plus(pauseDuration).plus(options.duration().multipliedBy(restartsWorker ? 3 : 2));
    }

    @Override
    Target attachCluster(Cluster attached) {
        cluster = attached;
        return attached.target();
    }

    @Override
    String measureLoad(DashboardRun run) {
        Cluster attached = requireNonNull(cluster);
        double shortP99 = measurePhase(run, "Short tail", options.warmUp(), () -> {});
        pausedTables.forEach(table -> callProcedure("pause_tiering", table));
        long pauseStart = Micros.readClock();
        double longP99 = measurePhase(run, "Long tail", pauseDuration, () -> {});
        String restartFigure = "";
        if (restartsWorker) {
            String name = attached.nodes().getNodes(Role.WORKER).getFirst().name();
            double p99 = measurePhase(run, "Long tail, restart of " + name, Duration.ZERO, () -> {
                attached.nodes().getProcesses().killNode(name);
                attached.nodes().getProcesses().startNode(name);
            });
            restartFigure = ", " + Latencies.formatMillis(p99) + " ms after a worker restart";
        }
        double catchUpFactor = measureCatchUp(pauseStart);
        return String.format(
                Locale.ROOT,
                "p99 %s ms, %.2fx the short tail's%s; catch-up at %.1fx the ingest rate",
                Latencies.formatMillis(longP99),
                longP99 / shortP99,
                restartFigure,
                catchUpFactor);
    }

    private double measurePhase(DashboardRun run, String title, Duration warmUp, Runnable action) {
        DashboardRun.Measurement measurement = run.measureInterval(options.queryRate(), warmUp, action);
        console.printLine("%n%s", title);
        run.printReport(measurement);
        return run.getP99Millis(measurement);
    }

    /** Returns the length of the pause divided by the time that tiering takes to archive it, while ingest goes on. */
    private double measureCatchUp(long pauseStartMicros) {
        long start = Micros.readClock();
        double pauseSeconds = Micros.toSeconds(start - pauseStartMicros);
        double tieredRowCount = readTieredRowCount();
        pausedTables.forEach(table -> callProcedure("resume_tiering", table));
        pausedTables.forEach(table -> callProcedure("tier", table));
        double seconds = Micros.toSeconds(Micros.readClock() - start);
        console.printLine(
                "%nTiering was paused for %.0f s and %,.0f order changes. Archiving that took %.1f s, at %,.0f rows/s.",
                pauseSeconds,
                pauseSeconds * options.getSize().getKeyedChangesPerSecond(),
                seconds,
                (readTieredRowCount() - tieredRowCount) / seconds);
        return pauseSeconds / seconds;
    }

    private double readTieredRowCount() {
        Cluster attached = requireNonNull(cluster);
        return attached.target().sumMetric(attached.nodes().getNodes(Role.TIERING), TIERED_ROWS_METRIC);
    }

    private void callProcedure(String procedure, Table table) {
        requireNonNull(cluster).target().callProcedure(procedure, table);
    }
}
