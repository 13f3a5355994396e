package com.sonmar.benchmark.chaos.history;

import com.sonmar.benchmark.data.Micros;

/** The time from a request to its reply, in microseconds of {@link Micros#readClock}. */
public record Interval(long startMicros, long endMicros) {
    public static Interval endNow(long startMicros) {
        return new Interval(startMicros, Micros.readClock());
    }

    public boolean precedes(Interval other) {
        return endMicros < other.startMicros;
    }

    @Override
    public String toString() {
        return Micros.toInstant(startMicros) + "+" + (endMicros - startMicros) / 1000 + "ms";
    }
}
