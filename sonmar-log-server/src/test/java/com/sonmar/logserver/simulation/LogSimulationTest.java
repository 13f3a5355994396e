package com.sonmar.logserver.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.AppendResult;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Runs the production log under random faults. {@code -Dsimulation.seeds=N} sets the number of seeds, and {@code
 * -Dsimulation.first-seed=S} the first one, which repeats a failure exactly.
 */
class LogSimulationTest {
    private static final Duration FAULT_PERIOD = Duration.ofSeconds(40);

    private record Outcome(long eventCount, long appendCount, long committedCount, Set<String> claimReasons) {}

    @Test
    void keepsEveryPromiseUnderRandomFaults() {
        long firstSeed = Long.getLong("simulation.first-seed", 0);
        List<Outcome> outcomes = LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seeds", 100))
                .parallel()
                .mapToObj(LogSimulationTest::runSeed)
                .toList();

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

    /** A trim overtakes a follower while the leader reads that follower's next entries from the disk. */
    @Test
    void keepsPositionsWhenATrimOvertakesAFollower() {
        assertThat(runSeed(531).committedCount()).isPositive();
    }

    @Test
    void repeatsASeedExactly() {
        assertThat(runSeed(1)).isEqualTo(runSeed(1));
    }

    private static Outcome runSeed(long seed) {
        try {
            return runSimulation(new Scheduler(seed));
        } catch (RuntimeException | AssertionError e) {
            throw new AssertionError("the simulation failed with seed " + seed + ": " + e.getMessage(), e);
        }
    }

    private static Outcome runSimulation(Scheduler scheduler) {
        int nodeCount = scheduler.drawElement(List.of(3, 3, 3, 4, 5));
        SimulatedCluster cluster = new SimulatedCluster(scheduler, nodeCount, scheduler.random.nextInt(1, 4));
        History history = new History(cluster.shardCount);
        Workload workload = new Workload(cluster, history);
        boolean hasDuplication = scheduler.drawChance(0.5);
        FaultInjector injector = new FaultInjector(cluster, hasDuplication ? 0.1 : 0);

        workload.start();
        scheduler.schedule(scheduler.drawDelay(Duration.ofSeconds(2)), injector::injectFaults);
        scheduler.runFor(FAULT_PERIOD);
        injector.stop();
        // One fault ends with a crash, which is another.
        scheduler.runFor(FaultInjector.MAX_FAULT_DURATION.multipliedBy(2));
        workload.stop();
        cluster.waitUntilReady();
        assertThat(scheduler.runUntil(workload::isIdle, Duration.ofMinutes(1)))
                .as("every call completes")
                .isTrue();
        workload.verifyProgress(cluster.getRecords());

        HistoryChecker checker = new HistoryChecker(history);
        checker.checkNoAcknowledgedWriteIsLost();
        checker.checkNoWriteIsDuplicated();
        checker.checkCutRoundsAreFreshAndMonotonic();
        checker.checkNoStaleWriteFollowsABarrier();
        checker.checkReadsAreIdentical();
        checker.checkNoConditionalAppendMissesAChange();
        checker.checkFirstRegistrationWins();
        if (!hasDuplication) {
            checker.checkNoRefusedWriteIsLogged();
        }
        long committedCount = history.appends.stream()
                .filter(append -> append.result() instanceof AppendResult.Committed)
                .count();
        return new Outcome(
                scheduler.getEventCount(),
                history.appends.size(),
                committedCount,
                cluster.getClaimCounts().keySet());
    }
}
