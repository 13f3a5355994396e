package com.sonmar.common.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LoopsTest {
    @Test
    void onlyAnInterruptEndsALoop() {
        AtomicInteger stepCount = new AtomicInteger();

        Loops.repeatUntilInterrupted("The test's step", Duration.ofMillis(1), () -> {
            switch (stepCount.incrementAndGet()) {
                case 1 -> throw new IllegalStateException();
                case 2 -> throw new StackOverflowError();
                default -> Thread.currentThread().interrupt();
            }
        });

        assertThat(Thread.interrupted()).isTrue();
        assertThat(stepCount).hasValue(3);
    }
}
