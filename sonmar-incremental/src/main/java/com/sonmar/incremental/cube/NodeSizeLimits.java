package com.sonmar.incremental.cube;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.incremental.feed.OutdatedCuts;
import com.sonmar.incremental.time.Slice;
import com.sonmar.incremental.time.SliceLevels;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Decides which slices of a cube are too large for one node. A cube with nearly a group for each row, such as products
 * by store, gains nothing from long slices: a lookup reads about as many states in the short ones. Thread-safe.
 */
final class NodeSizeLimits {
    /** A cube with a larger node that cannot be divided is rejected: several tables of this size exist at once. */
    private static final long MAX_TABLE_BYTES = Runtime.getRuntime().maxMemory() / 32;

    private static final long MAX_SCANNED_TABLE_BYTES = Math.min(12 << 20, MAX_TABLE_BYTES / 2);
    private static final long MAX_DIVIDED_LENGTH = 3600 * SliceLevels.SECOND;
    private static final long SMALL_MERGE_BYTES = 6 << 20;
    private static final long TRIAL_MERGE_BYTES = Math.min(48 << 20, MAX_TABLE_BYTES / 8);
    private static final long LARGE_MERGE_BYTES = Math.min(256 << 20, MAX_TABLE_BYTES / 2);
    private static final double MIN_COMPRESSION_RATIO = 1.8;

    private static final int MAX_MEMORY_FAILURE_COUNT = 8;

    private final boolean hasLookup;
    private final AtomicInteger memoryFailureCount = new AtomicInteger();
    private final Cache<Slice, Boolean> oversizedSlices =
            Caffeine.newBuilder().expireAfterAccess(Duration.ofMinutes(10)).build();
    private final Map<Long, Long> scannedBytesByLength = new ConcurrentHashMap<>();
    private volatile long maxMergedBytes = TRIAL_MERGE_BYTES;

    NodeSizeLimits(boolean hasLookup) {
        this.hasLookup = hasLookup;
    }

    /** An edge counts as the shortest whole slice. */
    static long roundLength(Slice slice) {
        return Math.max(slice.getLength(), SliceLevels.HEAD_LENGTH);
    }

    long getMaxTableBytes(Slice slice) {
        return isDivisible(slice) ? MAX_SCANNED_TABLE_BYTES : MAX_TABLE_BYTES / 2;
    }

    /** Records that a slice exceeded {@link #getMaxTableBytes}, and returns the failure of its node. */
    SonmarException markOversized(Slice slice) {
        if (!isDivisible(slice)) {
            return SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "the groups of %s exceed %d bytes", slice, getMaxTableBytes(slice));
        }
        oversizedSlices.put(slice, true);
        return OutdatedCuts.createError(slice + " has to be scanned in parts");
    }

    static void checkTable(GroupTable groups) {
        if (groups.getSizeInBytes() > MAX_TABLE_BYTES) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "%d groups exceed %d bytes", groups.getGroupCount(), MAX_TABLE_BYTES);
        }
    }

    /** Returns the most that a scan has output for a slice as long as {@code slice}, if there was one. */
    @Nullable
    Long findScannedBytes(Slice slice) {
        return scannedBytesByLength.get(roundLength(slice));
    }

    /** Returns the failure of a node. Other scans may have held the memory, so only many such failures in a row reject the cube. */
    SonmarException recordFailure(SonmarException failure) {
        return failure.getState() == SqlState.OUT_OF_MEMORY
                        && memoryFailureCount.incrementAndGet() <= MAX_MEMORY_FAILURE_COUNT
                ? OutdatedCuts.createError("a scan has to be repeated, because " + failure.getMessage())
                : failure;
    }

    void recordScan(Slice slice, long outputBytes) {
        memoryFailureCount.set(0);
        scannedBytesByLength.merge(roundLength(slice), outputBytes, Math::max);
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

    private boolean isDivisible(Slice slice) {
        return hasLookup && slice.getLength() > SliceLevels.HEAD_LENGTH && slice.getLength() <= MAX_DIVIDED_LENGTH;
    }
}
