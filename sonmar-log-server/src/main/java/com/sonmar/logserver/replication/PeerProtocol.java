package com.sonmar.logserver.replication;

import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.logserver.wal.LogKind;
import com.sonmar.metadata.VersionedBytes;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

    /** Reads a shard's record for a node that reaches no metadata node. */
    public static final RpcMethod<ReadRecord, VersionedBytes> READ_RECORD =
            new RpcMethod<>("log.read-record", ReadRecord.class, VersionedBytes.class);

    public static final RpcMethod<ReplaceRecord, Boolean> REPLACE_RECORD =
            new RpcMethod<>("log.replace-record", ReplaceRecord.class, Boolean.class);

    public static final RpcMethod<Follow, FollowReply> FOLLOW =
            new RpcMethod<>("log.follow", Follow.class, FollowReply.class);

    /** Commits a data shard's floor, below which no later record lists a part. */
    public static final RpcMethod<RaiseFloor, Boolean> RAISE_FLOOR =
            new RpcMethod<>("log.raise-floor", RaiseFloor.class, Boolean.class);

    private PeerProtocol() {}

    /** Reads committed records of the commit shard, and waits up to {@code maxWait} if there are none at {@code fromIndex} yet. */
    public record Follow(long fromIndex, Duration maxWait) {}

    /** @param isCurrent the sender knows no later committed record than {@code entries} */
    public record FollowReply(long epoch, List<byte[]> entries, boolean isCurrent) {}

    public record RaiseFloor(int shard, long index, boolean isForwarded) {}

    public record ReadRecord(int shard) {}

    public record ReplaceRecord(int shard, int expectedVersion, byte[] data) {}

    public record Heartbeat() {}

    /**
     * A node's reply to a heartbeat.
     *
     * @param headroomBytes how much more all leaders together may send it
     * @param liveIncarnations the nodes that it has working connections with in both directions
     * @param unreachableAddresses the nodes that do not answer its own heartbeats
     * @param delayedAddresses the nodes that answer them much later than another node does
     */
    public record NodeStatus(
            Replica replica,
            boolean isWritable,
            long headroomBytes,
            boolean isLowOnSpace,
            boolean hasRoomForDdl,
            boolean hasRoomForKeys,
            boolean isSlow,
            boolean isDraining,
            List<Long> liveIncarnations,
            List<NodeAddress> unreachableAddresses,
            List<NodeAddress> delayedAddresses,
            List<ShardStatus> shards) {}

    /**
     * A node's state of one shard.
     *
     * @param completeEpoch the open epoch that it knows, if it has fsynced all sealed entries; otherwise 0
     * @param copiedEpoch the epoch of its durable copy of the record
     */
    public record ShardStatus(int recordVersion, long completeEpoch, long copiedEpoch) {}

    /** With no entries, it only exchanges the ends of the leader and the follower. */
    public record Replicate(
            LogKind kind, int shard, long epoch, long firstPosition, List<byte[]> entries, long leaderDurableEnd) {}

    /** An {@code acceptedEnd} before the request's end means that its entries would have left a gap. */
    public record ReplicateReply(long acceptedEnd, long durableEnd) {}

    /**
     * Shows a node the claim in {@code record}, and has it copy the claimed epoch up to {@code targetEnd}.
     *
     * @param addedNodes the participants that are not holders of {@code record}
     */
    public record Fence(ShardRecord record, long targetEnd, List<Replica> addedNodes) {}

    /**
     * A fenced node's copy of the claimed epoch.
     *
     * @param acceptedEnd an original incarnation has not acknowledged and never will acknowledge anything beyond it,
     *     unless {@code hasLostEntries}
     * @param missingEntryCount the key blocks and the entries of earlier epochs that it lacks, and 1 if it lacks commit records
     * @param hasLostEntries it is an original follower, and its entry at {@code acceptedEnd} has turned out corrupt
     * @param leaderDurableEnd the highest end that the leader has reported to this follower as fsynced on its own disk
     * @param committedEnd the final committed end, if this is the original leader
     * @param recordedNames the holders and added nodes in its durable copy of the claim
     */
    public record FenceReply(
            Replica replica,
            long acceptedEnd,
            long durableEnd,
            long missingEntryCount,
            boolean hasLostEntries,
            long leaderDurableEnd,
            @Nullable Long committedEnd,
            List<String> recordedNames) {}

    public record Fetch(LogKind kind, int shard, long epoch, long fromPosition, long endPosition) {}

    /** No entries means only that this node lacks the first one. */
    public record FetchReply(List<byte[]> entries) {}
}
