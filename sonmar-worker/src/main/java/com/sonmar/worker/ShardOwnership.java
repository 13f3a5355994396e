package com.sonmar.worker;

import com.google.common.collect.Sets;
import com.sonmar.dispatch.ServingGroup;
import com.sonmar.dispatch.WorkerStatus;
import com.sonmar.metadata.Member;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Moves this worker towards its planned share of its serving group. It reports a shard only after it has loaded what the other
 * workers hold, and releases one only after the planned owner has reported it. Thread-safe.
 */
final class ShardOwnership {
    /** Every node learns of a new owner within this time. */
    static final Duration RELEASE_DELAY = Duration.ofSeconds(3);

    /** Slots whose rows do not fit are tried again after this time. */
    static final Duration REFUSAL_PERIOD = Duration.ofSeconds(30);

    private final Member self;
    private final Consumer<Set<Integer>> slotListener;
    private final Loader loader;
    private final Map<Integer, Long> handoverNanosBySlot = new HashMap<>();
    private final Map<Integer, Long> delayStartNanosBySlot = new HashMap<>();
    private Set<Integer> heldSlots = Set.of();

    /** The planned slots that are missing, and whose takeover delay has passed. */
    private Set<Integer> dueSlots = Set.of();

    private @Nullable Load load;
    private volatile WorkerStatus status;
    private volatile boolean hasBeenWarm;
    private volatile boolean hasRefusedLoad;
    private @Nullable Long rampStartNanos;

    enum LoadResult {
        /** The rows do not fit. */
        REFUSED,
        LOADED,
        /** The process is new, and its peers serve too many views for it to replace one of them before its ramp has ended. */
        LOADED_WITH_RAMP
    }

    @FunctionalInterface
    interface Loader {
        /** Starts to load the rows of {@code slots}, and the views that this worker owns among {@code plannedMembers}. */
        Future<LoadResult> startLoad(Set<Integer> slots, List<Member> plannedMembers);
    }

    /**
     * What the membership assigns to this worker.
     *
     * @param members the planned members of its group
     * @param isAtPlannedOwner whether the planned owner of a slot holds it
     * @param takeoverDelays how long a slot has to be planned before it is loaded
     */
    record Plan(
            boolean isRegistered,
            List<Member> members,
            List<String> homeOwnerNames,
            Set<Integer> slots,
            IntPredicate isAtPlannedOwner,
            IntFunction<Duration> takeoverDelays) {}

    private record Load(Set<Integer> slots, List<Member> members, Future<LoadResult> completion, long startNanos) {}

    /** {@code slotListener} receives the slots that this worker holds or loads, before their load starts. */
    ShardOwnership(Member self, Consumer<Set<Integer>> slotListener, Loader loader) {
        this.self = self;
        this.slotListener = slotListener;
        this.loader = loader;
        status = new WorkerStatus(self.incarnation(), List.of(), false, List.of());
    }

    WorkerStatus getStatus() {
        return status;
    }

    /** Returns whether this process has held its whole planned share at some time. */
    boolean hasBeenWarm() {
        return hasBeenWarm;
    }

    /**
     * Returns whether another worker may stop: this process has been warm and has ramped up, or has found that its share does not fit. A
     * restart would not change that.
     */
    synchronized boolean hasEndedWarmUp(long nowNanos) {
        return (hasBeenWarm || hasRefusedLoad)
                && (rampStartNanos == null || nowNanos - rampStartNanos >= ServingGroup.RAMP_PERIOD.toNanos());
    }

    synchronized void applyPlan(Plan plan, long nowNanos) {
        boolean hasViews = status.hasViews();
        updateDueSlots(plan, nowNanos);
        if (load instanceof Load running) {
            boolean isCurrent = running.slots.equals(dueSlots) && running.members.equals(plan.members);
            Future.State state = running.completion.state();
            LoadResult result = state == Future.State.SUCCESS ? running.completion.resultNow() : null;
            boolean isRefused = result == LoadResult.REFUSED;
            if (isRefused) {
                hasRefusedLoad = true;
                // The slots that another worker serves are given up meanwhile, with their tails and rows.
                dueSlots = Set.of();
                running.slots.forEach(slot -> delayStartNanosBySlot.put(slot, nowNanos + REFUSAL_PERIOD.toNanos()));
            } else if (isCurrent && result != null) {
                heldSlots = Set.copyOf(Sets.union(heldSlots, running.slots));
                hasViews = true;
                if (result == LoadResult.LOADED_WITH_RAMP) {
                    rampStartNanos = nowNanos;
                }
            }
            boolean hasEnded = isRefused
                    ? nowNanos - running.startNanos >= REFUSAL_PERIOD.toNanos()
                    : state != Future.State.RUNNING;
            if (!isCurrent || hasEnded) {
                running.completion.cancel(true);
                load = null;
            }
        }
        releaseSlots(plan, nowNanos);
        updateDueSlots(plan, nowNanos);
        slotListener.accept(Set.copyOf(Sets.union(heldSlots, dueSlots)));
        boolean isMember = plan.members.contains(self);
        boolean isComplete = !isMember || (hasViews && dueSlots.isEmpty());
        if (!isComplete && load == null) {
            load = new Load(dueSlots, plan.members, loader.startLoad(dueSlots, plan.members), nowNanos);
        }
        status = new WorkerStatus(
                self.incarnation(),
                heldSlots.stream().sorted().toList(),
                hasViews && (isMember || !heldSlots.isEmpty()),
                plan.homeOwnerNames);
        if (isComplete && plan.isRegistered) {
            hasBeenWarm = true;
        }
    }

    /** Once due, a slot stays so if another group loads it first. Slots without a delay are loaded before the others. */
    private void updateDueSlots(Plan plan, long nowNanos) {
        Set<Integer> missingSlots = Sets.difference(plan.slots, heldSlots);
        delayStartNanosBySlot.keySet().retainAll(missingSlots);
        boolean hasUrgentSlot =
                missingSlots.stream().map(plan.takeoverDelays::apply).anyMatch(Duration::isZero);
        dueSlots = missingSlots.stream()
                .filter(slot -> {
                    long waitNanos = nowNanos - delayStartNanosBySlot.computeIfAbsent(slot, _ -> nowNanos);
                    Duration delay = plan.takeoverDelays.apply(slot);
                    return dueSlots.contains(slot)
                            || delay.isZero()
                            || (!hasUrgentSlot && waitNanos >= delay.toNanos());
                })
                .collect(Collectors.toSet());
    }

    private void releaseSlots(Plan plan, long nowNanos) {
        for (int slot : heldSlots) {
            if (plan.slots.contains(slot) || !plan.isAtPlannedOwner.test(slot)) {
                handoverNanosBySlot.remove(slot);
            } else if (nowNanos - handoverNanosBySlot.computeIfAbsent(slot, _ -> nowNanos) >= RELEASE_DELAY.toNanos()) {
                handoverNanosBySlot.remove(slot);
                heldSlots = Set.copyOf(Sets.difference(heldSlots, Set.of(slot)));
            }
        }
    }
}
