package com.sonmar.log.client;

import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.log.protocol.ShardDirectory;
import com.sonmar.log.runtime.EventLoop;
import com.sonmar.rpc.RpcClient;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;

/**
 * What the calls of one client share. It is confined to {@code loop}.
 *
 * @param callsByShard the unfinished calls of the data shards and the commit shard, which a new epoch restarts
 * @param committedEnds the highest position of each data shard that a reply has shown
 */
record ClientContext(
        EventLoop loop,
        InstantSource clock,
        RpcClient rpc,
        ShardDirectory directory,
        Duration requestTimeout,
        List<Set<ShardCall<?, ?>>> callsByShard,
        List<Long> committedEnds) {
    long getTimeMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, clock.instant());
    }

    int getCommitShard() {
        return CommitRecord.getCommitShard(committedEnds.size());
    }

    void raiseCommittedEnds(List<Long> positions) {
        for (int shard = 0; shard < positions.size(); shard++) {
            if (positions.get(shard) > committedEnds.get(shard)) {
                committedEnds.set(shard, positions.get(shard));
            }
        }
    }
}
