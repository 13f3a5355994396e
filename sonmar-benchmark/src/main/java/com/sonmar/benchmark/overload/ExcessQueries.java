package com.sonmar.benchmark.overload;

import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.DashboardLoad;
import com.sonmar.benchmark.load.DashboardPanel;
import com.sonmar.benchmark.load.DashboardSource;
import com.sonmar.benchmark.load.DashboardSource.Dashboard;
import com.sonmar.benchmark.load.Latencies;
import com.sonmar.benchmark.load.LoadPart;
import com.sonmar.benchmark.load.MeasuredInterval;
import com.sonmar.benchmark.load.RunningLoad;
import com.sonmar.benchmark.target.SonmarTarget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** More viewers of every dashboard. Rates include the normal load. */
public final class ExcessQueries implements ExcessLoad {
    private static final int RATE_FACTOR = 5;
    private static final int CLOSED_LOOP_CLIENT_COUNT = 256;

    private final RunningLoad load;
    private final Duration timeout;
    private final List<DashboardLoad> viewers = new ArrayList<>();
    private double capacity;

    public ExcessQueries(RunningLoad load, SonmarTarget target, Duration timeout) {
        this.load = load;
        this.timeout = timeout;
        viewers.add(load.dashboards());
        target.multiplyConnections(RATE_FACTOR);
    }

    private record RepeatedSource(DashboardSource source, int copyCount) implements DashboardSource {
        @Override
        public List<Dashboard> createDashboards() {
            return Collections.nCopies(copyCount, source.createDashboards()).stream()
                    .flatMap(List::stream)
                    .toList();
        }

        @Override
        public DashboardPanel inventShape() {
            return source.inventShape();
        }
    }

    @Override
    public void measureCapacity(MeasuredInterval interval) {
        List<DashboardPanel> panels = load.sources().get().createDashboards().stream()
                .map(Dashboard::panels)
                .flatMap(List::stream)
                .toList();
        capacity = ClosedLoop.measureRate(CLOSED_LOOP_CLIENT_COUNT, interval, index -> {
                    long nowMicros = Micros.readClock() / 1000 * 1000;
                    panels.get(index % panels.size()).runQuery(nowMicros, nowMicros + Micros.fromDuration(timeout));
                })
                + computeServedRate(interval);
    }

    @Override
    public void sendExcess(MeasuredInterval interval) {
        viewers.add(new DashboardLoad(
                new RepeatedSource(load.sources().get(), RATE_FACTOR - 1),
                ~load.dataset().getSeed(),
                interval.startMicros(),
                timeout));
        viewers.getLast().refreshDashboards(interval, LoadPart.WHOLE);
    }

    @Override
    public String printReport(MeasuredInterval interval, Console console) {
        Latencies panels = viewers.getLast().getResults().queries();
        Latencies refusals = viewers.getLast().getRefusals();
        console.printLatencies("added panels", panels);
        console.printLatencies("  until their refusal", refusals);
        console.printFailures(
                "Failed added panels", viewers.getLast().getResults().failures());
        console.printLine(
                "Queries/s: %,.0f capacity, %,.0f offered, %,.0f served; p99 of the served added panels %s ms",
                capacity,
                panels.getCount() / interval.getSeconds() * RATE_FACTOR / (RATE_FACTOR - 1),
                computeServedRate(interval),
                Latencies.formatMillis(panels.getMillis(99.0 * panels.getSuccessCount() / panels.getCount())));
        return "%d%% of capacity served, %d refused with p99 %s ms, %d other errors"
                .formatted(
                        Math.round(100 * computeServedRate(interval) / capacity),
                        refusals.getCount(),
                        Latencies.formatMillis(refusals.getMillis(99)),
                        panels.getFailureCount() - refusals.getCount());
    }

    private double computeServedRate(MeasuredInterval interval) {
        return viewers.stream()
                        .mapToLong(viewer -> viewer.getCompletions()
                                .mergePeriods(interval.startMicros(), interval.endMicros())
                                .getSuccessCount())
                        .sum()
                / interval.getSeconds();
    }
}
