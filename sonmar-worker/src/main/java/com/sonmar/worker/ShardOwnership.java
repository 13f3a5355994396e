package com.sonmar.worker;

import com.google.common.collect.Sets;
import com.sonmar.dispatch.WorkerStatus;
import com.sonmar.metadata.Member;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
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
    private Set<Integer> heldSlots = Set.of();
    private @Nullable Load load;
    private volatile WorkerStatus status;
    private volatile boolean hasBeenWarm;
    private volatile boolean hasRefusedLoad;

    @FunctionalInterface
    interface Loader {
        /** Starts to load the rows of {@code slots}, and the views that this worker owns among {@code plannedMembers}. Yields false if they do not fit. */
        Future<Boolean> startLoad(Set<Integer> slots, List<Member> plannedMembers);
    }

    /**
     * What the membership assigns to this worker.
     *
     * @param members the planned members of its group
     * @param isAtPlannedOwner whether the planned owner of a slot holds it
     */
    record Plan(boolean isRegistered, List<Member> members, Set<Integer> slots, IntPredicate isAtPlannedOwner) {}

    private record Load(Set<Integer> slots, List<Member> members, Future<Boolean> completion, long startNanos) {}

    /** {@code slotListener} receives the slots that this worker holds or loads, before their load starts. */
    ShardOwnership(Member self, Consumer<Set<Integer>> slotListener, Loader loader) {
        this.self = self;
        this.slotListener = slotListener;
        this.loader = loader;
        status = new WorkerStatus(self.incarnation(), List.of(), false);
    }

    WorkerStatus getStatus() {
        return status;
    }

    /** Returns whether this process has held its whole planned share at some time. */
    boolean hasBeenWarm() {
        return hasBeenWarm;
    }

    /** Returns whether this process has been warm, or has found that its share does not fit. A restart would not change that. */
    boolean hasEndedWarmUp() {
        return hasBeenWarm || hasRefusedLoad;
    }

    synchronized void applyPlan(Plan plan, long nowNanos) {
        boolean hasViews = status.hasViews();
        if (load instanceof Load running) {
            boolean isCurrent = running.slots.equals(plan.slots) && running.members.equals(plan.members);
            Future.State state = running.completion.state();
            boolean isRefused = state == Future.State.SUCCESS && !running.completion.resultNow();
            hasRefusedLoad |= isRefused;
            if (isCurrent && state == Future.State.SUCCESS && !isRefused) {
                heldSlots = Set.copyOf(Sets.union(heldSlots, running.slots));
                hasViews = true;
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
        slotListener.accept(Set.copyOf(Sets.union(heldSlots, plan.slots)));
        boolean isMember = plan.members.contains(self);
        boolean isComplete = !isMember || (hasViews && heldSlots.containsAll(plan.slots));
        if (!isComplete && load == null) {
            load = new Load(plan.slots, plan.members, loader.startLoad(plan.slots, plan.members), nowNanos);
        }
        status = new WorkerStatus(
                self.incarnation(),
                heldSlots.stream().sorted().toList(),
                hasViews && (isMember || !heldSlots.isEmpty()));
        if (isComplete && plan.isRegistered) {
            hasBeenWarm = true;
        }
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
