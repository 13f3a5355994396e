package com.sonmar.incremental.cube;

import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.incremental.TableSource;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Runs work that would otherwise occupy the threads on which cached queries run. */
final class BackgroundSteps {
    static final int MAX_THREAD_COUNT = Runtime.getRuntime().availableProcessors() / 4 + 1;

    private BackgroundSteps() {}

    /** Runs {@code step} for each index below {@code stepCount}, several at once. */
    static void runSteps(TableSource source, int stepCount, IntConsumer step) {
        try (TaskGroup tasks = new TaskGroup(MAX_THREAD_COUNT)) {
            IntStream.range(0, stepCount)
                    .forEach(index -> tasks.submit(() -> source.runBackgroundStep(() -> step.accept(index))));
            tasks.awaitCompletion();
        }
    }

    static Executor createExecutor(TableSource source) {
        return step -> Thread.startVirtualThread(() -> source.runBackgroundStep(step));
    }
}
