package com.sonmar.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.dispatch.WorkerStatus;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Role;
import com.sonmar.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ShardOwnershipTest {
    private static final NodeAddress ADDRESS = new NodeAddress("localhost", 0);
    private static final Member SELF = new Member("worker", Role.WORKER, 1, "a", ADDRESS, ADDRESS);
    private static final long DELAY_NANOS = ShardOwnership.RELEASE_DELAY.toNanos();

    private final List<CompletableFuture<Boolean>> loads = new ArrayList<>();
    private Set<Integer> ownedSlots = Set.of();
    private final ShardOwnership ownership = new ShardOwnership(SELF, slots -> ownedSlots = slots, (_, _) -> {
        loads.add(new CompletableFuture<>());
        return loads.getLast();
    });

    @Test
    void reportsNothingAndIsUnhealthyUntilItHasLoaded() {
        for (long nowNanos : List.of(0L, 1000 * DELAY_NANOS)) {
            ownership.applyPlan(createPlan(Set.of(0, 1), false), nowNanos);
            assertThat(ownership.getStatus()).isEqualTo(new WorkerStatus(1, List.of(), false));
            assertThat(ownership.hasBeenWarm()).isFalse();
        }
        assertThat(ownedSlots).containsOnly(0, 1);
        assertThat(loads).hasSize(1);
        loadSlots(Set.of(0, 1));
        assertThat(ownership.getStatus()).isEqualTo(new WorkerStatus(1, List.of(0, 1), true));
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
        loads.getLast().complete(false);
        ownership.applyPlan(createPlan(Set.of(0), false), periodNanos - 1);
        assertThat(ownership.getStatus().shardSlots()).isEmpty();
        assertThat(ownership.hasEndedWarmUp()).isTrue();
        assertThat(loads).hasSize(1);

        ownership.applyPlan(createPlan(Set.of(0), false), periodNanos);
        loads.getLast().complete(true);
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

    private void loadSlots(Set<Integer> slots) {
        ownership.applyPlan(createPlan(slots, false), 0);
        loads.getLast().complete(true);
        ownership.applyPlan(createPlan(slots, false), 0);
    }

    private static ShardOwnership.Plan createPlan(Set<Integer> slots, boolean areOtherOwnersWarm) {
        return new ShardOwnership.Plan(true, List.of(SELF), slots, _ -> areOtherOwnersWarm);
    }
}
