package com.sonmar.tiering;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.CutPositions;
import com.sonmar.log.LogClient;
import com.sonmar.log.ShardPositions;
import com.sonmar.log.TableLogReader;
import com.sonmar.log.entry.BucketRouter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Selects the cut at which a tiering round ends, so that a snapshot has only whole transactions, and a long backlog is committed in
 * steps. It estimates the rows of one shard from samples, because {@link TieringRound} bounds its memory for any range.
 */
record RoundPlanner(LogClient log, int maxShardRowCount) {
    /** A keyed change counts as this many rows. */
    private static final int KEYED_ROW_WEIGHT = 4;

    /** The shard's range has this many parts, each with a sample at its start. */
    private static final int SAMPLE_COUNT = 16;

    private static final int SAMPLE_BYTES = 256 << 10;

    /** Returns {@code target}, or an earlier cut that follows both {@code start} and the barrier {@code minBarrierVersion}. */
    CutPositions findEndCut(TableDefinition table, List<Long> start, long minBarrierVersion, CutPositions target) {
        List<Long> ends = target.positions();
        int shard = IntStream.range(0, BucketRouter.getUsedShardCount(table, ends.size()))
                .boxed()
                .max(Comparator.comparingLong(candidate -> ends.get(candidate) - start.get(candidate)))
                .orElseThrow();
        long maxRowCount = table.isKeyed() ? Math.ceilDiv(maxShardRowCount, KEYED_ROW_WEIGHT) : maxShardRowCount;
        long position = estimateEndPosition(
                new TableLogReader(log, table.id(), shard, SAMPLE_BYTES),
                start.get(shard),
                ends.get(shard),
                maxRowCount);
        if (position >= ends.get(shard)) {
            return target;
        }
        List<Long> minPositions = new ArrayList<>(Collections.nCopies(ends.size(), 0L));
        minPositions.set(shard, position);
        CutPositions cut = Futures.getResult(log.findCut(minPositions));
        return cut.barrierVersion() >= minBarrierVersion && ShardPositions.isAtLeast(ends, cut.positions())
                ? cut
                : target;
    }

    /** Returns about the position after {@code maxRowCount} rows, which is at least {@code end} if the range has fewer. */
    private static long estimateEndPosition(TableLogReader reader, long start, long end, long maxRowCount) {
        long position = start;
        long remainingRowCount = maxRowCount;
        while (position < end && remainingRowCount > 0) {
            long partEnd = Math.min(end, position + Math.ceilDiv(end - start, SAMPLE_COUNT));
            LongAdder sampleRowCount = new LongAdder();
            long sampleEnd = reader.readRange(
                    position,
                    partEnd,
                    remainingRowCount,
                    SAMPLE_BYTES,
                    result -> result.entries().forEach(entry -> sampleRowCount.add(entry.rowCount())));
            remainingRowCount -= sampleRowCount.sum();
            double rowsPerPosition = sampleRowCount.doubleValue() / (sampleEnd - position);
            long skippedCount = Math.clamp(
                    (long) Math.ceil(remainingRowCount / rowsPerPosition), 0, Math.max(0, partEnd - sampleEnd));
            remainingRowCount -= (long) Math.ceil(skippedCount * rowsPerPosition);
            position = sampleEnd + skippedCount;
        }
        return position;
    }
}
