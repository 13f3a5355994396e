package com.sonmar.union.tail;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.SingleFlight;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.DataEntry;
import com.sonmar.log.LogReader;
import com.sonmar.log.ReadResult;
import com.sonmar.log.TableLogReader;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.union.LogRange;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One table's changes in one shard, from an archive snapshot's position on. It reads the log on demand. Thread-safe. */
public final class ShardTail {
    /** Reads this short need no permit: however many tables make them, they share the same few entries of the shard. */
    private static final int MAX_UNQUEUED_ENTRY_COUNT = 64;

    /** After this many rows, a long read lets those of other tables have its permit. */
    private static final int ROWS_PER_PERMIT = 1 << 18;

    private final TableDefinition table;
    private final int shard;
    private final LogReader log;
    private final TableLogReader reader;
    private final TailHeapBudget heapBudget;
    private final SpillableMemory memory;
    private final ReentrantLock writerLock = new ReentrantLock();
    private final SingleFlight reads = new SingleFlight();
    /** Null after a failure in the middle of an entry. */
    private volatile @Nullable TailWriter writer;

    private final AtomicBoolean hasLostBytes = new AtomicBoolean();
    private final AtomicLong requestedEndPosition = new AtomicLong();
    private final AtomicInteger readerCount = new AtomicInteger();

    /** The start position of each running {@link #readView}. */
    private final Multiset<Long> awaitedStartPositions = ConcurrentHashMultiset.create();

    private volatile TailView published;
    private volatile long openBytes;
    private volatile boolean isSealRequested;

    /** @param startOffsets the offset of each of the table's buckets at {@code startPosition} */
    ShardTail(
            TableDefinition table,
            int shard,
            long startPosition,
            long[] startOffsets,
            LogReader log,
            SpillableMemory memory,
            TailHeapBudget heapBudget) {
        this.heapBudget = heapBudget;
        this.table = table;
        this.shard = shard;
        this.log = log;
        reader = new TableLogReader(log, table.id(), shard);
        int shardCount = log.getShardCount();
        long[] shardOffsets = IntStream.iterate(
                        shard, bucket -> bucket < table.bucketCount(), bucket -> bucket + shardCount)
                .mapToLong(bucket -> startOffsets[bucket])
                .toArray();
        // A listener that referenced this tail would keep it alive for each open view.
        AtomicBoolean lossFlag = hasLostBytes;
        Runnable lossListener = () -> lossFlag.set(true);
        this.memory = memory.withLossListener(lossListener);
        writer = new TailWriter(
                table,
                shardCount,
                shardOffsets,
                this.memory,
                table.isKeyed() ? null : new ChunkRereader(table, shard, log, heapBudget, lossListener));
        published = new TailView(
                table, log.getShardCount(), new LogRange(shard, startPosition, startPosition), List.of(), null);
    }

    /** Returns all that has been read and not trimmed. */
    public TailView getView() {
        return published;
    }

    /** Returns whether the tail can still grow, and no read of its spill files has failed. */
    public boolean isUsable() {
        return writer != null && !hasLostBytes.get();
    }

    /** Returns the committed {@code range}, or null if its start was trimmed before this call. No trim passes that start meanwhile. */
    @Nullable
    TailView readView(LogRange range) {
        TailView view = published;
        if (view.getEndPosition() < range.end()) {
            awaitedStartPositions.add(range.start());
            try {
                readUpTo(range.end());
                view = published;
            } finally {
                awaitedStartPositions.remove(range.start());
            }
        }
        return view.contains(range) ? view.narrow(range) : null;
    }

    /** Returns whether a caller is reading the log, or waits for that. */
    boolean isReading() {
        return readerCount.get() > 0;
    }

    /** Reads up to the committed position {@code endPosition}, and possibly further. */
    public void readUpTo(long endPosition) {
        readerCount.incrementAndGet();
        try {
            runReads(endPosition);
        } finally {
            readerCount.decrementAndGet();
        }
    }

    private void runReads(long endPosition) {
        while (published.getEndPosition() < endPosition) {
            requestedEndPosition.accumulateAndGet(endPosition, Math::max);
            Runnable read = () -> runLocked(lockedWriter -> reader.readRange(
                    published.getEndPosition(),
                    endPosition,
                    ROWS_PER_PERMIT,
                    result -> applyEntries(lockedWriter, result)));
            reads.runOrAwait(
                    endPosition - published.getEndPosition() <= MAX_UNQUEUED_ENTRY_COUNT
                            ? read
                            : () -> heapBudget.runReader(shard, log.getShardCount(), read));
        }
    }

    /** Returns whether a call of {@link #readUpTo} has asked for the entries from before {@code position} up to it, or further. */
    boolean isRequestedAcross(long position) {
        return published.getStartPosition() <= position && position <= requestedEndPosition.get();
    }

    /** Reads what is committed now, up to one reply's size, and returns whether the table has new changes. */
    public boolean readCommitted() {
        AtomicBoolean hasChanges = new AtomicBoolean();
        heapBudget.runReader(
                shard,
                log.getShardCount(),
                () -> runLocked(lockedWriter -> {
                    long rowCount = lockedWriter.getRowCount();
                    reader.readCommitted(published.getEndPosition(), result -> applyEntries(lockedWriter, result));
                    hasChanges.set(lockedWriter.getRowCount() > rowCount);
                }));
        return hasChanges.get();
    }

    public void readToCommittedEnd() {
        readUpTo(Futures.getResult(log.runCutRound()).positions().get(shard));
    }

    /** Frees the changes before {@code position}, apart from those that a running {@link #readView} will return. */
    public void trim(long position) {
        runLocked(lockedWriter -> {
            long start = awaitedStartPositions.elementSet().stream()
                    .reduce(Math.min(position, published.getEndPosition()), Math::min);
            if (start > published.getStartPosition()) {
                lockedWriter.dropChunksBefore(start);
                publish(lockedWriter, start, published.getEndPosition());
            }
        });
    }

    long getOpenBytes() {
        return openBytes;
    }

    /** Seals the open chunk now or, if another thread is reading the log, after its next reply. */
    void requestSeal() {
        isSealRequested = true;
        if (writerLock.tryLock()) {
            try {
                if (writer instanceof TailWriter lockedWriter) {
                    sealIfRequested(lockedWriter);
                }
            } finally {
                writerLock.unlock();
            }
        }
    }

    private void applyEntries(TailWriter lockedWriter, ReadResult result) {
        // Sealing comes first, so that its failure leaves the writer at the published position.
        sealIfRequested(lockedWriter);
        if (!result.entries().isEmpty()) {
            memory.checkSpillShare();
            heapBudget.checkGrowth(table, published.getSealedChunkCount());
            heapBudget.runDecoder(() -> {
                appendEntries(lockedWriter, result.entries());
                recordOpenBytes(lockedWriter);
            });
        }
        publish(lockedWriter, published.getStartPosition(), result.nextPosition());
        heapBudget.enforceLimit();
    }

    private void sealIfRequested(TailWriter lockedWriter) {
        if (isSealRequested) {
            lockedWriter.sealChunk();
            isSealRequested = false;
            recordOpenBytes(lockedWriter);
            publish(lockedWriter, published.getStartPosition(), published.getEndPosition());
        }
    }

    private void recordOpenBytes(TailWriter lockedWriter) {
        long previousBytes = openBytes;
        openBytes = lockedWriter.getOpenBytes();
        heapBudget.recordChange(this, lockedWriter.getOpenBytes() - previousBytes);
    }

    private void appendEntries(TailWriter lockedWriter, List<DataEntry> entries) {
        boolean isApplied = false;
        try {
            for (DataEntry entry : entries) {
                SharedArrays.borrowPool(
                        pool -> lockedWriter.append(entry.position(), RowChanges.decode(table, entry, pool)));
            }
            isApplied = true;
        } finally {
            if (!isApplied) {
                writer = null;
            }
        }
    }

    private void publish(TailWriter lockedWriter, long start, long end) {
        published = new TailView(
                table,
                log.getShardCount(),
                new LogRange(shard, start, end),
                lockedWriter.getSealedChunks(),
                lockedWriter.getOpenChunk());
    }

    private void runLocked(Consumer<TailWriter> action) {
        try {
            writerLock.lockInterruptibly();
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
        try {
            TailWriter lockedWriter = writer;
            if (lockedWriter == null) {
                throw SqlState.SYSTEM_ERROR.toException(
                        "the tail of table %s in shard %d failed to apply an entry", table.name(), shard);
            }
            action.accept(lockedWriter);
        } finally {
            writerLock.unlock();
        }
    }
}
