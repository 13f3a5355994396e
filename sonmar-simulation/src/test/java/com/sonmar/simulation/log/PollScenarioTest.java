package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.DataEntry;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.PollResult;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.StagedPart;
import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.log.LogCluster.LogHost;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The polls with which workers follow the log. All durations are simulated time. */
class PollScenarioTest {
    private static final int SHARD_COUNT = 6;
    private static final Duration POLL_WAIT = Duration.ofSeconds(1);
    private static final Duration PROMPT_REPLY_TIMEOUT = Duration.ofMillis(20);
    private static final Duration FAULT_DURATION = Duration.ofMinutes(1);

    private final Scheduler scheduler = new Scheduler(11);
    private final LogCluster cluster = new LogCluster(scheduler, 3, SHARD_COUNT);
    private final LogClient reader = cluster.startClient();
    private final LogClient writer = cluster.startClient();

    @BeforeEach
    void startCluster() {
        cluster.waitUntilReady();
        scheduler.runFor(Duration.ofSeconds(10));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void getsAllShardsAndTheirCutFromOneNode(int readerIndex) {
        cluster.listHostNames().stream()
                .filter(name -> !name.equals(cluster.listHostNames().get(readerIndex)))
                .forEach(name -> cluster.network.cutLink("client-0", name, FAULT_DURATION));
        List<CompletableFuture<PollResult>> polls = startPolls(readerIndex);

        commitToAllShards();

        assertFirstCommitWithin(polls, PROMPT_REPLY_TIMEOUT);
    }

    @Test
    void asksTheLeaderAtOnceIfTheSelectedFollowerLacksTheEntry() {
        LogHost follower = cluster.hosts.stream()
                .filter(host -> host != cluster.getLeader(CommitRecord.getCommitShard(SHARD_COUNT)))
                .findFirst()
                .orElseThrow();
        cluster.hosts.stream()
                .filter(host -> host != follower && host != cluster.getLeader(CommitRecord.getCommitShard(SHARD_COUNT)))
                .forEach(host -> cluster.network.cutLink(host.name, follower.name, FAULT_DURATION));
        List<CompletableFuture<PollResult>> polls = startPolls(cluster.hosts.indexOf(follower));

        commitToAllShards();

        assertFirstCommitWithin(polls, PROMPT_REPLY_TIMEOUT);
    }

    @Test
    void avoidsAPausedNodeOnceItHasLostItsLeaderships() {
        cluster.hosts.getFirst().pause(FAULT_DURATION);

        commitToAllShards();

        assertFirstCommitWithin(startPolls(0), PROMPT_REPLY_TIMEOUT);
    }

    @Test
    void asksTheLeaderAfterATimeoutOfTheSelectedNode() {
        commitToAllShards();
        int shard = IntStream.range(0, SHARD_COUNT)
                .filter(index -> cluster.getLeader(index) != cluster.hosts.getFirst())
                .findFirst()
                .orElseThrow();
        cluster.network.cutLink("client-0", cluster.hosts.getFirst().name, FAULT_DURATION);
        CompletableFuture<PollResult> poll = startPolls(0).get(shard);

        scheduler.runFor(Duration.ofMillis(1300));

        assertThat(poll).isCompletedWithValueMatching(result -> result.read().nextPosition() == 1);
    }

    private List<CompletableFuture<PollResult>> startPolls(int readerIndex) {
        return IntStream.range(0, SHARD_COUNT)
                .mapToObj(shard -> reader.pollShard(new ReadRequest(shard, 0, null, 1 << 20, POLL_WAIT), readerIndex))
                .toList();
    }

    private void commitToAllShards() {
        List<LogPart> parts = IntStream.range(0, SHARD_COUNT)
                .mapToObj(shard -> new LogPart(shard, 1, 1, new byte[] {(byte) shard}))
                .toList();
        List<StagedPart> stagedParts =
                writer.stageParts(parts).stream().map(scheduler::getResult).toList();
        assertThat(scheduler.getResult(writer.commit(
                        CommitRequest.createBuilder(0).addParts(stagedParts).buildRequest())))
                .isInstanceOf(CommitResult.Committed.class);
    }

    private void assertFirstCommitWithin(List<CompletableFuture<PollResult>> polls, Duration timeout) {
        scheduler.runFor(timeout);
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            assertThat(polls.get(shard)).as("the poll of shard %d", shard).isCompleted();
            PollResult result = polls.get(shard).join();
            assertThat(result.read().entries()).extracting(DataEntry::payload).containsExactly(new byte[] {(byte) shard
            });
            assertThat(result.cutPositions()).isEqualTo(Collections.nCopies(SHARD_COUNT, 1L));
        }
    }
}
