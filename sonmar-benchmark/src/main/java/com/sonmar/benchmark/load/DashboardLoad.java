package com.sonmar.benchmark.load;

import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.load.DashboardSource.Dashboard;
import com.sonmar.benchmark.query.QueryClass;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/** Refreshes dashboards open loop: each is sent at its scheduled time, whatever is still running. */
public final class DashboardLoad {
    private static final long NEW_SHAPE_MICROS = 10 * Micros.SECOND;

    /** One in this many executions gets new literals, which is 24 a second at 2,400 queries a second. */
    private static final int NEW_LITERAL_PERIOD = 100;

    private final DashboardSource source;
    private final long startMicros;
    private final long timeoutMicros;
    private final Random random;
    private final Queue<Refresh> schedule = new PriorityQueue<>(Comparator.comparingLong(Refresh::dueTime));
    private final Timeline timeline = new Timeline();
    private final Timeline completions = new Timeline();
    private final Latencies refusals = new Latencies();
    private final LongAdder pendingCount = new LongAdder();
    private final Set<String> sentPanels = new HashSet<>();
    private final Set<String> sentShapes = new HashSet<>();
    private final Results results = new Results(
            new Latencies(),
            new EnumMap<>(QueryClass.class),
            new ShapeLatencies(),
            new Latencies(),
            new Latencies(),
            new Latencies(),
            new FailureLog());

    /** The latencies of the measured interval. A first execution counts in its class and overall too. */
    public record Results(
            Latencies queries,
            Map<QueryClass, Latencies> byClass,
            ShapeLatencies byShape,
            Latencies dashboards,
            Latencies newLiterals,
            Latencies newShapes,
            FailureLog failures) {}

    private record OpenPanel(DashboardPanel panel, String panelKey, String shapeKey) {}

    private record Refresh(long dueTime, long periodMicros, List<OpenPanel> panels) {}

    /** Schedules each dashboard's first refresh within one refresh interval of {@code startMicros}. */
    public DashboardLoad(DashboardSource source, long seed, long startMicros, Duration timeout) {
        this.source = source;
        this.startMicros = startMicros;
        timeoutMicros = Micros.fromDuration(timeout);
        random = new Random(~seed);
        source.createDashboards().stream()
                .collect(Collectors.groupingBy(Dashboard::refreshMicros))
                .forEach(this::scheduleDashboards);
    }

    /**
     * Sends what is due until the end of {@code interval}, with the share of {@code part} of the new shapes, and waits for
     * every reply or timeout.
     */
    public void refreshDashboards(MeasuredInterval interval, LoadPart part) {
        long nextShapeTime = startMicros + (part.index() + 1) * NEW_SHAPE_MICROS;
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        try {
            while (!schedule.isEmpty() && schedule.element().dueTime < interval.endMicros()) {
                Refresh refresh = schedule.remove();
                long dueTime = refresh.dueTime;
                List<OpenPanel> panels = refresh.panels;
                schedule.add(new Refresh(dueTime + refresh.periodMicros, refresh.periodMicros, panels));
                panels.replaceAll(open ->
                        random.nextInt(NEW_LITERAL_PERIOD) == 0 ? openPanel(open.panel.changeLiterals()) : open);
                if (dueTime >= nextShapeTime) {
                    panels.set(random.nextInt(panels.size()), openPanel(source.inventShape()));
                    nextShapeTime += part.count() * NEW_SHAPE_MICROS;
                }
                Micros.sleepUntil(dueTime);
                boolean isMeasured = interval.containsTime(dueTime);
                List<CompletableFuture<Long>> latencies = panels.stream()
                        .map(open -> sendPanel(open, dueTime, isMeasured, threads))
                        .toList();
                if (isMeasured) {
                    threads.execute(() -> results.dashboards.recordLatency(latencies.stream()
                            .mapToLong(CompletableFuture::join)
                            .max()
                            .orElseThrow()));
                }
            }
            Micros.sleepUntil(interval.endMicros());
        } catch (RuntimeException e) {
            threads.shutdownNow();
            throw e;
        } finally {
            threads.close();
        }
    }

    public Results getResults() {
        return results;
    }

    /** Returns the latencies of all panels by their intended send times, also those of the warm-up. */
    public Timeline getTimeline() {
        return timeline;
    }

    /** Is like {@link #getTimeline}, by the times at which the panels ended. */
    public Timeline getCompletions() {
        return completions;
    }

    /** Returns how long the panels took that were refused with SQLSTATE 53000. They count as failures everywhere else. */
    public Latencies getRefusals() {
        return refusals;
    }

    /** Returns the number of panels that were due and have not ended. */
    public long getPendingCount() {
        return pendingCount.sum();
    }

    public int getDashboardCount() {
        return schedule.size();
    }

    public int getDistinctPanelCount() {
        return sentPanels.size();
    }

    public int getShapeCount() {
        return sentShapes.size();
    }

    private void scheduleDashboards(long periodMicros, List<Dashboard> dashboards) {
        for (int index = 0; index < dashboards.size(); index++) {
            Dashboard dashboard = dashboards.get(index);
            schedule.add(new Refresh(
                    dashboard.isWallboard()
                            ? Math.ceilDiv(startMicros, periodMicros) * periodMicros
                            : startMicros + index * periodMicros / dashboards.size(),
                    periodMicros,
                    dashboard.panels().stream().map(this::openPanel).collect(Collectors.toCollection(ArrayList::new))));
        }
    }

    private OpenPanel openPanel(DashboardPanel panel) {
        return new OpenPanel(panel, panel.writeSql(startMicros), panel.getShapeKey());
    }

    /** Completes with the latency in microseconds, or with {@link Latencies#FAILURE}. */
    private CompletableFuture<Long> sendPanel(
            OpenPanel open, long dueTime, boolean isMeasured, ExecutorService threads) {
        boolean isNewPanel = sentPanels.add(open.panelKey);
        boolean isNewShape = sentShapes.add(open.shapeKey);
        List<Latencies> distributions = new ArrayList<>(List.of(timeline.getLatencies(dueTime)));
        if (isMeasured) {
            distributions.add(results.queries);
            distributions.add(results.byClass.computeIfAbsent(open.panel.getQueryClass(), _ -> new Latencies()));
            if (isNewPanel) {
                distributions.add(isNewShape ? results.newShapes : results.newLiterals);
            }
        }
        // Dashboard tools state times in milliseconds.
        long clientTime = dueTime / 1000 * 1000;
        pendingCount.increment();
        return CompletableFuture.supplyAsync(
                () -> {
                    long latency = runPanel(open.panel, clientTime, dueTime);
                    distributions.forEach(latencies -> latencies.recordLatency(latency));
                    completions.getLatencies(Micros.readClock()).recordLatency(latency);
                    if (isMeasured && !isNewShape) {
                        results.byShape.recordLatency(open.shapeKey, open.panel, clientTime, latency);
                    }
                    pendingCount.decrement();
                    return latency;
                },
                threads);
    }

    private long runPanel(DashboardPanel panel, long clientTime, long dueTime) {
        try {
            return panel.runQuery(clientTime, dueTime + timeoutMicros) - dueTime;
        } catch (RuntimeException e) {
            if (SonmarException.from(e).getState() == SqlState.INSUFFICIENT_RESOURCES) {
                refusals.recordLatency(Micros.readClock() - dueTime);
            }
            results.failures.recordFailure(e);
            return Latencies.FAILURE;
        }
    }
}
