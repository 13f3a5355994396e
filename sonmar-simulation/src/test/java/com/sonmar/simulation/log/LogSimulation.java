package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.CommitResult;
import com.sonmar.log.RefusalReason;
import com.sonmar.logserver.LogServerSettings;
import com.sonmar.simulation.environment.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One seeded run of the log's servers and clients alone, which is cheap enough for many more faults and seeds. */
public final class LogSimulation {
    private static final Duration FAULT_PERIOD = Duration.ofSeconds(40);

    public record Outcome(
            long eventCount,
            long commitCount,
            long committedCount,
            Set<RefusalReason> refusalReasons,
            Set<String> claimReasons) {}

    private LogSimulation() {}

    public static Outcome runSeed(long seed) {
        return runSeed(seed, Map.of(), _ -> {});
    }

    public static Outcome runSeedWithPartialFaults(long seed, Map<String, String> settings) {
        return runSeed(seed, settings, LogFaultInjector::addPartialFaults);
    }

    public static Outcome runSeedWithLateLeaders(long seed) {
        return runSeed(seed, Map.of(), LogFaultInjector::addLateLeaderFaults);
    }

    private static Outcome runSeed(long seed, Map<String, String> settings, Consumer<LogFaultInjector> configuration) {
        Scheduler scheduler = new Scheduler(seed);
        int nodeCount = scheduler.drawElement(List.of(3, 3, 3, 4, 5));
        Map<String, String> allSettings = new HashMap<>(settings);
        allSettings.put(LogServerSettings.STAGING_TIMEOUT.key(), "1s");
        LogCluster cluster = new LogCluster(scheduler, nodeCount, scheduler.random.nextInt(1, 4), allSettings);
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
        runChecker("P1 (every untrimmed position is readable)", workload::verifyProgress);

        HistoryChecker checker = new HistoryChecker(history);
        runChecker("P1 (no acknowledged write is lost)", checker::checkNoAcknowledgedWriteIsLost);
        runChecker("P1 (cut rounds are fresh and monotonic)", checker::checkCutRoundsAreFreshAndMonotonic);
        runChecker("P2 (no write is duplicated)", checker::checkNoWriteIsDuplicated);
        runChecker("P1 (a commit's parts are whole and in order)", checker::checkCommitsAreWholeAndOrdered);
        runChecker("P1 (no cut splits a commit)", checker::checkNoCutSplitsACommit);
        runChecker("P1 (no condition misses a change)", checker::checkNoConditionMissesAChange);
        runChecker("P2 (each key commits once)", checker::checkEachKeyCommitsOnce);
        runChecker("P2 (registers change with their commits)", checker::checkRegistersChangeWithTheirCommits);
        runChecker("P3 (no stale write follows a barrier)", checker::checkNoStaleWriteFollowsABarrier);
        runChecker("P3 (no write precedes its barrier)", checker::checkNoWritePrecedesItsBarrier);
        runChecker("P3 (barriers name their commits)", checker::checkBarriersNameTheirCommits);
        runChecker("P3 (table versions show new entries)", checker::checkTableVersionsShowNewEntries);
        runChecker("P4 (reads of a position are identical)", checker::checkReadsAreIdentical);
        runChecker("P4 (a search finds the first cut)", checker::checkSearchesFindTheFirstCut);
        runChecker("P5 (no refused write is logged)", () -> checker.checkNoRefusedWriteIsLogged(hasDuplication));
        List<CommitResult> results =
                history.commits.stream().map(History.Commit::result).toList();
        return new Outcome(
                scheduler.getEventCount(),
                workload.getCommitCount(),
                results.stream()
                        .filter(result ->
                                result instanceof CommitResult.Committed || result instanceof CommitResult.Duplicate)
                        .count(),
                results.stream()
                        .flatMap(result -> result instanceof CommitResult.Refused refused
                                ? Stream.of(refused.reason())
                                : Stream.empty())
                        .collect(Collectors.toSet()),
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
