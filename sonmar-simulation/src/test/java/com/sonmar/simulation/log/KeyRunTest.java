package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.AppendResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.RequestRegistration;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.log.LogCluster.LogHost;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Idempotency keys whose entries are trimmed, so that only key blocks hold them. */
class KeyRunTest {
    private static final int SHARD_COUNT = 1;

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
            register(host.name, 1);
            writer.trimLog();
            host.wipeDisk();
            host.start();
            cluster.waitUntilReady();
        }

        writer.assertRetriesGetOriginalResults();
        assertThat(cluster.hosts)
                .allSatisfy(host -> assertThat(register(host.name, 2)).isEqualTo(1));
    }

    @Test
    void repairsKeyBlocksThatAreCorruptedUnderARunningLeader() {
        writer.appendNewKeys(2000);
        writer.trimLog();
        cluster.getLeader(0).disk.corruptFiles(1);

        writer.assertRetriesGetOriginalResults();
        assertThat(cluster.getCopiedEntryCount()).isPositive();
    }

    @Test
    void appendsOneOfTwoAttemptsThatSearchTheDiskAtOnce() {
        writer.appendNewKeys(200);
        writer.trimLog();
        CompletableFuture<AppendResult> firstAttempt = client.append(KeyedWriter.createRequest(999, 0));

        assertThat(writer.append(999))
                .isInstanceOf(AppendResult.Committed.class)
                .isEqualTo(scheduler.getResult(firstAttempt));
    }

    @Test
    void acceptsANewRequestWithoutReadingTheDisk() {
        writer.appendNewKeys(2000);
        register("old", 1);
        writer.trimLog();
        long end = scheduler.getResult(client.runCutRound()).positions().getFirst();
        LogHost leader = cluster.getLeader(0);
        leader.setMaxDiskDelay(Duration.ofDays(1));

        assertThat(register("new", 2)).isEqualTo(2);
        assertThat(scheduler.getResult(client.append(KeyedWriter.createRequest(9999, end))))
                .isEqualTo(new AppendResult.Committed(end + 1, 9999));
        assertThat(cluster.getLeader(0)).isSameAs(leader);
    }

    @Test
    void findsAnAttemptAtExactlyTheMinPosition() {
        writer.appendNewKeys(100);
        writer.trimLog();

        assertThat(scheduler.getResult(client.append(KeyedWriter.createRequest(99, 99))))
                .isEqualTo(new AppendResult.Committed(99, 99));
    }

    @Test
    void refusesAMinPositionBeyondTheEndOfTheLog() {
        assertThat(scheduler.getResult(client.append(KeyedWriter.createRequest(0, 1))))
                .isInstanceOf(AppendResult.Refused.class);
    }

    @Test
    void expiresKeysOnTimeAlthoughEveryNodeRestartsSooner() {
        writer.appendNewKeys(5000);
        writer.trimLog();
        long usedBytes = cluster.getLeader(0).disk.getUsedBytes();
        for (int round = 0; round < 3; round++) {
            scheduler.runFor(Duration.ofMinutes(20));
            cluster.hosts.forEach(LogHost::losePower);
            cluster.hosts.forEach(LogHost::start);
        }
        writer.assertRetriesGetOriginalResults();

        scheduler.runFor(Duration.ofMinutes(10));
        assertThat(cluster.hosts)
                .allSatisfy(host -> assertThat(host.disk.getUsedBytes()).isLessThan(usedBytes / 4));
        assertThat(writer.append(0)).isEqualTo(new AppendResult.Committed(5001, 0));
    }

    /** Returns the digest of the key's first registration. */
    private int register(String key, int digest) {
        RequestRegistration registration = new RequestRegistration(new byte[] {(byte) digest}, new byte[0]);
        return scheduler.getResult(client.registerRequest(key, registration)).digest()[0];
    }
}
