package com.sonmar.gateway.session;

import com.sonmar.common.error.SqlState;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.concurrent.TimeUnit;

/** The meters of queries and writes, over SQL and HTTP together. */
public final class StatementMetrics {
    private final MeterRegistry registry;
    private final Timer queryDuration;
    private final Timer writeDuration;
    private final Counter returnedRows;
    private final Counter writtenRows;

    public StatementMetrics(MeterRegistry registry) {
        this.registry = registry;
        queryDuration = createTimer("sonmar.query.duration", "Time from a query's start to its last row");
        writeDuration = createTimer("sonmar.write.duration", "Time from a commit's start to its acknowledgement");
        returnedRows = registry.counter("sonmar.query.rows");
        writtenRows = registry.counter("sonmar.write.rows");
    }

    public void recordWrite(long startNanos, long rowCount) {
        writeDuration.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
        writtenRows.increment((double) rowCount);
    }

    public void recordError(SqlState state) {
        registry.counter("sonmar.statement.errors", "sqlstate", state.getCode()).increment();
    }

    void recordQuery(long startNanos, long rowCount) {
        queryDuration.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
        returnedRows.increment((double) rowCount);
    }

    private Timer createTimer(String name, String description) {
        return Timer.builder(name)
                .description(description)
                .publishPercentileHistogram()
                .register(registry);
    }
}
