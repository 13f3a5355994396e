package com.sonmar.dispatch;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ticker;
import com.sonmar.common.batch.VectorHashes;
import com.sonmar.metadata.Member;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;

/**
 * Decides which refreshes are also sent to their view's standby once the owner is silent for a few milliseconds, so that they outrun a garbage collection or
 * another stall of one worker. They add at most a tenth to the calls, and nothing on a nearly idle gateway. See journal/hedged-calls.md.
 * Thread-safe.
 */
final class EarlyHedges {
    private static final long MIN_DELAY_NANOS = Duration.ofMillis(6).toNanos();
    /** Longer stalls are left to {@link Hedging}. */
    private static final long MAX_DELAY_NANOS = Duration.ofMillis(50).toNanos();

    private static final int MEDIANS_PER_DELAY = 3;
    /** Each latency moves the estimate of the median by this part of it. */
    private static final int MEDIAN_STEP_DIVISOR = 64;

    private static final int TABLE_SLOT_COUNT = 256;
    private static final int REPLY_SLOT_COUNT = 4096;
    private static final int MAX_REFUSED_VIEW_COUNT = 1 << 16;
    private static final Duration REFUSAL_PERIOD = Duration.ofMinutes(1);

    private final Ticker clock;
    /** By the hash of a table's ID, because the changes of some tables take longer to read. */
    private final long[] medianNanos = new long[TABLE_SLOT_COUNT];

    /** By the hash of a worker and a table. A collision only prevents hedges. */
    private final long[] replyNanos = new long[REPLY_SLOT_COUNT];

    private final Cache<Integer, Boolean> refusedPlacementKeys;
    private final HedgeBudget budget;

    EarlyHedges(Ticker clock) {
        this.clock = clock;
        budget = new HedgeBudget(clock::read);
        Arrays.fill(replyNanos, clock.read());
        refusedPlacementKeys = Caffeine.newBuilder()
                .executor(Runnable::run)
                .ticker(clock::read)
                .maximumSize(MAX_REFUSED_VIEW_COUNT)
                .expireAfterWrite(REFUSAL_PERIOD)
                .build();
    }

    /** Counts a call, and returns for how long its owner may be silent, unless it cannot be hedged. */
    Optional<Duration> startCall(long tableId, int placementKey) {
        long delayNanos;
        synchronized (this) {
            delayNanos = Math.max(MIN_DELAY_NANOS, MEDIANS_PER_DELAY * medianNanos[getSlot(tableId)]);
        }
        if (!budget.recordCalls(1) || delayNanos > MAX_DELAY_NANOS) {
            return Optional.empty();
        }
        return refusedPlacementKeys.getIfPresent(placementKey) == null
                ? Optional.of(Duration.ofNanos(delayNanos))
                : Optional.empty();
    }

    /** Records that {@code owner} has just replied to a refresh, after {@code latencyNanos}. */
    synchronized void recordReply(Member owner, long tableId, long latencyNanos) {
        replyNanos[getSlot(owner, tableId)] = clock.read();
        long median = Math.max(medianNanos[getSlot(tableId)], MIN_DELAY_NANOS / MEDIANS_PER_DELAY);
        medianNanos[getSlot(tableId)] = median + Long.signum(latencyNanos - median) * median / MEDIAN_STEP_DIVISOR;
    }

    /** Returns the time since {@code owner} last replied for the table. One that is only busy keeps replying, and so is its standby. */
    synchronized Duration measureSilence(Member owner, long tableId) {
        return Duration.ofNanos(clock.read() - replyNanos[getSlot(owner, tableId)]);
    }

    boolean tryStartHedge() {
        return budget.tryStartHedge();
    }

    /** Records that the standby lacks the view, or would take long to step it. */
    void recordRefusal(int placementKey) {
        refusedPlacementKeys.put(placementKey, true);
    }

    private static int getSlot(Member owner, long tableId) {
        return Math.floorMod(VectorHashes.hashLong(owner.incarnation()) + tableId, REPLY_SLOT_COUNT);
    }

    private static int getSlot(long tableId) {
        return Math.floorMod(tableId, TABLE_SLOT_COUNT);
    }
}
