package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.CommitResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.logserver.LogServerSettings;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.log.LogCluster.LogHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Idempotency keys whose entries are trimmed, so that only key blocks hold them. */
class KeyRunTest {
    private static final int SHARD_COUNT = 1;
    private static final int COMMIT_SHARD = CommitRecord.getCommitShard(SHARD_COUNT);

    private final Scheduler scheduler = new Scheduler(7);
    private final LogCluster cluster = new LogCluster(scheduler, 3, SHARD_COUNT);
    private final LogClient client = cluster.startClient();
    private final KeyedWriter writer = new KeyedWriter(cluster);

    @BeforeEach
    void startCluster() {
        cluster.waitUntilReady();
        scheduler.runFor(Duration.ofSeconds(10));
    }

    @Test
    void keepsKeysThroughTheLossOfEveryDiskInTurn() {
        for (LogHost host : cluster.hosts) {
            writer.appendNewKeys(200);

            writer.trimLog();
            host.wipeDisk();
            host.start();
            cluster.waitUntilReady();
        }

        writer.assertRetriesGetOriginalResults();
    }

    @Test
    void repairsKeyBlocksThatAreCorruptedUnderARunningLeader() {
        writer.appendNewKeys(2000);
        writer.trimLog();
        cluster.getLeader(COMMIT_SHARD).disk.corruptFiles(1);

        writer.assertRetriesGetOriginalResults();
        assertThat(cluster.getCopiedEntryCount()).isPositive();
    }

    /** The first request reads a block for its old key, while the next one commits its new key. */
    @Test
    void commitsOneOfTwoAttemptsWhileAnotherSearchesTheDisk() {
        writer.appendNewKeys(200);
        writer.trimLog();

        CompletableFuture<CommitResult> searchingAttempt = client.commit(
                KeyedWriter.createRequest(999).addOutcome("key-0", new byte[1]).buildRequest());
        List<CompletableFuture<CommitResult>> attempts = Stream.generate(
                        () -> client.commit(KeyedWriter.createRequest(999).buildRequest()))
                .limit(2)
                .toList();

        assertThat(attempts.stream().map(scheduler::getResult))
                .hasExactlyElementsOfTypes(CommitResult.Committed.class, CommitResult.Duplicate.class);
        assertThat(scheduler.getResult(searchingAttempt))
                .isInstanceOfSatisfying(
                        CommitResult.Duplicate.class,
                        duplicate -> assertThat(duplicate.outcomesByKey()).containsOnlyKeys("key-0", "key-999"));
    }

    @Test
    void acceptsNewKeysWithoutReadingTheDisk() {
        for (int round = 0; round < 20; round++) {
            writer.appendNewKeys(100);
            writer.trimLog();
        }
        LogHost leader = cluster.getLeader(COMMIT_SHARD);
        leader.setMaxDiskDelay(Duration.ofDays(1));

        assertThat(writer.appendNewKeys(200)).isEqualTo(200);
        assertThat(cluster.getLeader(COMMIT_SHARD)).isSameAs(leader);
    }

    @ParameterizedTest(name = "restart: {0}")
    @ValueSource(booleans = {false, true})
    void expiresKeysOnTimeAlthoughTheLeaderChangesEveryFewSeconds(boolean isRestart) {
        LogCluster failingCluster =
                new LogCluster(scheduler, 3, SHARD_COUNT, Map.of(LogServerSettings.IDEMPOTENCY_RETENTION.key(), "2m"));
        failingCluster.waitUntilReady();
        KeyedWriter keyedWriter = new KeyedWriter(failingCluster);
        keyedWriter.appendNewKeys(10);
        keyedWriter.trimLog();

        for (int round = 1; round <= 36; round++) {
            LogHost leader = failingCluster.getLeader(COMMIT_SHARD);
            if (isRestart && round % 4 == 0) {
                leader.kill();
                leader.start();
            } else {
                leader.pause(Duration.ofSeconds(3));
            }
            scheduler.runFor(Duration.ofSeconds(7));
            if (round == 15) {
                keyedWriter.assertRetriesGetOriginalResults();
            }
        }

        assertThat(keyedWriter.commit(0)).isInstanceOf(CommitResult.Committed.class);
    }

    @Test
    void expiresKeysOnTimeAlthoughEveryNodeRestartsSooner() {
        writer.appendNewKeys(5000);
        writer.trimLog();
        long usedBytes = cluster.getLeader(COMMIT_SHARD).disk.getUsedBytes();
        for (int round = 0; round < 3; round++) {
            scheduler.runFor(Duration.ofMinutes(20));
            cluster.hosts.forEach(LogHost::losePower);
            cluster.hosts.forEach(LogHost::start);
        }
        writer.assertRetriesGetOriginalResults();

        scheduler.runFor(Duration.ofMinutes(10));
        assertThat(cluster.hosts)
                .allSatisfy(host -> assertThat(host.disk.getUsedBytes()).isLessThan(usedBytes / 4));
        Commits.assertCommittedUpTo(writer.commit(0), 5001);
    }
}
