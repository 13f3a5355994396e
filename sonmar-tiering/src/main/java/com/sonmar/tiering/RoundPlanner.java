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
import java.util.stream.IntStream;

/**
 * Selects the cut at which a tiering round ends, so that a snapshot has only whole transactions, and a long backlog is committed in
 * steps. It counts the rows of one shard, because {@link TieringRound} bounds its memory for any range.
 */
record RoundPlanner(LogClient log, int maxShardRowCount) {
    /** Leaves room for a shard with more changes than the counted one, which would need a second pass. */
    private static final double KEYED_PASS_FRACTION = 0.75;

    /** Returns {@code target}, or an earlier cut that follows both {@code start} and the barrier {@code minBarrierVersion}. */
    CutPositions findEndCut(TableDefinition table, List<Long> start, long minBarrierVersion, CutPositions target) {
        List<Long> ends = target.positions();
        int shard = IntStream.range(0, BucketRouter.getUsedShardCount(table, ends.size()))
                .boxed()
                .max(Comparator.comparingLong(candidate -> ends.get(candidate) - start.get(candidate)))
                .orElseThrow();
        long maxRowCount = table.isKeyed()
                ? (long) Math.ceil(KEYED_PASS_FRACTION * TieringRound.getMaxPassRowCount(maxShardRowCount))
                : maxShardRowCount;
        long position = new TableLogReader(log, table.id(), shard)
                .readRange(start.get(shard), ends.get(shard), maxRowCount, _ -> {});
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
}
