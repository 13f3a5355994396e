package com.sonmar.common.concurrent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sonmar.common.error.SonmarException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Work that several callers share outlives the cancellation of the one that started it. */
class SharedWorkTest {
    private final CompletableFuture<Integer> input = new CompletableFuture<>();

    @Test
    void abandonedTaskServesALaterWaiter() {
        SharedTask<Integer> task = new SharedTask<>(() -> Futures.getResult(input), Duration.ofHours(1));
        runCanceled(task::awaitResult);
        Futures.sleep(Duration.ofMillis(50));

        assertThat(task.tryAddWaiter()).isTrue();
        input.complete(7);
        assertThat(task.awaitResult()).isEqualTo(7);
    }

    @Test
    void abandonedTaskIsInterruptedAfterItsTimeout() {
        CompletableFuture<Thread> thread = new CompletableFuture<>();
        SharedTask<Integer> task = new SharedTask<>(
                () -> {
                    thread.complete(Thread.currentThread());
                    return Futures.getResult(input);
                },
                Duration.ZERO);
        Thread running = Futures.getResult(thread);
        runCanceled(task::awaitResult);

        Uninterruptibles.joinUninterruptibly(running, Duration.ofSeconds(30));
        assertThat(running.isAlive()).isFalse();
        assertThat(task.tryAddWaiter()).isFalse();
    }

    @Test
    void startedFlightOutlivesItsCaller() {
        CompletableFuture<Integer> output = new CompletableFuture<>();
        runCanceled(() -> new SingleFlight().startOrAwait(() -> output.complete(Futures.getResult(input))));

        input.complete(7);
        assertThat(output).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(7);
    }

    private static void runCanceled(Runnable call) {
        Thread.currentThread().interrupt();
        assertThatThrownBy(call::run).isInstanceOf(SonmarException.class);
        Thread.interrupted();
    }
}
