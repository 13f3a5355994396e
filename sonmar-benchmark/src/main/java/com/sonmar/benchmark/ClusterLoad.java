package com.sonmar.benchmark;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.load.AnalystLoad;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.DashboardLoad;
import com.sonmar.benchmark.load.Latencies;
import com.sonmar.benchmark.load.LiveIngest;
import com.sonmar.benchmark.load.LoadPart;
import com.sonmar.benchmark.load.MeasuredInterval;
import com.sonmar.benchmark.load.QueryClient;
import com.sonmar.benchmark.load.Target;
import com.sonmar.benchmark.load.TemplateDashboards;
import com.sonmar.benchmark.load.Timeline;
import com.sonmar.benchmark.model.Sample;
import com.sonmar.benchmark.query.Measure;
import com.sonmar.benchmark.query.Panel;
import com.sonmar.benchmark.query.Query;
import com.sonmar.benchmark.query.QueryClass;
import com.sonmar.benchmark.query.TimeScope;
import com.sonmar.benchmark.target.GatewayAccess;
import com.sonmar.benchmark.target.GatewayAddress;
import com.sonmar.benchmark.target.LoadBalancer;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The {@code dashboards} workload on an existing cluster, from several hosts. Each part sends its share of the buckets,
 * dashboards and analysts, and checks a sample of its own answers. The first part prints the report of all.
 */
public final class ClusterLoad implements AutoCloseable {
    private static final String HISTORY = "history";
    private static final String STREAM_START = "stream start";
    private static final int SAMPLES_PER_CLASS = 30;
    private static final long START_DELAY_MICROS = 10 * Micros.SECOND;

    /** A part that has joined just before the start may store its value after it. */
    private static final long LATE_PART_MICROS = 10 * Micros.SECOND;

    private static final Duration PART_POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration REPORT_TIMEOUT = Duration.ofMinutes(20);

    /** The totals read whole tables, so the panels' timeout does not apply. */
    private static final Duration TOTALS_TIMEOUT = Duration.ofMinutes(10);

    private final LoadBalancer cluster;
    private final SharedValues values;
    private final Console console;

    /** The totals of all parts. Parts with the same {@code runName} start together and share a report. */
    public record Options(
            String runName, double queryRate, int analystCount, Duration warmUp, Duration duration, Duration timeout) {}

    private record History(
            long seed,
            long rowsPerPeakHour,
            long backgroundRowCount,
            long orderCount,
            double changesPerSecond,
            long endMicros) {
        Dataset createDataset(long startMicros) {
            return new Dataset(
                    seed,
                    new Dataset.Size(rowsPerPeakHour, backgroundRowCount, orderCount, changesPerSecond),
                    endMicros,
                    startMicros,
                    DashboardRun.PEAK_HOUR);
        }
    }

    /** {@code latencies} has an encoded distribution for each line of the report. */
    private record PartReport(
            Map<String, String> latencies,
            long measuredRowCount,
            int checkedCount,
            int wrongCount,
            int uncheckedTableCount) {}

    public ClusterLoad(List<GatewayAddress> gateways, GatewayAccess access, Path stagingDirectory, Console console) {
        cluster = new LoadBalancer(gateways, access, stagingDirectory, console);
        values = new SharedValues(cluster::runStatement);
        this.console = console;
    }

    /** Creates the tables and imports the history. */
    public void prepareCluster(long seed, Dataset.Size size) throws IOException {
        History history = new History(
                seed,
                size.rowsPerPeakHour(),
                size.backgroundRowCount(),
                size.orderCount(),
                size.changesPerSecond(),
                Micros.readClock());
        Dataset dataset = history.createDataset(history.endMicros);
        values.createTable();
        cluster.loadHistory(dataset);
        values.putIfAbsent(HISTORY, history, History.class);
        console.printProgress("%,d rows of history", dataset.getHistoryRowCount());
    }

    /** Sends the load of {@code part}, and returns whether the totals were checked and every checked answer was right. */
    public boolean runLoad(Options options, LoadPart part) throws IOException {
        History history = values.findValue(HISTORY, History.class)
                .orElseThrow(() -> SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                        "`bench prepare` has not finished on this cluster"));
        long start = values.putIfAbsent(
                options.runName + " start",
                Timeline.roundUpToPeriod(Micros.readClock() + START_DELAY_MICROS),
                Long.class);
        if (start < Micros.readClock()) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "run \"%s\" began at %s; start all its parts within 10 s, and give each run a new name",
                    options.runName, Micros.toInstant(start));
        }
        waitForAllParts(options.runName, part, start);
        if (part.sendsChanges()) {
            values.putIfAbsent(STREAM_START, start, Long.class);
        }
        Dataset dataset =
                history.createDataset(values.findValue(STREAM_START, Long.class).orElse(start));
        long warmUpEnd = start + Micros.fromDuration(options.warmUp);
        MeasuredInterval interval = new MeasuredInterval(warmUpEnd, warmUpEnd + Micros.fromDuration(options.duration));
        PartReport report = measurePart(options, part, dataset, start, interval);
        List<PartReport> reports = new ArrayList<>(List.of(report));
        if (part.index() > 0) {
            values.putIfAbsent(options.runName + " report " + part.index(), report, PartReport.class);
        } else {
            for (int index = 1; index < part.count(); index++) {
                reports.add(
                        values.waitForValue(options.runName + " report " + index, PartReport.class, REPORT_TIMEOUT));
            }
        }
        return printReport(reports, part, interval);
    }

    @Override
    public void close() {
        cluster.close();
    }

    /** Without one part's buckets, a run has neither its load nor cuts that the checker can replay. */
    private void waitForAllParts(String runName, LoadPart part, long startMicros) throws IOException {
        values.putIfAbsent(runName + " part " + part.index(), true, Boolean.class);
        List<Integer> missingNumbers = new ArrayList<>();
        for (int index = 0; index < part.count(); index++) {
            while (values.findValue(runName + " part " + index, Boolean.class).isEmpty()) {
                if (Micros.readClock() > startMicros + LATE_PART_MICROS) {
                    missingNumbers.add(index + 1);
                    break;
                }
                Futures.sleep(PART_POLL_INTERVAL);
            }
        }
        if (!missingNumbers.isEmpty()) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "run \"%s\" sent no load, because its parts %s of %d have not started; start all parts within 10 s, under a new --run name",
                    runName, missingNumbers, part.count());
        }
    }

    private PartReport measurePart(
            Options options, LoadPart part, Dataset dataset, long start, MeasuredInterval interval) {
        long querySeed =
                new SplittableRandom((long) options.runName.hashCode() << Integer.SIZE | part.index()).nextLong();
        Map<String, Latencies> latencies = new LinkedHashMap<>();
        List<Sample> samples;
        int uncheckedTableCount = 0;
        AtomicLong measuredRowCount = new AtomicLong();
        Micros.sleepUntil(start);
        try (LiveIngest ingest = new LiveIngest(
                        cluster, dataset, part, part.sendsChanges() ? readEndOffsets(options.timeout) : Map.of());
                TaskGroup tasks = new TaskGroup(2)) {
            QueryClient client =
                    new QueryClient(cluster, ingest, (interval.endMicros() - start) * part.count() / SAMPLES_PER_CLASS);
            DashboardLoad dashboards = new DashboardLoad(
                    new TemplateDashboards(
                            client,
                            dataset,
                            querySeed,
                            part.getShare(TemplateDashboards.countDashboards(options.queryRate)),
                            DashboardRun.computeHourShiftSeconds(interval)),
                    querySeed,
                    start,
                    options.timeout);
            ingest.startMeasuring(interval);
            tasks.submit(() -> printPeriods(dashboards.getTimeline(), ingest, start, interval.endMicros()));
            tasks.submit(() -> {
                Micros.sleepUntil(interval.startMicros());
                long earlierRowCount = ingest.getAcknowledgedRowCount();
                Micros.sleepUntil(interval.endMicros());
                measuredRowCount.set(ingest.getAcknowledgedRowCount() - earlierRowCount);
            });
            AnalystLoad analysts =
                    new AnalystLoad(client, dataset, querySeed, part.getShare(options.analystCount), interval);
            try (analysts) {
                dashboards.refreshDashboards(interval, part);
            }
            ingest.waitUntilAcknowledged(
                    interval.endMicros(), interval.endMicros() + Micros.fromDuration(options.timeout));
            tasks.awaitCompletion();
            for (long time = start; time < interval.endMicros(); time += Timeline.PERIOD_MICROS) {
                latencies.put(
                        formatTime(time) + " panels", dashboards.getTimeline().getLatencies(time));
                latencies.put(
                        formatTime(time) + " acknowledgement",
                        ingest.getTimeline().getLatencies(time));
            }
            latencies.putAll(DashboardRun.labelLatencies(
                    dashboards.getResults(), ingest.finishMeasuring(), analysts.getLatencies()));
            console.printFailures(
                    "Failed panel queries, including the warm-up",
                    dashboards.getResults().failures());
            console.printFailures("Failed ad hoc queries", analysts.getFailures());
            console.printFailures("Retried writes", ingest.getFailures());
            console.printFailures("Sampled answers whose cut could not be read", client.getSamplingFailures());
            console.printLine("Requests moved off a failed gateway: %,d", cluster.getMovedCount());
            samples = new ArrayList<>(client.getSamples());
            if (part.sendsChanges()) {
                List<Sample> totals = sampleTotals(ingest);
                uncheckedTableCount = Table.values().length - totals.size();
                samples.addAll(totals);
            }
        }
        console.printProgress("Checking %d answers against the model", samples.size());
        return new PartReport(
                new LinkedHashMap<>(Maps.transformValues(latencies, Latencies::encodeText)),
                measuredRowCount.get(),
                samples.size(),
                Workloads.countWrongAnswers(dataset, samples, console),
                uncheckedTableCount);
    }

    private Map<Table, long[]> readEndOffsets(Duration timeout) {
        long deadline = Micros.readClock() + Micros.fromDuration(timeout);
        Panel noRows =
                Panel.create(QueryClass.AD_HOC, Table.EVENTS, new TimeScope.Range(0, Micros.SECOND), Measure.ROW_COUNT);
        try (Target.Session session = cluster.openSession(deadline)) {
            session.runQuery(new Query(noRows, 0, 0), deadline);
            return session.readLastCut().endOffsets();
        }
    }

    /** Queries each table's totals, so that every acknowledged change is checked, also in a run without dashboards. */
    private List<Sample> sampleTotals(LiveIngest ingest) {
        QueryClient client = new QueryClient(cluster, ingest, 0);
        for (Table table : Table.values()) {
            Panel totals =
                    Panel.create(QueryClass.AD_HOC, table, new TimeScope.AllTime(), Measure.ROW_COUNT, Measure.REVENUE);
            try {
                client.runQuery(
                        new Query(totals, Micros.readClock(), 0),
                        Micros.readClock() + Micros.fromDuration(TOTALS_TIMEOUT));
            } catch (SonmarException e) {
                client.getSamplingFailures().recordFailure(e);
            }
        }
        console.printFailures("Tables whose totals could not be checked", client.getSamplingFailures());
        return client.getSamples();
    }

    /** Prints this part's progress after each period; the requests that are still running then are left out. */
    private void printPeriods(Timeline panels, LiveIngest ingest, long start, long end) {
        long earlierRowCount = 0;
        for (long time = start; time < end; time += Timeline.PERIOD_MICROS) {
            Micros.sleepUntil(time + Timeline.PERIOD_MICROS + Micros.SECOND);
            Latencies latencies = panels.getLatencies(time);
            long rowCount = ingest.getAcknowledgedRowCount();
            console.printProgress(
                    "%s %d panels, %d failed, p50 %s, p99 %s ms; %,d changes, p99 %s ms, %.1f s behind",
                    formatTime(time),
                    latencies.getCount(),
                    latencies.getFailureCount(),
                    Latencies.formatMillis(latencies.getMillis(50)),
                    Latencies.formatMillis(latencies.getMillis(99)),
                    rowCount - earlierRowCount,
                    Latencies.formatMillis(
                            ingest.getTimeline().getLatencies(time).getMillis(99)),
                    Micros.toSeconds(ingest.getLagMicros()));
            earlierRowCount = rowCount;
        }
    }

    private boolean printReport(List<PartReport> reports, LoadPart part, MeasuredInterval interval) {
        Map<String, Latencies> latencies = new LinkedHashMap<>();
        reports.forEach(report -> report.latencies.forEach((label, text) ->
                latencies.computeIfAbsent(label, _ -> new Latencies()).addEncoded(text)));
        console.printLine(
                "%nReport of %d of %d parts, measured from %s for %.0f s",
                reports.size(), part.count(), formatTime(interval.startMicros()), interval.getSeconds());
        console.printLatencyHeader();
        Maps.filterValues(latencies, each -> each.getCount() > 0).forEach(console::printLatencies);
        int checkedCount = reports.stream().mapToInt(PartReport::checkedCount).sum();
        int wrongCount = reports.stream().mapToInt(PartReport::wrongCount).sum();
        console.printLine("Checked %d answers at their own cuts: %d wrong", checkedCount, wrongCount);
        if (wrongCount > 0 || checkedCount == 0) {
            console.printLine("invalid: %d wrong answers of %d", wrongCount, checkedCount);
            return false;
        }
        int uncheckedTableCount =
                reports.stream().mapToInt(PartReport::uncheckedTableCount).sum();
        if (uncheckedTableCount > 0) {
            console.printLine("invalid: %d closing totals could not be checked", uncheckedTableCount);
            return false;
        }
        console.printLine(
                "p99 %s ms at %.0f changes/s",
                Latencies.formatMillis(
                        requireNonNull(latencies.get(DashboardRun.ALL_PANELS)).getMillis(99)),
                reports.stream().mapToLong(PartReport::measuredRowCount).sum() / interval.getSeconds());
        return true;
    }

    private static String formatTime(long timeMicros) {
        return DateTimeFormatter.ISO_LOCAL_TIME.format(
                Micros.toInstant(timeMicros).atOffset(ZoneOffset.UTC));
    }
}
