package com.sonmar.simulation.system;

import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.log.CutPositions;
import com.sonmar.logserver.replication.PeerProtocol;
import com.sonmar.simulation.environment.SafetyRule;
import com.sonmar.simulation.environment.SafetyRule.Simulation;
import com.sonmar.simulation.log.LateAcknowledgementTest;
import com.sonmar.simulation.log.LogSimulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.roaringbitmap.RoaringBitmap;

/** Removes one safety rule at a time from the production code, and requires a simulation to notice. */
class SafetyRuleTest {
    private static final Simulation LOG = new Simulation(LogSimulation::runSeed, 5000);
    private static final Simulation SYSTEM = new Simulation(SystemSimulation::runSeed, 200);
    private static final Simulation ERASURES = new Simulation(SystemSimulation::runSeedWithErasures, 200);

    static Stream<SafetyRule> listLogRules() {
        return SafetyRule.selectRules(
                new SafetyRule(
                        "a seal waits for a holder of every acknowledged entry",
                        LOG,
                        "logserver.replication.SealQuorum#isSatisfied",
                        arguments -> ((List<?>) arguments[1]).size() >= 2,
                        "P1"),
                new SafetyRule(
                        "a fence reports accepted entries that are not fsynced",
                        toSimulation(_ -> new LateAcknowledgementTest().sealsAnEntryThatIsFsyncedAfterTheFence()),
                        "logserver.replication.PeerProtocol$FenceReply#acceptedEnd",
                        arguments -> ((PeerProtocol.FenceReply) arguments[0]).durableEnd(),
                        "P1"),
                new SafetyRule(
                        "an acknowledgement waits for the commit",
                        LOG,
                        "logserver.replication.CommitTracker#awaitCommit",
                        _ -> CompletableFuture.completedFuture(null),
                        "P1"),
                new SafetyRule(
                        "a fenced follower neither stores nor confirms",
                        toSimulation(_ -> new LateAcknowledgementTest().acknowledgesNoEntryThatArrivesAfterTheFence()),
                        "logserver.replication.Shard#isUnfencedFollower",
                        _ -> true,
                        "P1"),
                new SafetyRule(
                        "a fenced follower refuses under random faults",
                        new Simulation(LogSimulation::runSeedWithLateLeaders, 200),
                        "logserver.replication.Shard#isUnfencedFollower",
                        _ -> true,
                        "P1"),
                new SafetyRule(
                        "a leader deduplicates retries",
                        SYSTEM,
                        "logserver.commit.RecordWriter#findRecentOutcome",
                        _ -> null,
                        "P2"),
                new SafetyRule(
                        "an update conflicts with a change of its key",
                        SYSTEM,
                        "logserver.commit.ConflictWindow#hasConflict",
                        _ -> false,
                        "P1"),
                new SafetyRule(
                        "a commit has the version of the last barrier",
                        toSimulation(SystemScenarioTest::writeUnderATruncateWithoutABarrierPrecedesLaterWrites),
                        "logserver.commit.CommitValidator#precedesItsBarrier",
                        _ -> false,
                        "the rows after the TRUNCATE"),
                new SafetyRule(
                        "a cut has the version of the last barrier",
                        SYSTEM,
                        "coordinator.LogCutResolver#hasLaterBarrier",
                        _ -> false,
                        "P1|P3"));
    }

    static Stream<SafetyRule> listCatalogAndArchiveRules() {
        return SafetyRule.selectRules(
                new SafetyRule(
                        "a pending change takes effect only with its record",
                        SYSTEM,
                        "metadata.zookeeper.PendingChanges#isCommitted",
                        _ -> true,
                        "P6"),
                new SafetyRule(
                        "a pending change is aborted only by a barrier",
                        SYSTEM,
                        "metadata.zookeeper.PendingChanges#isCommitted",
                        _ -> false,
                        "P6"),
                new SafetyRule(
                        "a pending change blocks the catalog",
                        toSimulation(SystemScenarioTest::catalogWriterFinishesTheReloadOfAPausedGateway),
                        "metadata.zookeeper.PendingChanges#checkNoPendingChange",
                        _ -> List.of(),
                        "an audit after the other change"),
                new SafetyRule(
                        "a reader finishes the pending change of a barrier",
                        toSimulation(SystemScenarioTest::readerFinishesTheReloadOfAPausedGateway),
                        "metadata.zookeeper.PendingChanges#resolveVersion",
                        _ -> null,
                        "an audit beside the paused gateway"),
                new SafetyRule(
                        "a snapshot ends at a cut",
                        SYSTEM,
                        "tiering.RoundPlanner#findEndCut",
                        SafetyRuleTest::advanceOneShard,
                        "P6.*the snapshot"),
                new SafetyRule(
                        "a commit is checked against the head",
                        toSimulation(SystemScenarioTest::commitWithALostReplyIsNotRepeatedAfterAnImport),
                        "archive.ArchiveCommitter#checkApplicable",
                        _ -> null,
                        "P2|planned twice"),
                new SafetyRule(
                        "expiry stops at an open pin",
                        toSimulation(SystemScenarioTest::slowQueryOutlastsCompactionAndExpiry),
                        "metadata.zookeeper.HorizonAdvancer#findOldestPin",
                        _ -> Long.MAX_VALUE,
                        "trimmed|expired|could not read"),
                new SafetyRule(
                        "a barrier precedes the end of an abandoned pin",
                        toSimulation(SystemScenarioTest::gatewayWithoutMetadataIssuesNoCutThatExpiresEarly),
                        "tiering.TieringContext#writeNewBarrier",
                        _ -> null,
                        "P4"),
                new SafetyRule(
                        "retention counts from the end of a pin",
                        SYSTEM,
                        "metadata.zookeeper.HorizonAdvancer#findOldestEndedPin",
                        _ -> Long.MAX_VALUE,
                        "P4"),
                new SafetyRule(
                        "expiry keeps the files of a held lease",
                        SYSTEM,
                        "metadata.zookeeper.ZooKeeperTaskLeases#readLeaseIds",
                        _ -> Set.of(),
                        "P4|UNDEFINED_FILE"),
                new SafetyRule(
                        "a logged change supersedes an archived row",
                        SYSTEM,
                        "keyed.KeyLocator#findSupersededRows",
                        _ -> new RoaringBitmap(),
                        "P3"),
                new SafetyRule(
                        "a cached aggregate serves no earlier cut",
                        SYSTEM,
                        "incremental.segment.LogWindow#encloses",
                        _ -> true,
                        "P2"));
    }

    static Stream<SafetyRule> listErasureRules() {
        return SafetyRule.selectRules(
                new SafetyRule(
                        "an erasure conflicts with another of its rows",
                        ERASURES,
                        "archive.erasure.ErasureWriter#checkRowsPresent",
                        _ -> null,
                        "P2"),
                new SafetyRule(
                        "an erasure is subtracted from a view",
                        ERASURES,
                        "incremental.view.ErasureDelta#aggregateRows",
                        _ -> CacheResult.of(CacheOutcome.REFRESHED),
                        "P2|P3"),
                new SafetyRule(
                        "an erasure invalidates its days of a summary",
                        ERASURES,
                        "archive.summary.SummaryIndex#listChangedTimes",
                        _ -> Stream.empty(),
                        "P2|P3"),
                new SafetyRule(
                        "a MERGE is applied to the row of a concurrent write",
                        ERASURES,
                        "ingest.mutation.KeyedMerge#evaluateKeys",
                        _ -> null,
                        "P1|P2"),
                new SafetyRule(
                        "a restrictive policy hides rows",
                        ERASURES,
                        "common.security.RowPolicy#permissive",
                        _ -> true,
                        "the row policies"));
    }

    @ParameterizedTest
    @MethodSource({"listLogRules", "listCatalogAndArchiveRules", "listErasureRules"})
    void simulationFailsWithoutTheRule(SafetyRule rule) throws ClassNotFoundException {
        rule.assertViolationWithoutRule();
    }

    /** Returns the end of a tiering round that reads only the first shard with new entries. */
    @SuppressWarnings("unchecked")
    private static CutPositions advanceOneShard(Object[] arguments) {
        List<Long> positions = new ArrayList<>((List<Long>) arguments[2]);
        CutPositions target = (CutPositions) arguments[3];
        IntStream.range(0, positions.size())
                .filter(shard -> positions.get(shard) < target.positions().get(shard))
                .findFirst()
                .ifPresent(shard -> positions.set(shard, target.positions().get(shard)));
        return new CutPositions(positions, target.barrierVersion());
    }

    /** For an interleaving that is too rare under random faults. */
    private static Simulation toSimulation(Consumer<SystemScenarioTest> scenario) {
        return Simulation.ofScenario(() -> scenario.accept(new SystemScenarioTest()));
    }
}
