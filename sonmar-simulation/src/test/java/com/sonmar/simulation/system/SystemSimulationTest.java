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
import org.junit.jupiter.api.Test;

/** Runs SQL statements on all production roles under random faults. See {@link Seeds} for the options. */
class SystemSimulationTest {
    private static final int SEEDS_PER_CORE = 40;

    @Test
    void keepsEveryPromiseUnderRandomFaults() {
        List<Outcome> outcomes = Seeds.runSeeds(SEEDS_PER_CORE, SystemSimulation::runSeed);
        if (outcomes.size() >= SEEDS_PER_CORE) {
            long failureCount =
                    outcomes.stream().mapToLong(Outcome::failureCount).sum();
            assertThat(failureCount).as("statements that a fault has failed").isPositive();
            assertThat(outcomes.stream().mapToLong(Outcome::successCount).sum()).isGreaterThan(failureCount);
            assertThat(outcomes.stream().mapToLong(Outcome::rerunCount).sum()).isGreaterThan(outcomes.size());
        }
    }

    /** Other simulations run at the same time, and compete for the libraries' static caches. */
    @Test
    void repeatsEachSeedExactly() {
        Seeds.runSeeds(1, seed -> {
            Deque<Long> eventCounts = new ArrayDeque<>();
            Outcome firstOutcome = SystemSimulation.runSimulation(new Scheduler(seed, eventCounts::add));
            AtomicReference<Throwable> divergence = new AtomicReference<>();
            Outcome secondOutcome = SystemSimulation.runSimulation(new Scheduler(seed, eventCount -> {
                if (divergence.get() == null && !Objects.equals(eventCounts.poll(), eventCount)) {
                    divergence.set(new Throwable("the first random draw that differs"));
                }
            }));
            if (divergence.get() != null) {
                throw new AssertionError("two runs of the seed diverge", divergence.get());
            }
            return assertThat(secondOutcome).isEqualTo(firstOutcome);
        });
    }
}
