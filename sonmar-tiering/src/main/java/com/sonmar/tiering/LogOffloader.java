package com.sonmar.tiering;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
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
    private final IntPredicate isAssignedShard;

    /** The committed ends at the previous successful run; empty before it. */
    private List<Long> previousEnds = List.of();

    LogOffloader(TieringContext context, LogClient walClient, IntPredicate isAssignedShard) {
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
            long horizon = context.advanceHorizon();
            LogRetention retention = new LogRetention(
                    horizon, context.backups().readBackedUpHistory(context.metadata()), context.archive());
            // A restore must know the tables and schemas of all offloaded entries.
            context.backUpLatestCatalog();
            try (TaskGroup tasks = new TaskGroup(SHARD_PARALLELISM)) {
                Arrays.stream(shards)
                        .forEach(shard -> tasks.submit(() -> offloadShard(shard, ends.get(shard), retention)));
                tasks.awaitCompletion();
            }
        }
        previousEnds = currentEnds;
    }

    private void offloadShard(int shard, long endPosition, LogRetention retention) {
        long start = retention.findFirstNeededPosition(shard, Futures.getResult(walClient.readTrimPosition(shard)));
        if (start >= endPosition) {
            return;
        }
        for (long position = context.offloadStore().findFirstGap(shard, start); position < endPosition; ) {
            position = writeSegment(shard, position, endPosition, retention);
        }
        Futures.getResult(walClient.trim(shard, endPosition));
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
