package com.sonmar.simulation.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.environment.Seeds;
import com.sonmar.simulation.system.SystemSimulation.Outcome;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs SQL statements on all production roles under random faults. See {@link Seeds} for the options. */
class SystemSimulationTest {
    private static final int SEEDS_PER_CORE = 40;
    private static final int ERASURE_SEEDS_PER_CORE = 10;

    @Test
    void keepsEveryPromiseUnderRandomFaults() {
        assertCoverage(Seeds.runSeeds(SEEDS_PER_CORE, SystemSimulation::runSeed));
    }

    @Test
    void keepsErasuresMergesSummariesAndPoliciesUnderRandomFaults() {
        assertCoverage(Seeds.runSeeds(ERASURE_SEEDS_PER_CORE, SystemSimulation::runSeedWithErasures));
    }

    private static void assertCoverage(List<Outcome> outcomes) {
        if (outcomes.size() >= SEEDS_PER_CORE) {
            long failureCount =
                    outcomes.stream().mapToLong(Outcome::failureCount).sum();
            assertThat(failureCount).as("statements that a fault has failed").isPositive();
            assertThat(outcomes.stream().mapToLong(Outcome::successCount).sum()).isGreaterThan(failureCount);
            assertThat(outcomes.stream().mapToLong(Outcome::rerunCount).sum()).isGreaterThan(outcomes.size());
        }
    }

    /** Other simulations run at the same time, and compete for the libraries' static caches. */
    @ParameterizedTest(name = "with erasures: {0}")
    @ValueSource(booleans = {false, true})
    void repeatsEachSeedExactly(boolean hasErasures) {
        BiFunction<SystemCluster, RecordingClient, SqlWorkload> createWorkload =
                hasErasures ? ErasureWorkload::new : SystemWorkload::new;
        Seeds.runSeeds(1, seed -> {
            Deque<Long> eventCounts = new ArrayDeque<>();
            Outcome firstOutcome =
                    SystemSimulation.runSimulation(new Scheduler(seed, eventCounts::add), createWorkload);
            AtomicReference<Throwable> divergence = new AtomicReference<>();
            Outcome secondOutcome = SystemSimulation.runSimulation(
                    new Scheduler(seed, eventCount -> {
                        if (divergence.get() == null && !Objects.equals(eventCounts.poll(), eventCount)) {
                            divergence.set(new Throwable("the first random draw that differs"));
                        }
                    }),
                    createWorkload);
            if (divergence.get() != null) {
                throw new AssertionError("two runs of the seed diverge", divergence.get());
            }
            return assertThat(secondOutcome).isEqualTo(firstOutcome);
        });
    }
}
