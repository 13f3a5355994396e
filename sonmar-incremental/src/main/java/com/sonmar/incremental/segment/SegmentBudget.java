package com.sonmar.incremental.segment;

import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;

/** The memory of all segment stores of a worker, and the loads that may run at once. Thread-safe. */
final class SegmentBudget {
    /** A load of history must leave this part of the budget to other requests. */
    private static final double MAX_HISTORY_FRACTION = 0.3;

    private static final int MAX_LOAD_COUNT = Math.clamp(Runtime.getRuntime().maxMemory() >> 31, 1, 4);

    private final long limitBytes;
    private final LongSupplier activeBytes;
    private final Semaphore largeLoads = new Semaphore(MAX_LOAD_COUNT, true);
    private final Semaphore smallLoads = new Semaphore(MAX_LOAD_COUNT, true);

    /** {@code activeBytes} are those that are loading or were used recently. */
    SegmentBudget(long limitBytes, LongSupplier activeBytes) {
        this.limitBytes = limitBytes;
        this.activeBytes = activeBytes;
    }

    long getLimitBytes() {
        return limitBytes;
    }

    /** Recent rows may displace any others, and history only those that are idle. */
    boolean admitsLoad(long totalBytes, long historyBytes) {
        return totalBytes <= limitBytes
                && (historyBytes <= limitBytes / 16
                        || (historyBytes <= MAX_HISTORY_FRACTION * limitBytes
                                && totalBytes + activeBytes.getAsLong() <= limitBytes));
    }

    /** Small loads have their own queue, so that the edge of a window does not wait for a whole table. */
    Semaphore getLoadPermits(long rowCount) {
        return rowCount > SegmentWriter.MAX_ROW_COUNT ? largeLoads : smallLoads;
    }
}
