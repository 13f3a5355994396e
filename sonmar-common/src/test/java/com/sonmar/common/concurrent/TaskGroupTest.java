package com.sonmar.common.concurrent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class TaskGroupTest {
    private static final int TASK_COUNT = 4;

    @Test
    void spreadTasksRunOneAfterAnotherWithinTheirPeriod() {
        AtomicInteger runningCount = new AtomicInteger();
        Queue<Integer> observedCounts = new ConcurrentLinkedQueue<>();
        Runnable task = () -> {
            observedCounts.add(runningCount.incrementAndGet());
            Futures.sleep(Duration.ofMillis(5));
            runningCount.decrementAndGet();
        };
        runSpread(Collections.nCopies(TASK_COUNT, task), Duration.ofDays(1));
        assertThat(observedCounts).containsExactly(1, 1, 1, 1);
    }

    @Test
    void spreadTasksOverlapOnceTheyAreBehindTheirPeriod() {
        CountDownLatch started = new CountDownLatch(TASK_COUNT);
        Runnable task = () -> {
            started.countDown();
            Uninterruptibles.awaitUninterruptibly(started);
        };
        runSpread(Collections.nCopies(TASK_COUNT, task), Duration.ofMillis(20));
        assertThat(started.getCount()).isZero();
    }

    @Test
    void aFailureEndsTheSpreadTasks() {
        AtomicInteger laterRunCount = new AtomicInteger();
        Runnable failingTask = () -> {
            throw new IllegalStateException("first task");
        };
        assertThatThrownBy(() -> runSpread(List.of(failingTask, laterRunCount::incrementAndGet), Duration.ofDays(1)))
                .hasMessageContaining("first task");
        assertThat(laterRunCount).hasValue(0);
    }

    private static void runSpread(List<Runnable> tasks, Duration period) {
        try (TaskGroup group = new TaskGroup(TASK_COUNT)) {
            group.submitSpread(tasks, period);
            group.awaitCompletion();
        }
    }
}
