package com.sonmar.incremental.segment;

import com.sonmar.common.memory.HeapLimit;
import com.sonmar.incremental.request.Medium;
import java.util.Collection;
import java.util.function.ToLongFunction;

/** The memory and the disk space of all segment stores of a worker, and the loads that may run at once. Thread-safe. */
final class SegmentBudget {
    /** A load of history must leave this part of the budget to other requests. */
    private static final double MAX_HISTORY_FRACTION = 0.3;

    private static final double MAX_TABLE_CHANGES_FRACTION = 0.12;
    private static final double MAX_TOTAL_CHANGES_FRACTION = 0.4;

    private static final int MAX_LOAD_COUNT = HeapLimit.scaleCount(2L << 30, 1, 8);

    private final long limitBytes;
    private final long diskLimitBytes;
    private final ToLongFunction<Medium> activeBytes;
    private final ToLongFunction<Medium> residentBytes;
    private final LoadQueue largeLoads = new LoadQueue(MAX_LOAD_COUNT);
    private final LoadQueue smallLoads = new LoadQueue(MAX_LOAD_COUNT);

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

    /** Returns whether {@code totalBytes} fit without displacing any rows. */
    boolean hasFreeSpace(Medium medium, long totalBytes) {
        return totalBytes + residentBytes.applyAsLong(medium) <= getLimitBytes(medium);
    }

    /** Recent rows may displace any others, and history only those that are idle. */
    boolean admitsLoad(Medium medium, long totalBytes, long historyBytes) {
        if (medium == Medium.DISK) {
            return totalBytes + activeBytes.applyAsLong(medium) <= diskLimitBytes;
        }
        return totalBytes <= limitBytes
                && (historyBytes <= limitBytes / 16
                        || (historyBytes <= MAX_HISTORY_FRACTION * limitBytes
                                && totalBytes + activeBytes.applyAsLong(medium) <= limitBytes));
    }

    /** Small loads have their own queue, so that the edge of a window does not wait for a whole table. */
    LoadQueue getLoadQueue(long rowCount) {
        return rowCount > SegmentWriter.MAX_ROW_COUNT ? largeLoads : smallLoads;
    }
}
