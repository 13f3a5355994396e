package com.sonmar.execution.fragment;

import com.sonmar.common.batch.Batch;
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

    /** Returns the merged output, and releases the memory of the sinks. */
    List<Batch> finish();
}
