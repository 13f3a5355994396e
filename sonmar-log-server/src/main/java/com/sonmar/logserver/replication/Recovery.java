package com.sonmar.logserver.replication;

import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Seals an epoch under this node's claim, by polling the nodes with fence requests.
 *
 * <ol>
 *   <li>Wait for a {@link SealQuorum}. The highest accepted end among the old replicas is the end to seal at.
 *   <li>Name that end in the next requests, so that nodes copy up to it, until two of them have fsynced it. If no
 *       second node can write, one is enough for an end that is known to be on another disk, whose node may be down.
 *   <li>Leave out each node that is no holder yet, unless the holders' {@link RecordCopies} name it within a failure timeout.
 *   <li>Replace the claim with the sealed end and the next epoch, by compare-and-set.
 * </ol>
 *
 * Each step is evaluated on the latest replies, so recovery starts over if the only holder of the end is lost.
 */
final class Recovery {

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final ReplicationContext context;
    private final ShardService<?> service;
    private final ShardRecord record;
    private final Map<String, PeerProtocol.FenceReply> replies = new TreeMap<>();
    private final Set<String> pendingNodes = new HashSet<>();
    private final Set<String> contactedNodes = new HashSet<>();
    private final long startNanos;
    private long targetEnd;
    private boolean isProposing;
    private boolean isStopped;

    Recovery(ReplicationContext context, ShardService<?> service, ShardRecord claimedRecord) {
        this.service = service;
        this.context = context;
        record = claimedRecord;
        startNanos = context.loop().getNanos();
    }

    void poll() {
        if (isStopped) {
            return;
        }
        for (Replica node : listParticipants()) {
            if (pendingNodes.add(node.name())) {
                sendFence(node);
            }
        }
        context.loop().schedule(POLL_INTERVAL, () -> {
            sealIfPossible();
            poll();
        });
    }

    void stop() {
        isStopped = true;
    }

    private List<Replica> listParticipants() {
        Set<String> names = new HashSet<>();
        record.getHolders().forEach(holder -> names.add(holder.name()));
        context.peers().getPreferredReplicas(record.shard()).forEach(replica -> names.add(replica.name()));
        return context.peers().getLiveReplicas().stream()
                .filter(replica -> names.contains(replica.name()))
                .toList();
    }

    private void sendFence(Replica node) {
        List<Replica> addedNodes = listParticipants().stream()
                .filter(participant -> !record.hasHolder(participant.name()))
                .toList();
        var request = new PeerProtocol.Fence(record, targetEnd, addedNodes);
        Duration timeout = context.options().failureTimeout();
        context.loop()
                .handleResult(
                        context.rpc().call(node.address(), PeerProtocol.FENCE, request, timeout),
                        reply -> onResponse(node, reply),
                        _ -> onResponse(node, null));
    }

    private void onResponse(Replica node, PeerProtocol.@Nullable FenceReply reply) {
        pendingNodes.remove(node.name());
        contactedNodes.add(node.name());
        if (reply != null && reply.replica().name().equals(node.name())) {
            replies.put(node.name(), reply);
        } else {
            replies.remove(node.name());
        }
        sealIfPossible();
    }

    private void sealIfPossible() {
        if (isStopped || isProposing) {
            return;
        }
        List<String> participantNames =
                listParticipants().stream().map(Replica::name).toList();
        replies.keySet().retainAll(participantNames);
        if (context.loop().hasElapsed(startNanos, context.options().failureTimeout())) {
            listUnrecordedNames().forEach(replies::remove);
        }
        List<Replica> responders =
                replies.values().stream().map(PeerProtocol.FenceReply::replica).toList();
        List<Replica> corruptReplicas = replies.values().stream()
                .filter(PeerProtocol.FenceReply::hasLostEntries)
                .map(PeerProtocol.FenceReply::replica)
                .toList();
        if (!SealQuorum.isSatisfied(record.epoch(), responders, corruptReplicas)) {
            return;
        }
        PeerProtocol.FenceReply longestCopy = replies.values().stream()
                .filter(reply -> record.epoch().hasNode(reply.replica().name()))
                .max(Comparator.comparingLong(PeerProtocol.FenceReply::acceptedEnd))
                .orElseThrow();
        targetEnd = longestCopy.acceptedEnd();
        if (!SealQuorum.hasOriginalQuorum(record.epoch(), responders, corruptReplicas)
                && !service.mayEndAt(record, targetEnd, longestCopy.replica())) {
            return;
        }
        boolean hasContactedAll = listParticipants().stream()
                .allMatch(node -> contactedNodes.contains(node.name()) || isDelayedReplica(node));
        if (!hasContactedAll || !listUnrecordedNames().isEmpty()) {
            return;
        }
        List<Replica> holders = listHolders(targetEnd);
        if (holders.size() >= 2) {
            proposeSeal(targetEnd);
        } else if (responders.size() >= 2
                && responders.stream().filter(context.peers()::mayBeWritable).allMatch(holders::contains)) {
            findReplicatedEnd().ifPresent(this::proposeSeal);
        }
    }

    /** The seal does not wait for such a node, and keeps it as a follower without its reply. */
    private boolean isDelayedReplica(Replica node) {
        return record.epoch().replicas().contains(node) && context.peers().isDelayed(node);
    }

    /** Returns the responders of which a restore might not learn. */
    private List<String> listUnrecordedNames() {
        return replies.keySet().stream()
                .filter(name -> !record.hasHolder(name) && countCopies(name) < RecordCopies.getQuorumSize(record))
                .toList();
    }

    private long countCopies(String addedName) {
        return replies.values().stream()
                .filter(reply -> record.hasHolder(reply.replica().name())
                        && reply.recordedNames().contains(addedName))
                .count();
    }

    private List<Replica> listHolders(long endPosition) {
        return replies.values().stream()
                .filter(reply -> reply.durableEnd() >= endPosition)
                .map(PeerProtocol.FenceReply::replica)
                .toList();
    }

    /** Returns an end that includes every acknowledged entry, and that a responder and another replica have fsynced. */
    private Optional<Long> findReplicatedEnd() {
        for (PeerProtocol.FenceReply reply : replies.values()) {
            if (reply.committedEnd() != null) {
                return Optional.of(reply.committedEnd())
                        .filter(end -> !listHolders(end).isEmpty());
            }
        }
        // A leader that has restarted and answers shows what its disk has now.
        boolean isOnLeaderDisk = !replies.containsKey(record.epoch().getLeader().name())
                && replies.values().stream().anyMatch(reply -> reply.leaderDurableEnd() >= targetEnd);
        return Optional.of(targetEnd)
                .filter(end -> isOnLeaderDisk && !listHolders(end).isEmpty());
    }

    private void proposeSeal(long endPosition) {
        isProposing = true;
        List<Replica> holders = listHolders(endPosition);
        context.directory()
                .propose(
                        record.withNextEpoch(endPosition, holders, chooseReplicas(endPosition, holders)),
                        this::finishProposal);
    }

    private void finishProposal() {
        context.loop().schedule(ReplicationOptions.TICK_INTERVAL, () -> isProposing = false);
        ShardRecord stored = context.directory().findRecord(record.shard());
        if (stored != null && stored.version() > record.version()) {
            for (Replica replica : stored.epoch().replicas()) {
                var _ = context.rpc()
                        .call(
                                replica.address(),
                                PeerProtocol.ANNOUNCE,
                                stored,
                                context.options().failureTimeout());
            }
        }
    }

    private List<Replica> chooseReplicas(long endPosition, List<Replica> holders) {
        PeerMonitor peers = context.peers();
        String leaderName = record.epoch().getLeader().name();
        List<Placement.Candidate> candidates = replies.values().stream()
                .map(reply -> new Placement.Candidate(
                        reply.replica(),
                        peers.mayBeWritable(reply.replica()),
                        peers.isSlow(reply.replica()),
                        peers.isSteady(reply.replica())
                                || reply.replica().name().equals(leaderName),
                        // A sole holder leads, since the others cannot write what they lack.
                        holders.equals(List.of(reply.replica())) ? -1 : reply.missingEntryCount(),
                        endPosition - reply.durableEnd()))
                .collect(Collectors.toCollection(ArrayList::new));
        listParticipants().stream()
                .filter(node -> isDelayedReplica(node) && !replies.containsKey(node.name()))
                .forEach(node -> candidates.add(new Placement.Candidate(
                        node, peers.mayBeWritable(node), true, false, Long.MAX_VALUE, Long.MAX_VALUE)));
        return Placement.chooseReplicas(peers.getPreferredReplicas(record.shard()), candidates);
    }
}
