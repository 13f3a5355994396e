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
    private static final long LONG_QUERY_NANOS = Duration.ofMillis(100).toNanos();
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
        AtomicLong queryNanos = new AtomicLong();
        T result = Cancellation.callWithListener(query, new QueryThread(queryNanos));
        if (queryNanos.get() < LONG_QUERY_NANOS) {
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
        private final AtomicLong queryNanos;
        private long lastCheckNanos = clock.read();
        private long sliceNanos;

        QueryThread(AtomicLong queryNanos) {
            this.queryNanos = queryNanos;
        }

        @Override
        public void onCheck() {
            long nowNanos = clock.read();
            sliceNanos += Math.min(nowNanos - lastCheckNanos, MAX_COUNTED_NANOS);
            lastCheckNanos = nowNanos;
            if (sliceNanos < SLICE_NANOS) {
                return;
            }
            if (queryNanos.addAndGet(sliceNanos) > LONG_QUERY_NANOS
                    && nowNanos - lastShortQueryNanos < SHORT_QUERY_PERIOD_NANOS) {
                sleeper.accept(chargeSlice(sliceNanos, nowNanos));
                lastCheckNanos = clock.read();
            }
            sliceNanos = 0;
        }

        @Override
        public Supplier<Cancellation.Listener> findChildFactory() {
            return () -> new QueryThread(queryNanos);
        }
    }
}
