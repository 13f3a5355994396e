package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.LogSpace;
import com.sonmar.log.RefusalReason;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.log.LogCluster.LogHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log fills its disks. The simulated nodes have a reserve of 32 KiB. */
class FullDiskTest {
    private static final int SHARD_COUNT = 3;
    private static final int CAPACITY_BYTES = 400 << 10;
    private static final int RESERVE_BYTES = 32 << 10;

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
    void trimsDisksThatEntriesWithKeysHaveFilled() {
        limitDisks(cluster.hosts);
        for (int round = 0; round < 3; round++) {
            assertThat(writer.appendNewKeys(10_000)).isBetween(500, 9_999);
            scheduler.runFor(Duration.ofSeconds(1));
            assertThat(cluster.hosts)
                    .filteredOn(host -> host.server.isWritable())
                    .hasSizeLessThan(2);
            assertUsableBytes(cluster.hosts, RESERVE_BYTES / 2);
            Commits.assertRefused(writer.commit(0), RefusalReason.DISK_FULL);

            writer.trimLog();
            assertThat(cluster.hosts).allMatch(host -> host.server.isWritable());
        }
        assertThat(writer.commit(0)).isInstanceOf(CommitResult.Duplicate.class);
        writer.assertRetriesGetOriginalResults();
    }

    @Test
    void cutRoundsReportTheSpaceBeforeBarriersTakeThatOfATrim() {
        limitDisks(cluster.hosts);
        assertThat(readSpace()).isEqualTo(LogSpace.SUFFICIENT);
        writer.appendNewKeys(10_000);
        assertThat(readSpace()).isEqualTo(LogSpace.LOW);

        for (long version = 1; readSpace() != LogSpace.EXHAUSTED; version++) {
            assertThat(version).isLessThan(RESERVE_BYTES);
            scheduler.getResult(client.writeBarrier(version));
        }
        writer.trimLog();
        assertThat(readSpace()).isEqualTo(LogSpace.SUFFICIENT);
    }

    @Test
    void diskThatOthersHaveFilledStartsNoTrim() {
        cluster.hosts.getFirst().disk.setCapacityBytes(0);

        assertThat(readSpace()).isEqualTo(LogSpace.SUFFICIENT);
    }

    private LogSpace readSpace() {
        scheduler.runFor(Duration.ofSeconds(1));
        scheduler.getResult(client.runCutRound());
        return client.getSpace();
    }

    @Test
    void trimsFullDisksAfterRestarts() {
        limitDisks(cluster.hosts);
        assertThat(writer.appendNewKeys(10_000)).isLessThan(10_000);
        for (int version = 1; version <= 3; version++) {
            cluster.hosts.forEach(LogHost::losePower);
            cluster.hosts.forEach(LogHost::start);
            scheduler.getResult(client.writeBarrier(version));
        }

        writer.trimLog();
        assertThat(scheduler.getResult(Commits.commitPart(
                        client, new LogPart(0, 1, 1, new byte[1000]), CommitRequest.createBuilder(3))))
                .isInstanceOf(CommitResult.Committed.class);
        writer.assertRetriesGetOriginalResults();
    }

    @Test
    void resumesWritesWhenTheKeysThatFillTheDisksExpire() {
        limitDisks(cluster.hosts);
        int initialCount = writer.appendNewKeys(10_000);
        do {
            writer.trimLog();
        } while (writer.appendNewKeys(10_000) > 0);
        writer.assertRetriesGetOriginalResults();

        scheduler.runFor(Duration.ofMinutes(70));
        assertThat(writer.appendNewKeys(10_000)).isGreaterThan(500).isGreaterThan(initialCount * 9 / 10);
    }

    @Test
    void keysLeaveRoomForWritesWithoutAKey() {
        fillDisksWithKeys();
        // The part of the refused commit is trimmed only after the staging timeout.
        scheduler.runFor(Duration.ofMinutes(2));

        for (int round = 0; round < 10; round++) {
            for (int index = 0; index < CAPACITY_BYTES / 5 / 1000; index++) {
                assertThat(scheduler.getResult(Commits.commitPart(client, index % SHARD_COUNT, 1000)))
                        .isInstanceOf(CommitResult.Committed.class);
            }
            writer.trimLog();
        }
        writer.assertRetriesGetOriginalResults();
    }

    /** Each refused part delays the trim by the staging timeout, so the disks must hold the writes of that time. */
    @Test
    void keysLeaveRoomForWritesBesideTheRetriesOfARefusedKey() {
        fillDisksWithKeys();

        for (int index = 0; index < CAPACITY_BYTES / 1000; index++) {
            assertThat(scheduler.getResult(Commits.commitPart(client, index % SHARD_COUNT, 1000)))
                    .isInstanceOf(CommitResult.Committed.class);
            // A trim can free room for a few keys.
            assertThat(writer.appendNewKeys(100)).isLessThan(100);
            writer.trimLog();
            scheduler.runFor(Duration.ofSeconds(2));
        }
        writer.assertRetriesGetOriginalResults();
    }

    @ParameterizedTest(name = "entries of {0} bytes")
    @ValueSource(ints = {1000, 100_000})
    void leavesRoomForATrimAfterABurstBetweenTwoHeartbeats(int payloadBytes) {
        limitDisks(cluster.hosts);
        List<CompletableFuture<CommitResult>> calls = IntStream.range(0, 3 * CAPACITY_BYTES / payloadBytes)
                .mapToObj(index -> Commits.commitPart(client, index % SHARD_COUNT, payloadBytes))
                .toList();

        assertThat(calls.stream().map(scheduler::getResult))
                .hasAtLeastOneElementOfType(CommitResult.Committed.class)
                .hasAtLeastOneElementOfType(CommitResult.Refused.class)
                .doesNotHaveAnyElementsOfTypes(CommitResult.Unknown.class);
        assertUsableBytes(cluster.hosts, RESERVE_BYTES / 4);
        writer.trimLog();
        assertThat(writer.appendNewKeys(100)).isEqualTo(100);
    }

    @Test
    void replicaLeavesPartOfItsReserveWhileTheOthersAcceptAppends() {
        LogHost host = cluster.getLeader(0);
        limitDisks(List.of(host));
        assertThat(writer.appendNewKeys(5000)).isEqualTo(5000);
        assertUsableBytes(List.of(host), RESERVE_BYTES / 4);

        writer.trimLog();
        assertThat(scheduler.runUntil(host.server::isWritable, Duration.ofSeconds(10)))
                .isTrue();
    }

    private void fillDisksWithKeys() {
        limitDisks(cluster.hosts);
        do {
            writer.appendNewKeys(10_000);
            writer.trimLog();
        } while (writer.appendNewKeys(1) > 0);
    }

    private void limitDisks(List<LogHost> hosts) {
        hosts.forEach(host -> host.disk.setCapacityBytes(CAPACITY_BYTES));
        scheduler.runFor(Duration.ofSeconds(1));
    }

    private static void assertUsableBytes(List<LogHost> hosts, long minBytes) {
        assertThat(hosts)
                .allSatisfy(host -> assertThat(host.disk.getUsableBytes()).isGreaterThanOrEqualTo(minBytes));
    }
}
