package com.sonmar.dispatch;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.Member;
import com.sonmar.union.LogRange;
import com.sonmar.union.Split;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says which worker does what. Each {@link ServingGroup} has an owner of every shard, and those take turns to scan the
 * shards' tails and keyed files. Other archive files go to the scan pool by rendezvous hashing: the scanners or, if none is
 * available, the workers. Any worker can do any work, so a disagreement about the members costs only time.
 */
public final class WorkerAssignment {
    private static final int MIN_ROWS_PER_SCANNER = 1_000_000;
    private static final int DAYS_PER_AFFINITY_KEY = 32;

    private final List<Member> workers;
    private final Map<Member, WorkerStatuses.Report> reports;
    private final Predicate<Member> isResponsive;
    private final int groupCount;
    private final NavigableMap<Integer, ServingGroup> groupsByNumber = new TreeMap<>();
    private final List<Member> plannedWorkers;
    private final List<Member> servingWorkers;
    private final List<Member> scanOwners = new ArrayList<>();
    private final Map<Member, List<Member>> replicasByOwner = new HashMap<>();

    /**
     * @param workers in order of name; at least one
     * @param isResponsive other workers get only the work for which no responsive one is warm
     */
    WorkerAssignment(
            List<Member> workers,
            Map<Member, WorkerStatuses.Report> reports,
            Predicate<Member> isResponsive,
            int shardCount,
            Settings settings) {
        this.workers = workers;
        this.isResponsive = isResponsive;
        this.reports = reports;
        groupCount = settings.get(DispatchSettings.GROUP_COUNT);
        planGroups(workers, settings)
                .forEach((number, members) ->
                        groupsByNumber.put(number, new ServingGroup(members, reports, groupCount, shardCount)));
        plannedWorkers = listPlannedWorkers(workers, settings);
        servingWorkers = getGroups().stream()
                .flatMap(group -> group.getMembers().stream())
                .toList();
        while (scanOwners.size() < ServingGroup.MAX_SIZE) {
            scanOwners.add(Collections.min(
                    listShardOwners(scanOwners.size()),
                    Comparator.comparingInt(owner -> Collections.frequency(scanOwners, owner))));
        }
        for (ServingGroup group : getGroups()) {
            for (int slot = 0; group.isWarm() && slot < ServingGroup.MAX_SIZE; slot++) {
                replicasByOwner.put(group.getShardOwner(slot), findReplicas(group, slot));
            }
        }
    }

    /** Returns the planned members of all groups. */
    static List<Member> listPlannedWorkers(List<Member> workers, Settings settings) {
        return planGroups(workers, settings).values().stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Returns the planned members of each group that has any, by group number. */
    private static Map<Integer, List<Member>> planGroups(List<Member> workers, Settings settings) {
        return workers.stream()
                .collect(Collectors.groupingBy(
                        worker -> getGroupNumber(worker, settings.get(DispatchSettings.GROUP_COUNT)),
                        TreeMap::new,
                        Collectors.collectingAndThen(
                                Collectors.toList(),
                                members -> members.stream()
                                        .limit(settings.get(DispatchSettings.MAX_GROUP_SIZE))
                                        .toList())));
    }

    public boolean isRegistered(Member worker) {
        return workers.contains(worker);
    }

    /** Returns the workers that hold shards or views, or are planned to. */
    public List<Member> listCacheWorkers() {
        return Stream.concat(plannedWorkers.stream(), reports.keySet().stream())
                .distinct()
                .toList();
    }

    boolean hasWorkers(List<Member> members) {
        return workers.equals(members);
    }

    boolean hasReports(Map<Member, WorkerStatuses.Report> current) {
        return reports.equals(current);
    }

    List<Member> getPlannedWorkers() {
        return plannedWorkers;
    }

    /** Returns the group that {@code worker} belongs to, or any group if that has no member. */
    public ServingGroup findGroup(Member worker) {
        return groupsByNumber.getOrDefault(
                getGroupNumber(worker, groupCount), groupsByNumber.firstEntry().getValue());
    }

    Collection<ServingGroup> getGroups() {
        return groupsByNumber.values();
    }

    /** Returns the worker that scans a shard: one that follows its tails or, if none is available, a substitute. */
    Member findShardOwner(int shard, Predicate<Member> isAvailable) {
        Member owner = scanOwners.get(shard % ServingGroup.MAX_SIZE);
        return isAvailable.test(owner)
                        && isResponsive.test(owner)
                        && findGroup(owner).holdsShard(owner, shard)
                ? owner
                : listShardOwners(shard).stream()
                        .filter(isAvailable)
                        .max(Comparator.comparing(
                                        (Member worker) -> findGroup(worker).holdsShard(worker, shard))
                                .thenComparing(isResponsive::test)
                                .thenComparing(owner::equals))
                        .orElseGet(() -> RendezvousHash.findOwner(shard, servingWorkers, isAvailable));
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
            Member scanner = RendezvousHash.findOwner(getAffinityKey(split.file()), pool, _ -> true);
            assignment.computeIfAbsent(scanner, _ -> new ArrayList<>()).add(split);
            if (rowCounts.merge(scanner, (long) split.file().rowCount(), Long::sum)
                    > Math.max(meanRowCount, MIN_ROWS_PER_SCANNER)) {
                pool.remove(scanner);
            }
        }
        return assignment;
    }

    /** Like {@link #assignSplits}, but returns nothing if a split would go to an unavailable worker, or one without its shard's tails. */
    Optional<Map<Member, List<Split>>> assignToWarmWorkers(
            List<Split> splits, List<Member> scanners, Predicate<Member> isAvailable) {
        return Optional.of(assignSplits(splits, scanners, isAvailable))
                .filter(parts -> parts.entrySet().stream()
                        .allMatch(part -> isAvailable.test(part.getKey())
                                && part.getValue().stream().allMatch(split -> holdsTails(part.getKey(), split))));
    }

    private boolean holdsTails(Member worker, Split split) {
        LogRange range = switch (split) {
            case Split.Tail tail -> tail.range();
            case Split.File file -> file.supersedingRange();
        };
        return range == null || findGroup(worker).holdsShard(worker, range.shard());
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
                range != null ? findShardOwner(range.shard(), isAvailable) : findFileOwner(file, isAvailable);
        };
    }

    private Member findFileOwner(ArchiveFile file, Predicate<Member> isAvailable) {
        Member owner = RendezvousHash.findOwner(file.path().hashCode(), workers, isAvailable.and(isResponsive));
        return isAvailable.test(owner)
                ? owner
                : RendezvousHash.findOwner(file.path().hashCode(), workers, isAvailable);
    }

    /** Returns the worker of a partition of an exchange. Consecutive numbers go to consecutive workers of the scan pool. */
    public Member findPartitionOwner(int rotatedPartition, List<Member> scanners, Predicate<Member> isAvailable) {
        List<Member> scanPool = scanners.isEmpty() ? workers : scanners;
        Member owner = scanPool.get(rotatedPartition % scanPool.size());
        return isAvailable.test(owner) ? owner : RendezvousHash.findOwner(rotatedPartition, scanPool, isAvailable);
    }

    /**
     * Returns a view's owner in each group that can refresh it, in order of preference; or one available worker, if no group can. The
     * loss of a worker moves only its own views, each to the owner that has its checkpoint.
     */
    List<Member> listViewOwners(int placementKey, Predicate<Member> isAvailable, long nowNanos) {
        List<Member> owners = getGroups().stream()
                .filter(group -> group.canReadShards(isAvailable))
                .map(group -> group.findViewOwner(placementKey, isAvailable))
                .filter(isAvailable)
                .sorted(Comparator.comparing((Member owner) -> !isServing(owner))
                        .thenComparing(owner -> hasUnresponsiveGroup(owner, isAvailable))
                        .thenComparing(owner -> !findGroup(owner).hasRampedUp(owner, placementKey, nowNanos))
                        .thenComparing(owner -> findGroup(owner).isViewSubstitute(owner, placementKey))
                        .thenComparingLong(owner -> -RendezvousHash.computeWeight(placementKey, owner)))
                .toList();
        return owners.isEmpty() ? List.of(RendezvousHash.findOwner(placementKey, servingWorkers, isAvailable)) : owners;
    }

    private boolean isServing(Member viewOwner) {
        ServingGroup group = findGroup(viewOwner);
        return group.hasViews(viewOwner) && group.hasAllHolders();
    }

    /** Lost and cold members get no deltas, so they do not count. */
    private boolean hasUnresponsiveGroup(Member viewOwner, Predicate<Member> isAvailable) {
        return !findGroup(viewOwner)
                .isComplete(member -> isResponsive.test(member)
                        || !isAvailable.test(member)
                        || (!reports.containsKey(member) && !member.equals(viewOwner)));
    }

    boolean isResponsive(Member worker) {
        return isResponsive.test(worker);
    }

    Member findCubeOwner(long tableId, Predicate<Member> isAvailable) {
        return RendezvousHash.findOwner((int) tableId, servingWorkers, isAvailable);
    }

    /** Returns the workers of other groups that hold exactly the shards of {@code owner}; none while its own group is loading. */
    List<Member> getReplicas(Member owner) {
        return replicasByOwner.getOrDefault(owner, List.of());
    }

    private List<Member> findReplicas(ServingGroup group, int shard) {
        return getGroups().stream()
                .filter(other -> other != group && other.isReplica(other.getShardOwner(shard), group, shard))
                .map(other -> other.getShardOwner(shard))
                .toList();
    }

    private List<Member> listShardOwners(int shard) {
        return getGroups().stream().map(group -> group.getShardOwner(shard)).toList();
    }

    /** It depends on no other worker, so that the loss of one leaves every other group as it is. */
    static int getGroupNumber(Member worker, int groupCount) {
        return Math.floorMod(
                worker.servingGroup() != 0
                        ? worker.servingGroup()
                        : worker.name().hashCode(),
                groupCount);
    }
}
