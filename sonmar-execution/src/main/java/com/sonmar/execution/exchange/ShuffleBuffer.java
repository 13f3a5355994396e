package com.sonmar.execution.exchange;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.codec.BatchCodec;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.batch.HashPartitioner;
import com.sonmar.execution.join.KeyFilter;
import com.sonmar.execution.memory.MemoryBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's output of a task that has a {@link Partitioning}. Small outputs stay as they are. Larger ones are encoded
 * as blocks of each hash partition, in memory as far as the budget allows and otherwise on disk. Thread-safe.
 */
public final class ShuffleBuffer {
    /** Dividing this much at a time gives blocks of a few thousand rows. */
    private static final long MAX_GROUP_BYTES = 4 << 20;

    private static final double MAX_LIMIT_FRACTION = 0.4;

    private final Partitioning partitioning;
    private final int producerCount;
    private final MemoryBudget budget;
    private final long groupBytes;
    private final MemoryBudget.Reservation pendingMemory;
    private final MemoryBudget.Reservation blockMemory;
    private final Deque<SizedBatch> pendingBatches = new ArrayDeque<>();
    private final List<List<Supplier<byte[]>>> blocksByPartition = new ArrayList<>();
    private @Nullable KeyFilter keyFilter;
    private long rowCount;
    private long sizeInBytes;

    private record SizedBatch(Batch rows, long sizeInBytes) {}

    /** {@code producerCount} workers share the task, and its limit of inline bytes. */
    public ShuffleBuffer(Partitioning partitioning, int producerCount, MemoryBudget budget) {
        this.partitioning = partitioning;
        this.producerCount = producerCount;
        this.budget = budget;
        groupBytes = Math.min(
                MAX_GROUP_BYTES,
                budget.getLimitBytes() / 8 / Runtime.getRuntime().availableProcessors());
        pendingMemory = budget.createReservation();
        blockMemory = budget.createReservation();
        if (partitioning.maxInlineBytes() == Partitioning.NEVER_INLINE) {
            createPartitions();
        }
    }

    public void addRows(Batch rows) {
        SizedBatch batch = new SizedBatch(rows, Batches.getFlatSizeInBytes(rows));
        appendPending(batch);
        partitionPending(isLarge(batch) ? 0 : groupBytes);
    }

    /** Call it after the last row. Returns null if the rows are few enough for {@link #takeInlineRows}. */
    public Shuffle.@Nullable Summary finishPartitions() {
        partitionPending(0);
        synchronized (this) {
            return isPartitioned()
                    ? new Shuffle.Summary(
                            rowCount,
                            sizeInBytes,
                            keyFilter == null ? null : keyFilter.shrink(rowCount * producerCount))
                    : null;
        }
    }

    public synchronized BatchStream takeInlineRows() {
        return BatchStream.of(pendingBatches.stream().map(SizedBatch::rows).toList());
    }

    public synchronized int getBlockCount(int partition) {
        return blocksByPartition.get(partition).size();
    }

    /** Returns a batch for {@link BatchCodec#decode}. */
    public byte[] readBlock(int partition, int index) {
        Supplier<byte[]> block;
        synchronized (this) {
            block = blocksByPartition.get(partition).get(index);
        }
        return block.get();
    }

    /** Returns whether {@code batch} gives blocks that are large enough without the copy that a concatenation makes. */
    private boolean isLarge(SizedBatch batch) {
        return batch.sizeInBytes >= groupBytes / 8;
    }

    private boolean isPartitioned() {
        return !blocksByPartition.isEmpty();
    }

    private void createPartitions() {
        IntStream.range(0, HashPartitioner.PARTITION_COUNT).forEach(_ -> blocksByPartition.add(new ArrayList<>()));
        keyFilter = partitioning.createsKeyFilter() ? KeyFilter.createBloomFilter(budget.getLimitBytes() / 32) : null;
    }

    private synchronized void appendPending(SizedBatch batch) {
        if (batch.rows.rowCount() == 0) {
            return;
        }
        pendingBatches.add(batch);
        pendingMemory.grow(batch.sizeInBytes);
        rowCount += batch.rows.rowCount();
        sizeInBytes += batch.sizeInBytes;
        if (!isPartitioned()
                && sizeInBytes > Math.min(partitioning.maxInlineBytes() / producerCount, budget.getLimitBytes() / 8)) {
            createPartitions();
        }
        if (!KeyFilter.canHold(rowCount)) {
            keyFilter = null;
        }
    }

    /** Encodes outside the lock, so that the task's threads do so in parallel. */
    private void partitionPending(long minBytes) {
        for (List<Batch> group = takeGroup(minBytes); !group.isEmpty(); group = takeGroup(minBytes)) {
            Batch rows = Batch.concatenate(partitioning.types(), group);
            List<Vector> keys = rows.selectColumns(partitioning.keyColumns()).columns();
            if (keyFilter instanceof KeyFilter filter) {
                synchronized (filter.words()) {
                    filter.addKeys((LongVector) keys.getFirst());
                }
            }
            new HashPartitioner(0)
                    .splitRows(
                            rows, keys, (part, partition) -> appendBlock(partition, BatchCodec.encodeTransient(part)));
        }
    }

    private synchronized List<Batch> takeGroup(long minBytes) {
        List<Batch> group = new ArrayList<>();
        if (isPartitioned() && pendingMemory.getSizeInBytes() >= minBytes) {
            long takenBytes = 0;
            while (!pendingBatches.isEmpty()
                    && takenBytes <= groupBytes
                    && (group.isEmpty() || !isLarge(pendingBatches.getFirst()))) {
                takenBytes += pendingBatches.getFirst().sizeInBytes;
                group.add(pendingBatches.removeFirst().rows);
            }
            pendingMemory.grow(-takenBytes);
        }
        return group;
    }

    private void appendBlock(int partition, byte[] bytes) {
        Supplier<byte[]> block = reserveBlock(bytes.length) ? () -> bytes : budget.spillBytes(bytes);
        synchronized (this) {
            blocksByPartition.get(partition).add(block);
        }
    }

    private synchronized boolean reserveBlock(int byteCount) {
        return blockMemory.tryResize(blockMemory.getSizeInBytes() + byteCount, MAX_LIMIT_FRACTION);
    }
}
