package com.sonmar.benchmark.load;

import com.sonmar.benchmark.model.CheckResult;

/** The part of the {@code dashboards} benchmark that {@code --workload} selects. */
public interface PanelWorkload extends AutoCloseable {
    /** Returns the dashboards of a load of {@code queryRate} queries a second that begins at {@code startMicros}. */
    DashboardSource createSource(QueryClient client, double queryRate, long startMicros, long hourShiftSeconds);

    /** Checks the answers that did not go through a {@link QueryClient}. The load has ended, and the target still runs. */
    default CheckResult checkAnswers() {
        return CheckResult.EMPTY;
    }

    @Override
    default void close() {}
}
