package com.sonmar.benchmark.load;

import com.sonmar.benchmark.data.Micros;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** A latency distribution for each period of intended send times. Thread-safe. */
public final class Timeline {
    public static final long PERIOD_MICROS = 10 * Micros.SECOND;

    private final Map<Long, Latencies> periods = new ConcurrentHashMap<>();

    /** Returns the distributions in order of time. */
    public List<Latencies> listPeriods() {
        return List.copyOf(new TreeMap<>(periods).values());
    }

    public Latencies getLatencies(long timeMicros) {
        return periods.computeIfAbsent(timeMicros / PERIOD_MICROS, _ -> new Latencies());
    }
}
