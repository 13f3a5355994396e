package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.simulation.environment.Seeds;
import com.sonmar.simulation.log.LogSimulation.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs the production log under random faults. See {@link Seeds} for the options. */
class LogSimulationTest {
    private static final int SEEDS_PER_CORE = 250;

    @Test
    void keepsEveryPromiseUnderRandomFaults() {
        List<Outcome> outcomes = Seeds.runSeeds(SEEDS_PER_CORE, LogSimulation::runSeed);
        if (outcomes.size() >= 100) {
            assertThat(outcomes.stream().mapToLong(Outcome::committedCount).sum())
                    .isGreaterThan(
                            outcomes.stream().mapToLong(Outcome::appendCount).sum() / 2);
            assertThat(outcomes.stream().flatMap(outcome -> outcome.claimReasons().stream()))
                    .contains(
                            "restarted",
                            "leader_down",
                            "follower_down",
                            "too_few_replicas",
                            "disk_full",
                            "rebalance",
                            "stalled_claim");
        }
    }

    @Test
    void repeatsASeedExactly() {
        assertThat(LogSimulation.runSeed(1)).isEqualTo(LogSimulation.runSeed(1));
    }
}
