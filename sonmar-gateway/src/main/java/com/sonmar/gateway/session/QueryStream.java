package com.sonmar.gateway.session;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import org.jspecify.annotations.Nullable;

/** A query's rows. It holds the query's cut until it is closed. */
final class QueryStream implements BatchStream {
    private final BatchStream batches;
    private final SessionCuts.Lease lease;
    private final StatementMetrics metrics;
    private final long startNanos;
    private long rowCount;
    private boolean closed;

    QueryStream(BatchStream batches, SessionCuts.Lease lease, StatementMetrics metrics, long startNanos) {
        this.batches = batches;
        this.lease = lease;
        this.metrics = metrics;
        this.startNanos = startNanos;
    }

    @Override
    public @Nullable Batch readNext() {
        Batch batch = batches.readNext();
        if (batch == null) {
            metrics.recordQuery(startNanos, rowCount);
        } else {
            rowCount += batch.rowCount();
        }
        return batch;
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            try (lease) {
                batches.close();
            }
        }
    }
}
