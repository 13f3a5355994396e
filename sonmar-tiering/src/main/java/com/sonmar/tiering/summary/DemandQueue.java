package com.sonmar.tiering.summary;

import com.sonmar.archive.summary.Summary;
import com.sonmar.archive.summary.SummaryDemand;
import com.sonmar.common.schema.SummaryDefinition;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/** Collects one table's demands while new ones keep arriving, as when dashboards open. Thread-safe. */
final class DemandQueue {
    static final int MAX_DEMAND_COUNT = 256;

    /** Demands wait at most this many times their delay. */
    private static final int MAX_DELAY_FACTOR = 6;

    private final long delayNanos;
    private Map<Key, TimeRanges> demands = new LinkedHashMap<>();
    private long firstNanos;
    private long lastNanos;

    /**
     * Identifies the demands that are met or rejected together.
     *
     * @param lengthClass separates times of very different lengths, such as a few dense hours and sparse years
     */
    record Key(SummaryDefinition definition, long minBucketMicros, long maxBucketMicros, int lengthClass) {
        boolean isServedBy(Summary summary) {
            return summary.includes(definition, maxBucketMicros);
        }
    }

    DemandQueue(Duration delay) {
        delayNanos = delay.toNanos();
    }

    synchronized void addDemand(SummaryDemand demand) {
        TimeRanges times = SummaryTimes.fromRanges(demand.times());
        Key key = new Key(
                demand.definition(),
                demand.minBucketMicros(),
                demand.maxBucketMicros(),
                Long.numberOfLeadingZeros(BackfillSteps.getPastLength(times)) / 2);
        if (!demands.containsKey(key)) {
            if (demands.size() == MAX_DEMAND_COUNT) {
                return;
            }
            lastNanos = System.nanoTime();
            firstNanos = demands.isEmpty() ? lastNanos : firstNanos;
        }
        demands.merge(key, times, TimeRanges::unite);
    }

    synchronized boolean hasDueDemands() {
        long nowNanos = System.nanoTime();
        return !demands.isEmpty()
                && (nowNanos - lastNanos >= delayNanos || nowNanos - firstNanos >= MAX_DELAY_FACTOR * delayNanos);
    }

    /** Removes and returns the times of all demands, or of none if they are not due. */
    synchronized Map<Key, TimeRanges> takeDueDemands() {
        Map<Key, TimeRanges> due = new LinkedHashMap<>();
        if (hasDueDemands()) {
            due = demands;
            demands = new LinkedHashMap<>();
        }
        return due;
    }
}
