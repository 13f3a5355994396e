package com.sonmar.logserver.replication;

import static com.google.common.base.Preconditions.checkState;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.Epoch;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.logserver.storage.EpochLog;
import com.sonmar.logserver.wal.LogKind;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard on one node. The newest known {@link ShardRecord} alone determines the node's role:
 *
 * <ul>
 *   <li>With no claim, the incarnations that the epoch names are its {@link Leader} and followers.
 *   <li>With a claim, all are fenced: they accept no entry and confirm no cut. The claimant runs the {@link Recovery}.
 *   <li>Any other incarnation, such as a restarted replica, only answers fences and serves the copies that it has.
 * </ul>
 */
public final class Shard<R extends LeaderRole> {
    private static final Logger LOGGER = LoggerFactory.getLogger(Shard.class);

    private final ReplicationContext context;
    private final ShardService<R> service;
    private ShardRecord record;
    private ResealPolicy policy;
    private Backfill backfill;
    private @Nullable Leader leader;
    private @Nullable R role;
    private @Nullable Recovery recovery;
    private boolean isProposing;

    /** When this node first saw the record's key manifest. The manifest's clock was read before that. */
    private long manifestNanos;

    /** The committed end when this node last stopped leading. */
    private long formerCommittedEnd;

    /** The highest end of the open epoch that its leader has reported as fsynced on its own disk. */
    private long leaderDurableEnd;

    public Shard(ReplicationContext context, ShardService<R> service, ShardRecord record) {
        this.context = context;
        this.service = service;
        this.record = record;
        manifestNanos = context.loop().getNanos();
        policy = new ResealPolicy(context);
        backfill = new Backfill(context, record);
        applyRecord(record);
    }

    /** Proposes the first record of a shard that has none, once enough nodes are live. */
    public static void createFirstEpoch(
            ReplicationContext context, int shard, long startPosition, Runnable onCompletion) {
        List<Replica> replicas = context.peers().getPreferredReplicas(shard);
        if (replicas.size() == Placement.REPLICA_COUNT && replicas.getFirst().equals(context.self())) {
            context.directory().propose(ShardRecord.createFirst(shard, startPosition, replicas), onCompletion);
        } else {
            onCompletion.run();
        }
    }

    public ShardRecord getRecord() {
        return record;
    }

    public void applyRecord(ShardRecord newRecord) {
        checkSuccessor(newRecord);
        boolean isNewEpoch = newRecord.epoch().number() != record.epoch().number();
        if (!newRecord.keys().equals(record.keys())) {
            manifestNanos = context.loop().getNanos();
        }
        record = newRecord;
        if (isNewEpoch) {
            leaderDurableEnd = 0;
            policy = new ResealPolicy(context);
        }
        if (isNewEpoch || record.claimant() != null) {
            stop();
        }
        context.store().applyRecord(record, context.self().name());
        context.recordCopies().storeRecord(record, List.of());
        if (record.claimant() != null) {
            policy.onClaim();
            if (record.claimant().equals(context.self())) {
                recovery = new Recovery(context, service, record);
                recovery.poll();
            }
        } else if (leader != null) {
            leader.setRecord(record);
        } else if (record.epoch().getLeader().equals(context.self())) {
            LOGGER.info("leading shard {} in {}", record.shard(), record.epoch());
            leader = new Leader(context, record, manifestNanos);
        }
        backfill.stop();
        backfill = new Backfill(context, record);
        backfill.fetchNextGap();
    }

    /** Stops the node before it discards or overwrites entries on the word of a record that contradicts what it has seen. */
    private void checkSuccessor(ShardRecord newRecord) {
        Epoch epoch = newRecord.epoch();
        long lastEpoch = context.store().getLastEpoch(newRecord.shard());
        checkState(
                epoch.number() >= lastEpoch,
                "the metadata is older than the log: it has epoch %s of shard %s, but this node has epoch %s",
                epoch.number(),
                newRecord.shard(),
                lastEpoch);
        long acknowledgedEnd =
                leader == null ? formerCommittedEnd : leader.getCommits().getCommittedEnd();
        checkState(
                epoch.number() == record.epoch().number() || epoch.startPosition() >= acknowledgedEnd,
                "epoch %s of shard %s starts at position %s, but this node has acknowledged entries up to %s",
                epoch.number(),
                newRecord.shard(),
                epoch.startPosition(),
                acknowledgedEnd);
    }

    /** Ends this node's leadership and recovery. */
    public void stop() {
        if (leader != null) {
            formerCommittedEnd = leader.getCommits().getCommittedEnd();
            leader.stop();
        }

        if (recovery != null) {
            recovery.stop();
        }
        leader = null;
        role = null;
        recovery = null;
    }

    public void runTick() {
        backfill.fetchNextGap();
        if (leader != null) {
            leader.runTick();
        }
        if (findRole() instanceof LeaderRole startedRole) {
            startedRole.runTick();
        }
        Optional<ResealPolicy.Reason> reason = policy.runTick(record, leader != null && leader.hasLostEntry());
        if (isProposing) {
            return;
        }
        if (reason.isPresent()) {
            LOGGER.info("claiming epoch {} of shard {}: {}", record.epoch().number(), record.shard(), reason.get());
            context.meters()
                    .counter("sonmar.log.claims", "reason", reason.get().name().toLowerCase(Locale.ROOT))
                    .increment();
            propose(record.withClaimant(context.self()));
        } else if (leader != null && !record.formerReplicas().isEmpty() && isFullyReplicated()) {
            propose(record.withoutFormerReplicas());
        }
    }

    private void propose(ShardRecord nextRecord) {
        isProposing = true;
        context.directory().propose(nextRecord, () -> isProposing = false);
    }

    /** Returns whether no seal is in progress and three live replicas have every sealed entry. */
    public boolean isFullyReplicated() {
        List<Replica> replicas = record.epoch().replicas();
        return record.claimant() == null
                && replicas.size() == Placement.REPLICA_COUNT
                && replicas.stream().allMatch(replica -> context.peers().hasSealedEntries(replica, record));
    }

    /** Returns whether the shard is fully replicated, in as many zones as the live nodes allow. */
    public boolean isHealthy() {
        return isFullyReplicated() && context.peers().isSpreadOverZones(record);
    }

    public boolean isReplicatedElsewhere() {
        return isFullyReplicated() && !record.hasHolder(context.self().name());
    }

    /** An unverified copy may be corrupt, so it lets no node become ready or drop its own copy. */
    public PeerProtocol.ShardStatus getStatus() {
        boolean isComplete = service.isCurrent()
                && context.wal().isVerified()
                && context.store().countMissingEntries(record) == 0
                && !hasCorruptEntry();
        return new PeerProtocol.ShardStatus(
                record.version(),
                isComplete ? record.epoch().number() : 0,
                context.recordCopies().getDurableEpoch(record.shard()));
    }

    /** Returns whether this node is a replica, and has yet to replace an entry or key block that has turned out corrupt. */
    public boolean hasCorruptEntry() {
        return record.epoch().replicas().contains(context.self())
                && (getOpenLog(LogKind.ENTRIES).hasCorruptEntry(Long.MAX_VALUE)
                        || context.store().listSealedLogs(record).stream()
                                .anyMatch(sealedLog -> sealedLog.log().hasCorruptEntry(sealedLog.endPosition())));
    }

    public boolean isLeader() {
        return leader != null;
    }

    /** Returns the epoch's leader if it is this node, even if it is not serving yet. */
    public @Nullable Leader findLeader() {
        return leader;
    }

    /** Returns null unless this node is the leader and is serving. */
    public @Nullable R findRole() {
        if (role == null && leader != null && leader.isServing()) {
            role = service.tryCreateRole(leader);
        }
        return role;
    }

    /** Is like {@link #findRole}, but throws SQLSTATE 57P03 instead of returning null. */
    public R getRole() {
        R startedRole = findRole();
        if (startedRole == null) {
            throw createRoleError(leader == null ? "is not the leader" : "is still loading sealed entries");
        }
        return startedRole;
    }

    public R getRole(long epoch) {
        checkEpoch(epoch);
        return getRole();
    }

    /** Stores a leader's entries, and replies once they are fsynced. */
    public CompletableFuture<PeerProtocol.ReplicateReply> replicate(PeerProtocol.Replicate request) {
        checkEpoch(request.epoch());
        if (!isUnfencedFollower()) {
            throw createRoleError("is not an unfenced follower");
        }
        if (request.kind() == LogKind.ENTRIES) {
            leaderDurableEnd = Math.max(leaderDurableEnd, request.leaderDurableEnd());
        }
        if (context.wal().isQueueFull()) {
            throw createRoleError("has a full WAL queue");
        }
        request.entries().forEach(EntryCodec::verifyChecksum);
        EpochLog log = getOpenLog(request.kind());
        if (request.firstPosition() <= log.getHighestEnd()) {
            log.storeReplicatedEntries(request.firstPosition(), request.entries());
        }
        CompletableFuture<PeerProtocol.ReplicateReply> reply = new CompletableFuture<>();
        context.wal().runAfterSync(() -> {
            if (log == getOpenLog(request.kind())) {
                reply.complete(new PeerProtocol.ReplicateReply(log.getHighestEnd(), log.getDurableEnd()));
            } else {
                reply.completeExceptionally(createRoleError("has left epoch " + request.epoch()));
            }
        });
        return reply;
    }

    /** Answers a fence whose record the directory has adopted, which has fenced this node. */
    public PeerProtocol.FenceReply answerFence(PeerProtocol.Fence request) {
        checkEpoch(request.record().epoch().number());
        checkState(record.claimant() != null, "fence of shard %s has no claim", record.shard());
        backfill.copyOpenEpoch(request.targetEnd());
        if (record.isSameVersion(request.record())
                && record.hasHolder(context.self().name())) {
            context.recordCopies().storeRecord(record, request.addedNodes());
        }
        EpochLog log = getOpenLog(LogKind.ENTRIES);
        // After a crash, entries beyond a gap may be a torn tail that no node can complete.
        boolean isOriginal = record.epoch().replicas().contains(context.self());
        long intactEnd = isOriginal ? log.getFirstMissingPosition() : log.getDurableEnd();
        // Only the leader acknowledges, so it knows whether a corrupt entry of its own must be kept.
        boolean isLeader = record.epoch().getLeader().equals(context.self());
        long committedEnd = Math.max(formerCommittedEnd, log.getFirstPosition());
        return new PeerProtocol.FenceReply(
                context.self(),
                Math.max(intactEnd, committedEnd),
                log.getDurableEnd(),
                context.store().countMissingEntries(record) + (service.isCurrent() ? 0 : 1),
                isOriginal && !isLeader && intactEnd < log.getHighestEnd(),
                leaderDurableEnd,
                isLeader ? committedEnd : null,
                context.recordCopies().listDurableHolderNames(request.record()));
    }

    public boolean isUnfencedFollower() {
        return record.claimant() == null && record.epoch().getFollowers().contains(context.self());
    }

    private EpochLog getOpenLog(LogKind kind) {
        return context.store().getEpoch(record.shard(), record.epoch().number()).getLog(kind);
    }

    private void checkEpoch(long epoch) {
        if (epoch > record.epoch().number()) {
            context.directory().refresh(record.shard());
        }
        if (epoch != record.epoch().number()) {
            throw createRoleError("got a request for epoch " + epoch);
        }
    }

    private SonmarException createRoleError(String problem) {
        return SqlState.CANNOT_CONNECT_NOW.toException(
                "node %s, in epoch %d of shard %d, %s",
                context.self().name(), record.epoch().number(), record.shard(), problem);
    }
}
