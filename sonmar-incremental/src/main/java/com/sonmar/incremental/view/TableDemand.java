package com.sonmar.incremental.view;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.math.LongMath;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.incremental.plan.CubeDefinition;
import com.sonmar.incremental.plan.CubePlan;
import com.sonmar.incremental.plan.CubePlanner;
import com.sonmar.incremental.plan.FilterStatistics;
import com.sonmar.incremental.plan.ViewPlan;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What the recent aggregations of each table have asked for. Thread-safe. */
final class TableDemand {
    /** With this many requests for the same times within {@link #BURST_PERIOD}, loading the rows once costs less than their scans. */
    private static final int MIN_SHARED_REQUEST_COUNT = 4;

    private static final Duration BURST_PERIOD = Duration.ofSeconds(1);
    private static final Duration OPENING_PERIOD = Duration.ofSeconds(5);
    private static final Duration SHARING_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration READ_AHEAD_INTERVAL = Duration.ofSeconds(10);
    private static final Duration STATISTICS_PERIOD = Duration.ofMinutes(5);

    private final Cache<List<Long>, Burst> bursts = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterAccess(SHARING_TIMEOUT)
            .build();
    private final Cache<ColumnSet, Burst> columnBursts = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterAccess(SHARING_TIMEOUT)
            .build();
    private final Cache<Long, FilterStatistics> filters = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterAccess(ViewRegistry.IDLE_TIMEOUT)
            .build();
    private final Cache<ReadAhead, Boolean> readAheads = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(READ_AHEAD_INTERVAL)
            .build();
    private long periodStartNanos = System.nanoTime();

    private record ColumnSet(long tableId, Set<Integer> columns) {}

    private record ReadAhead(long tableId, @Nullable CubeDefinition cube, TimeRanges minutes) {}

    /** Once requests have come in a burst, their times stay shared: waiting for the rows holds further requests back. */
    private static final class Burst {
        private final long createdNanos = System.nanoTime();
        private long startNanos = createdNanos;
        private int requestCount;
        private final CompletableFuture<Boolean> sharing = new CompletableFuture<>();

        boolean addRequest() {
            if (!sharing.isDone()) {
                countRequest();
            }
            return sharing.isDone();
        }

        private synchronized void countRequest() {
            if (System.nanoTime() - startNanos > BURST_PERIOD.toNanos()) {
                startNanos = System.nanoTime();
                requestCount = 0;
            }
            if (++requestCount == MIN_SHARED_REQUEST_COUNT) {
                sharing.complete(true);
            }
        }
    }

    /** Returns whether other queries probably need the same rows: they are all recent, or several have just asked for them. */
    boolean recordRequest(ViewPlan plan) {
        TableDefinition table = plan.getTable();
        getFilters(table).recordFilters(plan.panel().getTemplate().fragment());
        getTableBurst(plan).addRequest();
        return bursts.get(classifyTimes(plan), _ -> new Burst()).addRequest()
                || plan.findHistory().isEmpty();
    }

    /**
     * Returns whether a burst of requests has asked for the past times of {@code plan}. While a table's dashboards open, it
     * waits for one; otherwise the first few panels would each scan those times.
     */
    boolean isSharedHistory(ViewPlan plan) {
        List<Long> times = classifyTimes(plan);
        Burst table = getTableBurst(plan);
        long waitNanos = table.sharing.isDone() ? table.createdNanos + OPENING_PERIOD.toNanos() - System.nanoTime() : 0;
        CompletableFuture<Boolean> sharing = bursts.get(times, _ -> new Burst()).sharing;
        return times.size() > 1
                && Futures.getResult(sharing.copy().completeOnTimeout(false, waitNanos, TimeUnit.NANOSECONDS));
    }

    /**
     * Counts a first execution, and returns whether it is probably a panel: the table's dashboards are opening, or a burst of
     * first executions has read the same columns.
     */
    boolean recordFirstExecution(ViewPlan plan) {
        Fragment fragment = plan.getFragment();
        Burst table = getTableBurst(plan);
        return columnBursts
                        .get(new ColumnSet(fragment.table().id(), Set.copyOf(fragment.columns())), _ -> new Burst())
                        .addRequest()
                || (table.sharing.isDone() && System.nanoTime() - table.createdNanos < OPENING_PERIOD.toNanos());
    }

    /** Returns whether {@code plan} is to read its history ahead. One view does that for all that have the same cube and times. */
    boolean takeReadAheadTurn(ViewPlan plan, CacheRequest.CubePurpose purpose) {
        boolean needsCube = purpose == CacheRequest.CubePurpose.READ_AHEAD;
        CubePlan cubePlan = !needsCube
                ? null
                : CubePlanner.planCube(
                        ViewPlan.create(plan.createStateFragment())
                                .orElseThrow()
                                .createBody(),
                        listVaryingColumns(plan.getTable()));
        TimeRanges minutes = plan.findHistory().alignOutward(TimeUnit.MINUTES.toMicros(1));
        return (cubePlan != null || !needsCube)
                && readAheads
                                .asMap()
                                .putIfAbsent(
                                        new ReadAhead(
                                                plan.getTable().id(),
                                                cubePlan == null ? null : cubePlan.cube(),
                                                minutes),
                                        true)
                        == null;
    }

    /** Returns whether no view of the table has recently asked to load {@code times} ahead. */
    boolean takePreloadTurn(TableDefinition table, TimeRanges times) {
        TimeRanges minutes = times.alignOutward(Math.max(1, TimeColumn.fromDuration(table, Duration.ofMinutes(1))));
        return readAheads.asMap().putIfAbsent(new ReadAhead(table.id(), null, minutes), true) == null;
    }

    List<Integer> listVaryingColumns(TableDefinition table) {
        return getFilters(table).listVaryingColumns(table);
    }

    /** Forgets old filters. One thread calls it. */
    void expireFilters() {
        if (System.nanoTime() - periodStartNanos > STATISTICS_PERIOD.toNanos()) {
            periodStartNanos = System.nanoTime();
            filters.asMap().values().forEach(FilterStatistics::startPeriod);
        }
    }

    private Burst getTableBurst(ViewPlan plan) {
        return bursts.get(List.of(plan.getTable().id(), 0L), _ -> new Burst());
    }

    private FilterStatistics getFilters(TableDefinition table) {
        return filters.get(table.id(), _ -> new FilterStatistics());
    }

    /** All windows that reach the present are one class. Others share one if their ends agree to a few percent of their extent. */
    private static List<Long> classifyTimes(ViewPlan plan) {
        TableDefinition table = plan.getTable();
        TimeRanges times = plan.conditions().times();
        if (times.isEmpty()
                || !times.subtract(TimeColumn.getHistory(table, plan.getNowMicros()))
                        .isEmpty()) {
            return List.of(table.id());
        }
        long start = times.getStart(0);
        long end = times.getEnd(times.getRangeCount() - 1);
        long precision = Math.max(1, Long.highestOneBit(LongMath.saturatedSubtract(end, start)) / 32);
        return List.of(table.id(), start / precision, end / precision);
    }
}
