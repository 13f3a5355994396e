package com.sonmar.incremental.segment;

import com.sonmar.common.concurrent.RankedQueue;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.incremental.request.Medium;
import java.util.Collection;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** The memory and the disk space of all segment stores of a worker, and the loads that may run at once. Thread-safe. */
final class SegmentBudget {
    /** A load of history must leave this part of the budget to other requests. */
    private static final double MAX_HISTORY_FRACTION = 0.3;

    /** A table up to this part of the budget always has room, and so much history is loaded like recent rows. */
    private static final double SMALL_FRACTION = 1.0 / 16;

    private static final double MAX_TABLE_CHANGES_FRACTION = 0.12;
    private static final double MAX_TOTAL_CHANGES_FRACTION = 0.4;

    private static final int MAX_LOAD_COUNT = HeapLimit.scaleCount(2L << 30, 1, 8);

    private final long limitBytes;
    private final long diskLimitBytes;
    private final ToLongFunction<Medium> activeBytes;
    private final ToLongFunction<Medium> residentBytes;
    private final RankedQueue largeLoads = new RankedQueue(MAX_LOAD_COUNT);
    private final RankedQueue smallLoads = new RankedQueue(MAX_LOAD_COUNT);

    /**
     * What a load is estimated to need.
     *
     * @param historyBytes the part of {@code totalBytes} that is not recent
     * @param storeBytes the size of the store's partitions and running loads
     * @param activatedBytes the idle partitions that the request also reads, less the active ones that the load replaces
     */
    record LoadSize(long totalBytes, long historyBytes, long storeBytes, ToLongFunction<Medium> activatedBytes) {}

    /** {@code activeBytes} are those that are loading or were used recently, and {@code residentBytes} include all others. */
    SegmentBudget(
            long limitBytes,
            long diskLimitBytes,
            ToLongFunction<Medium> activeBytes,
            ToLongFunction<Medium> residentBytes) {
        this.residentBytes = residentBytes;
        this.diskLimitBytes = diskLimitBytes;
        this.limitBytes = limitBytes;
        this.activeBytes = activeBytes;
    }

    long getLimitBytes(Medium medium) {
        return medium == Medium.DISK ? diskLimitBytes : limitBytes;
    }

    /** Returns the limit of all tables' changes. */
    long getMaxChangeBytes() {
        return (long) (MAX_TOTAL_CHANGES_FRACTION * limitBytes);
    }

    /** Returns the limit of one table's changes: its max-min fair share, given the size of each other table's. */
    long computeChangeLimitBytes(Collection<Long> otherTableBytes) {
        long remainingBytes = getMaxChangeBytes();
        int tableCount = otherTableBytes.size() + 1;
        for (long byteCount : otherTableBytes.stream().sorted().toList()) {
            remainingBytes -= Math.min(byteCount, remainingBytes / tableCount);
            tableCount--;
        }
        return Math.min(remainingBytes, (long) (MAX_TABLE_CHANGES_FRACTION * limitBytes));
    }

    /** Returns how many bytes fit if all idle rows are displaced. It is negative if the active rows exceed the limit. */
    long computeAvailableBytes(Medium medium) {
        return getLimitBytes(medium) - activeBytes.applyAsLong(medium);
    }

    /**
     * Returns the medium of a load, or nothing if it is refused. A load displaces only idle rows, and none unless its query is repeated.
     *
     * @param overflowsToDisk whether recent rows for which the memory has no room may go to the disk
     */
    Optional<Medium> admitLoad(RequiredRows rows, LoadSize size, boolean overflowsToDisk) {
        Medium medium = rows.medium();
        if ((!rows.isRepeated() && size.totalBytes + residentBytes.applyAsLong(medium) > getLimitBytes(medium))
                || (medium == Medium.MEMORY && size.historyBytes > MAX_HISTORY_FRACTION * limitBytes)) {
            return Optional.empty();
        }
        if (hasRoom(medium, size) || size.storeBytes + size.totalBytes <= SMALL_FRACTION * getLimitBytes(medium)) {
            return Optional.of(medium);
        }
        return overflowsToDisk && size.historyBytes <= SMALL_FRACTION * limitBytes && hasRoom(Medium.DISK, size)
                ? Optional.of(Medium.DISK)
                : Optional.empty();
    }

    /** The times that a window is about to reach have no rows yet, and need no room. */
    private boolean hasRoom(Medium medium, LoadSize size) {
        long addedBytes = size.totalBytes + size.activatedBytes.applyAsLong(medium);
        return addedBytes <= Math.max(0, computeAvailableBytes(medium));
    }

    /** Small loads have their own queue, so that the edge of a window does not wait for a whole table. */
    RankedQueue getLoadQueue(long rowCount) {
        return rowCount > SegmentWriter.MAX_ROW_COUNT ? largeLoads : smallLoads;
    }
}
