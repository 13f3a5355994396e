package com.sonmar.execution.exchange;

import com.sonmar.execution.fragment.FragmentRunner;
import com.sonmar.execution.fragment.ReadCounts;

/** The output of a task that has a {@link Partitioning}. Its actual size decides where it is, so no estimate can be wrong. */
public sealed interface ShuffleResult {
    /** A small output, which was sent to the gateway. */
    record Inline(FragmentRunner.TracedOutput output) implements ShuffleResult {}

    record Retained(Shuffle shuffle, ReadCounts readCounts) implements ShuffleResult {}
}
