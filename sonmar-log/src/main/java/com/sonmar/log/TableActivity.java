package com.sonmar.log;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Where each table's last entries are. Following the log this way costs the same for any number of tables. Immutable. */
public final class TableActivity {
    private final List<ShardActivity> shards;

    /** {@code listing} covers the entries from {@code startPosition} on. */
    private record ShardActivity(long startPosition, TableListing listing) {
        static ShardActivity createEmpty(long position) {
            return new ShardActivity(position, new TableListing(Map.of(), position));
        }

        ShardActivity addListing(TableListing next) {
            Map<Integer, Long> ends = new HashMap<>(listing.endsByTableHash());
            ends.putAll(next.endsByTableHash());
            return new ShardActivity(startPosition, new TableListing(ends, next.nextPosition()));
        }
    }

    private TableActivity(List<ShardActivity> shards) {
        this.shards = shards;
    }

    public static TableActivity createEmpty(int shardCount) {
        return new TableActivity(Collections.nCopies(shardCount, ShardActivity.createEmpty(0)));
    }

    /** Returns this activity with at least the entries that were acknowledged before the call. It blocks. */
    public TableActivity readNewEntries(LogClient log) {
        List<Long> ends = Futures.getResult(log.runCutRound()).positions();
        return new TableActivity(TaskGroup.mapConcurrently(
                IntStream.range(0, ends.size()).boxed().toList(),
                ends.size(),
                shard -> readShard(log, shard, ends.get(shard))));
    }

    /** Returns the committed position up to which each shard has been read. */
    public List<Long> getEndPositions() {
        return shards.stream().map(shard -> shard.listing().nextPosition()).toList();
    }

    /** Returns false only if no shard has an entry of the table from {@code fromPositions} to {@link #getEndPositions}. */
    public boolean mayHaveEntries(long tableId, List<Long> fromPositions) {
        return IntStream.range(0, shards.size())
                .anyMatch(shard -> mayHaveEntries(tableId, shard, fromPositions.get(shard)));
    }

    /** Like {@link #mayHaveEntries(long, List)}, for one shard. */
    public boolean mayHaveEntries(long tableId, int shard, long fromPosition) {
        ShardActivity activity = shards.get(shard);
        return fromPosition < activity.startPosition()
                || fromPosition < activity.listing().endsByTableHash().getOrDefault(Long.hashCode(tableId), 0L);
    }

    private ShardActivity readShard(LogClient log, int shard, long endPosition) {
        ShardActivity activity = shards.get(shard);
        while (activity.listing().nextPosition() < endPosition) {
            try {
                activity = activity.addListing(Futures.getResult(
                        log.listTables(shard, activity.listing().nextPosition())));
            } catch (SonmarException e) {
                if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                    throw e;
                }
                activity = ShardActivity.createEmpty(Futures.getResult(log.readTrimPosition(shard)));
            }
        }
        return activity;
    }
}
