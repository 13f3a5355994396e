package com.sonmar.coordinator;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.rpc.CoarseTimeouts;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Bounds the scans that replace views while the workers lack memory, rows or changes. All panels of a table then miss at once. They
 * wait here, at no cost to the workers or to the panels of other tables. Thread-safe.
 */
final class FallbackScans {
    static final int MAX_TABLE_SCAN_COUNT = 8;

    /** The workers limit longer scans, which would make a table's short ones wait. */
    private static final Duration PERMIT_TIMEOUT = Duration.ofSeconds(10);

    private static final Set<CacheOutcome> BOUNDED_MISSES = EnumSet.of(
            CacheOutcome.TOO_MANY_ROWS,
            CacheOutcome.COLD,
            CacheOutcome.CHANGES_UNAVAILABLE,
            CacheOutcome.MEMORY_IN_USE,
            CacheOutcome.FAILED);

    private final LoadingCache<Long, Semaphore> permitsByTableId = Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakValues()
            .build(_ -> new Semaphore(MAX_TABLE_SCAN_COUNT, true));

    /** Runs the {@code scan} that follows {@code miss}. */
    <T> T runScan(long tableId, CacheOutcome miss, Supplier<T> scan) {
        if (!BOUNDED_MISSES.contains(miss)) {
            return scan.get();
        }
        Semaphore permits = permitsByTableId.get(tableId);
        try {
            permits.acquire();
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        var _ = CoarseTimeouts.completeOnTimeout(end, false, PERMIT_TIMEOUT).thenRun(permits::release);
        try {
            return scan.get();
        } finally {
            end.complete(true);
        }
    }
}
