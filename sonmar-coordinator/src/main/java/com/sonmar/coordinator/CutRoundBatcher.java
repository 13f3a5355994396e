package com.sonmar.coordinator;

import com.google.common.base.Ticker;
import com.sonmar.log.CutRound;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets the queries of a busy gateway wait for each other before their cut round. They then share the round, and also the
 * thread wakeups, socket writes and CPU caches of every later step. Thread-safe.
 *
 * <p>A batch is limited to a fraction of the recent variation in running queries. Clients that wait for each answer before their
 * next query therefore fill it, and a few such clients are never delayed.
 */
final class CutRoundBatcher {
    private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int MIN_BATCH_SIZE = 8;
    private static final int MIN_CONCURRENT_BATCH_COUNT = 3;

    private final Supplier<CompletableFuture<CutRound>> roundRunner;
    private final long maxDelayNanos;
    private final Ticker clock;
    private final AtomicInteger runningCount = new AtomicInteger();
    private long windowStartNanos;
    private int windowQueryCount;
    private int minRunningCount;
    private int maxRunningCount;
    private long batchSize;
    private int waitingCount;
    private @Nullable PendingRound pendingRound;

    private record PendingRound(CompletableFuture<Boolean> trigger, CompletableFuture<CutRound> result) {}

    CutRoundBatcher(Supplier<CompletableFuture<CutRound>> roundRunner, Duration maxDelay, Ticker clock) {
        this.roundRunner = roundRunner;
        this.clock = clock;
        maxDelayNanos = maxDelay.toNanos();
        windowStartNanos = clock.read();
    }

    /** Counts a query as running until the first call of the result. */
    Runnable startQuery() {
        runningCount.incrementAndGet();
        AtomicBoolean isRunning = new AtomicBoolean(true);
        return () -> {
            if (isRunning.getAndSet(false)) {
                runningCount.decrementAndGet();
            }
        };
    }

    /** Returns a round that starts after this call has begun. */
    CompletableFuture<CutRound> joinRound() {
        PendingRound round = null;
        boolean isFull = false;
        synchronized (this) {
            updateBatchSize();
            if (batchSize >= MIN_BATCH_SIZE) {
                round = getPendingRound();
                isFull = ++waitingCount >= batchSize;
            }
        }
        if (round == null) {
            return roundRunner.get();
        }
        if (isFull) {
            round.trigger().complete(true);
        }
        return round.result();
    }

    private PendingRound getPendingRound() {
        if (pendingRound == null || pendingRound.trigger().isDone()) {
            CompletableFuture<Boolean> trigger = new CompletableFuture<>();
            pendingRound = new PendingRound(trigger, trigger.thenCompose(_ -> roundRunner.get()));
            waitingCount = 0;
            trigger.completeOnTimeout(true, maxDelayNanos, TimeUnit.NANOSECONDS);
        }
        return pendingRound;
    }

    private void updateBatchSize() {
        int currentCount = runningCount.get();
        long elapsedNanos = clock.read() - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            long arrivalsPerDelay = (long) ((double) windowQueryCount * maxDelayNanos / elapsedNanos);
            batchSize = Math.min(arrivalsPerDelay, (maxRunningCount - minRunningCount) / MIN_CONCURRENT_BATCH_COUNT);
            windowStartNanos += elapsedNanos;
            windowQueryCount = 0;
            minRunningCount = currentCount;
            maxRunningCount = currentCount;
        }
        windowQueryCount++;
        minRunningCount = Math.min(minRunningCount, currentCount);
        maxRunningCount = Math.max(maxRunningCount, currentCount);
    }
}
