package com.sonmar.execution.exchange;

import com.sonmar.execution.fragment.CacheUse;
import com.sonmar.execution.fragment.FragmentRunner;
import com.sonmar.execution.fragment.ReadCounts;

/** The output of a task that has a {@link Partitioning}. Its actual size decides where it is, so no estimate can be wrong. */
public sealed interface ShuffleResult {
    /** A small output, which was sent to the gateway. */
    record Inline(FragmentRunner.TracedOutput output) implements ShuffleResult {}

    record Retained(Shuffle shuffle, CacheUse cacheUse, ReadCounts readCounts) implements ShuffleResult {
        public Retained(Shuffle shuffle, ReadCounts readCounts) {
            this(shuffle, CacheUse.NOT_APPLICABLE, readCounts);
        }
    }

    default ShuffleResult withCacheUse(CacheUse cacheUse) {
        return switch (this) {
            case Inline inline -> new Inline(inline.output.withCacheUse(cacheUse));
            case Retained retained -> new Retained(retained.shuffle, cacheUse, retained.readCounts);
        };
    }
}
