package com.sonmar.union.tail;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.SingleFlight;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.DataEntry;
import com.sonmar.log.LogReader;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.union.LogRange;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One table's changes in one shard, from an archive snapshot's position on. It reads the log on demand. Thread-safe. */
public final class ShardTail {
    /** After a restart all tails read at once, and each holds up to two replies and a copy on the heap. */
    private static final int MAX_READ_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() >> 10, 1 << 18, 4 << 20);
    /** A cut's positions are committed, so a reader waits only for a replica to learn that. */
    private static final Duration COMMIT_WAIT = Duration.ofSeconds(10);

    private final TableDefinition table;
    private final int shard;
    private final LogReader log;
    private final ReentrantLock writerLock = new ReentrantLock();
    private final SingleFlight reads = new SingleFlight();
    /** Null after a failure in the middle of an entry. */
    private volatile @Nullable TailWriter writer;

    private volatile TailView published;

    /** @param startOffsets the offset of each of the table's buckets at {@code startPosition} */
    public ShardTail(
            TableDefinition table,
            int shard,
            long startPosition,
            long[] startOffsets,
            LogReader log,
            SpillableMemory memory) {
        this.table = table;
        this.shard = shard;
        this.log = log;
        int shardCount = log.getShardCount();
        long[] shardOffsets = IntStream.iterate(
                        shard, bucket -> bucket < table.bucketCount(), bucket -> bucket + shardCount)
                .mapToLong(bucket -> startOffsets[bucket])
                .toArray();
        writer = new TailWriter(table, shardCount, shardOffsets, memory);
        published = new TailView(
                table, log.getShardCount(), new LogRange(shard, startPosition, startPosition), List.of(), null);
    }

    /** Returns all that has been read and not trimmed. */
    public TailView getView() {
        return published;
    }

    /** Returns whether the tail can still grow. */
    public boolean isUsable() {
        return writer != null;
    }

    /** Reads up to the committed position {@code endPosition}, and possibly further. */
    public void readUpTo(long endPosition) {
        while (published.getEndPosition() < endPosition) {
            reads.runOrAwait(() -> readUpTo(endPosition, Long.MAX_VALUE));
        }
    }

    /**
     * Reads up to the committed position {@code endPosition}, but stops after the read that brings the number of changes
     * since the tail was created to {@code maxRowCount}. Returns the position reached, at most {@code endPosition}.
     */
    public long readUpTo(long endPosition, long maxRowCount) {
        if (published.getEndPosition() < endPosition) {
            runLocked(lockedWriter -> readRange(lockedWriter, endPosition, maxRowCount));
        }
        return Math.min(endPosition, published.getEndPosition());
    }

    /** Reads what is committed now, up to one reply's size, and returns whether the table has new changes. */
    public boolean readCommitted() {
        AtomicBoolean hasChanges = new AtomicBoolean();
        runLocked(lockedWriter -> {
            long rowCount = lockedWriter.getRowCount();
            applyEntries(lockedWriter, Futures.getResult(startRead(published.getEndPosition(), Duration.ZERO)));
            hasChanges.set(lockedWriter.getRowCount() > rowCount);
        });
        return hasChanges.get();
    }

    public void readToCommittedEnd() {
        readUpTo(Futures.getResult(log.runCutRound()).positions().get(shard));
    }

    /** Frees the changes before {@code position}. */
    public void trim(long position) {
        runLocked(lockedWriter -> {
            long start = Math.min(position, published.getEndPosition());
            if (start > published.getStartPosition()) {
                lockedWriter.dropChunksBefore(start);
                publish(lockedWriter, start, published.getEndPosition());
            }
        });
    }

    /** Each read is in flight while the entries of the previous one are decoded. */
    private void readRange(TailWriter lockedWriter, long endPosition, long maxRowCount) {
        Future<ReadResult> nextRead = null;
        while (published.getEndPosition() < endPosition && lockedWriter.getRowCount() < maxRowCount) {
            long position = published.getEndPosition();
            ReadResult result = Futures.getResult(nextRead == null ? startRead(position, COMMIT_WAIT) : nextRead);
            if (result.nextPosition() == position) {
                throw SqlState.SYSTEM_ERROR.toException(
                        "shard %d has no committed entry at position %d, before the required end %d",
                        shard, position, endPosition);
            }
            long rowCount = lockedWriter.getRowCount()
                    + result.entries().stream().mapToLong(DataEntry::rowCount).sum();
            nextRead = result.nextPosition() < endPosition && rowCount < maxRowCount
                    ? startRead(result.nextPosition(), COMMIT_WAIT)
                    : null;
            applyEntries(lockedWriter, result);
            if (nextRead != null && nextRead.isDone()) {
                // A virtual thread that never blocks would keep its carrier from all queries until the range ends.
                LockSupport.parkNanos(1);
            }
        }
    }

    private Future<ReadResult> startRead(long position, Duration maxWait) {
        return log.read(new ReadRequest(shard, position, table.id(), MAX_READ_BYTES, maxWait));
    }

    private void applyEntries(TailWriter lockedWriter, ReadResult result) {
        boolean isApplied = false;
        try {
            for (DataEntry entry : result.entries()) {
                lockedWriter.append(entry.position(), RowChanges.decode(table, entry));
            }
            isApplied = true;
        } finally {
            if (!isApplied) {
                writer = null;
            }
        }
        publish(lockedWriter, published.getStartPosition(), result.nextPosition());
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
