package com.sonmar.execution.mirror;

import com.sonmar.common.memory.MemoryTree;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Values whose sizes change, in a share of the heap that shrinks while requests need it. Thread-safe. */
final class SizedLruCache {
    private static final int ENTRY_BYTES = 4096;

    /** The rest is for the growth of the values. */
    private static final double FULL_FRACTION = 0.75;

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

    /** Returns whether a new value would soon displace one that was used within {@code period}. */
    synchronized boolean isFull(Duration period) {
        long activeBytes = sizeInBytes;
        for (Iterator<Entry> oldest = entries.values().iterator();
                activeBytes > FULL_FRACTION * limitBytes && oldest.hasNext(); ) {
            Entry entry = oldest.next();
            if (System.nanoTime() - entry.lastUseNanos < period.toNanos()) {
                return true;
            }
            activeBytes -= entry.sizeInBytes;
        }
        return false;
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
