package com.sonmar.coordinator.protocol;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.common.batch.VectorHashes;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.metadata.Member;
import com.sonmar.union.LogRange;
import com.sonmar.union.Split;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Says which worker scans what. The first 16 workers by name form the serving group, which divides the shards, with
 * their tails and keyed files. Other archive files go to the scan pool, the remaining workers or else the same ones, by
 * rendezvous hashing. Any worker can scan any split, so a disagreement about the members costs only time.
 */
public final class WorkerAssignment {
    private static final int MAX_SERVING_GROUP_SIZE = 16;

    private final List<Member> servingGroup;
    private final List<Member> scanPool;

    /** @param workers in order of name; at least one */
    public WorkerAssignment(List<Member> workers) {
        servingGroup = workers.subList(0, Math.min(MAX_SERVING_GROUP_SIZE, workers.size()));
        scanPool = workers.size() >= 2 * MAX_SERVING_GROUP_SIZE
                ? workers.subList(MAX_SERVING_GROUP_SIZE, workers.size())
                : workers;
    }

    /** Returns the owner of a shard or, if that is not available, a substitute. Returns the owner if no worker is available. */
    public Member findShardOwner(int shard, Predicate<Member> isAvailable) {
        Member owner = servingGroup.get(shard % servingGroup.size());
        return isAvailable.test(owner) ? owner : findByHash(shard, servingGroup, isAvailable);
    }

    public Member findWorker(Split split, Predicate<Member> isAvailable) {
        return switch (split) {
            case Split.Tail(LogRange range) -> findShardOwner(range.shard(), isAvailable);
            case Split.File(ArchiveFile file, LogRange range) ->
                range != null
                        ? findShardOwner(range.shard(), isAvailable)
                        : findByHash(file.path().hashCode(), scanPool, isAvailable);
        };
    }

    /** Returns the worker of a partition of an exchange. Consecutive numbers go to consecutive workers of the scan pool. */
    public Member findPartitionOwner(int rotatedPartition, Predicate<Member> isAvailable) {
        Member owner = scanPool.get(rotatedPartition % scanPool.size());
        return isAvailable.test(owner) ? owner : findByHash(rotatedPartition, scanPool, isAvailable);
    }

    /** Returns the worker whose cache serves a fragment. Fragments that can share a cube read the same columns. */
    public Member findCacheOwner(Fragment fragment, int ownerCount, Predicate<Member> isAvailable) {
        int first = Math.floorMod(fragment.table().id(), servingGroup.size());
        List<Member> owners = IntStream.range(0, Math.min(ownerCount, servingGroup.size()))
                .mapToObj(index -> servingGroup.get((first + index) % servingGroup.size()))
                .toList();
        int key = Set.copyOf(fragment.columns()).hashCode();
        return findByHash(key, owners.stream().anyMatch(isAvailable) ? owners : servingGroup, isAvailable);
    }

    private static Member findByHash(int key, List<Member> candidates, Predicate<Member> isAvailable) {
        Member best = candidates.getFirst();
        long bestScore = Long.MIN_VALUE;
        for (Member candidate : candidates) {
            long weight = VectorHashes.hashLong(
                    (long) key << Integer.SIZE ^ candidate.name().hashCode());
            long score = isAvailable.test(candidate) ? weight & Long.MAX_VALUE : weight | Long.MIN_VALUE;
            if (score > bestScore) {
                best = candidate;
                bestScore = score;
            }
        }
        return best;
    }
}
