package com.sonmar.benchmark;

import static java.util.Objects.requireNonNull;

import com.sonmar.benchmark.data.Field;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.data.Retail;
import com.sonmar.benchmark.load.ColdStart;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.FailureLog;
import com.sonmar.benchmark.load.Latencies;
import com.sonmar.benchmark.load.MeasuredInterval;
import com.sonmar.benchmark.load.QueryClient;
import com.sonmar.benchmark.load.Target;
import com.sonmar.benchmark.load.Timeline;
import com.sonmar.benchmark.model.Answer;
import com.sonmar.benchmark.query.Filter;
import com.sonmar.benchmark.query.Panel;
import com.sonmar.benchmark.query.PanelTemplates;
import com.sonmar.benchmark.query.Query;
import com.sonmar.benchmark.query.QueryClass;
import com.sonmar.benchmark.target.ClusterMonitor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Measures first executions of the panels over history, each for another store, before and after all nodes restart. */
public final class NewLiterals extends Scenario {
    /** The summaries count as complete once their coverage has not changed for this long. */
    private static final Duration STABLE_COVERAGE_PERIOD = Duration.ofSeconds(15);

    private static final String SUMMARY_QUERY =
            "SELECT dimensions::text, measures::text, finest_bucket::text, covered_hours%s"
                    + " FROM sonmar.summaries ORDER BY 1, 2, 3";

    private final List<Panel> panels = new ArrayList<>();
    private final FailureLog failures = new FailureLog();
    private int sentCount;
    private long hourShiftSeconds;
    private @Nullable Cluster cluster;

    /** The latencies of one interval. */
    private record Phase(MeasuredInterval interval, Timeline timeline, Map<QueryClass, Latencies> byClass) {
        Latencies mergeLatencies() {
            return timeline.mergePeriods(interval.startMicros(), interval.endMicros());
        }
    }

    public NewLiterals(DashboardBenchmark.Options options, Console console) {
        super(options, console);
        for (Panel template : PanelTemplates.listHistoryPanels()) {
            for (int store = 1; store <= Retail.STORE_COUNT; store++) {
                panels.add(template.withFilter(Filter.ofValue(Field.STORE_ID, store))
                        .withTimeStyle(Panel.TimeStyle.values()[store % Panel.TimeStyle.values().length]));
            }
        }
        Collections.shuffle(panels, new Random(options.seed()));
    }

    @Override
    Duration getLoadDuration() {
        return options.warmUp().plus(options.duration().multipliedBy(2));
    }

    @Override
    Target attachCluster(Cluster attached) {
        cluster = attached;
        return attached.target();
    }

    @Override
    String measureLoad(DashboardRun run) {
        Cluster attached = requireNonNull(cluster);
        long start = Micros.readClock();
        // The holidays' hour changes only after the run.
        hourShiftSeconds = DashboardRun.computeHourShiftSeconds(new MeasuredInterval(start, start + Micros.HOUR));
        waitForSummaries(run.getClient());
        Phase steady = measurePhase(run.getClient(), "Known shapes");
        console.printProgress("Restarting all nodes");
        attached.nodes().runStopped(() -> {});
        attached.target().closeIdleSessions();
        Phase restarted = measurePhase(run.getClient(), "After the restart");
        ColdStart.fromTimeline(restarted.timeline, restarted.interval.startMicros(), restarted.interval.endMicros())
                .printReport(console);
        console.printFailures("Failed queries, including the warm-up", failures);
        console.printLine("%nSummaries: dimensions, measures, finest bucket, hours, cells, files, bytes");
        readSummaries(", cell_count, file_count, size_bytes").rows().forEach(row -> console.printLine("  %s", row));
        return String.format(
                Locale.ROOT,
                "new literals: p50 %s ms, p99 %s ms; after a restart: p50 %s ms, p99 %s ms",
                Latencies.formatMillis(steady.mergeLatencies().getMillis(50)),
                Latencies.formatMillis(steady.mergeLatencies().getMillis(99)),
                Latencies.formatMillis(restarted.mergeLatencies().getMillis(50)),
                Latencies.formatMillis(restarted.mergeLatencies().getMillis(99)));
    }

    /** Sends panels until the summaries are complete, or for the warm-up at most. */
    private void waitForSummaries(QueryClient client) {
        long start = Micros.readClock();
        long changeMicros = start;
        Answer coverage = readSummaries("");
        while (Micros.readClock() - start < Micros.fromDuration(options.warmUp())
                && (coverage.rows().isEmpty()
                        || Micros.readClock() - changeMicros < Micros.fromDuration(STABLE_COVERAGE_PERIOD))) {
            long now = Micros.readClock();
            Phase phase = sendPanels(client, new MeasuredInterval(now, Timeline.roundUpToPeriod(now + Micros.SECOND)));
            Answer newCoverage = readSummaries("");
            changeMicros = newCoverage.equals(coverage) ? changeMicros : Micros.readClock();
            coverage = newCoverage;
            console.printProgress(
                    "p99 %s ms; %d summaries",
                    Latencies.formatMillis(phase.timeline.getLatencies(now).getMillis(99)),
                    coverage.rows().size());
        }
        console.printLine(
                "The summaries last changed %.0f s after the first query", Micros.toSeconds(changeMicros - start));
    }

    private Phase measurePhase(QueryClient client, String title) {
        Cluster attached = requireNonNull(cluster);
        long start = Timeline.roundUpToPeriod(Micros.readClock());
        MeasuredInterval interval = new MeasuredInterval(start, start + Micros.fromDuration(options.duration()));
        try (ClusterMonitor monitor = new ClusterMonitor(attached.nodes(), attached.target(), interval)) {
            Phase phase = sendPanels(client, interval);
            console.printLine("%n%s", title);
            console.printLatencyHeader();
            console.printLatencies(DashboardRun.ALL_PANELS, phase.mergeLatencies());
            phase.byClass.forEach(
                    (queryClass, latencies) -> console.printLatencies("  " + queryClass.getLabel(), latencies));
            monitor.printReport(console);
            return phase;
        }
    }

    /** Sends open loop, and waits for every reply or timeout. */
    private Phase sendPanels(QueryClient client, MeasuredInterval interval) {
        Phase phase = new Phase(interval, new Timeline(), new EnumMap<>(QueryClass.class));
        long stepMicros = Math.max(1, (long) (Micros.SECOND / options.queryRate()));
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (long time = interval.startMicros(); time < interval.endMicros(); time += stepMicros) {
                long dueTime = time;
                Panel panel = panels.get(sentCount++);
                Latencies classLatencies = phase.byClass.computeIfAbsent(panel.queryClass(), _ -> new Latencies());
                Micros.sleepUntil(dueTime);
                threads.execute(() -> {
                    long latency = runPanel(client, panel, dueTime);
                    classLatencies.recordLatency(latency);
                    phase.timeline.getLatencies(dueTime).recordLatency(latency);
                });
            }
            Micros.sleepUntil(interval.endMicros());
        }
        return phase;
    }

    private long runPanel(QueryClient client, Panel panel, long dueTime) {
        try {
            Query query = new Query(panel, dueTime / 1000 * 1000, hourShiftSeconds);
            return client.runQuery(query, dueTime + Micros.fromDuration(options.timeout()))
                            .arrivalMicros()
                    - dueTime;
        } catch (RuntimeException e) {
            failures.recordFailure(e);
            return Latencies.FAILURE;
        }
    }

    private Answer readSummaries(String extraColumns) {
        return requireNonNull(cluster).target().runStatement(SUMMARY_QUERY.formatted(extraColumns));
    }

    /** Returns how many panels there are. None may be sent twice. */
    public static int countPanels() {
        return PanelTemplates.listHistoryPanels().size() * Retail.STORE_COUNT;
    }
}
