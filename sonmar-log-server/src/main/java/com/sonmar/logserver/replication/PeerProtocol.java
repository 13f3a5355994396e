package com.sonmar.logserver.replication;

import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.logserver.wal.LogKind;
import com.sonmar.rpc.RpcMethod;
import java.util.List;

/** The requests between log nodes. */
public final class PeerProtocol {
    public static final RpcMethod<Heartbeat, NodeStatus> HEARTBEAT =
            new RpcMethod<>("log.heartbeat", Heartbeat.class, NodeStatus.class);
    public static final RpcMethod<Replicate, ReplicateReply> REPLICATE =
            new RpcMethod<>("log.replicate", Replicate.class, ReplicateReply.class);
    public static final RpcMethod<Fence, FenceReply> FENCE =
            new RpcMethod<>("log.fence", Fence.class, FenceReply.class);
    public static final RpcMethod<Fetch, FetchReply> FETCH =
            new RpcMethod<>("log.fetch", Fetch.class, FetchReply.class);

    /** Shows a replica its new epoch, which it would learn of later through a watch or a heartbeat. */
    public static final RpcMethod<ShardRecord, Boolean> ANNOUNCE =
            new RpcMethod<>("log.announce", ShardRecord.class, Boolean.class);

    private PeerProtocol() {}

    public record Heartbeat() {}

    /**
     * A node's reply to a heartbeat.
     *
     * @param headroomBytes how much more all leaders together may send it
     * @param liveIncarnations the nodes that answer its own heartbeats
     */
    public record NodeStatus(
            Replica replica,
            boolean isWritable,
            long headroomBytes,
            boolean isSlow,
            boolean isDraining,
            List<Long> liveIncarnations,
            List<ShardStatus> shards) {}

    /**
     * A node's state of one shard.
     *
     * @param completeEpoch the open epoch that it knows, if it has fsynced all sealed entries; otherwise 0
     */
    public record ShardStatus(int recordVersion, long completeEpoch) {}

    /** With no entries, it only asks for the follower's ends. */
    public record Replicate(LogKind kind, int shard, long epoch, long firstPosition, List<byte[]> entries) {}

    /** An {@code acceptedEnd} before the request's end means that its entries would have left a gap. */
    public record ReplicateReply(long acceptedEnd, long durableEnd) {}

    /** Shows a node the claim in {@code record}, and has it copy the claimed epoch up to {@code targetEnd}. */
    public record Fence(ShardRecord record, long targetEnd) {}

    /**
     * A fenced node's copy of the claimed epoch.
     *
     * @param acceptedEnd an original incarnation has not acknowledged and never will acknowledge anything beyond it
     * @param missingEntryCount the key blocks and the entries of earlier epochs that it lacks
     */
    public record FenceReply(Replica replica, long acceptedEnd, long durableEnd, long missingEntryCount) {}

    public record Fetch(LogKind kind, int shard, long epoch, long fromPosition, long endPosition) {}

    /** No entries means only that this node lacks the first one. */
    public record FetchReply(List<byte[]> entries) {}
}
