package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.CutRound;
import com.sonmar.log.LogClient;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.simulation.environment.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Cut rounds of one client that overlap. All durations are simulated time. */
class CutRoundScenarioTest {
    private static final String READER = "client-0";

    private final Scheduler scheduler = new Scheduler(7);
    private final LogCluster cluster = new LogCluster(scheduler, 3, 1);
    private final LogClient reader = cluster.startClient();
    private final LogClient writer = cluster.startClient();
    private String leader = "";

    @BeforeEach
    void startCluster() {
        cluster.waitUntilReady();
        scheduler.runFor(Duration.ofSeconds(10));
        leader = cluster.getLeader(CommitRecord.getCommitShard(1)).name;
        scheduler.getResult(Commits.commitPart(writer, 0, 10));
        scheduler.getResult(reader.runCutRound());
        scheduler.runFor(Duration.ofSeconds(1));
    }

    @Test
    void laterRoundAnswersTheWaitersOfASlowOne() {
        cluster.network.delayNextMessage(leader, READER, Duration.ofMillis(40));
        List<CompletableFuture<CutRound>> rounds = List.of(startRound(), startRound());

        assertThat(rounds).allMatch(CompletableFuture::isDone);
    }

    @Test
    void roundHasTheTimeOfACommitFromAClientWhoseClockIsAhead() {
        LogClient aheadWriter = cluster.startClient(InstantSource.fixed(Instant.ofEpochMilli(100)));

        scheduler.getResult(Commits.commitPart(aheadWriter, 0, 10));

        assertThat(scheduler.getResult(reader.runCutRound()).latestClientMicros())
                .isEqualTo(100_000);
    }

    @Test
    void newLeaderHasTheTimesOfEarlierRounds() {
        scheduler.getResult(cluster.startClient(InstantSource.fixed(Instant.ofEpochMilli(100)))
                .runCutRound());

        cluster.getLeader(CommitRecord.getCommitShard(1)).kill();

        assertThat(scheduler.getResult(reader.runCutRound()).latestClientMicros())
                .isEqualTo(100_000);
    }

    @Test
    void slowRoundDoesNotAnswerALaterWaiter() {
        cluster.network.delayNextMessage(leader, READER, Duration.ofMillis(40));
        CompletableFuture<CutRound> early = startRound();
        scheduler.getResult(Commits.commitPart(writer, 0, 10));
        assertThat(early).isNotDone();
        cluster.network.delayNextMessage(leader, READER, Duration.ofMillis(40));
        CompletableFuture<CutRound> late = startRound();

        assertThat(scheduler.getResult(early).positions()).containsExactly(1L);
        assertThat(scheduler.getResult(late).positions()).containsExactly(2L);
        assertThat(late.join().tableVersions()).isNotEqualTo(early.join().tableVersions());
    }

    @Test
    void reorderedRoundsDoNotMoveTheCutBackwards() {
        cluster.network.delayNextMessage(READER, leader, Duration.ofMillis(35));
        CompletableFuture<CutRound> early = startRound();
        cluster.network.delayNextMessage(leader, READER, Duration.ofMillis(40));
        CompletableFuture<CutRound> late = startRound();
        scheduler.getResult(Commits.commitPart(writer, 0, 10));

        assertThat(scheduler.getResult(early).positions()).containsExactly(2L);
        assertThat(scheduler.getResult(late)).isEqualTo(early.join());
    }

    @Test
    void atMostFourRoundsRun() {
        List<Object> requests = new ArrayList<>();
        cluster.network.setReplyObserver((request, _) -> requests.add(request));
        cluster.network.cutLink(leader, READER, Duration.ofSeconds(1));
        for (int index = 0; index < 8; index++) {
            var _ = startRound();
        }

        assertThat(requests)
                .filteredOn(ClientProtocol.CutRequest.class::isInstance)
                .hasSize(4 * 3);
    }

    private CompletableFuture<CutRound> startRound() {
        CompletableFuture<CutRound> round = reader.runCutRound();
        scheduler.runFor(Duration.ofMillis(4));
        return round;
    }
}
