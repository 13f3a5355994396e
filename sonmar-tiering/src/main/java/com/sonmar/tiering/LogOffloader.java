package com.sonmar.tiering;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.DataEntry;
import com.sonmar.log.LogClient;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.logoffload.OffloadStore;
import com.sonmar.logoffload.SegmentRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * Copies old entries to the object store and then trims them, so that neither a stalled table nor {@code cut.retention}
 * fills the log nodes' disks. Every trimmed position is thus offloaded or unneeded. Any number of nodes may run it at once.
 */
final class LogOffloader {
    /** Also bounds the checkpoints that the log nodes write at once. */
    static final int SHARD_PARALLELISM = 4;

    private static final int MAX_SEGMENT_BYTES = 16 << 20;
    private static final int MAX_READ_BYTES = 4 << 20;

    /** A segment is in memory three times while it is encoded, and all together may use a fifth of the heap. */
    private static final long SEGMENT_BYTES =
            Math.min(MAX_SEGMENT_BYTES, Runtime.getRuntime().maxMemory() / (15 * SHARD_PARALLELISM));

    private final TieringContext context;
    private final LogClient walClient;
    private final Runnable backUpRegisters;
    private final IntPredicate isAssignedShard;

    /** The committed ends at the previous successful run; empty before it. */
    private List<Long> previousEnds = List.of();

    LogOffloader(TieringContext context, LogClient walClient, Runnable backUpRegisters, IntPredicate isAssignedShard) {
        this.backUpRegisters = backUpRegisters;
        this.context = context;
        this.walClient = walClient;
        this.isAssignedShard = isAssignedShard;
    }

    /** Offloads what was already committed at the previous call. */
    void offloadOldEntries() {
        List<Long> currentEnds = Futures.getResult(walClient.runCutRound()).positions();
        List<Long> ends = previousEnds;
        int[] shards = IntStream.range(0, ends.size()).filter(isAssignedShard).toArray();
        if (shards.length > 0) {
            processShards(shards, (retention, shard) -> {
                if (copyShard(shard, ends.get(shard), retention)) {
                    Futures.getResult(walClient.trim(shard, ends.get(shard)));
                }
            });
        }
        previousEnds = currentEnds;
    }

    /** Stores the catalog, the registers and the committed entries of all shards. It trims nothing, so readers are unaffected. */
    void copyAllEntries() {
        // A restore uses a register only with the log up to the positions that were stored with it.
        backUpRegisters.run();
        List<Long> ends = Futures.getResult(walClient.runCutRound()).positions();
        processShards(
                IntStream.range(0, ends.size()).toArray(),
                (retention, shard) -> copyShard(shard, ends.get(shard), retention));
    }

    /** Runs one at a time, which bounds the memory of the segments. */
    private synchronized void processShards(int[] shards, ObjIntConsumer<LogRetention> action) {
        long horizon = context.advanceHorizon();
        LogRetention retention =
                new LogRetention(horizon, context.backups().readBackedUpHistory(context.metadata()), context.archive());
        // A restore must know the tables, schemas and registers of all offloaded entries.
        context.backUpLatestCatalog();
        backUpRegisters.run();
        try (TaskGroup tasks = new TaskGroup(SHARD_PARALLELISM)) {
            Arrays.stream(shards).forEach(shard -> tasks.submit(() -> action.accept(retention, shard)));
            tasks.awaitCompletion();
        }
    }

    /** Stores the needed entries before {@code endPosition}, and returns whether the log nodes have any. */
    private boolean copyShard(int shard, long endPosition, LogRetention retention) {
        long trimPosition = Futures.getResult(walClient.readTrimPosition(shard));
        long start = retention.findFirstNeededPosition(shard, trimPosition);
        if (start >= endPosition) {
            return false;
        }
        try {
            for (long position = context.offloadStore().findFirstGap(shard, start); position < endPosition; ) {
                position = writeSegment(shard, position, endPosition, retention);
            }
            return true;
        } catch (SonmarException e) {
            if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            // Another job has trimmed the entries, so they are stored or unneeded.
            return copyShard(shard, endPosition, retention);
        }
    }

    /** Returns the end of the segment, which is at most {@code maxEnd}. */
    private long writeSegment(int shard, long start, long maxEnd, LogRetention retention) {
        List<DataEntry> entries = new ArrayList<>();
        long byteCount = 0;
        long position = start;
        while (position < maxEnd && byteCount < SEGMENT_BYTES) {
            ReadResult result = Futures.getResult(
                    walClient.read(new ReadRequest(shard, position, null, MAX_READ_BYTES, Duration.ofSeconds(1))));
            for (DataEntry entry : result.entries()) {
                if (entry.position() < maxEnd) {
                    entries.add(entry);
                    byteCount += OffloadStore.getSizeInBytes(entry);
                }
            }
            position = Math.min(maxEnd, result.nextPosition());
        }
        context.offloadStore().writeSegment(new SegmentRange(shard, start, position), entries, retention);
        context.meterRegistry().counter("sonmar.log.offloaded.bytes").increment((double) byteCount);
        return position;
    }
}
