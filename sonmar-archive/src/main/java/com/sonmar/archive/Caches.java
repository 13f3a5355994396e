package com.sonmar.archive;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import com.sonmar.common.memory.MemoryTree;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ToLongFunction;

/** Builds the caches of immutable objects. */
public final class Caches {
    /** Loads run on their own threads, so that cancelling one query does not fail the others that share a load. */
    static final ExecutorService IO_EXECUTOR = Executors.newVirtualThreadPerTaskExecutor();

    private Caches() {}

    /** Returns a cache that holds at most {@code maxBytes}, by the estimates of {@code byteSize}, and less while requests need it. */
    public static <K, V> AsyncCache<K, V> create(long maxBytes, ToLongFunction<V> byteSize) {
        AsyncCache<K, V> cache = Caffeine.newBuilder()
                .executor(IO_EXECUTOR)
                .maximumWeight(maxBytes)
                .<K, V>weigher((key, value) -> (int) Math.min(Integer.MAX_VALUE, byteSize.applyAsLong(value)))
                .buildAsync();
        // The cache retains its synchronous view.
        registerCache(cache.synchronous());
        return cache;
    }

    /** Returns {@code cache}, whose weights are bytes. From now on it shrinks while requests need the heap. */
    public static <K, V> Cache<K, V> registerCache(Cache<K, V> cache) {
        return MemoryTree.PROCESS
                .getCaches()
                .registerCache(
                        cache,
                        getEviction(cache).getMaximum(),
                        target -> getEviction(target).weightedSize().orElseThrow(),
                        (target, limitBytes) -> getEviction(target).setMaximum(limitBytes));
    }

    private static Policy.Eviction<?, ?> getEviction(Cache<?, ?> cache) {
        return cache.policy().eviction().orElseThrow();
    }
}
