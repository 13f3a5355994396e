package com.sonmar.logserver.replication;

import com.sonmar.log.protocol.Epoch;
import com.sonmar.log.protocol.Replica;
import java.util.List;

/** Decides whether the nodes that answered a fence are sure to include a holder of every acknowledged entry. */
final class SealQuorum {
    private SealQuorum() {}

    /**
     * Any two replicas may have acknowledged an entry. A restarted one may have an old disk and cannot know it, so
     * either every pair includes an original incarnation, or all have answered and at most one disk is damaged.
     *
     * @param corruptReplicas the original incarnations that have lost an entry, and so count as damaged disks
     */
    static boolean isSatisfied(Epoch epoch, List<Replica> responders, List<Replica> corruptReplicas) {

        long answerCount = responders.stream()
                .filter(responder -> epoch.hasNode(responder.name()))
                .count();
        int replicaCount = epoch.replicas().size();
        return hasOriginalQuorum(epoch, responders, corruptReplicas)
                || (answerCount == replicaCount
                        && findLostDisks(epoch, responders).size() + corruptReplicas.size() < 2);
    }

    /** Returns whether every pair of replicas includes an intact original incarnation that has answered. */
    static boolean hasOriginalQuorum(Epoch epoch, List<Replica> responders, List<Replica> corruptReplicas) {
        long originalCount = epoch.replicas().stream()
                .filter(replica -> responders.contains(replica) && !corruptReplicas.contains(replica))
                .count();
        return originalCount >= Math.max(1, epoch.replicas().size() - 1);
    }

    /** Returns the names of the replicas whose disk is known to have been replaced since the epoch opened. */
    static List<String> findLostDisks(Epoch epoch, List<Replica> responders) {
        return epoch.replicas().stream()
                .filter(replica -> responders.stream()
                        .anyMatch(responder ->
                                responder.name().equals(replica.name()) && responder.diskId() != replica.diskId()))
                .map(Replica::name)
                .toList();
    }
}
