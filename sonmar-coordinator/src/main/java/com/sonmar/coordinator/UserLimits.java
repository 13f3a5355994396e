package com.sonmar.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits what each user's queries scan, and how many large ones a user runs on this gateway. Queries that the cache
 * answers or that scan little never wait, so dashboards may share a user with analysts. Thread-safe.
 */
final class UserLimits {
    private final PerUserLimit maxLargeQueries;
    private final PerUserLimit maxScannedBytes;
    private final long largeQueryBytes;
    private final Duration queueTimeout;

    /** A user's semaphore lives while a query holds it or waits for it. */
    private final Cache<String, Semaphore> slotsByUser =
            Caffeine.newBuilder().weakValues().build();

    UserLimits(Settings settings) {
        maxLargeQueries = settings.get(CoordinatorSettings.USER_MAX_LARGE_QUERIES);
        maxScannedBytes = settings.get(CoordinatorSettings.USER_MAX_SCAN_SIZE);
        largeQueryBytes = settings.get(CoordinatorSettings.LARGE_QUERY_SIZE);
        queueTimeout = settings.get(CoordinatorSettings.USER_QUEUE_TIMEOUT);
    }

    /** What one query has scanned, and the slot that it holds. */
    final class Usage implements AutoCloseable {
        private final @Nullable String userName;
        private final boolean hidesCounts;
        private long scannedBytes;
        private @Nullable Semaphore heldSlots;
        private boolean isClosed;

        /** With {@code hidesCounts}, an error does not state the size of the scan. */
        Usage(@Nullable String userName, boolean hidesCounts) {
            this.userName = userName;
            this.hidesCounts = hidesCounts;
        }

        /** Starts another attempt of the query, which keeps its slot. */
        synchronized void resetScannedBytes() {
            scannedBytes = 0;
        }

        /** Waits for a slot if the query has become large. Throws SQLSTATE 54000 or 53000 if a limit refuses the scan. */
        synchronized void addScannedBytes(long byteCount) {
            if (userName == null) {
                return;
            }
            scannedBytes += byteCount;
            if (scannedBytes > maxScannedBytes.getLimit(userName)) {
                throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                        "the query would scan %s bytes of the archive, but user \"%s\" may scan %d (%s); narrow its time range or select fewer columns",
                        hidesCounts ? "more" : scannedBytes,
                        userName,
                        maxScannedBytes.getLimit(userName),
                        CoordinatorSettings.USER_MAX_SCAN_SIZE.key());
            }
            if (scannedBytes > largeQueryBytes && heldSlots == null && !isClosed) {
                heldSlots = acquireSlot(userName);
            }
        }

        /** Call it after interrupting the query's threads, one of which may be waiting. */
        @Override
        public synchronized void close() {
            isClosed = true;
            if (heldSlots != null) {
                heldSlots.release();
                heldSlots = null;
            }
        }
    }

    private Semaphore acquireSlot(String userName) {
        int slotCount = Ints.saturatedCast(maxLargeQueries.getLimit(userName));
        Semaphore slots = slotsByUser.get(userName, _ -> new Semaphore(slotCount, true));
        try {
            if (slots.tryAcquire(queueTimeout.toNanos(), TimeUnit.NANOSECONDS)) {
                return slots;
            }
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
        throw SqlState.INSUFFICIENT_RESOURCES.toException(
                "the query waited %d ms (%s) while user \"%s\" ran %d other large queries (%s); retry later",
                queueTimeout.toMillis(),
                CoordinatorSettings.USER_QUEUE_TIMEOUT.key(),
                userName,
                slotCount,
                CoordinatorSettings.USER_MAX_LARGE_QUERIES.key());
    }
}
