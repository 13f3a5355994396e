package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.CommitResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.protocol.Replica;
import com.sonmar.logserver.wal.EntryKey;
import com.sonmar.logserver.wal.SegmentScanner;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.environment.Seeds;
import com.sonmar.simulation.log.LogCluster.LogHost;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A running node finds the damage of entries that nobody reads. All durations are simulated time. */
class ScrubTest {
    private static final int ENTRY_COUNT = 150;
    private static final Duration SCRUB_TIMEOUT = Duration.ofSeconds(90);

    /** The entries are small, so that the seeds also damage frame headers, file headers and the active segment. */
    @Test
    void keepsEveryEntryWhileEachDiskIsCorruptedInTurn() {
        Seeds.runSeeds(0, 40, seed -> {
            Fixture fixture = new Fixture(seed);
            fixture.appendEntries();
            for (LogHost host : fixture.cluster.hosts) {
                host.disk.corruptFiles(1);
                fixture.appendEntries();
                fixture.scheduler.runFor(SCRUB_TIMEOUT);
                assertThat(fixture.cluster.isReady()).isTrue();
            }

            fixture.cluster.hosts.forEach(LogHost::losePower);
            assertThat(fixture.cluster.hosts)
                    .extracting(ScrubTest::countIntactEntries)
                    .containsOnly(2 * 4 * ENTRY_COUNT + 1);
            return true;
        });
    }

    /** With two corrupt identity files, two disks would count as lost, and the shard would stay closed. */
    @Test
    void restartsAfterEachDiskWasCorruptedInTurn() {
        Fixture fixture = new Fixture(7);
        fixture.appendEntries();
        for (LogHost host : fixture.cluster.hosts) {
            host.disk.corruptFiles(1);
            fixture.scheduler.runFor(SCRUB_TIMEOUT);
        }

        fixture.cluster.hosts.forEach(LogHost::losePower);
        fixture.cluster.hosts.forEach(LogHost::start);

        fixture.cluster.waitUntilReady();
        fixture.appendEntries();
    }

    @Test
    void isNotReadyWhileACorruptEntryCannotBeReplaced() {
        Fixture fixture = new Fixture(7);
        fixture.appendEntries();
        List<Replica> followers =
                fixture.cluster.epochStore.getRecord(0).epoch().getFollowers();
        LogHost damagedHost = fixture.cluster.getHost(followers.getFirst());
        List<LogHost> otherHosts = fixture.cluster.hosts.stream()
                .filter(host -> host != damagedHost)
                .toList();
        otherHosts.forEach(host -> host.pause(SCRUB_TIMEOUT));
        damagedHost.disk.corruptFiles(1);

        assertThat(fixture.scheduler.runUntil(() -> !damagedHost.isReady(), SCRUB_TIMEOUT))
                .isTrue();
        assertThat(fixture.scheduler.runUntil(damagedHost::isReady, Duration.ofSeconds(20)))
                .isFalse();

        fixture.cluster.waitUntilReady();
        assertThat(countIntactEntries(damagedHost)).isEqualTo(2 * ENTRY_COUNT + 1);
    }

    @Test
    void trimmedEntriesLeaveAQuietDisk() {
        Fixture fixture = new Fixture(7);
        fixture.appendEntries();
        for (int round = 0; round < 2; round++) {
            fixture.scheduler.runFor(Duration.ofMinutes(11));
            fixture.scheduler.getResult(Commits.commitPart(fixture.client, 0, 20));
            Commits.trimToFreshCut(fixture.scheduler, fixture.client);
        }
        fixture.scheduler.runFor(Duration.ofMinutes(1));

        for (LogHost host : fixture.cluster.hosts) {
            assertThat(countIntactEntries(host)).isLessThan(ENTRY_COUNT);
        }
    }

    /** Counts the parts and commit records that a restart would find. */
    private static int countIntactEntries(LogHost host) {
        Set<EntryKey> keys = new HashSet<>();
        try {
            SegmentScanner.scanDisk(host.disk, (key, _, _) -> keys.add(key));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return keys.size();
    }

    private static final class Fixture {
        final Scheduler scheduler;
        final LogCluster cluster;
        private final LogClient client;

        Fixture(long seed) {
            scheduler = new Scheduler(seed);
            cluster = new LogCluster(scheduler, 3, 1);
            client = cluster.startClient();
            cluster.waitUntilReady();
        }

        void appendEntries() {
            for (int count = 0; count < ENTRY_COUNT; count++) {
                assertThat(scheduler.getResult(Commits.commitPart(client, 0, 20)))
                        .isInstanceOf(CommitResult.Committed.class);
            }
            scheduler.runFor(Duration.ofSeconds(1));
        }
    }
}
