package com.sonmar.coordinator;

import com.google.common.base.Ticker;
import com.sonmar.execution.memory.Cancellation;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Limits the long computations of a gateway's queries to a quarter of its cores while short queries arrive. Virtual threads
 * have no priorities, so they sleep at their cancellation checks. Thread-safe.
 */
final class CpuThrottle {
    /** Slices are counted rather than timed, so that a few slow replies or cold code do not make a refresh long. */
    private static final int MAX_SHORT_SLICE_COUNT = 32;

    private static final int MAX_UNYIELDED_SLICE_COUNT = 4;
    private static final long SLICE_NANOS = Duration.ofMillis(2).toNanos();
    private static final long SHORT_QUERY_PERIOD_NANOS = Duration.ofMillis(500).toNanos();
    private static final double LONG_QUERY_CORE_FRACTION = 0.25;

    /** A virtual thread has no CPU clock. A longer time between two checks is mostly a wait for other nodes. */
    private static final long MAX_COUNTED_NANOS = Duration.ofMillis(10).toNanos();

    private final double limitedCoreCount;
    private final Ticker clock;
    private final LongConsumer sleeper;
    private volatile long lastShortQueryNanos;

    /** When the limited cores would have run all slices so far. */
    private long busyUntilNanos;

    CpuThrottle(int coreCount, Ticker clock, LongConsumer sleeper) {
        limitedCoreCount = LONG_QUERY_CORE_FRACTION * coreCount;
        this.clock = clock;
        this.sleeper = sleeper;
        busyUntilNanos = clock.read();
        lastShortQueryNanos = busyUntilNanos - SHORT_QUERY_PERIOD_NANOS;
    }

    <T> T runQuery(Supplier<T> query) {
        AtomicLong sliceCount = new AtomicLong();
        T result = Cancellation.callWithListener(query, new QueryThread(sliceCount));
        if (sliceCount.get() <= MAX_SHORT_SLICE_COUNT) {
            lastShortQueryNanos = clock.read();
        }
        return result;
    }

    /** Returns how long a thread sleeps after a slice that ended at {@code nowNanos}. */
    private synchronized long chargeSlice(long sliceNanos, long nowNanos) {
        long sleepNanos = Math.max(busyUntilNanos - nowNanos, -sliceNanos) + (long) (sliceNanos / limitedCoreCount);
        busyUntilNanos = nowNanos + sleepNanos;
        return Math.max(0, sleepNanos);
    }

    private final class QueryThread implements Cancellation.Listener {
        private final AtomicLong sliceCount;
        private long lastCheckNanos = clock.read();
        private long sliceNanos;

        QueryThread(AtomicLong sliceCount) {
            this.sliceCount = sliceCount;
        }

        @Override
        public void onCheck() {
            long nowNanos = clock.read();
            sliceNanos += Math.min(nowNanos - lastCheckNanos, MAX_COUNTED_NANOS);
            lastCheckNanos = nowNanos;
            if (sliceNanos < SLICE_NANOS) {
                return;
            }
            long count = sliceCount.incrementAndGet();
            if (count > MAX_SHORT_SLICE_COUNT && nowNanos - lastShortQueryNanos < SHORT_QUERY_PERIOD_NANOS) {
                sleeper.accept(chargeSlice(sliceNanos, nowNanos));
            } else if (count > MAX_UNYIELDED_SLICE_COUNT) {
                Thread.yield();
            }
            lastCheckNanos = clock.read();
            sliceNanos = 0;
        }

        @Override
        public Supplier<Cancellation.Listener> findChildFactory() {
            return () -> new QueryThread(sliceCount);
        }
    }
}
