package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.RefusalReason;
import com.sonmar.logserver.LogServerSettings;
import com.sonmar.simulation.environment.Seeds;
import com.sonmar.simulation.log.LogSimulation.Outcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the production log under random faults. See {@link Seeds} for the options. */
class LogSimulationTest {
    private static final int SEEDS_PER_CORE = 250;
    private static final int PARTIAL_FAULT_SEEDS_PER_CORE = 50;
    private static final int LATE_LEADER_SEEDS_PER_CORE = 25;

    @Test
    void keepsEveryPromiseUnderRandomFaults() {
        List<Outcome> outcomes = Seeds.runSeeds(SEEDS_PER_CORE, LogSimulation::runSeed);
        if (outcomes.size() >= 100) {
            assertThat(outcomes.stream().mapToLong(Outcome::committedCount).sum())
                    .isGreaterThan(
                            outcomes.stream().mapToLong(Outcome::commitCount).sum() / 2);
            assertThat(outcomes.stream().flatMap(outcome -> outcome.refusalReasons().stream()))
                    .contains(
                            RefusalReason.STALE_CATALOG,
                            RefusalReason.STALE_REGISTER,
                            RefusalReason.EXPIRED_PARTS,
                            RefusalReason.CONFLICT);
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

    @ParameterizedTest(name = "scrub interval {0}")
    @ValueSource(strings = {"1m", "1s"})
    void keepsEveryPromiseUnderRandomPartialFaults(String scrubInterval) {
        Map<String, String> settings = Map.of(LogServerSettings.SCRUB_INTERVAL.key(), scrubInterval);
        Seeds.runSeeds(PARTIAL_FAULT_SEEDS_PER_CORE, seed -> LogSimulation.runSeedWithPartialFaults(seed, settings));
    }

    @Test
    void keepsEveryPromiseWhileSealedLeadersMessagesArrive() {
        Seeds.runSeeds(LATE_LEADER_SEEDS_PER_CORE, LogSimulation::runSeedWithLateLeaders);
    }

    @Test
    void repeatsASeedExactly() {
        assertThat(LogSimulation.runSeed(1)).isEqualTo(LogSimulation.runSeed(1));
    }
}
