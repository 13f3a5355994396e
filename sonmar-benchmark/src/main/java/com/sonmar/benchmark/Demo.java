package com.sonmar.benchmark;

import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Field;
import com.sonmar.benchmark.data.Holiday;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.LiveIngest;
import com.sonmar.benchmark.load.QueryClient;
import com.sonmar.benchmark.load.Target;
import com.sonmar.benchmark.model.Answer;
import com.sonmar.benchmark.query.Panel;
import com.sonmar.benchmark.query.PanelTemplates;
import com.sonmar.benchmark.query.Query;
import com.sonmar.benchmark.query.TimeScope;
import com.sonmar.benchmark.target.SonmarTarget;
import com.sonmar.benchmark.target.TemporaryCluster;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.Role;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The main job at a small size: history since 2019, live changes, and two panels whose every answer is checked. */
public final class Demo {
    /** The settings of the demo's cluster, short enough that tiering, compaction and expiry all run while it is watched. */
    public static final Map<String, String> SETTINGS = Map.of("tiering.interval", "5s", "cut.retention", "2m");

    private static final long SEED = 2019;
    private static final Dataset.Size SIZE_PER_CORE = new Dataset.Size(4000, 100_000, 20_000, 500);
    private static final int MAX_CORE_COUNT = 16;
    private static final double DISK_BYTES = 3e9;
    private static final double MEMORY_BYTES = 4e9;
    private static final long REFRESH_MICROS = 5 * Micros.SECOND;
    private static final long TIMEOUT_MICROS = 2 * Micros.MINUTE;

    private final Console console;
    private int verifiedCount;

    public Demo(Console console) {
        this.console = console;
    }

    /** Refreshes the panels for {@code duration}. Returns false as soon as an answer is wrong. */
    public boolean runDemo(TemporaryCluster.Options clusterOptions, Duration duration) {
        try (TemporaryCluster cluster =
                        TemporaryCluster.startCluster(clusterOptions, DISK_BYTES, MEMORY_BYTES, console);
                SonmarTarget target = new SonmarTarget(cluster, console)) {
            Dataset.Size size = SIZE_PER_CORE.multiply(
                    Math.min(MAX_CORE_COUNT, Runtime.getRuntime().availableProcessors()));
            long now = Micros.readClock();
            Dataset dataset = new Dataset(SEED, size, now, Holiday.getLocalHour(now));
            console.printProgress(
                    "%d nodes are running. Loading %,d rows of history since %d",
                    cluster.getNodes().size(), dataset.getHistoryRowCount(), Holiday.FIRST_YEAR);
            target.loadHistory(dataset);
            try (LiveIngest ingest = new LiveIngest(target, dataset)) {
                if (!Workloads.fillWindow(ingest, TIMEOUT_MICROS, console)) {
                    console.printFailures("Retried writes", ingest.getFailures());
                    throw SqlState.INSUFFICIENT_RESOURCES.toException(
                            "ingest did not catch up within %.0f s", Micros.toSeconds(TIMEOUT_MICROS));
                }
                console.printProgress(
                        "Streaming %,.0f events and order changes a second. The panels are:", size.changesPerSecond());
                console.printLine(
                        "%n%s;%n%n%s;",
                        createQuery(PanelTemplates.HOLIDAY_REFUNDS).toSql(),
                        createQuery(PanelTemplates.ORDERS_BY_STATUS).toSql());
                long start = Micros.readClock();
                do {
                    long refreshStart = Micros.readClock();
                    if (!refreshPanels(target, ingest, dataset)) {
                        return false;
                    }
                    printActivity(cluster, target, ingest);
                    Micros.sleepUntil(
                            start + Math.min(refreshStart + REFRESH_MICROS - start, Micros.fromDuration(duration)));
                } while (Micros.readClock() - start < Micros.fromDuration(duration));
            }
        }
        console.printProgress("All %d answers were verified. The cluster is stopped.", verifiedCount);
        return true;
    }

    private boolean refreshPanels(Target target, LiveIngest ingest, Dataset dataset) {
        QueryClient client = new QueryClient(target, ingest, 0);
        long start = Micros.readClock();
        QueryClient.Result refunds =
                client.runQuery(createQuery(PanelTemplates.HOLIDAY_REFUNDS), start + TIMEOUT_MICROS);
        long ordersStart = Micros.readClock();
        QueryClient.Result orders =
                client.runQuery(createQuery(PanelTemplates.ORDERS_BY_STATUS), ordersStart + TIMEOUT_MICROS);
        if (client.getSamplingFailures().getCount() > 0) {
            throw SqlState.SYSTEM_ERROR.toException(
                    "could not read an answer's cut: %s",
                    client.getSamplingFailures().getMessages());
        }
        if (Workloads.countWrongAnswers(dataset, client.getSamples(), console) > 0) {
            return false;
        }
        verifiedCount += client.getSamples().size();
        console.printLine(
                "%nRefunds per channel: the last ten minutes versus the same hour on %d holidays since %d (%d ms, verified)",
                dataset.getHolidays().size(), Holiday.FIRST_YEAR, (refunds.arrivalMicros() - start) / 1000);
        printRefunds(refunds.answer(), dataset.getHolidays().size());
        console.printLine("%nOrders by status (%d ms, verified)", (orders.arrivalMicros() - ordersStart) / 1000);
        console.printLine("  %-12s %12s %18s", "status", "orders", "total");
        orders.answer().rows().forEach(row -> console.printLine("  %-12s %,12.0f %,18.2f", row.toArray()));
        return true;
    }

    /** Summarizes rows of period, channel, count and amount. */
    private void printRefunds(Answer answer, int holidayCount) {
        console.printLine(
                "  %-12s %12s %15s %21s %24s",
                "channel", "last 10 min", "amount", "holiday hour, average", "busiest holiday hour");
        for (String channel : Field.CHANNEL.getLabels()) {
            Map<Boolean, List<List<Object>>> rowsByLiveness = answer.rows().stream()
                    .filter(row -> row.get(1).equals(channel))
                    .collect(Collectors.partitioningBy(
                            row -> row.getFirst().equals(TimeScope.HolidayHours.LIVE_PERIOD)));
            List<List<Object>> live = rowsByLiveness.getOrDefault(true, List.of());
            List<List<Object>> holidays = rowsByLiveness.getOrDefault(false, List.of());
            console.printLine(
                    "  %-12s %,12.0f %,15.2f %,21.1f %24s",
                    channel,
                    sumColumn(live, 2),
                    sumColumn(live, 3),
                    sumColumn(holidays, 2) / holidayCount,
                    holidays.stream()
                            .max(Comparator.comparing(row -> (BigDecimal) row.get(2)))
                            .map(row -> row.get(2) + " on " + row.getFirst())
                            .orElse("-"));
        }
    }

    private void printActivity(TemporaryCluster cluster, SonmarTarget target, LiveIngest ingest) {
        console.printLine("");
        console.printProgress(
                "%,d changes acknowledged, %,.0f rows tiered, %,.0f files compacted",
                ingest.getAcknowledgedRowCount(),
                target.sumMetric(cluster.getNodes(Role.TIERING), "sonmar_tiering_rows_total"),
                target.sumMetric(cluster.getNodes(Role.TIERING), "sonmar_compaction_files_total"));
        console.printLine(
                "Connect with: psql -h 127.0.0.1 -p %s -U sonmar sonmar (Ctrl-C stops the demo and deletes its data)",
                String.valueOf(cluster.getNodes(Role.GATEWAY).getFirst().sqlPort()));
        console.printLine(
                "Live dashboard: %s", cluster.getNodes(Role.GATEWAY).getFirst().getHttpUri("/#dashboard"));
    }

    private static double sumColumn(List<List<Object>> rows, int column) {
        return rows.stream()
                .mapToDouble(row -> ((BigDecimal) row.get(column)).doubleValue())
                .sum();
    }

    private static Query createQuery(Panel panel) {
        return new Query(panel, Micros.readClock(), 0);
    }
}
