package com.sonmar.union.tail;

import com.google.common.collect.MapMaker;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.TableLogReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the heap that all tails of a process use: their fixed costs, their open chunks, the log's replies, and the entries that they are decoding. Thread-safe. */
final class TailHeapBudget {
    private static final long HEAP_BYTES_PER_DECODER = 256 << 20;

    /** Sealing leaves this part of the limit in use, so that the next entries do not start it again. */
    private static final double RETAINED_FRACTION = 0.75;

    /** A read holds two replies and a copy. */
    private static final long MAX_READ_COUNT = HeapLimit.TAIL_READS.getBytes() / (3L * TableLogReader.MAX_READ_BYTES);

    private static final Duration READ_QUEUE_TIMEOUT = Duration.ofMinutes(2);

    /** The heap of a tail's objects and of its follower's stack. */
    private static final int TAIL_BYTES = 8 << 10;

    /** The heap of a sealed chunk's objects, with those that free its memory. */
    private static final int CHUNK_BYTES = 1536;

    /** A tail's chunks may grow to this many times the heap that remains, so the largest stop first. */
    private static final int MAX_SHARE_TO_REMAINDER_RATIO = 4;

    private final MemoryAccount account;
    private volatile long totalChunkBytes;
    private long countedBytes;

    /** By shard, so that an unavailable shard does not delay the others. */
    private final ConcurrentMap<Integer, Semaphore> readers = new ConcurrentHashMap<>();

    private final long maxOpenBytes;

    /** Virtual threads are not preempted, so tails that catch up on all carriers would stall every other request. */
    private final Semaphore decoders = new Semaphore(
            HeapLimit.scaleCount(
                    HEAP_BYTES_PER_DECODER, 2, Math.max(2, Runtime.getRuntime().availableProcessors() / 2)),
            true);

    private final Set<ShardTail> tails =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

    /** An upper bound, since it includes the tails that were dropped after the last {@link #sealLargestChunks}. */
    private final AtomicLong openBytes = new AtomicLong();

    TailHeapBudget(long maxOpenBytes) {
        this(maxOpenBytes, MemoryTree.PROCESS);
    }

    TailHeapBudget(long maxOpenBytes, MemoryTree tree) {
        this.maxOpenBytes = maxOpenBytes;
        account = tree.getAccount(MemoryUse.TAILS);
    }

    /** Counts the fixed costs of all tails and of their sealed chunks. One thread calls it. */
    void setCounts(long tailCount, long chunkCount) {
        totalChunkBytes = CHUNK_BYTES * chunkCount;
        long byteCount = TAIL_BYTES * tailCount + CHUNK_BYTES * chunkCount;
        account.addBytes(byteCount - countedBytes);
        countedBytes = byteCount;
    }

    /**
     * Throws SQLSTATE 53000 if a tail of {@code table} with {@code chunkCount} sealed chunks may not grow. The number of tails has no
     * effect, because idle tables must not stop those in use.
     */
    void checkGrowth(TableDefinition table, long chunkCount) {
        long tailBytes = CHUNK_BYTES * chunkCount;
        long usedBytes = Math.max(totalChunkBytes, tailBytes);
        if (tailBytes / MAX_SHARE_TO_REMAINDER_RATIO > Math.max(0, account.getLimitBytes() - usedBytes)) {
            throw SqlState.INSUFFICIENT_RESOURCES.toException(
                    "the tail of table %s cannot grow: the chunks of this worker's tails take %d of their %d bytes of heap; let tiering catch up, or add workers",
                    table.name(), usedBytes, account.getLimitBytes());
        }
    }

    /** Waits for a permit, and runs {@code step}, which reads the log of {@code shard}. The caller holds no tail's lock. */
    void runReader(int shard, int shardCount, Runnable step) {
        Semaphore permits = readers.computeIfAbsent(
                shard, _ -> new Semaphore(Math.clamp(MAX_READ_COUNT / shardCount, 2, Integer.MAX_VALUE), true));
        try {
            if (!permits.tryAcquire(READ_QUEUE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
                throw SqlState.SYSTEM_ERROR.toException(
                        "a read of shard %d waited %d ms for the reads of other tables",
                        shard, READ_QUEUE_TIMEOUT.toMillis());
            }
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
        try {
            step.run();
        } finally {
            permits.release();
        }
    }

    /** Waits for a permit, and runs {@code step}, which decodes entries and does not block. */
    void runDecoder(Runnable step) {
        try {
            decoders.acquire();
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
        try {
            step.run();
        } finally {
            decoders.release();
        }
    }

    /** Records that {@link ShardTail#getOpenBytes} of {@code tail} has changed by {@code difference}. */
    void recordChange(ShardTail tail, long difference) {
        if (difference != 0) {
            tails.add(tail);
            openBytes.addAndGet(difference);
        }
    }

    /** Seals the largest open chunks if their total exceeds the limit. It waits for no tail's lock. */
    void enforceLimit() {
        if (openBytes.get() > maxOpenBytes) {
            sealLargestChunks();
        }
    }

    private synchronized void sealLargestChunks() {
        if (openBytes.get() <= maxOpenBytes) {
            return;
        }
        record Candidate(ShardTail tail, long sizeInBytes) {}
        long recordedBytes = openBytes.get();
        // A stream of the set itself assumes that its size stays constant.
        List<Candidate> candidates = new ArrayList<>(tails)
                .stream()
                        .map(tail -> new Candidate(tail, tail.getOpenBytes()))
                        .sorted(Comparator.comparingLong(Candidate::sizeInBytes))
                        .toList();
        openBytes.addAndGet(
                candidates.stream().mapToLong(Candidate::sizeInBytes).sum() - recordedBytes);
        long retainedBytes = 0;
        for (Candidate candidate : candidates) {
            retainedBytes += candidate.sizeInBytes;
            if (retainedBytes > RETAINED_FRACTION * maxOpenBytes) {
                candidate.tail.requestSeal();
            }
        }
    }
}
