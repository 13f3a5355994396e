package com.sonmar.archive.cache;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Converted columns on the heap. Scans get the capacity that lookups leave, and never evict their columns. Thread-safe. */
final class HeapColumns<K> {
    private static final int ENTRY_OVERHEAD_BYTES = 300;
    private static final double MAX_LOOKUP_FRACTION = 0.9;

    /** Returns the space of replaced files to scans. */
    private static final Duration LOOKUP_EXPIRY = Duration.ofMinutes(30);

    private volatile long capacityBytes;
    private final AtomicLong lookupBytes = new AtomicLong();

    /** Evicts by recency: by frequency, the files that compaction has replaced would keep their successors out. */
    private final Map<K, PackedBlocks> lookupColumns;

    private final Cache<K, PackedBlocks> scanColumns;

    HeapColumns(long capacityBytes) {
        this.capacityBytes = capacityBytes;
        lookupColumns = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight((long) (MAX_LOOKUP_FRACTION * capacityBytes))
                .expireAfterAccess(LOOKUP_EXPIRY)
                .<K, PackedBlocks>weigher((_, blocks) -> getWeight(blocks))
                .<K, PackedBlocks>removalListener(
                        removal -> lookupBytes.addAndGet(-getWeight(requireNonNull(removal.getValue()))))
                .build()
                .asMap();
        scanColumns = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(capacityBytes)
                .<K, PackedBlocks>weigher((_, blocks) -> getWeight(blocks))
                .build();
    }

    @Nullable
    PackedBlocks findColumn(K key, ColumnCache.Access access) {
        PackedBlocks blocks = lookupColumns.get(key);
        if (blocks != null) {
            return blocks;
        }
        blocks = scanColumns.getIfPresent(key);
        if (blocks != null && access == ColumnCache.Access.LOOKUP) {
            putColumn(key, blocks, access);
        }
        return blocks;
    }

    long getSizeInBytes() {
        return lookupBytes.get()
                + scanColumns.policy().eviction().orElseThrow().weightedSize().orElseThrow();
    }

    boolean isNearlyFull() {
        return getSizeInBytes() > MAX_LOOKUP_FRACTION * capacityBytes;
    }

    /** Evicts the columns of scans first. {@code newCapacityBytes} is at most the initial capacity. */
    void setCapacity(long newCapacityBytes) {
        capacityBytes = newCapacityBytes;
        evictExcess();
    }

    void putColumn(K key, PackedBlocks blocks, ColumnCache.Access access) {
        if (access == ColumnCache.Access.LOOKUP) {
            lookupBytes.addAndGet(getWeight(blocks));
            lookupColumns.put(key, blocks);
            scanColumns.invalidate(key);
        } else {
            scanColumns.put(key, blocks);
        }
        evictExcess();
    }

    private void evictExcess() {
        for (Iterator<K> keys = lookupColumns.keySet().iterator();
                lookupBytes.get() > capacityBytes && keys.hasNext(); ) {
            lookupColumns.remove(keys.next());
        }
        scanColumns.policy().eviction().orElseThrow().setMaximum(Math.max(0, capacityBytes - lookupBytes.get()));
    }

    private static int getWeight(PackedBlocks blocks) {
        return ENTRY_OVERHEAD_BYTES + blocks.bytes().getSize();
    }
}
