package com.sonmar.log.protocol;

import com.sonmar.log.KeyReservation;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.RefusalReason;
import com.sonmar.log.TableListing;
import com.sonmar.rpc.RpcMethod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The requests of clients to log nodes. A handler that fails with SQLSTATE 57P03 has done nothing, and the client
 * tries again, at the node that the shard's newest record names.
 */
public final class ClientProtocol {
    public static final RpcMethod<Append, AppendReply> APPEND =
            new RpcMethod<>("log.append", Append.class, AppendReply.class);
    public static final RpcMethod<CutRequest, CutReply> CUT =
            new RpcMethod<>("log.cut", CutRequest.class, CutReply.class);
    public static final RpcMethod<ReadRequest, ReadReply> READ =
            new RpcMethod<>("log.read", ReadRequest.class, ReadReply.class);
    public static final RpcMethod<ListTables, TableListing> LIST_TABLES =
            new RpcMethod<>("log.list-tables", ListTables.class, TableListing.class);
    public static final RpcMethod<Trim, TrimReply> TRIM = new RpcMethod<>("log.trim", Trim.class, TrimReply.class);

    private ClientProtocol() {}

    /**
     * Only the leader of {@code epoch} accepts it, so a delayed attempt is void once that epoch is sealed.
     *
     * @param minPosition an entry before this position is no earlier attempt, even if it has the same write ID
     * @param hasEarlierEpochAttempt an attempt in an earlier epoch may have been written
     */
    public record Append(
            int shard,
            long epoch,
            byte[] entry,
            long minPosition,
            long[] keyHashes,
            @Nullable Long unchangedSincePosition,
            @Nullable KeyReservation reservation,
            boolean hasEarlierEpochAttempt) {}

    /** A leader that is fenced before the entry commits fails the request with SQLSTATE 40003 instead. */
    public sealed interface AppendReply {}

    /**
     * @param position -1 if a lookup found no entry
     * @param registration for a registration, the payload of the first one; otherwise it is empty
     */
    public record Appended(long position, long rowCount, byte[] registration) implements AppendReply {}

    /** @param isEpochStored the epoch has a committed entry, so two disks show where the earlier epochs end */
    public record AppendRefused(RefusalReason reason, String message, boolean isEpochStored) implements AppendReply {}

    /** @param previousPositions those of the client's previous round, or zeros */
    public record CutRequest(List<Long> previousPositions) {}

    /** The epochs in which a node, when it got the request, was an unfenced leader or follower. */
    public record CutReply(List<LeaderConfirmation> leaders, List<FollowerConfirmation> followers) {}

    /** @param changedSlotMask the slots of {@code TableVersions} that may have an entry at or after the previous position */
    public record LeaderConfirmation(
            int shard, long epoch, long committedEnd, long barrierVersion, long changedSlotMask) {}

    public record FollowerConfirmation(int shard, long epoch) {}

    public record PositionedEntry(long position, byte[] entry) {}

    public record ReadReply(List<PositionedEntry> entries, long nextPosition) {}

    public record ListTables(int shard, long fromPosition) {}

    public record Trim(int shard, long position) {}

    public record TrimReply(long trimPosition) {}
}
