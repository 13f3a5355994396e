package com.sonmar.dispatch;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.VectorHashes;
import com.sonmar.metadata.Member;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Workers that divide all shards, with their tails and segments, and all views among themselves. A {@link ShardDivision} determines the
 * planned owners. A shard or a view moves to its planned owner only once that reports to hold it, and other groups serve a shard that
 * none of this group's workers holds.
 */
public final class ServingGroup {
    static final int MAX_SIZE = 16;

    /** A new process takes its views and deltas over evenly during this period, so that it compiles under a low load. */
    public static final Duration RAMP_PERIOD = Duration.ofSeconds(20);

    /** A lost worker has this long to restart, provided that another group holds its shards. */
    static final Duration RESTART_TIMEOUT = Duration.ofMinutes(1);

    /** A worker that still replies this long after it has left the membership is draining. */
    static final Duration DRAIN_DETECTION_DELAY = Duration.ofSeconds(2);

    private final List<Member> plannedMembers;
    private final ShardDivision division;
    private final List<Member> plannedOwners;
    private final Map<Member, WorkerStatuses.Report> reports;
    private final Predicate<Member> isInGroup;
    private final List<String> reportedHomeOwnerNames;

    /** The planned owner comes first, then this group's other workers, and then those of other groups. */
    private final List<List<Member>> holdersBySlot;

    private final List<Member> shardOwners;
    private final List<Member> viewOwners;
    private final List<Member> members;
    private final boolean isWarm;
    private final Map<List<Member>, List<Member>> substitutesByAvailableMembers = new ConcurrentHashMap<>();

    /** {@code reports} are those of all groups' workers, also of those that have left the membership. */
    ServingGroup(
            List<Member> plannedMembers,
            Map<Member, WorkerStatuses.Report> reports,
            int groupCount,
            int logShardCount) {
        this.plannedMembers = plannedMembers;
        this.reports = reports;
        int number = WorkerAssignment.getGroupNumber(plannedMembers.getFirst(), groupCount);
        isInGroup = worker -> WorkerAssignment.getGroupNumber(worker, groupCount) == number;
        List<Member> reporters = reports.keySet().stream()
                .sorted(Comparator.comparing(isInGroup.negate()::test).thenComparing(Member::name))
                .toList();
        List<List<String>> reportedDivisions = reporters.stream()
                .filter(isInGroup)
                .map(worker -> getStatus(worker).homeOwnerNames())
                .toList();
        reportedHomeOwnerNames =
                reportedDivisions.stream().flatMap(List::stream).distinct().toList();
        division = ShardDivision.create(plannedMembers, reportedDivisions, groupCount, logShardCount);
        plannedOwners = division.assignSlots(plannedMembers);
        holdersBySlot = IntStream.range(0, MAX_SIZE)
                .mapToObj(slot -> Stream.concat(Stream.of(plannedOwners.get(slot)), reporters.stream())
                        .filter(worker -> holdsShard(worker, slot))
                        .distinct()
                        .toList())
                .toList();
        shardOwners = IntStream.range(0, MAX_SIZE)
                .mapToObj(
                        slot -> findHolder(slot, isInGroup) instanceof Member holder ? holder : plannedOwners.get(slot))
                .toList();
        List<Member> viewHolders =
                reporters.stream().filter(isInGroup.and(this::hasViews)).toList();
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

    /** Returns what each member reports, so that the group keeps its division after a loss. */
    public List<String> getHomeOwnerNames() {
        return division.homeOwnerNames();
    }

    /** Returns how long the planned owner of {@code slot} waits before it loads that. */
    public Duration getTakeoverDelay(int slot) {
        List<Member> holders = holdersBySlot.get(slot);
        if (holders.isEmpty()
                || plannedOwners.get(slot).name().equals(getHomeOwnerNames().get(slot))) {
            return Duration.ZERO;
        }
        return isInGroup.test(holders.getFirst()) ? DRAIN_DETECTION_DELAY : RESTART_TIMEOUT;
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

    /** Returns the first worker of any group that holds {@code shard} and satisfies {@code isEligible}. */
    @Nullable
    Member findHolder(int shard, Predicate<Member> isEligible) {
        for (Member holder : holdersBySlot.get(getSlot(shard))) {
            if (isEligible.test(holder)) {
                return holder;
            }
        }
        return null;
    }

    /** Returns whether a delta needs no substitute: each shard has an available owner, or an available holder in any group. */
    boolean canReadShards(Predicate<Member> isAvailable) {
        for (int slot = 0; slot < MAX_SIZE; slot++) {
            if (!isAvailable.test(shardOwners.get(slot)) && findHolder(slot, isAvailable) == null) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether each shard has a holder in some group. */
    boolean hasAllHolders() {
        return !holdersBySlot.contains(List.of());
    }

    boolean hasViews(Member worker) {
        return reports.containsKey(worker) && getStatus(worker).hasViews();
    }

    /** Returns whether {@code worker} has served for the part of the {@link #RAMP_PERIOD} that {@code key} selects. */
    boolean hasRampedUp(Member worker, int key, long nowNanos) {
        return reports.get(worker) instanceof WorkerStatuses.Report report
                && nowNanos - report.gainNanos() >= Math.floorMod(VectorHashes.hashLong(key), RAMP_PERIOD.toNanos());
    }

    /** Returns whether {@code owner} has a view only in place of a lost or cold worker, and so may lack its state. */
    boolean isViewSubstitute(Member owner, int placementKey) {
        long weight = RendezvousHash.computeWeight(placementKey, owner);
        for (String name : reportedHomeOwnerNames) {
            if (RendezvousHash.computeWeight(placementKey, name.hashCode()) > weight) {
                return true;
            }
        }
        return false;
    }

    /** Returns an available holder of a shard or else its owner or, if that is not available, the worker that would take it over. */
    Member findShardOwner(int shard, Predicate<Member> isAvailable) {
        Member owner = findHolder(shard, isAvailable) instanceof Member holder ? holder : getShardOwner(shard);
        if (isAvailable.test(owner)) {
            return owner;
        }
        List<Member> available = plannedMembers.stream().filter(isAvailable).toList();
        return available.isEmpty()
                ? findViewOwner(shard, isAvailable)
                : substitutesByAvailableMembers
                        .computeIfAbsent(available, division::assignSlots)
                        .get(getSlot(shard));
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

    private WorkerStatus getStatus(Member worker) {
        return requireNonNull(reports.get(worker)).status();
    }
}
