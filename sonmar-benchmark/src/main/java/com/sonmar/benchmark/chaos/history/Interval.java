package com.sonmar.benchmark.chaos.history;

import java.time.Instant;

/** The time from a request to its reply, in microseconds of {@link #getNowMicros}. */
public record Interval(long startMicros, long endMicros) {
    private static final long ORIGIN_MICROS = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;

    /** Returns a monotonic time that is close to the Unix time, so that a history can be compared with node logs. */
    public static long getNowMicros() {
        return ORIGIN_MICROS + System.nanoTime() / 1000;
    }

    public static Interval endNow(long startMicros) {
        return new Interval(startMicros, getNowMicros());
    }

    public static Instant toInstant(long micros) {
        return Instant.EPOCH.plusNanos(micros * 1000);
    }

    public boolean precedes(Interval other) {
        return endMicros < other.startMicros;
    }

    @Override
    public String toString() {
        return toInstant(startMicros) + "+" + (endMicros - startMicros) / 1000 + "ms";
    }
}
