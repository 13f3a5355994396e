package com.sonmar.incremental.request;

import com.sonmar.common.codec.Interned;
import com.sonmar.execution.fragment.Fragment;

/** The fragment that a {@link CacheRequest.Delta} runs, and the current time of its query. */
public sealed interface DeltaInput {
    Fragment fragment();

    long nowMicros();

    /** A fragment that a worker compiles for this request alone. */
    record Unprepared(Fragment fragment) implements DeltaInput {
        @Override
        public long nowMicros() {
            return fragment.context().nowMicros();
        }
    }

    /**
     * A fragment that every step of a panel repeats, so that each worker keeps it compiled.
     *
     * @param fragment without a cut, and without bounds of the time column
     * @param sizeInBytes the estimated heap of {@code fragment}
     */
    record Prepared(@Interned Fragment fragment, long sizeInBytes, long nowMicros) implements DeltaInput {}
}
