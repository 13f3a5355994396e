package com.sonmar.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.sonmar.execution.memory.Cancellation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CpuThrottleTest {
    private long nowNanos;
    private long sleptNanos;
    private final CpuThrottle throttle = new CpuThrottle(
            1,
            new Ticker() {
                @Override
                public long read() {
                    return nowNanos;
                }
            },
            nanos -> {
                nowNanos += nanos;
                sleptNanos += nanos;
            });

    @Test
    void longQueryGetsAQuarterOfTheCoresBesideShortOnes() {
        runQuery(1064, 1, true);
        assertThat(Duration.ofNanos(sleptNanos)).isEqualTo(Duration.ofSeconds(3));
    }

    @Test
    void shortQueryAndSoleLongQueryNeverSleep() {
        runQuery(1064, 1, false);
        runQuery(60, 1, true);
        runQuery(30, 500, true);
        assertThat(sleptNanos).isZero();
    }

    private void runQuery(int stepCount, int stepMillis, boolean hasShortQueries) {
        throttle.runQuery(() -> {
            for (int step = 0; step < stepCount; step++) {
                nowNanos += Duration.ofMillis(stepMillis).toNanos();
                if (hasShortQueries) {
                    throttle.runQuery(() -> true);
                }
                Cancellation.checkInterrupted();
            }
            return true;
        });
    }
}
