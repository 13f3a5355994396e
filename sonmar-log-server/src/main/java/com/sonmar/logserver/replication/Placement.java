package com.sonmar.logserver.replication;

import com.google.common.hash.Hashing;
import com.sonmar.log.protocol.Replica;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Chooses replicas. Nodes with the same view compute the same result, so there is no controller. */
final class Placement {
    static final int REPLICA_COUNT = 3;

    /** A new leader first copies what it lacks, so one that lags by more entries would stall writes. */
    private static final long MAX_LEADER_LAG = 64;

    record Node(Replica replica, boolean isWritable, boolean isDraining) {}

    /**
     * A node that can be a replica of the next epoch.
     *
     * @param isSteady it has been live for a while or leads already; this keeps leadership off a node that flaps
     * @param missingEntryCount the entries of earlier epochs that it lacks
     * @param lag the entries of the closing epoch that it lacks
     */
    record Candidate(
            Replica replica, boolean isWritable, boolean isSlow, boolean isSteady, long missingEntryCount, long lag) {}

    private Placement() {}

    /**
     * Returns each shard's replicas, the leader first, by rendezvous hashing with bounded loads. Distinct zones come
     * before balance, and few shards move when a node joins or leaves. A draining node is used only if
     * too few others are writable.
     */
    static List<List<Replica>> assignShards(List<Node> nodes, int shardCount) {
        int replicaCount = Math.min(REPLICA_COUNT, nodes.size());
        int remainingCount = Math.max(
                1, (int) nodes.stream().filter(node -> !node.isDraining()).count());

        Map<Node, Integer> leaderCounts = new HashMap<>();
        Map<Node, Integer> followerCounts = new HashMap<>();
        List<List<Replica>> assignment = new ArrayList<>();
        for (int shard = 0; shard < shardCount; shard++) {
            // The last shard is the commit shard, which must not unbalance the others.
            int balancedCount = Math.max(shardCount - 1, shard + 1);
            int maxLeaderCount = Math.ceilDiv(balancedCount, remainingCount);
            int maxFollowerCount = Math.ceilDiv(balancedCount * (replicaCount - 1), remainingCount);
            List<Node> remainingNodes = rankNodes(nodes, shard);
            List<Replica> replicas = new ArrayList<>();
            Set<String> zones = new HashSet<>();
            while (replicas.size() < replicaCount) {
                Map<Node, Integer> counts = replicas.isEmpty() ? leaderCounts : followerCounts;
                int maxCount = replicas.isEmpty() ? maxLeaderCount : maxFollowerCount;
                Node chosen = Collections.min(
                        remainingNodes,
                        Comparator.comparing((Node node) -> !node.isWritable())
                                .thenComparing(Node::isDraining)
                                .thenComparing(
                                        node -> zones.contains(node.replica().zone()))
                                .thenComparingInt(node -> Math.max(counts.getOrDefault(node, 0), maxCount - 1)));
                remainingNodes.remove(chosen);
                counts.merge(chosen, 1, Integer::sum);
                zones.add(chosen.replica().zone());
                replicas.add(chosen.replica());
            }
            assignment.add(List.copyOf(replicas));
        }
        return assignment;
    }

    private static List<Node> rankNodes(List<Node> nodes, int shard) {
        List<Node> rankedNodes = new ArrayList<>(nodes);
        rankedNodes.sort(Comparator.comparingInt(node -> Hashing.murmur3_32_fixed(shard)
                .hashUnencodedChars(node.replica().name())
                .asInt()));
        return rankedNodes;
    }

    /** Returns the candidates closest to {@code preferredReplicas} whose leader can take writes at once. */
    static List<Replica> chooseReplicas(List<Replica> preferredReplicas, List<Candidate> candidates) {
        List<String> preferredNames =
                preferredReplicas.stream().map(Replica::name).toList();
        List<Candidate> rankedCandidates = new ArrayList<>(candidates);
        rankedCandidates.sort(Comparator.comparingInt(candidate -> {
            int rank = preferredNames.indexOf(candidate.replica().name());
            return rank < 0 ? REPLICA_COUNT : rank;
        }));
        Candidate leader = Collections.min(
                rankedCandidates,
                Comparator.comparingLong(Candidate::missingEntryCount)
                        .thenComparing(candidate -> candidate.lag() > MAX_LEADER_LAG)
                        .thenComparing(candidate -> !candidate.isWritable())
                        .thenComparing(Candidate::isSlow)
                        .thenComparing(candidate -> !candidate.isSteady()));
        rankedCandidates.remove(leader);
        // A leader that is not a preferred replica takes the position of the one in its zone.
        rankedCandidates.sort(Comparator.comparing((Candidate candidate) ->
                        !preferredNames.contains(candidate.replica().name()))
                .thenComparing(candidate ->
                        candidate.replica().zone().equals(leader.replica().zone())));
        rankedCandidates.addFirst(leader);
        return rankedCandidates.stream()
                .limit(REPLICA_COUNT)
                .map(Candidate::replica)
                .toList();
    }

    static long countZones(List<Replica> replicas) {
        return replicas.stream().map(Replica::zone).distinct().count();
    }
}
