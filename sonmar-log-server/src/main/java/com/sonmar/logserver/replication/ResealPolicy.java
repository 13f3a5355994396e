package com.sonmar.logserver.replication;

import com.sonmar.log.protocol.Epoch;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when this node claims an epoch. It affects only availability: any claim at any time is safe. */
final class ResealPolicy {
    private static final Logger LOGGER = LoggerFactory.getLogger(ResealPolicy.class);

    /** Writes go on with one follower, so the other gets this many more failure timeouts to come back. */
    private static final int FOLLOWER_TIMEOUT_FACTOR = 2;

    private static final int CLAIM_TIMEOUT_FACTOR = 3;
    private static final int MAX_CLAIM_BACKOFF_SHIFT = 3;

    enum Reason {
        RESTARTED,
        LEADER_DOWN,
        LEADER_DELAYED,
        FOLLOWER_DOWN,
        ENTRY_LOST,
        TOO_FEW_REPLICAS,
        TOO_FEW_ZONES,
        DISK_FULL,
        DISK_SLOW,
        REBALANCE,
        STALLED_CLAIM
    }

    private final ReplicationContext context;
    private final PeerMonitor peers;
    private final long failureTicks;
    private final Map<Replica, Long> downTicksByFollower = new HashMap<>();
    private long epochTicks;
    private long claimTicks;
    private long unwritableTicks;
    private long lostEntryTicks;
    private int claimCount;
    private boolean hasReportedLostDisks;

    /** Creates the policy for one epoch. */
    ResealPolicy(ReplicationContext context) {
        this.context = context;
        peers = context.peers();
        failureTicks = context.options().getFailureTicks();
    }

    void onClaim() {
        claimTicks = 0;
        claimCount++;
    }

    /**
     * Advances the timeouts by one tick, and returns why to claim the epoch of {@code record}, if at all.
     *
     * @param hasLostEntry this node leads, and cannot replicate an uncommitted entry because its copy is corrupt
     */
    Optional<Reason> runTick(ShardRecord record, boolean hasLostEntry) {
        lostEntryTicks = hasLostEntry ? lostEntryTicks + 1 : 0;
        epochTicks++;
        claimTicks++;
        unwritableTicks = peers.mayBeWritable(context.self()) ? 0 : unwritableTicks + 1;
        for (Replica follower : record.epoch().getFollowers()) {
            downTicksByFollower.put(
                    follower, peers.isLive(follower) ? 0 : downTicksByFollower.getOrDefault(follower, 0L) + 1);
        }
        if (!record.epoch().hasNode(context.self().name())) {
            return Optional.empty();
        }
        return Optional.ofNullable(findReason(record)).filter(_ -> canSeal(record));
    }

    private @Nullable Reason findReason(ShardRecord record) {
        Epoch epoch = record.epoch();
        if (record.claimant() != null) {
            return isClaimStalled(record.claimant()) ? Reason.STALLED_CLAIM : null;
        }
        if (!epoch.replicas().contains(context.self())) {
            return Reason.RESTARTED;
        }
        // A new epoch may name an incarnation that has not answered this node's heartbeats yet.
        if (epochTicks < failureTicks / 2) {
            return null;
        }
        if (epoch.getLeader().equals(context.self())) {
            return findLeaderReason(record);
        }
        if (peers.isDownForTwoNodes(epoch.getLeader())) {
            return Reason.LEADER_DOWN;
        }
        return peers.isDelayed(epoch.getLeader()) && canReplaceLeader(record) ? Reason.LEADER_DELAYED : null;
    }

    /** A follower seals for a delayed leader, whose own seal would stop writes for several of its delays. */
    private boolean canReplaceLeader(ShardRecord record) {
        Replica self = context.self();
        return !peers.isSlow(self)
                && peers.hasSealedEntries(self, record)
                && record.epoch().getFollowers().stream()
                        .allMatch(follower -> peers.isLive(follower) && peers.mayBeWritable(follower));
    }

    private boolean isClaimStalled(Replica claimant) {
        long timeoutTicks = (CLAIM_TIMEOUT_FACTOR * failureTicks) << Math.min(claimCount - 1, MAX_CLAIM_BACKOFF_SHIFT);
        return !claimant.equals(context.self())
                && (claimTicks >= timeoutTicks
                        || (claimTicks >= failureTicks / 2 && peers.isDownForTwoNodes(claimant)));
    }

    private @Nullable Reason findLeaderReason(ShardRecord record) {
        if (Collections.min(downTicksByFollower.values()) > 0
                || Collections.max(downTicksByFollower.values()) >= FOLLOWER_TIMEOUT_FACTOR * failureTicks) {
            return Reason.FOLLOWER_DOWN;
        }
        if (lostEntryTicks >= failureTicks) {
            return Reason.ENTRY_LOST;
        }
        List<Replica> replicas = record.epoch().replicas();
        List<Replica> eligibleNodes = listEligibleNodes(record);
        if (replicas.size() < Math.min(Placement.REPLICA_COUNT, eligibleNodes.size())) {
            return Reason.TOO_FEW_REPLICAS;
        }
        boolean isWritable = peers.mayBeWritable(context.self());
        boolean isSettled =
                peers.isViewStable() && epochTicks >= context.options().getRebalanceTicks();
        boolean isSlow = peers.hasSlowDisk(context.self());
        if (isWritable && !isSlow && !isSettled && peers.isSpreadOverZones(record)) {
            return null;
        }
        List<Replica> nextReplicas = predictNextReplicas(record, eligibleNodes);
        boolean canWriteTwoCopies =
                eligibleNodes.stream().filter(peers::mayBeWritable).count() >= 2;
        // A seal needs two writable disks and stops reads until it ends, so first learn whether the others have failed
        // too.
        if (unwritableTicks >= failureTicks && peers.mayBeWritable(nextReplicas.getFirst()) && canWriteTwoCopies) {
            return Reason.DISK_FULL;
        }
        if (isSlow && !peers.isSlow(nextReplicas.getFirst()) && canWriteTwoCopies) {
            return Reason.DISK_SLOW;
        }
        boolean isUnchanged = nextReplicas.getFirst().equals(context.self()) && nextReplicas.containsAll(replicas);
        // A replica that cannot write never completes its copy, so waiting for it would prevent its replacement.
        boolean isReplicated = replicas.stream()
                .filter(peers::mayBeWritable)
                .allMatch(replica -> peers.hasSealedEntries(replica, record));
        if (isReplicated && Placement.countZones(nextReplicas) > Placement.countZones(replicas) && canWriteTwoCopies) {
            return Reason.TOO_FEW_ZONES;
        }
        return isSettled && isReplicated && !isUnchanged && canWriteTwoCopies ? Reason.REBALANCE : null;
    }

    /** Returns the live nodes that a seal can use. It adds none to the holders while too few of them can store the record. */
    private List<Replica> listEligibleNodes(ShardRecord record) {
        long copyCount = peers.getLiveStatuses().stream()
                .filter(status -> record.hasHolder(status.replica().name())
                        && status.shards().get(record.shard()).copiedEpoch()
                                == record.epoch().number())
                .count();
        return peers.getLiveReplicas().stream()
                .filter(node -> copyCount >= RecordCopies.getQuorumSize(record) || record.hasHolder(node.name()))
                .toList();
    }

    private List<Replica> predictNextReplicas(ShardRecord record, List<Replica> eligibleNodes) {
        List<Placement.Candidate> candidates = eligibleNodes.stream()
                .map(replica -> new Placement.Candidate(
                        replica,
                        peers.mayBeWritable(replica),
                        peers.isSlow(replica),
                        peers.isSteady(replica) || replica.equals(context.self()),
                        record.epoch().replicas().contains(replica) && peers.hasSealedEntries(replica, record) ? 0 : 1,
                        0))
                .toList();
        return Placement.chooseReplicas(peers.getPreferredReplicas(record.shard()), candidates);
    }

    /** A claim stops writes, so a node that is cut off from the others must not make one. */
    private boolean canSeal(ShardRecord record) {
        List<Replica> liveReplicas = peers.getLiveReplicas();
        List<String> lostDisks = SealQuorum.findLostDisks(record.epoch(), liveReplicas);
        if (lostDisks.size() >= 2 && !hasReportedLostDisks) {
            hasReportedLostDisks = true;
            LOGGER.error(
                    "shard {} stays unavailable: {} have all lost their disks, so acknowledged entries may be missing",
                    record.shard(),
                    lostDisks);
        }
        return liveReplicas.size() >= 2 && SealQuorum.isSatisfied(record.epoch(), liveReplicas, List.of());
    }
}
