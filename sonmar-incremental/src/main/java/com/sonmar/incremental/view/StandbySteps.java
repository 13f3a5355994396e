package com.sonmar.incremental.view;

import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.LoadPolicy;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Repeats another serving group's refreshes, as steps from each checkpoint of a view to the next one. A new process thus compiles the
 * code of its workload before a client waits for it. Thread-safe.
 */
final class StandbySteps {
    private final ViewStepper stepper;

    /** Further checkpoints are only stored. More threads would slow the compiler, and each other's profiled code. */
    private final Semaphore permits =
            new Semaphore(Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 4));

    private final AtomicInteger callerCount = new AtomicInteger();

    StandbySteps(ViewStepper stepper) {
        this.stepper = stepper;
    }

    /** Enables the steps while {@code action} runs. */
    void runWithSteps(Runnable action) {
        callerCount.incrementAndGet();
        try {
            action.run();
        } finally {
            callerCount.decrementAndGet();
        }
    }

    boolean isEnabled() {
        return callerCount.get() > 0;
    }

    /** Computes the output of {@code view} at {@code target}, and discards it. */
    void stepView(IncrementalView view, IncrementalView.Version target) {
        if (permits.tryAcquire()) {
            try (MemoryBudget memory = stepper.pool().createBudget()) {
                CacheResult.catchFailure(() -> stepper.readView(view, target, LoadPolicy.NON_WAITING, memory));
            } finally {
                permits.release();
            }
        }
    }
}
