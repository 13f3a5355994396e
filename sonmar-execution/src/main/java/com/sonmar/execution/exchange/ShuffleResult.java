package com.sonmar.execution.exchange;

import com.sonmar.common.batch.BatchStream;

/** The output of a task that has a {@link Partitioning}. Its actual size decides where it is, so no estimate can be wrong. */
public sealed interface ShuffleResult {
    /** A small output, which was sent to the gateway. */
    record Inline(BatchStream batches, boolean isCached) implements ShuffleResult {}

    record Retained(Shuffle shuffle) implements ShuffleResult {}
}
