package com.sonmar.dispatch;

import com.sonmar.metadata.Member;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Workers that divide all shards, with their tails and segments, and all views among themselves. */
public final class ServingGroup {
    static final int MAX_SIZE = 16;

    private final List<Member> members;
    private final List<Member> shardOwners;

    ServingGroup(List<Member> members) {
        this.members = members;
        shardOwners = assignShards(members);
    }

    public Member getShardOwner(int shard) {
        return shardOwners.get(shard % MAX_SIZE);
    }

    /** Returns the owner of a shard or, if that is not available, a substitute. */
    Member findShardOwner(int shard, Predicate<Member> isAvailable) {
        Member owner = getShardOwner(shard);
        return isAvailable.test(owner) ? owner : findViewOwner(shard, isAvailable);
    }

    Member findViewOwner(int placementKey, Predicate<Member> isAvailable) {
        return RendezvousHash.findOwner(placementKey, members, isAvailable);
    }

    List<Member> getMembers() {
        return members;
    }

    boolean isComplete(Predicate<Member> isAvailable) {
        return members.stream().allMatch(isAvailable);
    }

    /** Divides the shards evenly, by rendezvous hashing as far as that allows, so that few tails move when a worker joins or leaves. */
    private static List<Member> assignShards(List<Member> group) {
        record Choice(int shard, Member worker) {}
        List<Choice> choices = IntStream.range(0, MAX_SIZE)
                .boxed()
                .flatMap(shard -> group.stream().map(worker -> new Choice(shard, worker)))
                .sorted(Comparator.comparingLong(choice -> -RendezvousHash.computeWeight(choice.shard, choice.worker)))
                .toList();
        Map<Integer, Member> owners = new TreeMap<>();
        // A table with few buckets, or a cluster with few shards, uses only the first ones.
        for (int shardCount = 2; shardCount <= MAX_SIZE; shardCount *= 2) {
            for (int maxCount = shardCount / group.size(); owners.size() < shardCount; maxCount++) {
                for (Choice choice : choices) {
                    if (choice.shard < shardCount && Collections.frequency(owners.values(), choice.worker) < maxCount) {
                        owners.putIfAbsent(choice.shard, choice.worker);
                    }
                }
            }
        }
        return List.copyOf(owners.values());
    }
}
