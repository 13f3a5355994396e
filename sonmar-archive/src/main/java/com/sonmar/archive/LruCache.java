package com.sonmar.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.UncheckedExecutionException;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.memory.MemoryTree;
import java.util.Iterator;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;

/**
 * Caches objects that each commit replaces. The frequency-based caches of {@link Caches} would keep the replaced
 * version, which many queries have used, and reject the new one.
 */
final class LruCache<K, V> {
    private final Cache<K, Sized<V>> values;
    private final ToLongFunction<V> byteSize;
    private final AtomicLong sizeInBytes = new AtomicLong();
    private volatile long limitBytes = Long.MAX_VALUE;

    private record Sized<V>(V value, int byteCount) {}

    LruCache(HeapLimit limit, ToLongFunction<V> byteSize) {
        this.byteSize = byteSize;
        long maxBytes = limit.getBytes();
        values = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(maxBytes)
                .<K, Sized<V>>weigher((_, sized) -> sized.byteCount())
                .<K, Sized<V>>removalListener(removal -> sizeInBytes.addAndGet(
                        -requireNonNull(removal.getValue()).byteCount()))
                .build();
        MemoryTree.PROCESS
                .getCaches()
                .registerCache(this, maxBytes, cache -> cache.sizeInBytes.get(), LruCache::setLimit);
    }

    /** Concurrent callers share one run of {@code loader}, which their interruption does not cancel. */
    Future<V> loadValue(K key, Callable<V> loader) {
        Sized<V> cached = values.getIfPresent(key);
        if (cached != null) {
            return CompletableFuture.completedFuture(cached.value());
        }
        return Caches.IO_EXECUTOR.submit(() -> {
            try {
                return values.get(key, () -> admitValue(loader.call())).value();
            } catch (UncheckedExecutionException e) {
                throw SonmarException.from(requireNonNull(e.getCause()));
            }
        });
    }

    void putValue(K key, V value) {
        values.put(key, admitValue(value));
    }

    boolean containsKey(K key) {
        return values.asMap().containsKey(key);
    }

    private Sized<V> admitValue(V value) {
        evictExcess();
        Sized<V> sized = new Sized<>(value, Ints.saturatedCast(byteSize.applyAsLong(value)));
        sizeInBytes.addAndGet(sized.byteCount());
        return sized;
    }

    private void setLimit(long newLimitBytes) {
        limitBytes = newLimitBytes;
        evictExcess();
    }

    /** Guava cannot lower its own limit, and does not expose its order, so a lower limit evicts arbitrary entries. */
    private void evictExcess() {
        for (Iterator<K> keys = values.asMap().keySet().iterator();
                sizeInBytes.get() > limitBytes && keys.hasNext(); ) {
            values.invalidate(keys.next());
        }
    }
}
