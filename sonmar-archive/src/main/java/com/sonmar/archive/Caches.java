package com.sonmar.archive;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ToLongFunction;

/** Builds the caches of immutable objects. */
public final class Caches {
    /** Loads run on their own threads, so that cancelling one query does not fail the others that share a load. */
    static final ExecutorService IO_EXECUTOR = Executors.newVirtualThreadPerTaskExecutor();

    private Caches() {}

    /** Returns a cache that holds at most {@code heapFraction} of the heap, by the estimates of {@code byteSize}. */
    public static <K, V> AsyncCache<K, V> create(double heapFraction, ToLongFunction<V> byteSize) {
        return Caffeine.newBuilder()
                .executor(IO_EXECUTOR)
                .maximumWeight((long) (Runtime.getRuntime().maxMemory() * heapFraction))
                .<K, V>weigher((key, value) -> (int) Math.min(Integer.MAX_VALUE, byteSize.applyAsLong(value)))
                .buildAsync();
    }
}
