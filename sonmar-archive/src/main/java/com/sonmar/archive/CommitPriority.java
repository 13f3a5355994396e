package com.sonmar.archive;

import com.sonmar.archive.maintenance.TaskNames;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.TaskLease;
import com.sonmar.metadata.TaskLeases;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prevents starvation among the writers of a table's pointer. One that has lost a compare-and-set takes a lease for its next
 * attempt, and the others delay theirs while it is held. Only progress depends on that, so each wait is bounded and may fail.
 */
public final class CommitPriority implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommitPriority.class);

    /** The longest time for which a stalled holder delays another writer's attempt. */
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(20);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private final TaskLeases leases;
    private final String taskName;
    private @Nullable TaskLease lease;

    public CommitPriority(TaskLeases leases, long tableId) {
        this.leases = leases;
        taskName = TaskNames.getCommitTask(tableId);
    }

    /** Takes the lease, unless another writer keeps it beyond the timeout. */
    public void acquireLease() {
        waitUntil(() -> {
            if (lease == null) {
                lease = leases.tryAcquire(taskName).orElse(null);
            }
            return lease != null;
        });
    }

    /** Waits while another writer has the lease. A writer calls it right before its compare-and-set. */
    public void awaitOtherHolder() {
        waitUntil(() -> lease != null || leases.findHolder(taskName).isEmpty());
    }

    @Override
    public void close() {
        if (lease != null) {
            lease.close();
        }
    }

    private void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
        try {
            while (!condition.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
                Futures.sleep(POLL_INTERVAL);
            }
        } catch (SonmarException e) {
            if (e.getState() == SqlState.QUERY_CANCELED) {
                throw e;
            }
            LOGGER.warn("Committing without lease {}: {}", taskName, e.getMessage());
        }
    }
}
