package com.sonmar.coordinator;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.common.concurrent.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Recent estimates of the number of rows in each table's tail. A query waits for one only after the table has been idle. */
final class TailEstimates {
    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);
    private static final Duration LIFETIME = Duration.ofSeconds(3);

    private final AsyncCache<Long, Long> requests =
            Caffeine.newBuilder().expireAfterWrite(REFRESH_INTERVAL).buildAsync();
    private final Cache<Long, Long> estimates =
            Caffeine.newBuilder().expireAfterWrite(LIFETIME).build();

    long getRowCount(long tableId, LongSupplier estimator) {
        CompletableFuture<Long> request = requests.get(
                tableId,
                (_, _) -> CompletableFuture.supplyAsync(
                        () -> {
                            long rowCount = estimator.getAsLong();
                            estimates.put(tableId, rowCount);
                            return rowCount;
                        },
                        Thread::startVirtualThread));
        Long estimate = estimates.getIfPresent(tableId);
        return estimate != null ? estimate : Futures.getResult(request);
    }
}
