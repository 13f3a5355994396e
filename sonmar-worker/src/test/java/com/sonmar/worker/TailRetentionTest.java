package com.sonmar.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A snapshot arrives every 30 s, and covers the position that equals its time in seconds. */
class TailRetentionTest {
    private final TailRetention retention = new TailRetention(Duration.ofSeconds(15));
    private long seconds;

    @Test
    void trimsAfterTheMinimumRetention() {
        assertThat(advanceTo(75)).isEqualTo(30);
        assertThat(advanceTo(76)).isEqualTo(60);
    }

    @Test
    void keepsTheTailsOfScansAsLateAsRecentOnes() {
        advanceTo(85);
        retention.recordScan(30, getNanos());

        assertThat(advanceTo(140)).isEqualTo(60);
        assertThat(advanceTo(141)).isEqualTo(90);
        assertThat(advanceTo(676)).isEqualTo(600);
        assertThat(advanceTo(706)).as("after the delay has expired").isEqualTo(690);
    }

    @Test
    void extensionIsBounded() {
        advanceTo(170);
        retention.recordScan(30, getNanos());

        assertThat(advanceTo(301)).isEqualTo(180);
    }

    @Test
    void punctualScansAndVeryOldCutsDoNotExtendIt() {
        advanceTo(305);
        retention.recordScan(300, getNanos());
        retention.recordScan(270, getNanos());
        retention.recordScan(30, getNanos());

        assertThat(advanceTo(316)).isEqualTo(300);
    }

    /** Returns the trim position at {@code endSeconds}. */
    private long advanceTo(long endSeconds) {
        long trimPosition = 0;
        while (seconds < endSeconds) {
            seconds++;
            retention.recordCoverage(seconds / 30 * 30, getNanos());
            trimPosition = retention.findTrimPosition(getNanos());
        }
        return trimPosition;
    }

    private long getNanos() {
        return TimeUnit.SECONDS.toNanos(seconds);
    }
}
