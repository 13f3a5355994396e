package com.sonmar.logserver;

import com.sonmar.common.error.SqlState;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the entries that I/O threads have received and the event loop has yet to handle. After a pause of the node, they
 * arrive faster than the loop can refuse them. Thread-safe.
 */
final class EntryAdmission {
    private final Executor loop;
    private final long maxPendingBytes;
    private final AtomicLong pendingBytes = new AtomicLong();

    EntryAdmission(Executor loop, long maxPendingBytes) {
        this.loop = loop;
        this.maxPendingBytes = maxPendingBytes;
    }

    /**
     * Submits {@code task}, which holds {@code entryBytes} of any size, to the loop. At the limit it throws SQLSTATE 57P03
     * instead, which the sender retries as it does for a full WAL queue.
     */
    void submitTask(long entryBytes, Runnable task) {
        long previousBytes = pendingBytes.getAndUpdate(bytes -> bytes < maxPendingBytes ? bytes + entryBytes : bytes);
        if (previousBytes >= maxPendingBytes) {
            throw SqlState.CANNOT_CONNECT_NOW.toException(
                    "%d bytes of entries wait for the log node's event loop, and the limit is %d",
                    previousBytes, maxPendingBytes);
        }
        loop.execute(() -> {
            pendingBytes.addAndGet(-entryBytes);
            task.run();
        });
    }
}
