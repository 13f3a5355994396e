package com.sonmar.incremental.view;

import com.sonmar.common.concurrent.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Orders the concurrent steps of one view. Each starts from the target of the one before it, so all compute their deltas at once,
 * no row is read twice, and only the changes of the state wait for each other. Thread-safe.
 */
final class StepQueue {
    /** A step that fails makes the later ones compute their deltas again. */
    private static final int MAX_RUNNING_COUNT = 16;

    private final Semaphore permits = new Semaphore(MAX_RUNNING_COUNT, true);
    private @Nullable Step lastStep;

    /** Increases when a step fails, after which no new step follows the running ones. */
    private int generation;

    /** {@code currentVersion} gives the start of the step if no other is running. */
    Step addStep(Supplier<IncrementalView.Version> currentVersion, IncrementalView.Version target) {
        try {
            permits.acquire();
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
        synchronized (this) {
            lastStep = lastStep == null
                    ? new Step(currentVersion.get(), target, CompletableFuture.completedFuture(true))
                    : new Step(lastStep.target, target, lastStep.completion);
            return lastStep;
        }
    }

    /** Used by one thread. */
    final class Step implements AutoCloseable {
        private final IncrementalView.Version start;
        private final IncrementalView.Version target;
        private final CompletableFuture<Boolean> previousCompletion;
        private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
        private final int stepGeneration = generation;
        private boolean isApplied;

        private Step(
                IncrementalView.Version start,
                IncrementalView.Version target,
                CompletableFuture<Boolean> previousCompletion) {
            this.start = start;
            this.target = target;
            this.previousCompletion = previousCompletion;
        }

        /** Returns the version that the view has after {@link #awaitPreviousStep}, unless an earlier step has failed. */
        IncrementalView.Version getStart() {
            return start;
        }

        void awaitPreviousStep() {
            Futures.getResult(previousCompletion);
        }

        void markApplied() {
            isApplied = true;
        }

        @Override
        public void close() {
            synchronized (StepQueue.this) {
                if (stepGeneration == generation && (!isApplied || lastStep == this)) {
                    lastStep = null;
                    generation++;
                }
            }
            completion.complete(true);
            permits.release();
        }
    }
}
