package com.sonmar.log.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.HandoffBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ThreadEventLoopTest {
    private static final int THREAD_COUNT = 4;
    private static final int TASKS_PER_THREAD = 20_000;

    private final CompletableFuture<Thread> lastTaskThread = new CompletableFuture<>();
    private final ThreadEventLoop loop = new ThreadEventLoop("test-loop", lastTaskThread::completeExceptionally);
    private final List<Integer> taskNumbers = new ArrayList<>();

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    @Test
    void runsABurstOnItsThreadIfTheLoopIsIdle() {
        HandoffBatch.runBurst(() -> {
            loop.execute(this::runLastTask);
            assertThat(lastTaskThread).isNotDone();
        });

        assertThat(lastTaskThread).isCompletedWithValue(Thread.currentThread());
    }

    @Test
    void runsConcurrentBurstsOnceAndInEachThreadsOrder() {
        try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
            IntStream.range(0, THREAD_COUNT)
                    .forEach(thread -> threads.execute(() -> {
                        for (int index = 0; index < TASKS_PER_THREAD; index++) {
                            int number = index * THREAD_COUNT + thread;
                            HandoffBatch.runBurst(() -> loop.execute(() -> {
                                taskNumbers.add(number);
                                if (taskNumbers.size() == THREAD_COUNT * TASKS_PER_THREAD) {
                                    runLastTask();
                                }
                            }));
                        }
                    }));
        }
        lastTaskThread.join();

        IntStream.range(0, THREAD_COUNT)
                .forEach(thread -> assertThat(taskNumbers)
                        .filteredOn(number -> number % THREAD_COUNT == thread)
                        .hasSize(TASKS_PER_THREAD)
                        .isSorted());
    }

    @Test
    void runsAnEarlierTimerAndSkipsACanceledOne() {
        loop.execute(() -> {
            loop.schedule(Duration.ofHours(1), () -> taskNumbers.add(1));
            loop.schedule(Duration.ofMillis(1), () -> taskNumbers.add(2)).cancel();
            loop.schedule(Duration.ofMillis(10), () -> taskNumbers.add(3));
            loop.schedule(Duration.ofMillis(20), this::runLastTask);
        });
        lastTaskThread.join();

        assertThat(taskNumbers).containsExactly(3);
    }

    private void runLastTask() {
        lastTaskThread.complete(Thread.currentThread());
    }
}
