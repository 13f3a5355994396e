package com.sonmar.archive.cache;

import com.sonmar.common.memory.HeapLimit;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Decides which misses a cache admits: those that would have been hits if it had admitted every miss. A scan that runs
 * once therefore displaces nothing, and one that exceeds the cache displaces little. Thread-safe.
 */
final class MissHistory<K> {
    /** Lets a cache take in a part of a working set that exceeds it, and frequent entries between large scans. */
    private static final double DISTANT_ADMISSION_PROBABILITY = 1.0 / 8;

    /** A key takes up to 256 bytes. */
    private static final long MAX_KEY_COUNT = HeapLimit.CACHE_MISS_KEYS.getBytes() / 256;

    private final long capacityBytes;

    /** The value of {@link #missedBytes} at each key's last miss. */
    private final SequencedMap<K, Long> lastMisses = new LinkedHashMap<>();

    private long missedBytes;

    MissHistory(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Returns whether the cache should admit the entry of {@code key}, which has {@code byteCount} bytes. */
    synchronized boolean recordMiss(K key, long byteCount) {
        Long previousBytes = lastMisses.putLast(key, missedBytes);
        if (lastMisses.size() > MAX_KEY_COUNT) {
            lastMisses.pollFirstEntry();
        }
        boolean isAdmitted = previousBytes != null
                && byteCount <= capacityBytes
                && (missedBytes - previousBytes <= capacityBytes
                        || ThreadLocalRandom.current().nextDouble() < DISTANT_ADMISSION_PROBABILITY);
        missedBytes += byteCount;
        return isAdmitted;
    }
}
