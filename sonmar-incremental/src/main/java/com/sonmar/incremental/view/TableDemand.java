package com.sonmar.incremental.view;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.EvictingQueue;
import com.google.common.math.LongMath;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.plan.FilterStatistics;
import com.sonmar.incremental.plan.ViewPlan;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Duration;
import java.util.List;
import java.util.Queue;

/** What the recent aggregations of each table have asked for. Thread-safe. */
final class TableDemand {
    /** With this many requests for the same times within {@link #BURST_PERIOD}, loading the rows once costs less than their scans. */
    private static final int MIN_SHARED_REQUEST_COUNT = 4;

    private static final Duration BURST_PERIOD = Duration.ofSeconds(1);
    private static final Duration STATISTICS_PERIOD = Duration.ofMinutes(5);

    private final Cache<List<Long>, Queue<Long>> requestNanos = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterAccess(BURST_PERIOD)
            .build();
    private final Cache<Long, FilterStatistics> filters = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterAccess(ViewRegistry.IDLE_TIMEOUT)
            .build();
    private long periodStartNanos = System.nanoTime();

    /** Returns whether several other queries have just asked for about the same times. */
    boolean recordRequest(ViewPlan plan) {
        TableDefinition table = plan.getFragment().table();
        getFilters(table).recordFilters(plan.getFragment());
        Queue<Long> recent = requestNanos.get(classifyTimes(plan), _ -> EvictingQueue.create(MIN_SHARED_REQUEST_COUNT));
        long nowNanos = System.nanoTime();
        synchronized (recent) {
            recent.add(nowNanos);
            return recent.size() == MIN_SHARED_REQUEST_COUNT && nowNanos - recent.element() < BURST_PERIOD.toNanos();
        }
    }

    List<Integer> listVaryingColumns(TableDefinition table) {
        return getFilters(table).listVaryingColumns();
    }

    /** Forgets old filters. One thread calls it. */
    void expireFilters() {
        if (System.nanoTime() - periodStartNanos > STATISTICS_PERIOD.toNanos()) {
            periodStartNanos = System.nanoTime();
            filters.asMap().values().forEach(FilterStatistics::startPeriod);
        }
    }

    private FilterStatistics getFilters(TableDefinition table) {
        return filters.get(table.id(), _ -> new FilterStatistics());
    }

    /** All windows that reach the present are one class. Others share one if their ends agree to a few percent of their extent. */
    private static List<Long> classifyTimes(ViewPlan plan) {
        TableDefinition table = plan.getFragment().table();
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
