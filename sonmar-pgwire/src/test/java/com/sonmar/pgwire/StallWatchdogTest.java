package com.sonmar.pgwire;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StallWatchdogTest {
    @Test
    void interruptsATransferThatProgressesWhileOthersKeepWaiting() {
        CompletableFuture<StallWatchdog> created = new CompletableFuture<>();
        // Each check asks for the waiters first, so it finds progress.
        try (StallWatchdog watchdog = new StallWatchdog(
                () -> {
                    created.join().recordProgress();
                    return true;
                },
                Duration.ofMillis(50))) {
            created.complete(watchdog);
            assertThatThrownBy(() -> Thread.sleep(Duration.ofMinutes(1))).isInstanceOf(InterruptedException.class);
        } finally {
            Thread.interrupted();
        }
    }
}
