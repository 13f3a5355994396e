package com.sonmar.incremental.view;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CheckpointScheduleTest {
    private static final long SMALL_STATE_BYTES = 10_000;
    private static final long LARGE_STATE_BYTES = 5_000_000;

    private final AtomicLong nowNanos = new AtomicLong();
    private final CheckpointSchedule schedule = new CheckpointSchedule(nowNanos::get);

    @Test
    void costlyStepsOfASmallStateAreSentBeforeTheInterval() {
        assertThat(schedule.takeTurn(List.of(), SMALL_STATE_BYTES)).isTrue();
        schedule.recordStep(600_000);
        assertThat(schedule.takeTurn(List.of(), SMALL_STATE_BYTES)).isFalse();

        schedule.recordStep(600_000);
        assertThat(schedule.takeTurn(List.of(), LARGE_STATE_BYTES)).isFalse();
        assertThat(schedule.takeTurn(List.of(), SMALL_STATE_BYTES)).isTrue();
        assertThat(schedule.takeTurn(List.of(), SMALL_STATE_BYTES)).isFalse();

        nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(18));
        assertThat(schedule.takeTurn(List.of(), LARGE_STATE_BYTES)).isTrue();
    }
}
