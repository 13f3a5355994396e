package com.sonmar.benchmark.load;

import com.sonmar.benchmark.query.QueryClass;
import java.util.EnumMap;
import java.util.Map;

/** Selects at most one answer of each query class in each interval. Thread-safe. */
public final class SampleSchedule {
    private final long intervalMicros;
    private final Map<QueryClass, Long> nextSampleTimes = new EnumMap<>(QueryClass.class);

    public SampleSchedule(long intervalMicros) {
        this.intervalMicros = intervalMicros;
    }

    public synchronized boolean claimSample(QueryClass queryClass, long nowMicros) {
        if (nowMicros < nextSampleTimes.getOrDefault(queryClass, 0L)) {
            return false;
        }
        nextSampleTimes.put(queryClass, nowMicros + intervalMicros);
        return true;
    }
}
