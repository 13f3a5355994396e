package com.sonmar.coordinator;

import com.google.common.collect.Comparators;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Queues;
import com.google.common.primitives.Longs;
import com.sonmar.common.error.SqlState;
import com.sonmar.union.Cut;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cuts that one gateway can find by time: periodic samples over {@code cut.retention}, and those of its last statements. Thread-safe. */
final class CutHistory {
    private static final int MAX_SAMPLE_COUNT = 3600;
    private static final int RECENT_CUT_COUNT = 256;

    /** Beyond this many sampling intervals, an earlier cut is no answer for a time. */
    private static final int MAX_GAP_INTERVALS = 5;

    private final Duration sampleInterval;
    private final Queue<Cut> samples = Queues.synchronizedQueue(EvictingQueue.create(MAX_SAMPLE_COUNT));
    private final AtomicReferenceArray<@Nullable Cut> recentCuts = new AtomicReferenceArray<>(RECENT_CUT_COUNT);
    private final AtomicInteger nextRecentIndex = new AtomicInteger();

    CutHistory(Duration retention) {
        sampleInterval = Comparators.max(Duration.ofSeconds(1), retention.dividedBy(MAX_SAMPLE_COUNT));
    }

    Duration getSampleInterval() {
        return sampleInterval;
    }

    void addSample(Cut cut) {
        samples.add(new Cut(cut.catalogVersion(), Longs.asList(Longs.toArray(cut.positions())), cut.timestampMicros()));
    }

    void addRecentCut(Cut cut) {
        recentCuts.lazySet(Math.floorMod(nextRecentIndex.getAndIncrement(), RECENT_CUT_COUNT), cut);
    }

    /** Returns the latest cut at or before {@code timestampMicros}, or throws SQLSTATE 72000 if there is none shortly before it. */
    Cut getCutAt(long timestampMicros) {
        Duration maxGap = sampleInterval.multipliedBy(MAX_GAP_INTERVALS);
        long minMicros = timestampMicros - TimeUnit.MICROSECONDS.convert(maxGap);
        return Stream.concat(
                        Arrays.stream(samples.toArray(new Cut[0])),
                        IntStream.range(0, RECENT_CUT_COUNT).mapToObj(recentCuts::get))
                .filter(Objects::nonNull)
                .filter(cut -> cut.timestampMicros() >= minMicros && cut.timestampMicros() <= timestampMicros)
                .max(Comparator.comparingLong(Cut::timestampMicros))
                .orElseThrow(() -> SqlState.SNAPSHOT_TOO_OLD.toException(
                        "this gateway has no cut from the %d s before %s: that is beyond cut.retention, or the gateway or the log was down",
                        maxGap.toSeconds(), Instant.EPOCH.plus(timestampMicros, ChronoUnit.MICROS)));
    }
}
