package com.sonmar.benchmark.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LatenciesTest {
    private final Latencies latencies = new Latencies();

    @Test
    void failuresRankAboveEverySuccess() {
        LongStream.rangeClosed(1, 99).forEach(millis -> latencies.recordLatency(millis * 1000));
        latencies.recordFailure();

        assertThat(latencies.getMillis(50)).isCloseTo(50, within(0.1));
        assertThat(latencies.getMillis(99)).isCloseTo(99, within(0.1));
        assertThat(latencies.getMillis(99.9)).isInfinite();

        latencies.recordFailure();
        assertThat(Latencies.formatMillis(latencies.getMillis(99))).isEqualTo("inf");
    }

    @Test
    void emptyDistributionHasNoPercentile() {
        assertThat(Latencies.formatMillis(latencies.getMillis(99))).isEqualTo("-");
    }
}
