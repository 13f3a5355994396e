package com.sonmar.execution.memory;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import com.sonmar.execution.ExecutionSettings;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The memory of all queries in one process. Above half of its capacity, operators that can spill do so. The last eighth
 * is only for small queries, so that they pass while large ones are refused. Thread-safe.
 */
public final class MemoryPool {
    private static final double SPILL_FRACTION = 0.5;
    private static final double MAX_QUERY_FRACTION = 0.75;
    private static final double LARGE_QUERIES_FRACTION = 0.875;
    private static final double SMALL_QUERY_FRACTION = 1.0 / 128;

    private final long capacityBytes;
    private final long queryLimitBytes;
    private final @Nullable SpillSpace spillSpace;
    private final AtomicLong reservedBytes = new AtomicLong();

    /** Without {@code spillSpace}, a query that needs more than {@code queryLimitBytes} fails. */
    public MemoryPool(long capacityBytes, long queryLimitBytes, @Nullable SpillSpace spillSpace) {
        this.capacityBytes = capacityBytes;
        this.queryLimitBytes = Math.min(queryLimitBytes, (long) (MAX_QUERY_FRACTION * capacityBytes));
        this.spillSpace = spillSpace;
    }

    public static MemoryPool create(Settings settings, Path spillDirectory) {
        return new MemoryPool(
                (long) (Runtime.getRuntime().maxMemory() * settings.get(ExecutionSettings.HEAP_FRACTION)),
                settings.get(ExecutionSettings.QUERY_MEMORY_LIMIT),
                new SpillSpace(spillDirectory, settings.get(ExecutionSettings.SPILL_LIMIT)));
    }

    public MemoryBudget createBudget() {
        return new MemoryBudget(this, null);
    }

    public long getReservedBytes() {
        return reservedBytes.get();
    }

    /** Returns the size of the spill files that exist now. */
    public long getSpilledBytes() {
        return spillSpace == null ? 0 : spillSpace.getUsedBytes();
    }

    long getQueryLimitBytes() {
        return queryLimitBytes;
    }

    @Nullable
    SpillSpace getSpillSpace() {
        return spillSpace;
    }

    /** Returns whether a query that would then hold {@code queryBytes} should spill rather than grow. */
    boolean isUnderPressure(long additionalBytes, long queryBytes) {
        return !isSmall(queryBytes) && reservedBytes.get() + additionalBytes > SPILL_FRACTION * capacityBytes;
    }

    /** Reserves {@code additionalBytes} for a query that then holds {@code queryBytes}, or throws SQLSTATE 53200. */
    void reserveBytes(long additionalBytes, long queryBytes) {
        if (queryBytes > queryLimitBytes) {
            throw SqlState.OUT_OF_MEMORY.toException(
                    "the query needs at least %d bytes of memory, but the limit is %d bytes (%s and %s)",
                    queryBytes,
                    queryLimitBytes,
                    ExecutionSettings.QUERY_MEMORY_LIMIT.key(),
                    ExecutionSettings.HEAP_FRACTION.key());
        }
        long totalBytes = reservedBytes.addAndGet(additionalBytes);
        if (totalBytes > capacityBytes * (isSmall(queryBytes) ? 1 : LARGE_QUERIES_FRACTION)) {
            reservedBytes.addAndGet(-additionalBytes);
            throw SqlState.OUT_OF_MEMORY.toException(
                    "the query needs %d bytes of memory, but other queries hold %d of this node's %d bytes (%s); retry later",
                    queryBytes, totalBytes - queryBytes, capacityBytes, ExecutionSettings.HEAP_FRACTION.key());
        }
    }

    void releaseBytes(long byteCount) {
        reservedBytes.addAndGet(-byteCount);
    }

    private boolean isSmall(long queryBytes) {
        return queryBytes <= SMALL_QUERY_FRACTION * capacityBytes;
    }
}
