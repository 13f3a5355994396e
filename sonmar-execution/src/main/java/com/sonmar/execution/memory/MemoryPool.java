package com.sonmar.execution.memory;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import com.sonmar.common.settings.Settings;
import com.sonmar.execution.ExecutionSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The memory of all queries in one process. Above half of its capacity, or while the node's {@link MemoryTree} is under pressure, operators that can spill do so. A query that finds no
 * room for the rest {@link #runQuery queues}, and refreshes have a reserve whatever the others hold. Thread-safe.
 */
public final class MemoryPool {
    private static final double SPILL_FRACTION = 0.5;
    private static final double SHARED_FRACTION = 0.625;
    private static final double MAX_QUERY_FRACTION = 0.75;
    private static final double RESERVE_FRACTION = 0.125;
    private static final double SMALL_QUERY_FRACTION = 1.0 / 128;

    /** The reserves and the exclusive query do not wait until the shared ones have given way, so the pool can be overcommitted. */
    private static final double MAX_TOTAL_FRACTION = 1.375;

    /** Null for a pool outside the node's budget. */
    private final @Nullable MemoryTree tree;

    private final long capacityBytes;
    private final long queryLimitBytes;
    private final @Nullable SpillSpace spillSpace;
    private final LargeQueryQueue queue;
    private final Map<Share, AtomicLong> bytesByShare = Maps.toMap(EnumSet.allOf(Share.class), _ -> new AtomicLong());

    /** The rule by which a budget gets memory. */
    enum Share {
        /** A query that has never asked for more than {@link #SMALL_QUERY_FRACTION}, such as a refresh on a gateway. */
        SMALL,
        /** A worker's work for refreshes, of any size. */
        REFRESH,
        SHARED,
        /** One query at a time may grow to its limit, so that each one ends. */
        EXCLUSIVE
    }

    /** Creates a pool outside the node's budget. Without {@code spillSpace}, a query that needs more than {@code queryLimitBytes} fails. */
    public MemoryPool(long capacityBytes, long queryLimitBytes, @Nullable SpillSpace spillSpace) {
        this(null, capacityBytes, queryLimitBytes, spillSpace);
    }

    public MemoryPool(
            @Nullable MemoryTree tree, long capacityBytes, long queryLimitBytes, @Nullable SpillSpace spillSpace) {
        this(tree, capacityBytes, queryLimitBytes, spillSpace, new LargeQueryQueue(1, Duration.ofMinutes(1)));
    }

    private MemoryPool(
            @Nullable MemoryTree tree,
            long capacityBytes,
            long queryLimitBytes,
            @Nullable SpillSpace spillSpace,
            LargeQueryQueue queue) {
        this.tree = tree;
        this.capacityBytes = capacityBytes;
        this.queryLimitBytes = Math.min(queryLimitBytes, (long) (MAX_QUERY_FRACTION * capacityBytes));
        this.spillSpace = spillSpace;
        this.queue = queue;
    }

    public static MemoryPool create(Settings settings, Path spillDirectory) {
        return new MemoryPool(
                MemoryTree.PROCESS,
                HeapLimit.getConfiguredBytes(settings, ExecutionSettings.HEAP_FRACTION),
                settings.get(ExecutionSettings.QUERY_MEMORY_LIMIT),
                new SpillSpace(spillDirectory, settings.get(ExecutionSettings.SPILL_LIMIT)),
                new LargeQueryQueue(
                        settings.get(ExecutionSettings.MAX_SPILLING_QUERIES),
                        settings.get(ExecutionSettings.MEMORY_TIMEOUT)));
    }

    /** Returns a budget that fails with SQLSTATE 53200 if the pool has no room. */
    public MemoryBudget createBudget() {
        return new MemoryBudget(this, Share.SMALL, null, _ -> {});
    }

    /** Like {@link #createBudget}, for work that dashboards wait for. */
    public MemoryBudget createRefreshBudget() {
        return new MemoryBudget(this, Share.REFRESH, null, _ -> {});
    }

    /**
     * Runs a query, whose result takes over the budget. If it lacks memory because of other queries, or spills while too many
     * others do, it releases all that it holds, waits for them, and runs again. So waiting queries cannot deadlock.
     */
    public <T> T runQuery(Function<MemoryBudget, T> query) {
        try (LargeQueryQueue.Ticket ticket = queue.new Ticket()) {
            long unqueuedBytes = spillSpace == null ? Long.MAX_VALUE : spillSpace.getUnqueuedBytes();
            return runAttempts(query, ticket, spilledBytes -> {
                if (spilledBytes > unqueuedBytes) {
                    ticket.requireSpillPermit();
                }
            });
        }
    }

    /** Like {@link #runQuery} for a worker's task. Its query's gateway decides on the sizes that {@code spillListener} receives. */
    public <T> T runTask(Function<MemoryBudget, T> task, LongConsumer spillListener) {
        try (LargeQueryQueue.Ticket ticket = queue.new Ticket()) {
            return runAttempts(task, ticket, spillListener);
        }
    }

    private <T> T runAttempts(
            Function<MemoryBudget, T> query, LargeQueryQueue.Ticket ticket, LongConsumer spillListener) {
        while (true) {
            try {
                MemoryBudget budget = new MemoryBudget(this, Share.SMALL, ticket, spillListener);
                T result = budget.closeOnFailure(query);
                budget.releaseTransientBytes();
                return result;
            } catch (SonmarException e) {
                if (!ticket.acquireMissingPermits()) {
                    throw e;
                }
            }
        }
    }

    public long getReservedBytes() {
        return getBytes(Share.SMALL) + getBytes(Share.REFRESH) + getBytes(Share.SHARED) + getBytes(Share.EXCLUSIVE);
    }

    /** Returns the size of the spill files that exist now. */
    public long getSpilledBytes() {
        return spillSpace == null ? 0 : spillSpace.getUsedBytes();
    }

    public int getQueuedCount() {
        return queue.getQueuedCount();
    }

    long getQueryLimitBytes() {
        return queryLimitBytes;
    }

    @Nullable
    SpillSpace getSpillSpace() {
        return spillSpace;
    }

    boolean isSmall(long queryBytes) {
        return queryBytes <= SMALL_QUERY_FRACTION * capacityBytes;
    }

    /** Returns whether a budget that would then hold {@code queryBytes} should spill rather than grow. */
    boolean isUnderPressure(Share share, long additionalBytes, long queryBytes) {
        return isSmall(queryBytes)
                ? !hasRoom(share, additionalBytes)
                : (getReservedBytes() + additionalBytes > SPILL_FRACTION * capacityBytes
                                || isNodeUnderPressure(share, additionalBytes))
                        && !fitsReserve(share, additionalBytes, SPILL_FRACTION);
    }

    boolean hasRoom(Share share, long additionalBytes) {
        if (tree != null && tree.isExhausted(additionalBytes)) {
            return fitsReserve(share, additionalBytes, 1) && !tree.isFull(additionalBytes);
        }
        long totalBytes = getReservedBytes() + additionalBytes;
        return switch (share) {
            case SMALL, REFRESH -> totalBytes <= capacityBytes || fitsReserve(share, additionalBytes, 1);
            case SHARED -> totalBytes <= capacityBytes;
            case EXCLUSIVE ->
                getBytes(Share.SHARED) + getBytes(share) + additionalBytes <= MAX_TOTAL_FRACTION * capacityBytes;
        };
    }

    /** Returns whether a query that can queue has to become the exclusive one to grow. */
    boolean isContended(Share share, long additionalBytes) {
        return !hasRoom(share, additionalBytes)
                || (share == Share.SHARED && isNodeUnderPressure(share, additionalBytes))
                || (share == Share.SHARED && getBytes(share) + additionalBytes > SHARED_FRACTION * capacityBytes);
    }

    void addBytes(Share share, long difference) {
        getCounter(share).addAndGet(difference);
        if (tree != null) {
            tree.getAccount(MemoryUse.QUERIES).addBytes(difference);
        }
    }

    /** Throws SQLSTATE 53200 if one query may not hold {@code queryBytes}. */
    void checkQueryLimit(long queryBytes) {
        if (queryBytes > queryLimitBytes) {
            throw SqlState.OUT_OF_MEMORY.toException(
                    "the query needs at least %d bytes of memory, but the limit is %d bytes (%s and %s)",
                    queryBytes,
                    queryLimitBytes,
                    ExecutionSettings.QUERY_MEMORY_LIMIT.key(),
                    ExecutionSettings.HEAP_FRACTION.key());
        }
    }

    SonmarException toExhaustion(long queryBytes) {
        if (tree != null && tree.isExhausted(queryBytes)) {
            return new PoolExhaustedException(
                    "the query needs %d bytes of memory, but requests already hold %d bytes of this node's heap; retry later"
                            .formatted(queryBytes, tree.getUsedBytes()));
        }
        return new PoolExhaustedException(
                "the query needs %d bytes of memory, but queries already hold %d of this node's %d bytes (%s); retry later"
                        .formatted(
                                queryBytes, getReservedBytes(), capacityBytes, ExecutionSettings.HEAP_FRACTION.key()));
    }

    /** Refreshes do not give way to the node's other accounts. */
    private boolean isNodeUnderPressure(Share share, long additionalBytes) {
        return share != Share.REFRESH && tree != null && tree.isUnderPressure(additionalBytes);
    }

    private boolean fitsReserve(Share share, long additionalBytes, double fraction) {
        return (share == Share.SMALL || share == Share.REFRESH)
                && getBytes(share) + additionalBytes <= fraction * RESERVE_FRACTION * capacityBytes;
    }

    private long getBytes(Share share) {
        return getCounter(share).get();
    }

    private AtomicLong getCounter(Share share) {
        return requireNonNull(bytesByShare.get(share));
    }
}
