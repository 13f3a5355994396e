package com.sonmar.benchmark.scan;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** The timings of one query on one engine. */
record Samples(List<ScanEngine.Timing> timings) {
    private static final int WARM_UP_SAMPLE_COUNT = 4;

    record Pair(Samples own, Samples peer) {}

    static Pair timeAlternately(ScanEngine engine, String sql, ScanEngine peer, String peerSql, int sampleCount) {
        IntStream.range(0, WARM_UP_SAMPLE_COUNT).forEach(_ -> engine.timeQuery(sql));
        Pair pair = new Pair(new Samples(new ArrayList<>()), new Samples(new ArrayList<>()));
        for (int sample = 0; sample < sampleCount; sample++) {
            pair.own.timings.add(engine.timeQuery(sql));
            pair.peer.timings.add(peer.timeQuery(peerSql));
        }
        return pair;
    }

    double getMedian(ToDoubleFunction<ScanEngine.Timing> measure) {
        return timings.stream().mapToDouble(measure).sorted().toArray()[timings.size() / 2];
    }

    double getMax(ToDoubleFunction<ScanEngine.Timing> measure) {
        return timings.stream().mapToDouble(measure).max().orElseThrow();
    }

    /** Returns the median and the worst rate, in millions of rows per CPU second. */
    String formatRate(long rowCount) {
        return "%d (%d)"
                .formatted(
                        Math.round(rowCount / getMedian(ScanEngine.Timing::cpuSeconds) / 1e6),
                        Math.round(rowCount / getMax(ScanEngine.Timing::cpuSeconds) / 1e6));
    }

    /** Returns the median and the worst time. */
    String formatMillis(ToDoubleFunction<ScanEngine.Timing> measure) {
        return "%d (%d)".formatted(Math.round(1000 * getMedian(measure)), Math.round(1000 * getMax(measure)));
    }
}
