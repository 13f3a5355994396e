package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.StagedPart;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.restore.ChainBuilder;
import com.sonmar.log.restore.CommitReplay;
import com.sonmar.log.restore.RecoveredLog;
import com.sonmar.log.restore.RestoreProtocol;
import com.sonmar.log.restore.RestoreProtocol.Inventory;
import com.sonmar.logserver.restore.InventoryBuilder;
import com.sonmar.logserver.restore.RecordLocations;
import com.sonmar.logserver.wal.DiskIdentity;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.environment.Seeds;
import com.sonmar.simulation.environment.SimulatedDisk;
import com.sonmar.simulation.log.LogCluster.LogHost;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whichever disks a restore has, it ends at a commit, and recovers every acknowledged one or reports a possible loss. */
class RestoreProofTest {
    private static final String LOG_ID = "simulation";
    private static final int SEEDS_PER_CORE = 15;
    private static final Duration FOREVER = Duration.ofDays(1);

    /** No stored record names the fourth node, one replica is down, and the disk of another does not store the claim. */
    @ParameterizedTest(name = "the disk hangs: {0}")
    @ValueSource(booleans = {true, false})
    void addsNoNodeThatOnlyOneDiskHasRecorded(boolean isDiskHung) {
        Scenario scenario = new Scenario(1, 3, 1);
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
        Scenario scenario = new Scenario(1, 5, 1);
        LogHost lostHost = scenario.listReplicas().getFirst();
        lostHost.kill();

        scenario.appendAndCheck(20);

        List<LogHost> replicas = scenario.listReplicas();
        assertThat(replicas).hasSize(3).doesNotContain(lostHost);
        for (Set<LogHost> hosts : Sets.combinations(Set.copyOf(replicas), 2)) {
            List<Inventory> disks = hosts.stream()
                    .map(host -> scenario.scanDisk(host).inventory())
                    .toList();
            assertThat(new ChainBuilder(0, disks).buildChain(0).lossReason()).isNull();
        }
    }

    @Test
    void reportsEveryLossUnderRandomFaults() {
        List<Long> acknowledgedEnds = Seeds.runSeeds(SEEDS_PER_CORE, seed -> {
            Scenario scenario = new Scenario(seed, 3 + (int) (seed % 4), 2);
            for (int round = 0; round < 15; round++) {
                scenario.injectFault();
                if (scenario.scheduler.drawChance(0.3)) {
                    scenario.backUpAndTrim();
                }
                scenario.appendAndCheck(scenario.scheduler.random.nextInt(1, 6));
            }
            return scenario.acknowledgedEnd;
        });

        assertThat(acknowledgedEnds.stream().mapToLong(end -> end).average().orElseThrow())
                .isGreaterThan(10);
    }

    private record ScannedDisk(SimulatedDisk disk, RecordLocations locations, Inventory inventory) {
        List<byte[]> readRecords(RestoreProtocol.EntryRange range) {
            try {
                return locations.readRecords(disk, range);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private static final class Scenario {
        final Scheduler scheduler;
        final LogCluster cluster;
        final LogClient client;
        long acknowledgedEnd;
        long backupEnd;

        Scenario(long seed, int nodeCount, int shardCount) {
            scheduler = new Scheduler(seed);
            cluster = new LogCluster(scheduler, nodeCount, shardCount);
            client = cluster.startClient();
            cluster.waitUntilReady();
            scheduler.runFor(Duration.ofSeconds(10));
        }

        List<LogHost> listReplicas() {
            return cluster.epochStore.getRecord(0).epoch().replicas().stream()
                    .map(cluster::getHost)
                    .toList();
        }

        void backUpAndTrim() {
            backupEnd = acknowledgedEnd;
            var _ = client.trim(Collections.nCopies(cluster.shardCount, backupEnd));
        }

        /** Stops a replica of any shard, or fills or slows its disk, for up to 15 s. */
        void injectFault() {
            LogHost host = cluster.getHost(scheduler.drawElement(
                    scheduler.drawElement(cluster.getRecords()).epoch().replicas()));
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

        /** Commits a part in each shard every 500 ms, and restores from each subset of the disks in between. */
        void appendAndCheck(int entryCount) {
            for (int index = 0; index < entryCount; index++) {
                var _ = commitParts().thenAccept(result -> {
                    if (result instanceof CommitResult.Committed committed) {
                        acknowledgedEnd =
                                Math.max(acknowledgedEnd, committed.positions().getFirst());
                    }
                });
                scheduler.runFor(Duration.ofMillis(500));
                List<ScannedDisk> disks =
                        cluster.hosts.stream().map(this::scanDisk).toList();
                Sets.powerSet(new LinkedHashSet<>(disks)).forEach(this::checkRestore);
            }
        }

        private CompletableFuture<CommitResult> commitParts() {
            List<CompletableFuture<StagedPart>> parts = IntStream.range(0, cluster.shardCount)
                    .mapToObj(shard -> client.stagePart(new LogPart(shard, 1, 1, new byte[100])))
                    .toList();
            return CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
                    .thenCompose(_ -> client.commit(CommitRequest.createBuilder(0)
                            .addParts(
                                    parts.stream().map(CompletableFuture::join).toList())
                            .buildRequest()));
        }

        private void checkRestore(Set<ScannedDisk> disks) {
            Map<Replica, ScannedDisk> disksByNode =
                    Maps.uniqueIndex(disks, disk -> disk.inventory().node());
            List<Inventory> inventories =
                    disks.stream().map(ScannedDisk::inventory).toList();
            CatalogBackup backup = new CatalogBackup(new ClusterInfo(LOG_ID, cluster.shardCount), List.of())
                    .withCut(new CatalogBackup.LogCut(
                            Collections.nCopies(cluster.shardCount, backupEnd), List.of(), false));
            RecoveredLog log = new CommitReplay(
                            backup,
                            inventories,
                            (disk, range) -> disksByNode.get(disk.node()).readRecords(range))
                    .replayRecords()
                    .orElse(null);
            // An epoch that no disk has recorded may start with a trim, so a restore cannot trust what precedes it.
            if (disks.size() == cluster.hosts.size()
                    && cluster.getRecords().stream()
                            .allMatch(current -> inventories.stream()
                                    .flatMap(disk -> disk.records().stream())
                                    .anyMatch(stored ->
                                            stored.shard() == current.shard() && stored.isSameVersion(current)))) {
                assertThat(log == null ? "no replay" : log.lossReason())
                        .as("the loss with all disks %s", inventories)
                        .isNull();
            }
            if (log != null) {
                long end = log.endPositions().getFirst();
                assertThat(log.endPositions()).containsOnly(end);
                assertThat(log.startPositions()).allMatch(start -> start <= backupEnd);
                assertThat(end)
                        .as("the end of a restore whose loss is '%s', from %s", log.lossReason(), inventories)
                        .isGreaterThanOrEqualTo(log.lossReason() == null ? acknowledgedEnd : backupEnd);
            }
        }

        /** Reads what a power loss would leave. */
        ScannedDisk scanDisk(LogHost host) {
            SimulatedDisk disk = new SimulatedDisk(scheduler.random);
            disk.restoreSnapshot(host.disk.takeSnapshot());
            try {
                long diskId = DiskIdentity.loadDiskId(disk, LOG_ID, scheduler.random);
                Replica node = new Replica(host.name, 0, diskId, "", new NodeAddress(host.name, 1));
                RecordLocations locations = new RecordLocations();
                return new ScannedDisk(
                        disk,
                        locations,
                        InventoryBuilder.scanDisk(disk, node, new RestoreProtocol.Scan(LOG_ID, 0), locations));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
