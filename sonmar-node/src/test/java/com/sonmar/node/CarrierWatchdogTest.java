package com.sonmar.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.TaskGroup;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CarrierWatchdogTest {
    @Test
    void virtualThreadsStartWhileComputationsOccupyEveryCarrier() throws InterruptedException {
        CarrierWatchdog.startOnce();
        int threadCount = Runtime.getRuntime().availableProcessors() + 2;
        CountDownLatch started = new CountDownLatch(threadCount);
        try (TaskGroup computations = new TaskGroup(threadCount)) {
            IntStream.range(0, threadCount)
                    .forEach(_ -> computations.submit(() -> {
                        started.countDown();
                        while (!Thread.currentThread().isInterrupted()) {
                            Thread.onSpinWait();
                        }
                    }));
            assertThat(started.await(30, TimeUnit.SECONDS)).isTrue();
        }
    }
}
