package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Splitter;
import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.log.protocol.Proposal;
import com.sonmar.logserver.replication.Leader;
import com.sonmar.logserver.replication.Shard;
import com.sonmar.logserver.staging.StagingLeader;
import com.sonmar.simulation.agent.MethodReplacement;
import com.sonmar.simulation.environment.Seeds;
import java.lang.reflect.Field;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Removes one rule of the commit protocol at a time, and requires the log's simulation to notice. The numbers are the journal's. */
class CommitRuleTest {
    private static final int MAX_SEED_COUNT = 3000;

    /**
     * @param method the class, relative to {@code com.sonmar}, and the method that implements the rule
     * @param replacement the method's body without the rule, as in {@link MethodReplacement#install}
     * @param expectedViolation a pattern in the message of the checker
     */
    record Rule(
            String name,
            String method,
            Function<Object[], Object> replacement,
            String expectedViolation,
            LongConsumer simulation,
            int seedCount) {
        Rule(String name, String method, Function<Object[], Object> replacement, String expectedViolation) {
            this(name, method, replacement, expectedViolation, LogSimulation::runSeed, MAX_SEED_COUNT);
        }

        /** For an interleaving that is too rare under random faults. */
        Rule withScenario(Consumer<CommitScenarioTest> scenario) {
            return new Rule(
                    name,
                    method,
                    replacement,
                    expectedViolation,
                    _ -> {
                        CommitScenarioTest test = new CommitScenarioTest();
                        test.startCluster();
                        scenario.accept(test);
                    },
                    1);
        }

        /** Throws only the expected violation. Without the rule, a seed may also end at one of the product's own assertions. */
        boolean runSeed(long seed) {
            Throwable failure = catchThrowable(() -> simulation.accept(seed));
            if (failure != null
                    && Pattern.compile(expectedViolation)
                            .matcher(failure.toString())
                            .find()) {
                throw new AssertionError(failure.getMessage(), failure);
            }
            return true;
        }

        @Override
        public String toString() {
            return name;
        }
    }

    static Stream<Rule> listRules() {
        return Stream.of(
                new Rule(
                        "1: only a part that two replicas have is staged",
                        "logserver.staging.StagingLeader#stagePart",
                        arguments -> {
                            Leader leader = ((StagingLeader) arguments[0]).leader();
                            var _ = leader.appendEntry((byte[]) arguments[1]);
                            return CompletableFuture.completedFuture(leader.getAppendedEnd() - 1);
                        },
                        "every untrimmed position is readable"),
                new Rule(
                        "2: a cut is a committed record",
                        "logserver.commit.RecordWriter#getCommittedCut",
                        arguments -> ((Deque<?>) readField(arguments[0], "cuts")).getLast(),
                        "fresh and monotonic|no cut splits"),
                new Rule(
                                "2: a follower confirms a cut",
                                "log.client.CutRoundRunner$Round#isConfirmed",
                                _ -> true,
                                "a round of the deposed leader")
                        .withScenario(CommitScenarioTest::deposedLeaderConfirmsNoCutRound),
                new Rule(
                        "2: nodes index only committed records",
                        "logserver.commit.RecordReader#getCommittedEnd",
                        arguments -> ((Shard<?>) arguments[1]).findLeader() instanceof Leader leader
                                ? leader.getAppendedEnd()
                                : 0L,
                        "violation of P"),
                new Rule(
                        "2: parts get their positions in the listed order",
                        "log.protocol.CommitRecord#parts",
                        arguments -> ((List<?>) readField(arguments[0], "parts"))
                                .stream()
                                        .map(CommitRecord.Part.class::cast)
                                        .sorted(Comparator.comparingLong(
                                                part -> part.staged().index()))
                                        .toList(),
                        "whole and in order"),
                new Rule(
                        "3: a reply waits for its record",
                        "logserver.commit.RecordWriter#awaitCommit",
                        _ -> CompletableFuture.completedFuture(null),
                        "no acknowledged write is lost"),
                new Rule(
                        "3: a duplicate's reply waits for the original's record",
                        "logserver.commit.CommitValidator#dependsOnRecords",
                        _ -> false,
                        "fresh and monotonic"),
                new Rule(
                        "4: the leader detects a write ID",
                        "logserver.commit.ProducerTable#isCommitted",
                        _ -> false,
                        "no write is duplicated"),
                new Rule(
                        "4: the leader detects a recent key",
                        "logserver.commit.RecordWriter#findRecentOutcome",
                        _ -> null,
                        "each key commits once"),
                new Rule(
                        "4: the leader detects a key in a run",
                        "logserver.replication.KeyRunReader#listCandidateRuns",
                        _ -> List.of(),
                        "each key commits once"),
                new Rule(
                                "4: a refusal holds for a delayed attempt",
                                "logserver.commit.CommitValidator#findEarlierRefusal",
                                _ -> null,
                                "after the refusal")
                        .withScenario(CommitScenarioTest::refusesADelayedAttemptAlthoughItsReasonHasCeased),
                new Rule(
                        "5: a condition fails after a write of its key",
                        "logserver.commit.ConflictWindow$Generation#hasWrite",
                        _ -> false,
                        "no condition misses"),
                new Rule(
                        "5: omitted hashes conflict",
                        "logserver.commit.ConflictWindow#hasUnknownKeys",
                        _ -> false,
                        "no condition misses"),
                new Rule(
                        "5: the history before a failover conflicts",
                        "logserver.commit.ConflictWindow#precedesWindow",
                        _ -> false,
                        "no condition misses"),
                new Rule(
                        "6: a stale content version is refused",
                        "logserver.commit.CommitValidator#hasStaleVersion",
                        _ -> false,
                        "no stale write follows"),
                new Rule(
                        "6: a part has the version of its commit's barrier",
                        "logserver.commit.RecordWriter#getPartVersion",
                        arguments -> ((Proposal) arguments[0]).contentVersion(),
                        "no stale write follows"),
                new Rule(
                        "8: a part below the floor is refused",
                        "logserver.commit.CommitValidator#isExpired",
                        _ -> false,
                        "every untrimmed position is readable"),
                new Rule(
                        "8: a trim waits until its floor is indexed",
                        "logserver.staging.PartTrimmer#getIndexedFloor",
                        arguments -> readField(arguments[0], "targetFloor"),
                        "every untrimmed position is readable"),
                new Rule(
                        "8: a trim keeps the parts of untrimmed positions",
                        "logserver.storage.PositionMap#findMinIndex",
                        _ -> Long.MAX_VALUE,
                        "every untrimmed position is readable"),
                new Rule(
                        "10: a register is a compare-and-set",
                        "logserver.commit.CommitValidator#isStale",
                        _ -> false,
                        "registers change with"),
                new Rule(
                        "10: a checkpoint repeats the registers",
                        "logserver.commit.RecordTrimmer#listRepeatedRegisters",
                        _ -> List.of(),
                        "registers change with"));
    }

    @ParameterizedTest
    @MethodSource("listRules")
    void simulationFailsWithoutTheRule(Rule rule) throws ClassNotFoundException {
        List<String> names = Splitter.on('#').splitToList(rule.method());
        try (var _ = MethodReplacement.install(
                Class.forName("com.sonmar." + names.getFirst()), names.getLast(), rule.replacement())) {
            assertThatThrownBy(() -> Seeds.runSeeds(0, rule.seedCount(), rule::runSeed))
                    .hasMessageFindingMatch(rule.expectedViolation());
        }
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
