package com.sonmar.log.protocol;

import com.sonmar.common.error.SqlState;
import com.sonmar.log.Barrier;
import com.sonmar.log.CutPositions;
import com.sonmar.log.LogSpace;
import com.sonmar.log.LogState;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.RefusalReason;
import com.sonmar.log.StagedPart;
import com.sonmar.log.TableListing;
import com.sonmar.rpc.RpcMethod;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The requests of clients to log nodes. A handler that fails with SQLSTATE 57P03 has done nothing, and the client
 * tries again, at the node that the shard's newest record names.
 */
public final class ClientProtocol {
    public static final RpcMethod<Stage, StageReply> STAGE =
            new RpcMethod<>("log.stage", Stage.class, StageReply.class);
    public static final RpcMethod<StagedPart, Boolean> RETAIN_PART =
            new RpcMethod<>("log.retain-part", StagedPart.class, Boolean.class);
    public static final RpcMethod<Commit, CommitReply> COMMIT =
            new RpcMethod<>("log.commit", Commit.class, CommitReply.class);
    public static final RpcMethod<Barrier, Barrier> WRITE_BARRIER =
            new RpcMethod<>("log.write-barrier", Barrier.class, Barrier.class);
    public static final RpcMethod<FindOutcomes, KnownKeys> FIND_OUTCOMES =
            new RpcMethod<>("log.find-outcomes", FindOutcomes.class, KnownKeys.class);
    public static final RpcMethod<FindLegacyKey, LegacyKeyReply> FIND_LEGACY_KEY =
            new RpcMethod<>("log.find-legacy-key", FindLegacyKey.class, LegacyKeyReply.class);
    public static final RpcMethod<CutRequest, CutReply> CUT =
            new RpcMethod<>("log.cut", CutRequest.class, CutReply.class);
    public static final RpcMethod<ReadState, LogState> READ_STATE =
            new RpcMethod<>("log.read-state", ReadState.class, LogState.class);
    public static final RpcMethod<Positions, CutPositions> FIND_CUT =
            new RpcMethod<>("log.find-cut", Positions.class, CutPositions.class);
    public static final RpcMethod<ReadRequest, ReadReply> READ =
            new RpcMethod<>("log.read", ReadRequest.class, ReadReply.class);
    public static final RpcMethod<ListTables, TableListing> LIST_TABLES =
            new RpcMethod<>("log.list-tables", ListTables.class, TableListing.class);

    /** Raises the trim positions, and returns them. */
    public static final RpcMethod<Positions, Positions> TRIM =
            new RpcMethod<>("log.trim", Positions.class, Positions.class);

    private ClientProtocol() {}

    /** Parts for the shards that one node leads. */
    public record Stage(List<PartEntry> parts) {}

    public record PartEntry(int shard, long epoch, byte[] entry) {}

    /** Has one outcome for each part of the request. */
    public record StageReply(List<PartOutcome> outcomes) {}

    /** @param failureState null if the part is durable at the staging index {@code index} */
    public record PartOutcome(long index, @Nullable SqlState failureState, String failureMessage) {}

    /**
     * Only the leader of {@code epoch} accepts it, so a delayed attempt is void once that epoch is sealed.
     *
     * @param firstPendingSequence the producer has stopped waiting for all lower sequences
     * @param timeMicros the producer's clock
     */
    public record Commit(
            long epoch, long producerId, long firstPendingSequence, long timeMicros, List<Attempt> attempts) {}

    /**
     * @param hasEarlierEpochAttempt an attempt in an earlier epoch may have been written
     * @param proposal an encoded {@link Proposal}
     */
    public record Attempt(long sequence, boolean hasEarlierEpochAttempt, byte[] proposal) {}

    /**
     * A leader that is fenced before it can reply fails the request with SQLSTATE 40003 instead.
     *
     * @param rejectionsBySequence the attempts that have not committed
     * @param positions a cut that includes all other attempts
     * @param isEpochStored the epoch has a committed record, so two disks show where the earlier epochs end
     */
    public record CommitReply(Map<Long, Rejection> rejectionsBySequence, List<Long> positions, boolean isEpochStored) {}

    /** Why an attempt wrote nothing. */
    public sealed interface Rejection {}

    public record KnownKeys(List<CommitRecord.KeyOutcome> outcomes) implements Rejection {}

    /** The leader gives the same answer to every other attempt of the sequence. */
    public record Refusal(RefusalReason reason, String message) implements Rejection {}

    /** The attempt may be repeated after a backoff. */
    public record Postponement(String message) implements Rejection {}

    /** The attempt has to wait for a reservation, and so needs a request of its own. */
    public record ReservedKeys() implements Rejection {}

    public record FindOutcomes(List<WriteId.Keyed> keys) {}

    /** @param minPosition an entry before this position does not count, even if it has the same write ID */
    public record FindLegacyKey(int shard, WriteId id, boolean isRegistration, long minPosition) {}

    /** @param registration the payload of a registration, otherwise empty */
    public record LegacyKeyReply(boolean isFound, long rowCount, byte[] registration) {}

    /**
     * @param previousRecordEnd that of the client's previous round, or 0
     * @param timeMicros the client's clock
     */
    public record CutRequest(long previousRecordEnd, long timeMicros) {}

    /** The role that a node had in the commit shard when it got the request. */
    public sealed interface CutReply {}

    /**
     * @param recordEnd the index after the last committed record
     * @param changedSlotMask the slots of {@code TableVersions} that may have a part in a record from the previous end on
     */
    public record LeaderConfirmation(
            long epoch, long recordEnd, CutPositions cut, long changedSlotMask, LogSpace space, long latestClientMicros)
            implements CutReply {}

    public record FollowerConfirmation(long epoch) implements CutReply {}

    public record NoConfirmation() implements CutReply {}

    /**
     * @param minRecordEnd that of a cut round; a deposed leader has not reached it
     * @param registerName null for all registers
     */
    public record ReadState(long minRecordEnd, @Nullable String registerName) {}

    public record Positions(List<Long> values) {}

    public record PositionedEntry(long position, long catalogVersion, byte[] entry) {}

    /** @param cutPositions the node's last commit record if the reply has entries and the read is for all tables; otherwise empty */
    public record ReadReply(List<PositionedEntry> entries, long nextPosition, List<Long> cutPositions) {}

    public record ListTables(int shard, long fromPosition) {}
}
