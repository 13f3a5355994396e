package com.sonmar.logserver;

import com.sonmar.common.error.SqlState;
import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.logserver.commit.CommitFollower;
import com.sonmar.logserver.commit.CommitIndex;
import com.sonmar.logserver.commit.CommitLeader;
import com.sonmar.logserver.commit.CommitShardService;
import com.sonmar.logserver.commit.RecordReader;
import com.sonmar.logserver.replication.EntryReader;
import com.sonmar.logserver.replication.ReplicationContext;
import com.sonmar.logserver.replication.Shard;
import com.sonmar.logserver.staging.DataShardService;
import com.sonmar.logserver.staging.StagingLeader;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The shards whose record a node knows: the data shards, and the commit shard that all of them follow. It is confined to the event loop. */
final class ShardSet {
    private final ReplicationContext context;
    private final int commitShardNumber;
    private final CommitIndex index;
    private final RecordReader recordReader;
    private final CommitShardService commitService;
    private final CommitFollower follower;
    private final Map<Integer, Shard<?>> shards = new TreeMap<>();
    private final Map<Integer, Shard<StagingLeader>> dataShards = new HashMap<>();
    private @Nullable Shard<CommitLeader> commitShard;

    ShardSet(ReplicationContext context, EntryReader entryReader, int dataShardCount) {
        this.context = context;
        commitShardNumber = CommitRecord.getCommitShard(dataShardCount);
        index = new CommitIndex(context.loop(), dataShardCount);
        recordReader = new RecordReader(entryReader, index, this::getCommitShard);
        commitService = new CommitShardService(context, index, recordReader);
        follower = new CommitFollower(context, index, recordReader);
    }

    CommitIndex getIndex() {
        return index;
    }

    RecordReader getRecordReader() {
        return recordReader;
    }

    Collection<Shard<?>> getKnownShards() {
        return shards.values();
    }

    @Nullable
    Shard<?> findShard(int number) {
        return shards.get(number);
    }

    Shard<?> getShard(int number) {
        return requireKnown(shards.get(number), number);
    }

    Shard<StagingLeader> getDataShard(int number) {
        return requireKnown(dataShards.get(number), number);
    }

    Shard<CommitLeader> getCommitShard() {
        return requireKnown(commitShard, commitShardNumber);
    }

    /** Returns whether all shards are known and satisfy {@code condition}. */
    boolean allMatch(Predicate<Shard<?>> condition) {
        return shards.size() == commitShardNumber + 1
                && shards.values().stream().allMatch(condition);
    }

    void applyRecord(ShardRecord record) {
        if (shards.get(record.shard()) instanceof Shard<?> shard) {
            shard.applyRecord(record);
        } else if (record.shard() == commitShardNumber) {
            commitShard = new Shard<>(context, commitService, record);
            shards.put(record.shard(), commitShard);
        } else {
            Shard<StagingLeader> shard = new Shard<>(context, new DataShardService(context, index), record);
            dataShards.put(record.shard(), shard);
            shards.put(record.shard(), shard);
        }
        if (record.shard() == commitShardNumber) {
            follower.applyRecord(record);
        }
    }

    void runTick() {
        shards.values().forEach(Shard::runTick);
        follower.runTick();
    }

    void expireWriteRecords() {
        Duration retention = context.options().keys().retention();
        context.store().expireWriteRecords(retention);
        commitService.expireProducers(context.loop().getNanos() - retention.toNanos());
    }

    void stop() {
        follower.stop();
        shards.values().forEach(Shard::stop);
    }

    private <T> T requireKnown(@Nullable T shard, int number) {
        if (shard == null) {
            throw SqlState.CANNOT_CONNECT_NOW.toException(
                    "log node %s has no record of shard %d", context.self().name(), number);
        }
        return shard;
    }
}
