package com.sonmar.benchmark.load;

import com.sonmar.benchmark.data.Micros;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A latency distribution for each period of the clock. Thread-safe. */
public final class Timeline {
    public static final long PERIOD_MICROS = 5 * Micros.SECOND;

    private final Map<Long, Latencies> periods = new ConcurrentHashMap<>();

    public static long roundUpToPeriod(long timeMicros) {
        return Math.ceilDiv(timeMicros, PERIOD_MICROS) * PERIOD_MICROS;
    }

    public Latencies getLatencies(long timeMicros) {
        return periods.computeIfAbsent(timeMicros / PERIOD_MICROS, _ -> new Latencies());
    }

    /** Returns the sum of the periods from {@code startMicros}, which is the start of one, to {@code endMicros}. */
    public Latencies mergePeriods(long startMicros, long endMicros) {
        Latencies merged = new Latencies();
        for (long time = startMicros; time < endMicros; time += PERIOD_MICROS) {
            merged.addEncoded(getLatencies(time).encodeText());
        }
        return merged;
    }
}
