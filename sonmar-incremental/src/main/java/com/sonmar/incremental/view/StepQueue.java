package com.sonmar.incremental.view;

import com.sonmar.common.concurrent.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Orders the concurrent steps of one view. Each starts from the target of the one before it, so all compute their deltas at once,
 * no row is read twice, and only the changes of the state wait for each other. Thread-safe.
 */
final class StepQueue {
    /** A step that fails makes the later ones compute their deltas again. */
    private static final int MAX_RUNNING_COUNT = 16;

    private final Semaphore permits = new Semaphore(MAX_RUNNING_COUNT, true);

    /** The running steps that can still be applied, in their order. */
    private final List<Step> chain = new ArrayList<>();

    /** {@code currentVersion} gives the start of the step if no other is running. */
    Step addStep(Supplier<IncrementalView.Version> currentVersion, IncrementalView.Version target) {
        try {
            permits.acquire();
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
        synchronized (this) {
            chain.add(
                    chain.isEmpty()
                            ? new Step(currentVersion.get(), target, CompletableFuture.completedFuture(true))
                            : new Step(chain.getLast().target, target, chain.getLast().completion));
            return chain.getLast();
        }
    }

    /** Used by one thread. */
    final class Step implements AutoCloseable {
        private final IncrementalView.Version start;
        private final IncrementalView.Version target;
        private final CompletableFuture<Boolean> previousCompletion;
        private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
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
                int index = chain.indexOf(this);
                if (index >= 0) {
                    // The steps before one that has failed stay, or the next step would read their rows again.
                    chain.subList(index, isApplied ? index + 1 : chain.size()).clear();
                }
            }
            completion.complete(true);
            permits.release();
        }
    }
}
