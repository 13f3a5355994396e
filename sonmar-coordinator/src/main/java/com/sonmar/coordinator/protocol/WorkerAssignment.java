package com.sonmar.coordinator.protocol;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.common.batch.VectorHashes;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.metadata.Member;
import com.sonmar.union.LogRange;
import com.sonmar.union.Split;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Says which worker scans what. The first 16 workers by name form the serving group, which divides the shards, with
 * their tails and keyed files. Other archive files go to the scan pool by rendezvous hashing: the scanners or,
 * if none is available, the workers. Any worker can scan any split, so a disagreement about the members costs only time.
 */
public final class WorkerAssignment {
    private static final int MAX_SERVING_GROUP_SIZE = 16;
    private static final int MIN_ROWS_PER_SCANNER = 1_000_000;
    private static final int DAYS_PER_AFFINITY_KEY = 32;

    private final List<Member> servingGroup;
    private final List<Member> workers;
    private final List<Member> shardOwners;

    /** @param workers in order of name; at least one */
    public WorkerAssignment(List<Member> workers) {
        this.workers = workers;
        servingGroup = workers.subList(0, Math.min(MAX_SERVING_GROUP_SIZE, workers.size()));
        shardOwners = assignShards(servingGroup);
    }

    /** Divides the shards evenly, by rendezvous hashing as far as that allows, so that few tails move when a worker joins or leaves. */
    private static List<Member> assignShards(List<Member> group) {
        record Choice(int shard, Member worker) {}
        List<Choice> choices = IntStream.range(0, MAX_SERVING_GROUP_SIZE)
                .boxed()
                .flatMap(shard -> group.stream().map(worker -> new Choice(shard, worker)))
                .sorted(Comparator.comparingLong(
                        choice -> -(computeWeight(choice.shard, choice.worker) & Long.MAX_VALUE)))
                .toList();
        Map<Integer, Member> owners = new TreeMap<>();
        // A table with few buckets, or a cluster with few shards, uses only the first ones.
        for (int shardCount = 2; shardCount <= MAX_SERVING_GROUP_SIZE; shardCount *= 2) {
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

    public boolean hasWorkers(List<Member> members) {
        return workers.equals(members);
    }

    /** Returns the owner of a shard or, if that is not available, a substitute. Returns the owner if no worker is available. */
    public Member findShardOwner(int shard, Predicate<Member> isAvailable) {
        Member owner = shardOwners.get(shard % MAX_SERVING_GROUP_SIZE);
        return isAvailable.test(owner) ? owner : findByHash(shard, servingGroup, isAvailable);
    }

    /**
     * Groups {@code splits} by the node that scans them. The slowest scanner determines a query's time, so one that has its
     * share of the rows passes further files on to their next choice. Large files choose first.
     */
    public Map<Member, List<Split>> assignSplits(
            List<Split> splits, List<Member> scanners, Predicate<Member> isAvailable) {
        List<Member> pool =
                new ArrayList<>(scanners.stream().filter(isAvailable).toList());
        Map<Member, List<Split>> assignment = new HashMap<>();
        List<Split.File> poolFiles = new ArrayList<>();
        for (Split split : splits) {
            if (split instanceof Split.File file && file.supersedingRange() == null && !pool.isEmpty()) {
                poolFiles.add(file);
            } else {
                assignment
                        .computeIfAbsent(findWorker(split, isAvailable), _ -> new ArrayList<>())
                        .add(split);
            }
        }
        poolFiles.sort(Comparator.comparingInt(split -> -split.file().rowCount()));
        double meanRowCount =
                poolFiles.stream().mapToDouble(split -> split.file().rowCount()).sum() / pool.size();
        Map<Member, Long> rowCounts = new HashMap<>();
        for (Split.File split : poolFiles) {
            Member scanner = findByHash(getAffinityKey(split.file()), pool, _ -> true);
            assignment.computeIfAbsent(scanner, _ -> new ArrayList<>()).add(split);
            if (rowCounts.merge(scanner, (long) split.file().rowCount(), Long::sum)
                    > Math.max(meanRowCount, MIN_ROWS_PER_SCANNER)) {
                pool.remove(scanner);
            }
        }
        return assignment;
    }

    /** Small files of neighboring days share a scanner, because each scanner's partial result costs the gateway a merge. */
    private static int getAffinityKey(ArchiveFile file) {
        return file.day() != null && file.rowCount() < MIN_ROWS_PER_SCANNER / 4
                ? Math.floorDiv(file.day(), DAYS_PER_AFFINITY_KEY)
                : file.path().hashCode();
    }

    private Member findWorker(Split split, Predicate<Member> isAvailable) {
        return switch (split) {
            case Split.Tail(LogRange range) -> findShardOwner(range.shard(), isAvailable);
            case Split.File(ArchiveFile file, LogRange range) ->
                range != null
                        ? findShardOwner(range.shard(), isAvailable)
                        : findByHash(file.path().hashCode(), workers, isAvailable);
        };
    }

    /** Returns the worker of a partition of an exchange. Consecutive numbers go to consecutive workers of the scan pool. */
    public Member findPartitionOwner(int rotatedPartition, List<Member> scanners, Predicate<Member> isAvailable) {
        List<Member> scanPool = scanners.isEmpty() ? workers : scanners;
        Member owner = scanPool.get(rotatedPartition % scanPool.size());
        return isAvailable.test(owner) ? owner : findByHash(rotatedPartition, scanPool, isAvailable);
    }

    /** At most {@code workerCount} workers divide a table's cubes, and {@code replicaCount} of them hold each. */
    public record CacheLayout(int workerCount, int replicaCount) {}

    /**
     * Returns the workers whose caches serve a fragment. Fragments that can share a cube read the same columns.
     * A keyed table has only one worker for each replica, because each needs a copy of its rows.
     */
    public List<Member> findCacheOwners(Fragment fragment, CacheLayout layout, Predicate<Member> isAlive) {
        List<Member> alive = servingGroup.stream().filter(isAlive).toList();
        List<Member> candidates = alive.isEmpty() ? servingGroup : alive;
        int replicaCount = Math.clamp(candidates.size() - 1, 1, layout.replicaCount());
        int tableKey = (int) fragment.table().id();
        if (fragment.table().isKeyed()) {
            return rankByHash(tableKey, candidates, replicaCount);
        }
        int key = tableKey
                + (int) fragment.columns().stream()
                        .mapToLong(VectorHashes::hashLong)
                        .sum();
        return rankByHash(
                key, rankByHash(tableKey, candidates, Math.max(replicaCount, layout.workerCount())), replicaCount);
    }

    private static List<Member> rankByHash(int key, List<Member> candidates, int count) {
        return candidates.size() <= count
                ? candidates
                : candidates.stream()
                        .sorted(Comparator.comparingLong(candidate -> computeWeight(key, candidate)))
                        .limit(count)
                        .toList();
    }

    private static long computeWeight(int key, Member candidate) {
        return VectorHashes.hashLong(
                (long) key << Integer.SIZE ^ candidate.name().hashCode());
    }

    private static Member findByHash(int key, List<Member> candidates, Predicate<Member> isAvailable) {
        Member best = candidates.getFirst();
        long bestScore = Long.MIN_VALUE;
        for (Member candidate : candidates) {
            long weight = computeWeight(key, candidate);
            long score = isAvailable.test(candidate) ? weight & Long.MAX_VALUE : weight | Long.MIN_VALUE;
            if (score > bestScore) {
                best = candidate;
                bestScore = score;
            }
        }
        return best;
    }
}
