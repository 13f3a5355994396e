package com.sonmar.incremental.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.concurrent.TaskGroup;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class LoadQueueTest {
    private final LoadQueue queue = new LoadQueue(1);
    private final List<String> startedNames = new CopyOnWriteArrayList<>();

    @Test
    void loadsStartByTheirCurrentRankAndACanceledOneKeepsNoPermit() {
        AtomicLong promotedRank = new AtomicLong(9);
        try (TaskGroup loads = new TaskGroup(3)) {
            queue.runLoad(() -> 0, () -> {
                submitLoad(loads, "first", () -> 5);
                submitLoad(loads, "second", () -> 5);
                submitLoad(loads, "promoted", promotedRank::get);
                try (TaskGroup canceled = new TaskGroup(1)) {
                    submitLoad(canceled, "canceled", () -> 0);
                }
                await().until(() -> queue.countWaiters() == 3);
                promotedRank.set(1);
                return true;
            });
            loads.awaitCompletion();
        }

        assertThat(startedNames).containsExactly("promoted", "first", "second");
    }

    private void submitLoad(TaskGroup loads, String name, LongSupplier rank) {
        int waiterCount = queue.countWaiters();
        loads.submit(() -> queue.runLoad(rank, () -> startedNames.add(name)));
        await().until(() -> queue.countWaiters() > waiterCount);
    }
}
