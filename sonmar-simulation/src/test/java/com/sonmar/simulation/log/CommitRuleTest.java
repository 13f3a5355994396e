package com.sonmar.simulation.log;

import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.log.protocol.Proposal;
import com.sonmar.logserver.replication.Leader;
import com.sonmar.logserver.replication.Shard;
import com.sonmar.logserver.staging.StagingLeader;
import com.sonmar.simulation.environment.SafetyRule;
import com.sonmar.simulation.environment.SafetyRule.Simulation;
import java.lang.reflect.Field;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Removes one rule of the commit protocol at a time, and requires the log's simulation to notice. The numbers are the journal's. */
class CommitRuleTest {
    private static final Simulation LOG = new Simulation(LogSimulation::runSeed, 3000);

    static Stream<SafetyRule> listOrderingRules() {
        return SafetyRule.selectRules(
                new SafetyRule(
                        "1: only a part that two replicas have is staged",
                        LOG,
                        "logserver.staging.StagingLeader#stagePart",
                        arguments -> {
                            Leader leader = ((StagingLeader) arguments[0]).leader();
                            var _ = leader.appendEntry((byte[]) arguments[1]);
                            return CompletableFuture.completedFuture(leader.getAppendedEnd() - 1);
                        },
                        "every untrimmed position is readable"),
                new SafetyRule(
                        "2: a cut is a committed record",
                        LOG,
                        "logserver.commit.RecordWriter#getCommittedCut",
                        arguments -> ((Deque<?>) readField(arguments[0], "cuts")).getLast(),
                        "fresh and monotonic|no cut splits"),
                new SafetyRule(
                        "2: a follower confirms a cut",
                        toSimulation(CommitScenarioTest::deposedLeaderConfirmsNoCutRound),
                        "log.client.CutRoundRunner$Round#isConfirmed",
                        _ -> true,
                        "a round of the deposed leader"),
                new SafetyRule(
                        "2: nodes index only committed records",
                        LOG,
                        "logserver.commit.RecordReader#getCommittedEnd",
                        arguments -> ((Shard<?>) arguments[1]).findLeader() instanceof Leader leader
                                ? leader.getAppendedEnd()
                                : 0L,
                        "violation of P"),
                new SafetyRule(
                        "2: parts get their positions in the listed order",
                        LOG,
                        "log.protocol.CommitRecord#parts",
                        arguments -> ((List<?>) readField(arguments[0], "parts"))
                                .stream()
                                        .map(CommitRecord.Part.class::cast)
                                        .sorted(Comparator.comparingLong(
                                                part -> part.staged().index()))
                                        .toList(),
                        "whole and in order"),
                new SafetyRule(
                        "3: a reply waits for its record",
                        LOG,
                        "logserver.commit.RecordWriter#awaitCommit",
                        _ -> CompletableFuture.completedFuture(null),
                        "no acknowledged write is lost"),
                new SafetyRule(
                        "3: a duplicate's reply waits for the original's record",
                        LOG,
                        "logserver.commit.CommitValidator#dependsOnRecords",
                        _ -> false,
                        "fresh and monotonic"),
                new SafetyRule(
                        "4: the leader detects a write ID",
                        LOG,
                        "logserver.commit.ProducerTable#isCommitted",
                        _ -> false,
                        "no write is duplicated"),
                new SafetyRule(
                        "4: the leader detects a recent key",
                        LOG,
                        "logserver.commit.RecordWriter#findRecentOutcome",
                        _ -> null,
                        "each key commits once"),
                new SafetyRule(
                        "4: the leader detects a key in a run",
                        LOG,
                        "logserver.replication.KeyRunReader#listCandidateRuns",
                        _ -> List.of(),
                        "each key commits once"),
                new SafetyRule(
                        "4: a refusal holds for a delayed attempt",
                        toSimulation(CommitScenarioTest::refusesADelayedAttemptAlthoughItsReasonHasCeased),
                        "logserver.commit.CommitValidator#findEarlierRefusal",
                        _ -> null,
                        "after the refusal"));
    }

    static Stream<SafetyRule> listRefusalRules() {
        return SafetyRule.selectRules(
                new SafetyRule(
                        "5: a condition fails after a write of its key",
                        LOG,
                        "logserver.commit.ConflictWindow$Generation#hasWrite",
                        _ -> false,
                        "no condition misses"),
                new SafetyRule(
                        "5: omitted hashes conflict",
                        LOG,
                        "logserver.commit.ConflictWindow#hasUnknownKeys",
                        _ -> false,
                        "no condition misses"),
                new SafetyRule(
                        "5: the history before a failover conflicts",
                        LOG,
                        "logserver.commit.ConflictWindow#precedesWindow",
                        _ -> false,
                        "no condition misses"),
                new SafetyRule(
                        "6: a stale content version is refused",
                        LOG,
                        "logserver.commit.CommitValidator#hasStaleVersion",
                        _ -> false,
                        "no stale write follows"),
                new SafetyRule(
                        "6: a content version without its barrier is refused",
                        LOG,
                        "logserver.commit.CommitValidator#precedesItsBarrier",
                        _ -> false,
                        "no write precedes its barrier|no stale write follows"),
                new SafetyRule(
                        "6: a part has the version of its commit's barrier",
                        LOG,
                        "logserver.commit.RecordWriter#getPartVersion",
                        arguments -> ((Proposal) arguments[0]).contentVersion(),
                        "no stale write follows"),
                new SafetyRule(
                        "8: a part below the floor is refused",
                        LOG,
                        "logserver.commit.CommitValidator#isExpired",
                        _ -> false,
                        "every untrimmed position is readable"),
                new SafetyRule(
                        "8: a trim waits until its floor is indexed",
                        LOG,
                        "logserver.staging.PartTrimmer#getIndexedFloor",
                        arguments -> readField(arguments[0], "targetFloor"),
                        "every untrimmed position is readable"),
                new SafetyRule(
                        "8: a trim keeps the parts of untrimmed positions",
                        LOG,
                        "logserver.storage.PositionMap#findMinIndex",
                        _ -> Long.MAX_VALUE,
                        "every untrimmed position is readable"),
                new SafetyRule(
                        "10: a register is a compare-and-set",
                        LOG,
                        "logserver.commit.CommitValidator#isStale",
                        _ -> false,
                        "registers change with"),
                new SafetyRule(
                        "10: a checkpoint repeats the registers",
                        LOG,
                        "logserver.commit.RecordTrimmer#listRepeatedRegisters",
                        _ -> List.of(),
                        "registers change with"));
    }

    @ParameterizedTest
    @MethodSource({"listOrderingRules", "listRefusalRules"})
    void simulationFailsWithoutTheRule(SafetyRule rule) throws ClassNotFoundException {
        rule.assertViolationWithoutRule();
    }

    /** For an interleaving that is too rare under random faults. */
    private static Simulation toSimulation(Consumer<CommitScenarioTest> scenario) {
        return Simulation.ofScenario(() -> {
            CommitScenarioTest test = new CommitScenarioTest();
            test.startCluster();
            scenario.accept(test);
        });
    }

    private static Object readField(Object object, String name) {
        try {
            Field field = object.getClass().getDeclaredField(name);
            field.setAccessible(true);
            return field.get(object);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot read field " + name + " of " + object.getClass(), e);
        }
    }
}
