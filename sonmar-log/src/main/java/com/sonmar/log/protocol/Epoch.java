package com.sonmar.log.protocol;

import java.util.List;

/** The open epoch of a shard: from {@code startPosition} on, the first of {@code replicas} orders the entries. */
public record Epoch(long number, long startPosition, List<Replica> replicas) {
    public Replica getLeader() {
        return replicas.getFirst();
    }

    public List<Replica> getFollowers() {
        return replicas.subList(1, replicas.size());
    }

    /** Returns whether a node is a replica under any incarnation. */
    public boolean hasNode(String name) {
        return replicas.stream().anyMatch(replica -> replica.name().equals(name));
    }
}
