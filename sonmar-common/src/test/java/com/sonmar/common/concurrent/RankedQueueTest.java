package com.sonmar.common.concurrent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class RankedQueueTest {
    private final RankedQueue queue = new RankedQueue(1);
    private final List<String> startedNames = new CopyOnWriteArrayList<>();

    @Test
    void tasksStartByTheirCurrentRankAndACanceledOneKeepsNoPermit() {
        AtomicLong promotedRank = new AtomicLong(9);
        try (TaskGroup tasks = new TaskGroup(3)) {
            queue.runTask(() -> 0, () -> {
                submitTask(tasks, "first", () -> 5);
                submitTask(tasks, "second", () -> 5);
                submitTask(tasks, "promoted", promotedRank::get);
                try (TaskGroup canceled = new TaskGroup(1)) {
                    submitTask(canceled, "canceled", () -> 0);
                }
                await().until(() -> queue.countWaiters() == 3);
                promotedRank.set(1);
                return true;
            });
            tasks.awaitCompletion();
        }

        assertThat(startedNames).containsExactly("promoted", "first", "second");
    }

    private void submitTask(TaskGroup tasks, String name, LongSupplier rank) {
        int waiterCount = queue.countWaiters();
        tasks.submit(() -> queue.runTask(rank, () -> startedNames.add(name)));
        await().until(() -> queue.countWaiters() > waiterCount);
    }
}
