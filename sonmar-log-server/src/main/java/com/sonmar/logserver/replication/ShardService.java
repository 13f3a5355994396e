package com.sonmar.logserver.replication;

import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import org.jspecify.annotations.Nullable;

/** What distinguishes a data shard from the commit shard, on one node. */
public interface ShardService<R extends LeaderRole> {
    /** Returns null if the role cannot start yet. It is then called again, as long as {@code leader} is serving. */
    @Nullable
    R tryCreateRole(Leader leader);

    /** Returns whether this node knows the latest commit records, without which it is a poor leader and no complete copy. */
    boolean isCurrent();

    /**
     * Returns whether the epoch of {@code record} may end at {@code endPosition}, up to which {@code holder} has its entries. It is
     * called repeatedly during a seal that depends on restarted replicas, whose disks may be old.
     */
    boolean mayEndAt(ShardRecord record, long endPosition, Replica holder);
}
