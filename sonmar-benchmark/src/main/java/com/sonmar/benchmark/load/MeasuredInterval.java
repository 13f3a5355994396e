package com.sonmar.benchmark.load;

import com.sonmar.benchmark.data.Micros;

/** The intended send times that count in a report. The end is exclusive. */
public record MeasuredInterval(long startMicros, long endMicros) {
    public static final MeasuredInterval EMPTY = new MeasuredInterval(0, 0);

    public boolean containsTime(long timeMicros) {
        return timeMicros >= startMicros && timeMicros < endMicros;
    }

    public double getSeconds() {
        return Micros.toSeconds(endMicros - startMicros);
    }
}
