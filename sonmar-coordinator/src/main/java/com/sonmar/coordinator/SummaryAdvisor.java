package com.sonmar.coordinator;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import com.sonmar.archive.Archive;
import com.sonmar.archive.IntegerRange;
import com.sonmar.archive.maintenance.MaintenanceClient;
import com.sonmar.archive.maintenance.MaintenanceHints;
import com.sonmar.archive.maintenance.MaintenanceRequest;
import com.sonmar.archive.summary.SummaryDemand;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.SummaryDefinition;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.incremental.summary.SummaryQuery;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.ArchivedTimes;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.metadata.TableEntry;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells a table's tiering task which summaries this gateway's queries use or lack. No query waits for it. Thread-safe. */
final class SummaryAdvisor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SummaryAdvisor.class);
    private static final int MAX_QUEUED_QUERY_COUNT = 64;
    private static final int MAX_DEMAND_COUNT = 10_000;
    private static final long MAX_THRESHOLD_ROW_COUNT = 500_000_000;
    private static final long RECENT_MICROS = 10 * SummaryTimes.MINUTE;
    private static final int RECENT_ROW_FACTOR = 10;

    /** The bucket length that a query needs is judged by this last period of its history. */
    private static final long SAMPLE_MICROS = 2 * SummaryTimes.DAY;

    private final Archive archive;
    private final MaintenanceHints hints;
    private final long minRowCount;

    /** A query that finds the queue full is not counted; a frequent one is counted later. */
    private final ExecutorService executor = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_QUERY_COUNT),
            Thread.ofVirtual().name("summary-advisor").factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    /** The {@code now()} of each shape's first query, which may be recorded several times. */
    private final Map<Shape, Long> firstMicrosByShape = createExpiringMap(Duration.ofDays(1));

    private record Shape(long tableId, SummaryDefinition definition) {}

    SummaryAdvisor(Archive archive, MaintenanceClient maintenance, Settings settings) {
        this.archive = archive;
        hints = new MaintenanceHints(maintenance);
        minRowCount = settings.get(CoordinatorSettings.SUMMARY_MIN_ROWS);
    }

    /** Records an aggregation that no existing view has answered. */
    void recordQuery(TableEntry table, Fragment fragment) {
        TableDefinition definition = table.definition();
        if (minRowCount > 0
                && !definition.isKeyed()
                && !TimeColumn.toRanges(definition, fragment.bounds())
                        .intersect(TimeColumn.getHistory(
                                definition, fragment.context().nowMicros()))
                        .isEmpty()
                && archive.loadSnapshot(table).getRowCount() >= minRowCount) {
            submitTask(() -> SummaryQuery.analyze(fragment)
                    .flatMap(query -> findDemand(table, query))
                    .ifPresent(demand -> hints.sendHint(
                            new MaintenanceRequest.Summarize(table.definition().id(), demand))));
        }
    }

    void reportDamage(TableEntry table, SummaryDefinition definition) {
        hints.sendHint(new MaintenanceRequest.DropSummary(table.definition().id(), definition));
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    /** A second query of a shape with much history demands its hours, and the hour after each range, to which a panel moves next. */
    private Optional<SummaryDemand> findDemand(TableEntry table, SummaryQuery query) {
        long nowMicros = query.fragment().context().nowMicros();
        TimeRanges times = query.times().intersect(SummaryTimes.SUPPORTED);
        TimeRanges history = times.intersect(TimeColumn.getHistory(table.definition(), nowMicros));
        long bucketMicros = history.isEmpty() ? 0 : query.findMaxBucketMicros(selectSample(history));
        if (bucketMicros == 0) {
            return Optional.empty();
        }
        boolean hasManyRows = query.findMissingTimes(archive.loadSummaries(table), bucketMicros)
                                .intersect(history)
                                .getLength()
                        < history.getLength() / 2
                || ArchivedTimes.planFiles(archive.loadSnapshot(table), history).estimateRowCount()
                        >= computeThreshold(minRowCount, estimateRecentRowCount(table, nowMicros));
        if (!hasManyRows
                || firstMicrosByShape.computeIfAbsent(
                                new Shape(table.definition().id(), query.definition()), _ -> nowMicros)
                        == nowMicros) {
            return Optional.empty();
        }
        // A single window that reaches the present moves with it.
        boolean isLive = times.getRangeCount() == 1 && times.contains(nowMicros - SummaryTimes.MINUTE);
        TimeRanges hours = SummaryTimes.fromRanges(SummaryTimes.toRanges(times).stream()
                        .map(range -> new IntegerRange(
                                range.min(), isLive ? TimeRanges.MAX_TIME : range.max() + SummaryTimes.HOUR))
                        .toList())
                .alignOutward(SummaryTimes.HOUR)
                .intersect(SummaryTimes.SUPPORTED);
        return Optional.of(new SummaryDemand(
                query.definition(),
                SummaryTimes.toRanges(hours),
                query.findMinBucketMicros(selectSample(history)),
                bucketMicros));
    }

    /**
     * Returns the rows of history from which a query gets a summary. At a high ingest rate, summaries of less history than
     * {@link #MAX_THRESHOLD_ROW_COUNT} slowed dashboards down; see journal/dense-history.md.
     */
    static long computeThreshold(long minRowCount, long recentRowCount) {
        return Math.max(minRowCount, Math.min(MAX_THRESHOLD_ROW_COUNT, RECENT_ROW_FACTOR * recentRowCount));
    }

    private long estimateRecentRowCount(TableEntry table, long nowMicros) {
        return ArchivedTimes.planFiles(archive.loadSnapshot(table), TimeRanges.of(nowMicros - RECENT_MICROS, nowMicros))
                .estimateRowCount();
    }

    private static TimeRanges selectSample(TimeRanges times) {
        long end = times.getEnd(times.getRangeCount() - 1);
        return times.intersect(TimeRanges.of(end - SAMPLE_MICROS, end));
    }

    private void submitTask(Runnable task) {
        executor.execute(() -> {
            try {
                task.run();
            } catch (SonmarException e) {
                LOGGER.warn("Cannot report the demand for a summary: {}", e.getMessage());
            }
        });
    }

    private static <K, V> Map<K, V> createExpiringMap(Duration lifetime) {
        return Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumSize(MAX_DEMAND_COUNT)
                .expireAfter(Expiry.<K, V>creating((_, _) -> lifetime))
                .build()
                .asMap();
    }
}
