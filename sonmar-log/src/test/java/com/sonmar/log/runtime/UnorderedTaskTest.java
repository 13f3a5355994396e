package com.sonmar.log.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class UnorderedTaskTest {
    private final CompletableFuture<Thread> taskThread = new CompletableFuture<>();
    private final ThreadEventLoop loop = new ThreadEventLoop("test-loop", taskThread::completeExceptionally);

    @Test
    void runsOnTheCallerIfTheLoopIsIdle() {
        try (loop) {
            submitTask();
        }

        assertThat(taskThread).isCompletedWithValue(Thread.currentThread());
    }

    @Test
    void waitsForARunningTimer() {
        CompletableFuture<Thread> timerThread = new CompletableFuture<>();
        CompletableFuture<Boolean> timerEnd = new CompletableFuture<>();
        try (loop) {
            loop.schedule(Duration.ZERO, () -> {
                timerThread.complete(Thread.currentThread());
                timerEnd.join();
            });
            timerThread.join();
            submitTask();
            timerEnd.complete(true);
        }

        assertThat(taskThread).isCompletedWithValue(timerThread.join());
    }

    @Test
    void overtakesQueuedTasks() {
        CompletableFuture<Boolean> hasRunFirst = new CompletableFuture<>();
        try (loop) {
            loop.execute(() -> {
                loop.execute(() -> hasRunFirst.complete(taskThread.isDone()));
                submitTask();
            });

            assertThat(hasRunFirst.join()).isTrue();
        }
    }

    @Test
    void isDiscardedAfterClose() {
        loop.close();
        submitTask();

        assertThat(taskThread).isNotDone();
    }

    private void submitTask() {
        loop.executeUnordered(() -> taskThread.complete(Thread.currentThread()));
    }
}
