package com.sonmar.execution.memory;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.WideValues;
import com.sonmar.common.concurrent.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class WideStepPermitsTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @Test
    void blocksOnlyWideStepsUntilTheHoldersNextCheck() {
        WideStepPermits permits = new WideStepPermits(1, Duration.ofHours(1));
        FutureTask<Boolean> wideStep =
                new FutureTask<>(() -> permits.runStep(WideStepPermitsTest::reportWideValues), true);
        permits.runStep(() -> {
            reportWideValues();
            Thread thread = Thread.startVirtualThread(wideStep);
            while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
                Futures.sleep(Duration.ofMillis(1));
            }
            assertThat(startStep(permits, () -> WideValues.reportGrowth(1 << 30, 1 << 24, List.of())))
                    .succeedsWithin(TIMEOUT);
            assertThat(wideStep).isNotDone();

            Cancellation.checkInterrupted();
            assertThat(wideStep).succeedsWithin(TIMEOUT);
        });
    }

    @Test
    void admitsAStepThatTheHolderWaitsFor() {
        WideStepPermits permits = new WideStepPermits(1, Duration.ofMillis(10));
        permits.runStep(() -> {
            reportWideValues();
            assertThat(startStep(permits, WideStepPermitsTest::reportWideValues))
                    .succeedsWithin(TIMEOUT);
        });
    }

    @Test
    void releasesThePermitOfAFailedStep() {
        WideStepPermits permits = new WideStepPermits(1, Duration.ofHours(1));
        assertThat(startStep(permits, () -> {
                    reportWideValues();
                    throw new IllegalStateException();
                }))
                .failsWithin(TIMEOUT);
        assertThat(startStep(permits, WideStepPermitsTest::reportWideValues)).succeedsWithin(TIMEOUT);
    }

    private static void reportWideValues() {
        WideValues.reportGrowth(1 << 30, 1, List.of());
    }

    private static CompletableFuture<?> startStep(WideStepPermits permits, Runnable step) {
        return CompletableFuture.runAsync(() -> permits.runStep(step), Thread::startVirtualThread);
    }
}
