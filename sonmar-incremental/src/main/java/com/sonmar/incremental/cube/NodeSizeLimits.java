package com.sonmar.incremental.cube;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.incremental.time.Slice;
import com.sonmar.incremental.time.SliceLevels;
import java.time.Duration;

/**
 * Decides which slices of a cube are too large for one node. A cube with nearly a group for each row, such as products
 * by store, gains nothing from long slices: a lookup reads about as many states in the short ones. Thread-safe.
 */
final class NodeSizeLimits {
    private static final long MAX_SCANNED_TABLE_BYTES = 12 << 20;
    private static final long MAX_DIVIDED_LENGTH = 3600 * SliceLevels.SECOND;
    private static final long SMALL_MERGE_BYTES = 6 << 20;
    private static final long TRIAL_MERGE_BYTES = 48 << 20;
    private static final long LARGE_MERGE_BYTES = 256 << 20;
    private static final double MIN_COMPRESSION_RATIO = 1.8;

    private final boolean hasLookup;
    private final Cache<Slice, Boolean> oversizedSlices =
            Caffeine.newBuilder().expireAfterAccess(Duration.ofMinutes(10)).build();
    private volatile long maxMergedBytes = TRIAL_MERGE_BYTES;

    NodeSizeLimits(boolean hasLookup) {
        this.hasLookup = hasLookup;
    }

    long getMaxTableBytes(Slice slice) {
        return hasLookup && slice.getLength() > SliceLevels.HEAD_LENGTH && slice.getLength() <= MAX_DIVIDED_LENGTH
                ? MAX_SCANNED_TABLE_BYTES
                : Long.MAX_VALUE;
    }

    void markOversized(Slice slice) {
        oversizedSlices.put(slice, true);
    }

    boolean isOversized(Slice slice) {
        return oversizedSlices.getIfPresent(slice) != null;
    }

    boolean isWorthMerging(long childrenBytes) {
        return childrenBytes <= maxMergedBytes;
    }

    void recordMerge(long childrenBytes, long parentBytes) {
        if (childrenBytes > SMALL_MERGE_BYTES / 2) {
            maxMergedBytes =
                    childrenBytes > parentBytes * MIN_COMPRESSION_RATIO ? LARGE_MERGE_BYTES : SMALL_MERGE_BYTES;
        }
    }
}
