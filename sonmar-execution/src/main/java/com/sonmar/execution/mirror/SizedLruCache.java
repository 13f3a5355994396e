package com.sonmar.execution.mirror;

import com.sonmar.common.memory.MemoryTree;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Values whose sizes change, in a share of the heap that shrinks while requests need it. Thread-safe. */
final class SizedLruCache {
    private static final int ENTRY_BYTES = 4096;

    private final long idleTimeoutNanos;
    private final SequencedMap<Object, Entry> entries = new LinkedHashMap<>();
    private long sizeInBytes;
    private long limitBytes;

    private record Entry(Object value, long sizeInBytes, long lastUseNanos) {}

    private SizedLruCache(long maxBytes, Duration idleTimeout) {
        limitBytes = maxBytes;
        idleTimeoutNanos = idleTimeout.toNanos();
    }

    static SizedLruCache create(long maxBytes, Duration idleTimeout) {
        return MemoryTree.PROCESS
                .getCaches()
                .registerCache(
                        new SizedLruCache(maxBytes, idleTimeout),
                        maxBytes,
                        SizedLruCache::getSizeInBytes,
                        SizedLruCache::setLimit);
    }

    /** Only {@link #putValue} counts as a use. */
    synchronized @Nullable Object findValue(Object key) {
        return entries.get(key) instanceof Entry entry ? entry.value : null;
    }

    synchronized void putValue(Object key, Object value, long valueBytes) {
        Entry previous = entries.putLast(key, new Entry(value, ENTRY_BYTES + valueBytes, System.nanoTime()));
        sizeInBytes += ENTRY_BYTES + valueBytes - (previous == null ? 0 : previous.sizeInBytes);
        evictEntries();
    }

    /** Returns the bytes that new values can take without displacing one that was used within {@code period}. */
    synchronized long getFreeBytes(Duration period) {
        long nowNanos = System.nanoTime();
        return limitBytes
                - sizeInBytes
                + entries.values().stream()
                        .takeWhile(entry -> nowNanos - entry.lastUseNanos >= period.toNanos())
                        .mapToLong(Entry::sizeInBytes)
                        .sum();
    }

    private synchronized long getSizeInBytes() {
        return sizeInBytes;
    }

    private synchronized void setLimit(long newLimitBytes) {
        limitBytes = newLimitBytes;
        evictEntries();
    }

    private void evictEntries() {
        while (entries.firstEntry() instanceof Map.Entry<Object, Entry> first
                && (sizeInBytes > limitBytes || System.nanoTime() - first.getValue().lastUseNanos > idleTimeoutNanos)) {
            entries.remove(first.getKey());
            sizeInBytes -= first.getValue().sizeInBytes;
        }
    }
}
