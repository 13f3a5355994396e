package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.AppendResult;
import com.sonmar.simulation.environment.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** One seeded run of the log's servers and clients alone, which is cheap enough for many more faults and seeds. */
public final class LogSimulation {
    private static final Duration FAULT_PERIOD = Duration.ofSeconds(40);

    public record Outcome(long eventCount, long appendCount, long committedCount, Set<String> claimReasons) {}

    private LogSimulation() {}

    public static Outcome runSeed(long seed) {
        return runSeed(seed, Map.of(), _ -> {});
    }

    public static Outcome runSeedWithPartialFaults(long seed, Map<String, String> settings) {
        return runSeed(seed, settings, LogFaultInjector::addPartialFaults);
    }

    private static Outcome runSeed(long seed, Map<String, String> settings, Consumer<LogFaultInjector> configuration) {
        Scheduler scheduler = new Scheduler(seed);
        int nodeCount = scheduler.drawElement(List.of(3, 3, 3, 4, 5));
        LogCluster cluster = new LogCluster(scheduler, nodeCount, scheduler.random.nextInt(1, 4), settings);
        History history = new History(cluster.shardCount);
        Workload workload = new Workload(cluster, history);
        boolean hasDuplication = scheduler.drawChance(0.5);
        LogFaultInjector injector = new LogFaultInjector(cluster, hasDuplication ? 0.1 : 0);

        configuration.accept(injector);
        workload.start();
        scheduler.schedule(scheduler.drawDelay(Duration.ofSeconds(2)), injector::injectFaults);
        scheduler.runFor(FAULT_PERIOD);
        injector.stop();
        // One fault ends with a crash, which is another.
        scheduler.runFor(LogFaultInjector.MAX_FAULT_DURATION.multipliedBy(2));
        workload.stop();
        cluster.waitUntilReady();
        assertThat(scheduler.runUntil(workload::isIdle, Duration.ofMinutes(1)))
                .as("every call completes")
                .isTrue();
        workload.verifyProgress(cluster.getRecords());

        HistoryChecker checker = new HistoryChecker(history);
        runChecker("P1 (no acknowledged write is lost)", checker::checkNoAcknowledgedWriteIsLost);
        runChecker("P1 (cut rounds are fresh and monotonic)", checker::checkCutRoundsAreFreshAndMonotonic);
        runChecker("P1 (no conditional append misses a change)", checker::checkNoConditionalAppendMissesAChange);
        runChecker("P2 (no write is duplicated)", checker::checkNoWriteIsDuplicated);
        runChecker("P2 (a key's first registration wins)", checker::checkFirstRegistrationWins);
        runChecker("P3 (no stale write follows a barrier)", checker::checkNoStaleWriteFollowsABarrier);
        runChecker("P4 (reads of a position are identical)", checker::checkReadsAreIdentical);
        if (!hasDuplication) {
            runChecker("P5 (no refused write is logged)", checker::checkNoRefusedWriteIsLogged);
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

    private static void runChecker(String promise, Runnable checker) {
        try {
            checker.run();
        } catch (AssertionError e) {
            throw new AssertionError("violation of " + promise + ": " + e.getMessage(), e);
        }
    }
}
