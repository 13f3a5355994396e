package com.sonmar.incremental.view;

import com.google.common.math.LongMath;
import com.sonmar.incremental.plan.ViewPlan;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Predicts a view's next refresh from its recent ones: when it comes, its window, and the cost of its step. Dashboards are periodic, so the
 * next interval between two refreshes is one of the recent intervals, also if several dashboards share the view. Thread-safe.
 */
final class RefreshForecast {
    /** A step of this many rows takes about 5 ms. An early step of fewer rows would mostly add its fixed cost. */
    static final long MIN_EARLY_COST = 300_000;

    private static final int INTERVAL_COUNT = 16;

    /** Writing a group of a delta and merging it costs as much as reading this many rows. */
    private static final int GROUP_COST = 3;

    /** An early step starts this long before the refresh, and {@link #LEAD_NANOS_PER_COST} earlier for each row. */
    private static final Duration MIN_LEAD_TIME = Duration.ofMillis(60);

    private static final long LEAD_NANOS_PER_COST = 30;

    /** A bound follows the clock if the two have moved by the same time, within this. */
    private static final Duration MAX_BOUND_DRIFT = Duration.ofSeconds(2);

    private static final Duration MIN_ABANDONED_TIME = Duration.ofSeconds(10);

    private final long[] intervalNanos = new long[INTERVAL_COUNT];
    private final long[] costs = new long[INTERVAL_COUNT];
    private long currentCost;
    private volatile @Nullable Refresh lastRefresh;

    /**
     * @param sequence the number of earlier refreshes
     * @param previousTimes the window of the previous refresh, which was at {@code previousNowMicros}
     */
    record Refresh(long sequence, long arrivalNanos, ViewPlan plan, TimeRanges previousTimes, long previousNowMicros) {
        /** Returns the plan of a refresh that comes {@code elapsedNanos} after this one. */
        ViewPlan predictPlan(long elapsedNanos) {
            long[] bounds = plan.conditions().times().boundaries().clone();
            if (!plan.panel().getTemplate().hasWindow()
                    || !plan.panel().allowsPredictedWindows()
                    || !TimeColumn.hasMicroseconds(plan.getTable())
                    || bounds.length != 2
                    || previousTimes.getRangeCount() != 1) {
                return plan;
            }
            long elapsedMicros = TimeUnit.NANOSECONDS.toMicros(elapsedNanos);
            for (int index = 0; index < bounds.length; index++) {
                bounds[index] += followsClock(bounds[index], previousTimes.boundaries()[index]) ? elapsedMicros : 0;
            }
            return bounds[0] < bounds[1]
                    ? plan.panel().bindWindow(new TimeRanges(bounds), plan.getNowMicros() + elapsedMicros)
                    : plan;
        }

        /** Panels with and without an upper bound share a view. */
        private boolean followsClock(long bound, long previousBound) {
            long drift = LongMath.saturatedSubtract(
                    LongMath.saturatedSubtract(bound, previousBound), plan.getNowMicros() - previousNowMicros);
            long maxDrift = TimeUnit.MICROSECONDS.convert(MAX_BOUND_DRIFT);
            return bound != previousBound
                    && bound > TimeRanges.MIN_TIME
                    && bound < TimeRanges.MAX_TIME / 2
                    && (previousBound == TimeRanges.MAX_TIME || (drift >= -maxDrift && drift <= maxDrift));
        }
    }

    /** @param stepDelayNanos ascending: when to step the view after {@code refresh}, as long as no other has come */
    record Schedule(Refresh refresh, List<Long> stepDelayNanos) {}

    /** Counts the work of a step or a start. */
    synchronized void recordDelta(CacheResult delta) {
        currentCost += delta.summary().readRowCount();
        delta.batches().forEach(states -> currentCost += (long) GROUP_COST * states.rowCount());
    }

    /** Records that a refresh of {@code plan} that arrived at {@code arrivalNanos} has been answered. */
    synchronized Schedule recordRefresh(ViewPlan plan, long arrivalNanos) {
        Refresh previous = lastRefresh;
        Refresh refresh = previous == null
                ? new Refresh(0, arrivalNanos, plan, TimeRanges.NONE, 0)
                : new Refresh(
                        previous.sequence + 1,
                        arrivalNanos,
                        plan,
                        previous.plan.conditions().times(),
                        previous.plan.getNowMicros());
        if (previous != null) {
            int index = (int) (previous.sequence % INTERVAL_COUNT);
            intervalNanos[index] = Math.max(0, arrivalNanos - previous.arrivalNanos);
            costs[index] = currentCost;
        }
        currentCost = 0;
        lastRefresh = refresh;
        return new Schedule(refresh, planSteps());
    }

    /** Returns the rounded mean of the recent intervals between refreshes, or {@code Long.MAX_VALUE} before the second refresh. */
    synchronized long estimateIntervalSeconds() {
        long count = lastRefresh instanceof Refresh last ? Math.min(last.sequence, INTERVAL_COUNT) : 0;
        return count == 0
                ? Long.MAX_VALUE
                : Math.round((double) Arrays.stream(intervalNanos).sum() / count / TimeUnit.SECONDS.toNanos(1));
    }

    /** Returns false if the view's clients have probably gone: {@code idleTime} is over twice each recent interval, and {@link #MIN_ABANDONED_TIME}. */
    synchronized boolean expectsRefresh(Duration idleTime) {
        return idleTime.toNanos()
                <= Math.max(
                        MIN_ABANDONED_TIME.toNanos(),
                        2 * Arrays.stream(intervalNanos).max().orElseThrow());
    }

    /** Returns the cost of the recent steps, in rows a second; 0 before the second refresh. */
    synchronized double estimateCostPerSecond() {
        return 1e9
                * Arrays.stream(costs).sum()
                / Math.max(1, Arrays.stream(intervalNanos).sum());
    }

    boolean isLast(Refresh refresh) {
        return lastRefresh instanceof Refresh last && last.sequence == refresh.sequence;
    }

    private List<Long> planSteps() {
        long totalCost = 0;
        long totalNanos = 1;
        for (int index = 0; index < INTERVAL_COUNT; index++) {
            totalCost += costs[index];
            totalNanos += intervalNanos[index];
        }
        if (totalCost < MIN_EARLY_COST) {
            return List.of();
        }
        long[] intervals = intervalNanos.clone();
        Arrays.sort(intervals);
        List<Long> delays = new ArrayList<>();
        long stepNanos = 0;
        for (long interval : intervals) {
            long cost = (long) ((double) totalCost / totalNanos * (interval - stepNanos));
            long delay = interval - MIN_LEAD_TIME.toNanos() - LEAD_NANOS_PER_COST * cost;
            // A step that leaves more than half of the rows to the refresh gains too little.
            if (cost >= MIN_EARLY_COST && delay - stepNanos > interval - delay) {
                delays.add(delay);
                stepNanos = delay;
            }
        }
        return delays;
    }
}
