package com.sonmar.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.dispatch.ServingGroup;
import com.sonmar.dispatch.WorkerStatus;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Role;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.worker.ShardOwnership.LoadResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ShardOwnershipTest {
    private static final NodeAddress ADDRESS = new NodeAddress("localhost", 0);
    private static final Member SELF = new Member("worker", Role.WORKER, 1, "a", ADDRESS, ADDRESS);
    private static final long DELAY_NANOS = ShardOwnership.RELEASE_DELAY.toNanos();
    private static final Duration TAKEOVER_DELAY = Duration.ofMinutes(1);

    /** Slot 1 is that of a lost worker, and another group holds it. */
    private static final ShardOwnership.Plan TAKEOVER_PLAN = new ShardOwnership.Plan(
            true, List.of(SELF), List.of(), Set.of(0, 1), _ -> false, slot -> TAKEOVER_DELAY.multipliedBy(slot));

    private final List<CompletableFuture<LoadResult>> loads = new ArrayList<>();
    private Set<Integer> ownedSlots = Set.of();
    private final ShardOwnership ownership = new ShardOwnership(SELF, slots -> ownedSlots = slots, (_, _) -> {
        loads.add(new CompletableFuture<>());
        return loads.getLast();
    });

    @Test
    void reportsNothingAndIsUnhealthyUntilItHasLoaded() {
        for (long nowNanos : List.of(0L, 1000 * DELAY_NANOS)) {
            ownership.applyPlan(createPlan(Set.of(0, 1), false), nowNanos);
            assertThat(ownership.getStatus()).isEqualTo(new WorkerStatus(1, List.of(), false, List.of()));
            assertThat(ownership.hasBeenWarm()).isFalse();
        }
        assertThat(ownedSlots).containsOnly(0, 1);
        assertThat(loads).hasSize(1);
        loadSlots(Set.of(0, 1));
        assertThat(ownership.getStatus()).isEqualTo(new WorkerStatus(1, List.of(0, 1), true, List.of()));
        assertThat(ownership.hasBeenWarm()).isTrue();
    }

    @Test
    void releasesASlotOnlyAfterItsPlannedOwnerHasReportedIt() {
        loadSlots(Set.of(0, 1));
        ownership.applyPlan(createPlan(Set.of(0), false), 0);
        ownership.applyPlan(createPlan(Set.of(0), false), 1000 * DELAY_NANOS);
        ownership.applyPlan(createPlan(Set.of(0), true), 1001 * DELAY_NANOS);
        assertThat(ownedSlots).containsOnly(0, 1);
        ownership.applyPlan(createPlan(Set.of(0), true), 1002 * DELAY_NANOS);
        assertThat(ownedSlots).containsOnly(0);
        assertThat(ownership.getStatus().shardSlots()).containsOnly(0);
    }

    @Test
    void cancelsTheLoadOfALostWorkersSlotsWhenThatReturns() {
        loadSlots(Set.of(0));
        ownership.applyPlan(createPlan(Set.of(0, 1), false), 0);
        assertThat(ownership.getStatus().shardSlots()).containsOnly(0);
        ownership.applyPlan(createPlan(Set.of(0), false), 0);
        assertThat(loads.getLast()).isCancelled();
        assertThat(ownedSlots).containsOnly(0);
    }

    @Test
    void reportsNoSlotWhoseRowsDoNotFit() {
        long periodNanos = ShardOwnership.REFUSAL_PERIOD.toNanos();
        ownership.applyPlan(createPlan(Set.of(0), false), 0);
        loads.getLast().complete(LoadResult.REFUSED);
        ownership.applyPlan(createPlan(Set.of(0), false), periodNanos - 1);
        assertThat(ownership.getStatus().shardSlots()).isEmpty();
        assertThat(ownership.hasEndedWarmUp(0)).isTrue();
        assertThat(loads).hasSize(1);

        ownership.applyPlan(createPlan(Set.of(0), false), periodNanos);
        loads.getLast().complete(LoadResult.LOADED);
        ownership.applyPlan(createPlan(Set.of(0), false), periodNanos);
        assertThat(ownership.getStatus().shardSlots()).containsOnly(0);
    }

    @Test
    void repeatsALoadThatHasFailed() {
        ownership.applyPlan(createPlan(Set.of(0), false), 0);
        loads.getLast().completeExceptionally(new IllegalStateException());
        ownership.applyPlan(createPlan(Set.of(0), false), 0);
        assertThat(loads).hasSize(2);
        assertThat(ownership.hasBeenWarm()).isFalse();
    }

    @Test
    void isUnhealthyUntilItsRampHasEnded() {
        long rampNanos = ServingGroup.RAMP_PERIOD.toNanos();
        ownership.applyPlan(createPlan(Set.of(0), false), 0);
        loads.getLast().complete(LoadResult.LOADED_WITH_RAMP);
        ownership.applyPlan(createPlan(Set.of(0), false), 1);
        assertThat(ownership.getStatus().shardSlots()).containsOnly(0);
        assertThat(ownership.hasEndedWarmUp(rampNanos)).isFalse();
        assertThat(ownership.hasEndedWarmUp(rampNanos + 1)).isTrue();
    }

    @Test
    void takesASlotOverOnlyAfterItsDelay() {
        long delayNanos = TAKEOVER_DELAY.toNanos();
        loadSlots(Set.of(0));
        ownership.applyPlan(TAKEOVER_PLAN, 0);
        ownership.applyPlan(createPlan(Set.of(0), false), 1);
        ownership.applyPlan(TAKEOVER_PLAN, 2);
        ownership.applyPlan(TAKEOVER_PLAN, delayNanos + 1);
        assertThat(ownedSlots).containsOnly(0);
        assertThat(loads).hasSize(1);

        ownership.applyPlan(TAKEOVER_PLAN, delayNanos + 2);
        assertThat(ownedSlots).containsOnly(0, 1);
        assertThat(loads).hasSize(2);
    }

    @Test
    void continuesATakeoverThatAnotherGroupFinishesFirst() {
        loadSlots(Set.of(0));
        ownership.applyPlan(createPlan(Set.of(0, 1), false), 0);
        ownership.applyPlan(TAKEOVER_PLAN, 1);
        assertThat(loads.getLast()).isNotDone();
        assertThat(ownedSlots).containsOnly(0, 1);
    }

    @Test
    void givesUpARefusedSlotThatAnotherGroupServes() {
        long delayNanos = TAKEOVER_DELAY.toNanos();
        loadSlots(Set.of(0));
        ownership.applyPlan(TAKEOVER_PLAN, 0);
        ownership.applyPlan(TAKEOVER_PLAN, delayNanos);
        loads.getLast().complete(LoadResult.REFUSED);
        ownership.applyPlan(TAKEOVER_PLAN, delayNanos);
        ownership.applyPlan(TAKEOVER_PLAN, delayNanos);
        ownership.applyPlan(TAKEOVER_PLAN, 2 * delayNanos);
        assertThat(ownedSlots).containsOnly(0);

        ownership.applyPlan(TAKEOVER_PLAN, 2 * delayNanos + ShardOwnership.REFUSAL_PERIOD.toNanos());
        assertThat(ownedSlots).containsOnly(0, 1);
        assertThat(loads).hasSize(3);
    }

    @Test
    void loadsItsOwnSlotsBeforeThoseOfALostWorker() {
        ownership.applyPlan(TAKEOVER_PLAN, 0);
        ownership.applyPlan(TAKEOVER_PLAN, 2 * TAKEOVER_DELAY.toNanos());
        assertThat(ownedSlots).containsOnly(0);
        assertThat(loads).hasSize(1);
    }

    private void loadSlots(Set<Integer> slots) {
        ownership.applyPlan(createPlan(slots, false), 0);
        loads.getLast().complete(LoadResult.LOADED);
        ownership.applyPlan(createPlan(slots, false), 0);
    }

    private static ShardOwnership.Plan createPlan(Set<Integer> slots, boolean areOtherOwnersWarm) {
        return new ShardOwnership.Plan(
                true, List.of(SELF), List.of(), slots, _ -> areOtherOwnersWarm, _ -> Duration.ZERO);
    }
}
