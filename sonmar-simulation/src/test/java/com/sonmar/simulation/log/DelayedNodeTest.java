package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.CommitResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.protocol.Epoch;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.environment.SimulatedNetwork;
import com.sonmar.simulation.log.LogCluster.LogHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A log node answers every request, but late. All durations are simulated time. */
class DelayedNodeTest {
    private static final int SHARD_COUNT = 6;
    private static final Duration FAULT_DURATION = Duration.ofSeconds(40);

    private final Scheduler scheduler = new Scheduler(7);
    private final LogCluster cluster = new LogCluster(scheduler, 3, SHARD_COUNT);
    private final LogClient client = cluster.startClient();

    @BeforeEach
    void startCluster() {
        cluster.waitUntilReady();
        scheduler.runFor(Duration.ofSeconds(10));
    }

    @ParameterizedTest(name = "it runs {1} ms of every {0} ms")
    @CsvSource({"700,20", "240,12", "130,4"})
    void movesLeadershipOffAThrottledNodeUntilItRecovers(int periodMillis, int runMillis) {
        LogHost host = cluster.getLeader(SHARD_COUNT);
        host.throttleProcess(Duration.ofMillis(periodMillis), Duration.ofMillis(runMillis), FAULT_DURATION);

        assertThat(scheduler.runUntil(() -> countLedShards(host) == 0, Duration.ofSeconds(3)))
                .isTrue();
        scheduler.runFor(Duration.ofMillis(500));
        List<Long> epochs = listEpochs();
        for (int round = 0; round < 100; round++) {
            assertThat(measureWriteAndRead(round % SHARD_COUNT)).isLessThan(Duration.ofMillis(30));
            scheduler.runFor(Duration.ofMillis(230));
        }
        assertThat(listEpochs()).isEqualTo(epochs);
        assertThat(cluster.getRecords()).allMatch(record -> record.epoch().hasNode(host.name));

        scheduler.runFor(FAULT_DURATION);
        assertThat(cluster.getLeader(SHARD_COUNT)).isSameAs(host);
    }

    @Test
    void nodeThatIsDelayedWheneverItLeadsGetsItsShardsBackLessOften() {
        LogHost host = cluster.getLeader(SHARD_COUNT);
        long endNanos = scheduler.getNanos() + Duration.ofMinutes(3).toNanos();
        int leadershipCount = 0;

        while (scheduler.getNanos() < endNanos) {
            leadershipCount++;
            while (countLedShards(host) > 0) {
                host.throttleProcess(Duration.ofMillis(240), Duration.ofMillis(12), Duration.ofMillis(240));
                scheduler.runFor(Duration.ofMillis(240));
            }
            assertThat(scheduler.runUntil(() -> countLedShards(host) > 0, Duration.ofMinutes(2)))
                    .isTrue();
        }

        assertThat(leadershipCount).isLessThan(10);
    }

    @Test
    void keepsLeadersAfterOnePauseBelowTheFailureTimeout() {
        List<Long> epochs = listEpochs();
        cluster.getLeader(SHARD_COUNT).pause(Duration.ofMillis(800));
        scheduler.runFor(Duration.ofSeconds(20));
        assertThat(listEpochs()).isEqualTo(epochs);
    }

    @Test
    void keepsLeadersWhileAllMessagesAreDelayed() {
        List<Long> epochs = listEpochs();
        cluster.network.setConditions(new SimulatedNetwork.Conditions(Duration.ofMillis(80), 0, 0, 0));
        scheduler.runFor(FAULT_DURATION);
        assertThat(listEpochs()).isEqualTo(epochs);
    }

    @Test
    void usesAThrottledFollowerWhenAnotherNodeIsLost() {
        LogHost host = cluster.getLeader(SHARD_COUNT);
        host.throttleProcess(Duration.ofMillis(700), Duration.ofMillis(20), FAULT_DURATION);
        scheduler.runFor(Duration.ofSeconds(5));
        measureWriteAndRead(0);

        cluster.getLeader(SHARD_COUNT).kill();

        measureWriteAndRead(0);
        assertThat(Commits.readEntries(scheduler, client).size()).isEqualTo(2);
    }

    /** Returns the time for a commit, a cut round and a read of the new entry. */
    private Duration measureWriteAndRead(int shard) {
        long startNanos = scheduler.getNanos();
        assertThat(scheduler.getResult(Commits.commitPart(client, shard, 100)))
                .isInstanceOf(CommitResult.Committed.class);
        long endPosition = scheduler.getResult(client.runCutRound()).positions().get(shard);
        var read = client.read(new ReadRequest(shard, endPosition - 1, null, 5000, Duration.ZERO));
        assertThat(scheduler.getResult(read).entries().size()).isEqualTo(1);
        return Duration.ofNanos(scheduler.getNanos() - startNanos);
    }

    private long countLedShards(LogHost host) {
        return cluster.getRecords().stream()
                .filter(record -> record.epoch().getLeader().name().equals(host.name))
                .count();
    }

    private List<Long> listEpochs() {
        return cluster.getRecords().stream()
                .map(ShardRecord::epoch)
                .map(Epoch::number)
                .toList();
    }
}
