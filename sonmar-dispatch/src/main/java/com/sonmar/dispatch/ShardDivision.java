package com.sonmar.dispatch;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.sonmar.metadata.Member;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The home owner of each slot of a serving group. A group divides its slots again only when a worker joins that has none, so the loss and
 * the return of a worker move only its own. See journal/worker-failover.md.
 *
 * @param homeOwnerNames by slot; they may include workers that have left
 */
record ShardDivision(List<String> homeOwnerNames, int logShardCount) {
    /** Keeps the first of the largest {@code reportedDivisions} that has all {@code members} and a further worker. */
    static ShardDivision create(
            List<Member> members, List<List<String>> reportedDivisions, int groupCount, int logShardCount) {
        List<String> names = Lists.transform(members, Member::name);
        return new ShardDivision(
                reportedDivisions.stream()
                        .filter(division -> division.containsAll(names) && !names.containsAll(division))
                        .max(Comparator.comparingInt(
                                division -> Set.copyOf(division).size()))
                        .orElseGet(() -> assignShards(members, groupCount, logShardCount)),
                logShardCount);
    }

    /** Returns each slot's home owner or, if {@code workers} lacks that, the one of them with the fewest shards. */
    List<Member> assignSlots(List<Member> workers) {
        Map<String, Member> workersByName = Maps.uniqueIndex(workers, Member::name);
        Member[] owners = homeOwnerNames.stream().map(workersByName::get).toArray(Member[]::new);
        List<Member> usedSlotOwners = Arrays.asList(owners).subList(0, Math.min(logShardCount, owners.length));
        Member substitute = null;
        for (int slot = 0; slot < owners.length; slot++) {
            if (owners[slot] == null) {
                // A slot without shards does not justify a further worker's warm-up.
                if (substitute == null || slot < logShardCount) {
                    int minCount = workers.stream()
                            .mapToInt(worker -> Collections.frequency(usedSlotOwners, worker))
                            .min()
                            .orElseThrow();
                    substitute = workers.stream()
                            .filter(worker -> Collections.frequency(usedSlotOwners, worker) == minCount)
                            .min(Comparator.comparingInt(worker -> homeOwnerNames.indexOf(worker.name())))
                            .orElseThrow();
                }
                owners[slot] = substitute;
            }
        }
        return List.of(owners);
    }

    /** Divides the shards evenly, by rendezvous hashing as far as that allows, so that few tails move when a worker joins or leaves. */
    private static List<String> assignShards(List<Member> group, int groupCount, int logShardCount) {
        Map<Member, Integer> workerIds = Maps.toMap(group, worker -> computeWorkerId(worker, group, groupCount));
        record Choice(int shard, Member worker) {}
        List<Choice> choices = IntStream.range(0, ServingGroup.MAX_SIZE)
                .boxed()
                .flatMap(shard -> group.stream().map(worker -> new Choice(shard, worker)))
                .sorted(Comparator.comparingLong(choice ->
                        -RendezvousHash.computeWeight(choice.shard, requireNonNull(workerIds.get(choice.worker)))))
                .toList();
        Map<Integer, Member> owners = new TreeMap<>();
        // A table with few buckets, or a cluster with few shards, uses only the first ones.
        for (int shardCount :
                ImmutableSortedSet.of(2, 4, 8, ServingGroup.MAX_SIZE, Math.min(logShardCount, ServingGroup.MAX_SIZE))) {
            for (int maxCount = shardCount / group.size(); owners.size() < shardCount; maxCount++) {
                for (Choice choice : choices) {
                    if (choice.shard < shardCount && Collections.frequency(owners.values(), choice.worker) < maxCount) {
                        owners.putIfAbsent(choice.shard, choice.worker);
                    }
                }
            }
        }
        return owners.values().stream().map(Member::name).toList();
    }

    /** Workers with consecutive numbers in different groups share an ID, so that groups of one size divide the shards alike. */
    private static int computeWorkerId(Member worker, List<Member> group, int groupCount) {
        boolean hasOwnNumber = worker.servingGroup() != 0
                && group.stream()
                                .filter(other -> other.servingGroup() == worker.servingGroup())
                                .count()
                        == 1;
        return hasOwnNumber
                ? (worker.servingGroup() - 1) / groupCount
                : worker.name().hashCode();
    }
}
