package com.sonmar.benchmark.data;

import com.sonmar.common.concurrent.Futures;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/** Times as microseconds since the epoch, and a monotonic clock in that unit. */
public final class Micros {
    public static final long SECOND = 1_000_000;
    public static final long MINUTE = 60 * SECOND;
    public static final long HOUR = 60 * MINUTE;
    public static final long DAY = 24 * HOUR;

    private static final long CLOCK_OFFSET = fromInstant(Instant.now()) - System.nanoTime() / 1000;

    private Micros() {}

    public static long readClock() {
        return CLOCK_OFFSET + System.nanoTime() / 1000;
    }

    public static void sleepUntil(long timeMicros) {
        Futures.sleep(toDuration(Math.max(0, timeMicros - readClock())));
    }

    public static long fromInstant(Instant instant) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, instant);
    }

    public static long fromDuration(Duration duration) {
        return TimeUnit.MICROSECONDS.convert(duration);
    }

    public static Instant toInstant(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }

    public static Duration toDuration(long micros) {
        return Duration.of(micros, ChronoUnit.MICROS);
    }

    public static double toSeconds(long micros) {
        return (double) micros / SECOND;
    }
}
