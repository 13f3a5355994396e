package com.sonmar.benchmark.load;

import com.sonmar.benchmark.data.Micros;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/** The panels' latencies in each period of a {@link Timeline}, from the first panel that a target ever received. */
public record ColdStart(List<Latencies> periods) {
    private static final List<Integer> P99_LIMITS_MILLIS = List.of(100, 500);
    private static final long PERIOD_SECONDS = Timeline.PERIOD_MICROS / Micros.SECOND;

    /** {@code startMicros} is the start of a period. */
    public static ColdStart fromTimeline(Timeline timeline, long startMicros, long endMicros) {
        return new ColdStart(
                LongStream.iterate(startMicros, time -> time < endMicros, time -> time + Timeline.PERIOD_MICROS)
                        .mapToObj(timeline::getLatencies)
                        .toList());
    }

    /** Returns the seconds after which no period's p99 exceeds {@code limitMillis}, or nothing if the last one's does. */
    public OptionalLong findSettlingSeconds(double limitMillis) {
        OptionalLong seconds = OptionalLong.empty();
        for (int index = periods.size() - 1; index >= 0; index--) {
            Latencies period = periods.get(index);
            if (period.getMillis(99) > limitMillis) {
                break;
            }
            if (period.getCount() > 0) {
                seconds = OptionalLong.of(index * PERIOD_SECONDS);
            }
        }
        return seconds;
    }

    public void printReport(Console console) {
        console.printLine("%nFrom the cold start, by intended send time:");
        console.printLatencyHeader();
        for (int index = 0; index < periods.size(); index++) {
            console.printLatencies(
                    "  %d to %d s".formatted(index * PERIOD_SECONDS, (index + 1) * PERIOD_SECONDS), periods.get(index));
        }
        console.printLine(
                "Cold start: %,d of %,d panels failed",
                periods.stream().mapToLong(Latencies::getFailureCount).sum(),
                periods.stream().mapToLong(Latencies::getCount).sum());
        for (int limitMillis : P99_LIMITS_MILLIS) {
            findSettlingSeconds(limitMillis)
                    .ifPresentOrElse(
                            seconds -> console.printLine(
                                    "Cold start: the p99 stays within %d ms from %d s on", limitMillis, seconds),
                            () -> console.printLine("Cold start: the p99 still exceeds %d ms at the end", limitMillis));
        }
    }
}
