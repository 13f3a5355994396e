package com.sonmar.execution.fragment;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import java.util.List;
import java.util.function.Consumer;

/** Computes a {@link FragmentOutput} from one sink per thread. The methods are those of {@link FragmentExecutor}. */
interface OutputCollector {
    Consumer<Batch> createSink();

    default long getMinRequiredTime() {
        return Long.MIN_VALUE;
    }

    default boolean isLimitReached() {
        return false;
    }

    /** Returns the next round of independent steps that merge sinks, or none if {@link #finish} should follow. */
    default List<Runnable> planMergeSteps() {
        return List.of();
    }

    /** Returns the merged output. Closing it releases the memory of the sinks. */
    BatchStream finish();
}
