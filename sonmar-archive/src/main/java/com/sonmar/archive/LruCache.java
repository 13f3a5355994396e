package com.sonmar.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.UncheckedExecutionException;
import com.sonmar.common.error.SonmarException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.ToLongFunction;

/**
 * Caches objects that each commit replaces. The frequency-based caches of {@link Caches} would keep the replaced
 * version, which many queries have used, and reject the new one.
 */
final class LruCache<K, V> {
    private final Cache<K, V> values;

    LruCache(double heapFraction, ToLongFunction<V> byteSize) {
        values = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight((long) (Runtime.getRuntime().maxMemory() * heapFraction))
                .<K, V>weigher((key, value) -> (int) Math.min(Integer.MAX_VALUE, byteSize.applyAsLong(value)))
                .build();
    }

    /** Concurrent callers share one run of {@code loader}, which their interruption does not cancel. */
    Future<V> loadValue(K key, Callable<V> loader) {
        V value = values.getIfPresent(key);
        if (value != null) {
            return CompletableFuture.completedFuture(value);
        }
        return Caches.IO_EXECUTOR.submit(() -> {
            try {
                return values.get(key, loader);
            } catch (UncheckedExecutionException e) {
                throw SonmarException.from(requireNonNull(e.getCause()));
            }
        });
    }

    void putValue(K key, V value) {
        values.put(key, value);
    }

    boolean containsKey(K key) {
        return values.asMap().containsKey(key);
    }
}
