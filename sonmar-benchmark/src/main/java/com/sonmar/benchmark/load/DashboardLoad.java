package com.sonmar.benchmark.load;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.query.Panel;
import com.sonmar.benchmark.query.PanelGenerator;
import com.sonmar.benchmark.query.PanelGenerator.PanelInstance;
import com.sonmar.benchmark.query.Query;
import com.sonmar.benchmark.query.QueryClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Refreshes dashboards open loop: each is sent at its scheduled time, whatever is still running. */
public final class DashboardLoad {
    public static final long REFRESH_MICROS = 5 * Micros.SECOND;

    private static final long NEW_SHAPE_MICROS = 10 * Micros.SECOND;

    /** One in this many executions gets new literals, which is 24 a second at 2,400 queries a second. */
    private static final int NEW_LITERAL_PERIOD = 100;

    private final QueryClient client;
    private final PanelGenerator generator;
    private final long timeoutMicros;
    private final List<List<PanelInstance>> dashboards;
    private final Random random;
    private final Timeline timeline = new Timeline();
    private final Set<Panel> sentPanels = new HashSet<>();
    private final Set<Panel.Shape> sentShapes = new HashSet<>();
    private final Results results = new Results(
            new Latencies(),
            new EnumMap<>(QueryClass.class),
            new Latencies(),
            new Latencies(),
            new Latencies(),
            new FailureLog());

    /** The latencies of the measured interval. A first execution counts in its class and overall too. */
    public record Results(
            Latencies queries,
            Map<QueryClass, Latencies> byClass,
            Latencies dashboards,
            Latencies newLiterals,
            Latencies newShapes,
            FailureLog failures) {}

    public DashboardLoad(QueryClient client, Dataset dataset, long seed, int dashboardCount, Duration timeout) {
        this.client = client;
        generator = new PanelGenerator(dataset, seed);
        timeoutMicros = Micros.fromDuration(timeout);
        dashboards = Stream.generate(generator::createDashboard)
                .limit(dashboardCount)
                .toList();
        random = new Random(~seed);
    }

    /** Returns the number of dashboards that send {@code queryRate} queries a second. */
    public static int countDashboards(double queryRate) {
        return (int) Math.ceil(queryRate * Micros.toSeconds(REFRESH_MICROS) / PanelGenerator.PANELS_PER_DASHBOARD);
    }

    /**
     * Opens the dashboards on a cold target. Each sends a refresh only after its previous one has ended, as a browser does.
     * Returns when every dashboard has had two, or at {@code deadlineMicros}.
     */
    public void openDashboards(long hourShiftSeconds, long deadlineMicros) {
        long start = Micros.readClock();
        CountDownLatch remaining = new CountDownLatch(dashboards.size());
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < dashboards.size(); index++) {
                List<PanelInstance> dashboard = dashboards.get(index);
                long firstDueTime = start + index * REFRESH_MICROS / dashboards.size();
                threads.execute(() -> {
                    long dueTime = firstDueTime;
                    for (int refreshCount = 1;
                            !Uninterruptibles.awaitUninterruptibly(
                                    remaining, dueTime - Micros.readClock(), TimeUnit.MICROSECONDS);
                            refreshCount++) {
                        loadPanels(dashboard, hourShiftSeconds, deadlineMicros);
                        if (refreshCount == 2) {
                            remaining.countDown();
                        }
                        dueTime += Math.ceilDiv(Micros.readClock() - dueTime, REFRESH_MICROS) * REFRESH_MICROS;
                    }
                });
            }
        }
    }

    /** Sends what is due from {@code startMicros} to the end of {@code interval}, and waits for every reply or timeout. */
    public void refreshDashboards(long startMicros, MeasuredInterval interval, long hourShiftSeconds) {
        refreshDashboards(startMicros, interval, hourShiftSeconds, LoadPart.WHOLE);
    }

    /** Sends only the share of {@code part} of the new shapes. */
    public void refreshDashboards(long startMicros, MeasuredInterval interval, long hourShiftSeconds, LoadPart part) {
        long nextShapeTime = startMicros + (part.index() + 1) * NEW_SHAPE_MICROS;
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        try {
            for (long refresh = 0; !dashboards.isEmpty(); refresh++) {
                long dueTime = startMicros + refresh * REFRESH_MICROS / dashboards.size();
                if (dueTime >= interval.endMicros()) {
                    break;
                }
                List<PanelInstance> dashboard = dashboards.get((int) (refresh % dashboards.size()));
                dashboard.replaceAll(
                        panel -> random.nextInt(NEW_LITERAL_PERIOD) == 0 ? generator.changeLiterals(panel) : panel);
                if (dueTime >= nextShapeTime) {
                    dashboard.set(random.nextInt(dashboard.size()), generator.inventShape());
                    nextShapeTime += part.count() * NEW_SHAPE_MICROS;
                }
                Micros.sleepUntil(dueTime);
                boolean isMeasured = interval.containsTime(dueTime);
                List<CompletableFuture<OptionalLong>> panels = new ArrayList<>();
                for (PanelInstance instance : dashboard) {
                    Query query = createQuery(instance, dueTime, hourShiftSeconds);
                    List<Latencies> distributions = listDistributions(instance.panel());
                    panels.add(CompletableFuture.supplyAsync(
                            () -> runPanel(query, dueTime, isMeasured ? distributions : List.of()), threads));
                }
                if (isMeasured) {
                    threads.execute(() -> recordDashboard(panels));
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

    /** Returns the latencies of all panels, also those of the warm-up. */
    public Timeline getTimeline() {
        return timeline;
    }

    public int getDistinctPanelCount() {
        return sentPanels.size();
    }

    public int getShapeCount() {
        return sentShapes.size();
    }

    private void loadPanels(List<PanelInstance> dashboard, long hourShiftSeconds, long deadlineMicros) {
        long time = Micros.readClock();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            dashboard.forEach(instance -> threads.execute(() -> {
                try {
                    client.runQuery(createQuery(instance, time, hourShiftSeconds), deadlineMicros);
                } catch (RuntimeException e) {
                    results.failures.recordFailure(e);
                }
            }));
        }
    }

    /** Dashboard tools state times in milliseconds. */
    private static Query createQuery(PanelInstance instance, long timeMicros, long hourShiftSeconds) {
        return new Query(instance.panel(), timeMicros / 1000 * 1000, hourShiftSeconds);
    }

    private List<Latencies> listDistributions(Panel panel) {
        Latencies ofClass = results.byClass.computeIfAbsent(panel.queryClass(), _ -> new Latencies());
        if (!sentPanels.add(panel)) {
            return List.of(results.queries, ofClass);
        }
        return List.of(
                results.queries, ofClass, sentShapes.add(panel.getShape()) ? results.newShapes : results.newLiterals);
    }

    /** Returns the latency, or nothing after an error or a timeout. */
    private OptionalLong runPanel(Query query, long dueTime, List<Latencies> distributions) {
        try {
            long latency = client.runQuery(query, dueTime + timeoutMicros).arrivalMicros() - dueTime;
            distributions.forEach(latencies -> latencies.recordLatency(latency));
            timeline.getLatencies(dueTime).recordLatency(latency);
            return OptionalLong.of(latency);
        } catch (RuntimeException e) {
            results.failures.recordFailure(e);
            distributions.forEach(Latencies::recordFailure);
            timeline.getLatencies(dueTime).recordFailure();
            return OptionalLong.empty();
        }
    }

    private void recordDashboard(List<CompletableFuture<OptionalLong>> panels) {
        long latency = panels.stream()
                .mapToLong(panel -> panel.join().orElse(Long.MAX_VALUE))
                .max()
                .orElseThrow();
        if (latency == Long.MAX_VALUE) {
            results.dashboards.recordFailure();
        } else {
            results.dashboards.recordLatency(latency);
        }
    }
}
