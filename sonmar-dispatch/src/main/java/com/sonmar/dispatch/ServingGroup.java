package com.sonmar.dispatch;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Maps;
import com.sonmar.common.batch.VectorHashes;
import com.sonmar.metadata.Member;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Workers that divide all shards, with their tails and segments, and all views among themselves. The membership determines the
 * planned division. A shard or a view moves to its planned owner only once that reports to hold it.
 */
public final class ServingGroup {
    static final int MAX_SIZE = 16;

    /** A group that has loaded shards takes its views back evenly over this period, so that new processes compile under a low load. */
    static final Duration RAMP_PERIOD = Duration.ofSeconds(20);

    private final List<Member> plannedMembers;
    private final List<Member> plannedOwners;
    private final Map<Member, WorkerStatuses.Report> reports;
    private final List<Member> shardOwners;
    private final List<Member> viewOwners;
    private final List<Member> members;
    private final boolean isWarm;

    /** {@code reports} are those of the group's workers, also of those that are no longer among {@code plannedMembers}. */
    ServingGroup(
            List<Member> plannedMembers,
            Map<Member, WorkerStatuses.Report> reports,
            int groupCount,
            int logShardCount) {
        this.plannedMembers = plannedMembers;
        this.reports = reports;
        plannedOwners = assignShards(plannedMembers, groupCount, logShardCount);
        List<Member> holders = reports.keySet().stream()
                .sorted(Comparator.comparing(Member::name))
                .toList();
        shardOwners = IntStream.range(0, MAX_SIZE)
                .mapToObj(slot -> Stream.concat(Stream.of(plannedOwners.get(slot)), holders.stream())
                        .filter(worker -> holdsShard(worker, slot))
                        .findFirst()
                        .orElse(plannedOwners.get(slot)))
                .toList();
        List<Member> viewHolders = holders.stream()
                .filter(worker -> requireNonNull(reports.get(worker)).status().hasViews())
                .toList();
        viewOwners = viewHolders.isEmpty() ? plannedMembers : viewHolders;
        members = Stream.concat(viewOwners.stream(), shardOwners.stream())
                .distinct()
                .toList();
        isWarm = IntStream.range(0, MAX_SIZE).allMatch(slot -> holdsShard(shardOwners.get(slot), slot));
    }

    /** The shards of one slot have the same owner. */
    public static int getSlot(int shard) {
        return shard % MAX_SIZE;
    }

    /** Returns the planned owner of a view among {@code plannedMembers}. */
    public static Member findPlannedViewOwner(int placementKey, List<Member> plannedMembers) {
        return RendezvousHash.findOwner(placementKey, plannedMembers, _ -> true);
    }

    public List<Member> getPlannedMembers() {
        return plannedMembers;
    }

    public List<Integer> listPlannedSlots(Member worker) {
        return IntStream.range(0, MAX_SIZE)
                .filter(slot -> plannedOwners.get(slot).equals(worker))
                .boxed()
                .toList();
    }

    public boolean isAtPlannedOwner(int slot) {
        return holdsShard(plannedOwners.get(slot), slot);
    }

    Member getShardOwner(int shard) {
        return shardOwners.get(getSlot(shard));
    }

    boolean holdsShard(Member worker, int shard) {
        return reports.get(worker) instanceof WorkerStatuses.Report report
                && report.status().shardSlots().contains(getSlot(shard));
    }

    /** Returns whether {@code worker} holds the same shards as the owner of {@code shard} in {@code other}, and no more. */
    boolean isReplica(Member worker, ServingGroup other, int shard) {
        Member original = other.getShardOwner(shard);
        for (int slot = 0; slot < MAX_SIZE; slot++) {
            if (other.shardOwners.get(slot).equals(original) != holdsShard(worker, slot)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether the owner of each shard holds it. */
    boolean isWarm() {
        return isWarm;
    }

    /** Returns whether each shard is held by an owner that satisfies {@code isRunning}, as during a drain. */
    public boolean isHeldBy(Predicate<Member> isRunning) {
        return isWarm && shardOwners.stream().allMatch(isRunning);
    }

    /** Returns whether the {@link #RAMP_PERIOD} since the group last loaded a shard has reached a view. */
    boolean hasRampedUp(int placementKey, long nowNanos) {
        long delayNanos = Math.floorMod(VectorHashes.hashLong(placementKey), RAMP_PERIOD.toNanos());
        for (WorkerStatuses.Report report : reports.values()) {
            if (nowNanos - report.gainNanos() < delayNanos) {
                return false;
            }
        }
        return true;
    }

    /** Returns the owner of a shard or, if that is not available, a substitute. */
    Member findShardOwner(int shard, Predicate<Member> isAvailable) {
        Member owner = getShardOwner(shard);
        return isAvailable.test(owner) ? owner : findViewOwner(shard, isAvailable);
    }

    Member findViewOwner(int placementKey, Predicate<Member> isAvailable) {
        return RendezvousHash.findOwner(placementKey, viewOwners, isAvailable);
    }

    /** Returns the workers that own shards or views now. */
    List<Member> getMembers() {
        return members;
    }

    boolean isComplete(Predicate<Member> isAvailable) {
        return members.stream().allMatch(isAvailable);
    }

    /** Divides the shards evenly, by rendezvous hashing as far as that allows, so that few tails move when a worker joins or leaves. */
    private static List<Member> assignShards(List<Member> group, int groupCount, int logShardCount) {
        Map<Member, Integer> workerIds = Maps.toMap(group, worker -> computeWorkerId(worker, group, groupCount));
        record Choice(int shard, Member worker) {}
        List<Choice> choices = IntStream.range(0, MAX_SIZE)
                .boxed()
                .flatMap(shard -> group.stream().map(worker -> new Choice(shard, worker)))
                .sorted(Comparator.comparingLong(choice ->
                        -RendezvousHash.computeWeight(choice.shard, requireNonNull(workerIds.get(choice.worker)))))
                .toList();
        Map<Integer, Member> owners = new TreeMap<>();
        // A table with few buckets, or a cluster with few shards, uses only the first ones.
        for (int shardCount : ImmutableSortedSet.of(2, 4, 8, MAX_SIZE, Math.min(logShardCount, MAX_SIZE))) {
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
