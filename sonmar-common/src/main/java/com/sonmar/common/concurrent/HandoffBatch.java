package com.sonmar.common.concurrent;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * Collects the tasks that one burst of work submits to other threads, and submits one task to each executor at its end.
 * A burst of messages then costs one wakeup and one socket write at each hop, and stays one burst, without any timer.
 */
public final class HandoffBatch {
    private static final ScopedValue<Map<Executor, List<Runnable>>> DEFERRED_TASKS = ScopedValue.newInstance();

    private HandoffBatch() {}

    /** Runs {@code burst}, which must not wait for a task that it submits. */
    public static void runBurst(Runnable burst) {
        Map<Executor, List<Runnable>> tasksByExecutor = new LinkedHashMap<>();
        try {
            ScopedValue.where(DEFERRED_TASKS, tasksByExecutor).run(burst);
        } finally {
            tasksByExecutor.forEach((executor, tasks) -> executor.execute(() -> tasks.forEach(Runnable::run)));
        }
    }

    public static boolean isInBurst() {
        return DEFERRED_TASKS.isBound();
    }

    /** Submits {@code task} at the end of this thread's burst, or now. Neither it nor {@code executor} may throw. */
    public static void submitTask(Executor executor, Runnable task) {
        if (isInBurst()) {
            DEFERRED_TASKS
                    .get()
                    .computeIfAbsent(executor, _ -> new ArrayList<>())
                    .add(task);
        } else {
            executor.execute(task);
        }
    }
}
