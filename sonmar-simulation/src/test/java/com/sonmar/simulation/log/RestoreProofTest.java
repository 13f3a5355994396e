package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.sonmar.log.CommitResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.restore.ChainBuilder;
import com.sonmar.log.restore.RecoveredShard;
import com.sonmar.log.restore.RestoreProtocol;
import com.sonmar.log.restore.RestoreProtocol.Inventory;
import com.sonmar.logserver.restore.InventoryBuilder;
import com.sonmar.logserver.restore.RecordLocations;
import com.sonmar.logserver.wal.DiskIdentity;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.environment.Seeds;
import com.sonmar.simulation.environment.SimulatedDisk;
import com.sonmar.simulation.log.LogCluster.LogHost;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whichever disks a restore has, it recovers every acknowledged entry or reports a possible loss. */
class RestoreProofTest {
    private static final String LOG_ID = "simulation";
    private static final int SEEDS_PER_CORE = 15;
    private static final Duration FOREVER = Duration.ofDays(1);

    /** No stored record names the fourth node, one replica is down, and the disk of another does not store the claim. */
    @ParameterizedTest(name = "the disk hangs: {0}")
    @ValueSource(booleans = {true, false})
    void addsNoNodeThatOnlyOneDiskHasRecorded(boolean isDiskHung) {
        Scenario scenario = new Scenario(1, 3);
        List<LogHost> replicas = scenario.listReplicas();
        if (isDiskHung) {
            replicas.get(1).setMaxDiskDelay(FOREVER);
        } else {
            replicas.get(1).disk.setCapacityBytes(0);
        }
        replicas.get(2).kill();
        scenario.cluster.addHost();

        scenario.appendAndCheck(30);

        ShardRecord record = scenario.cluster.epochStore.getRecord(0);
        scenario.scheduler.runFor(Duration.ofSeconds(30));
        assertThat(scenario.cluster.epochStore.getRecord(0)).isEqualTo(record);
        assertThat(scenario.scheduler
                        .getResult(scenario.client.runCutRound())
                        .positions()
                        .getFirst())
                .isGreaterThanOrEqualTo(scenario.acknowledgedEnd);
    }

    @Test
    void replacesALostReplicaAndThenNeedsTwoOfTheNewThreeDisks() {
        Scenario scenario = new Scenario(1, 5);
        LogHost lostHost = scenario.listReplicas().getFirst();
        lostHost.kill();

        scenario.appendAndCheck(20);

        List<LogHost> replicas = scenario.listReplicas();
        assertThat(replicas).hasSize(3).doesNotContain(lostHost);
        for (Set<LogHost> hosts : Sets.combinations(Set.copyOf(replicas), 2)) {
            List<Inventory> disks = hosts.stream().map(scenario::scanDisk).toList();
            assertThat(new ChainBuilder(0, disks).buildChain(0).lossReason()).isNull();
        }
    }

    @Test
    void reportsEveryLossUnderRandomFaults() {
        List<Long> acknowledgedEnds = Seeds.runSeeds(SEEDS_PER_CORE, seed -> {
            Scenario scenario = new Scenario(seed, 3 + (int) (seed % 4));
            for (int round = 0; round < 15; round++) {
                scenario.injectFault();
                scenario.appendAndCheck(scenario.scheduler.random.nextInt(1, 6));
            }
            return scenario.acknowledgedEnd;
        });

        assertThat(acknowledgedEnds.stream().mapToLong(end -> end).average().orElseThrow())
                .isGreaterThan(10);
    }

    private static final class Scenario {
        final Scheduler scheduler;
        final LogCluster cluster;
        final LogClient client;
        long acknowledgedEnd;

        Scenario(long seed, int nodeCount) {
            scheduler = new Scheduler(seed);
            cluster = new LogCluster(scheduler, nodeCount, 1);
            client = cluster.startClient();
            cluster.waitUntilReady();
            scheduler.runFor(Duration.ofSeconds(10));
        }

        List<LogHost> listReplicas() {
            return cluster.epochStore.getRecord(0).epoch().replicas().stream()
                    .map(cluster::getHost)
                    .toList();
        }

        /** Stops a replica, or fills or slows its disk, for up to 15 s. */
        void injectFault() {
            LogHost host = scheduler.drawElement(listReplicas());
            Duration duration = scheduler.drawDelay(Duration.ofSeconds(15));
            if (host.isRunning() && scheduler.drawChance(0.4)) {
                host.losePower();
                scheduler.schedule(duration, host::start);
            } else if (scheduler.drawChance(0.5)) {
                host.disk.setCapacityBytes(0);
                scheduler.schedule(duration, () -> host.disk.setCapacityBytes(Long.MAX_VALUE / 2));
            } else {
                host.setMaxDiskDelay(Duration.ofSeconds(8));
                scheduler.schedule(duration, () -> host.setMaxDiskDelay(Duration.ofMillis(2)));
            }
        }

        /** Appends an entry every 500 ms, and restores from each subset of the disks in between. */
        void appendAndCheck(int entryCount) {
            for (int index = 0; index < entryCount; index++) {
                var _ = Commits.commitPart(client, 0, 100).thenAccept(result -> {
                    if (result instanceof CommitResult.Committed committed) {
                        acknowledgedEnd =
                                Math.max(acknowledgedEnd, committed.positions().getFirst());
                    }
                });
                scheduler.runFor(Duration.ofMillis(500));
                List<Inventory> inventories =
                        cluster.hosts.stream().map(this::scanDisk).toList();
                Sets.powerSet(new LinkedHashSet<>(inventories)).forEach(disks -> checkRestore(List.copyOf(disks)));
            }
        }

        private void checkRestore(List<Inventory> disks) {
            RecoveredShard shard = new ChainBuilder(0, disks).buildChain(0);
            if (shard.lossReason() == null) {
                assertThat(shard.endPosition())
                        .as("the end of a restore that reports no loss, from %s", disks)
                        .isGreaterThanOrEqualTo(acknowledgedEnd);
            }
        }

        /** Reads what a power loss would leave. */
        Inventory scanDisk(LogHost host) {
            SimulatedDisk disk = new SimulatedDisk(scheduler.random);
            disk.restoreSnapshot(host.disk.takeSnapshot());
            try {
                long diskId = DiskIdentity.loadDiskId(disk, LOG_ID, scheduler.random);
                Replica node = new Replica(host.name, 0, diskId, "", new NodeAddress(host.name, 1));
                return InventoryBuilder.scanDisk(
                        disk, node, new RestoreProtocol.Scan(LOG_ID, 0), new RecordLocations());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
