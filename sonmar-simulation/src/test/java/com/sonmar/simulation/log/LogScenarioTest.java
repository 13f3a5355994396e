package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.CommitResult;
import com.sonmar.log.DataEntry;
import com.sonmar.log.LogClient;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.RefusalReason;
import com.sonmar.log.protocol.Epoch;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.logserver.replication.PeerProtocol;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.environment.SimulatedEpochStore;
import com.sonmar.simulation.log.LogCluster.LogHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted faults in the simulation. All durations are simulated time. */
@ParameterizedClass
@EnumSource(TargetShard.class)
class LogScenarioTest {
    private static final int SHARD_COUNT = 6;
    private static final byte[] PAYLOAD = new byte[1000];

    private final Scheduler scheduler = new Scheduler(7);
    private final LogCluster cluster = new LogCluster(scheduler, 3, SHARD_COUNT);
    private final LogClient client = cluster.startClient();

    @Parameter
    private TargetShard target;

    private int shard;

    @BeforeEach
    void startCluster() {
        shard = target.getNumber(cluster);
        cluster.waitUntilReady();
        scheduler.runFor(Duration.ofSeconds(10));
    }

    @Test
    void resumesWritesWithinTwoSecondsOfAPausedLeader() {
        cluster.getLeader(shard).pause(Duration.ofMinutes(1));

        assertThat(scheduler.runUntil(Commits.commitPart(client, 0, PAYLOAD.length)::isDone, Duration.ofSeconds(2)))
                .isTrue();
        assertThat(getEnd()).isEqualTo(1);
    }

    @Test
    void resumesWritesWithinOneSecondOfAKilledLeader() {
        cluster.getLeader(shard).kill();

        assertThat(scheduler.runUntil(Commits.commitPart(client, 0, PAYLOAD.length)::isDone, Duration.ofSeconds(1)))
                .isTrue();
        assertThat(getEnd()).isEqualTo(1);
    }

    @Test
    void keepsEpochsThroughShortPausesAndPausesOfTheWholeMachine() {
        List<ShardRecord> records = cluster.getRecords();
        for (int round = 0; round < 20; round++) {
            scheduler.drawElement(cluster.hosts).pause(Duration.ofMillis(700));
            scheduler.runFor(Duration.ofSeconds(1));
            cluster.hosts.forEach(host -> host.pause(Duration.ofSeconds(3)));
            scheduler.runFor(Duration.ofSeconds(4));
        }

        assertThat(cluster.getRecords()).isEqualTo(records);
    }

    @Test
    void keepsLeadershipOffANodeThatPausesRepeatedly() {
        LogHost host = cluster.getLeader(shard);
        for (int round = 0; round < 10; round++) {
            host.pause(Duration.ofMillis(1800));
            scheduler.runFor(Duration.ofSeconds(4));
            assertThat(cluster.getLeader(shard)).isNotSameAs(host);
        }

        scheduler.runFor(Duration.ofSeconds(10));
        assertThat(cluster.getLeader(shard)).isSameAs(host);
    }

    @Test
    void settlesWhileOneLinkIsCut() {
        cluster.network.cutLink("log-0", "log-1", Duration.ofHours(1));
        scheduler.runFor(Duration.ofSeconds(30));
        List<ShardRecord> records = cluster.getRecords();
        scheduler.runFor(Duration.ofSeconds(30));

        assertThat(cluster.getRecords()).isEqualTo(records);
        Commits.assertCommittedUpTo(commitPart(), 1);
    }

    @Test
    void servesAppendsAndCutRoundsWithoutTheMetadata() {
        Stream.of("log-0", "log-1", "log-2", "client-0")
                .forEach(name -> cluster.network.cutLink(name, SimulatedEpochStore.HOST, Duration.ofHours(1)));

        Commits.assertCommittedUpTo(commitPart(), 1);
        assertThat(getEnd()).isEqualTo(1);
    }

    @Test
    void movesShardsToNewNodesInDistinctZones() {
        appendEntries(20);
        addHostToEachZone();

        List<ShardRecord> records = cluster.getRecords();
        assertThat(records.subList(0, SHARD_COUNT))
                .extracting(record -> record.epoch().getLeader())
                .doesNotHaveDuplicates();
        assertThat(records).allSatisfy(record -> {
            assertThat(record.epoch().replicas())
                    .extracting(Replica::zone)
                    .hasSize(3)
                    .doesNotHaveDuplicates();
            assertThat(record.formerReplicas()).isEmpty();
        });
        assertThat(countReadableEntries()).isEqualTo(20);
    }

    @Test
    void survivesTheLossOfEachZoneAsSoonAsThePreviousOneIsReady() {
        addHostToEachZone();
        for (int zone = 0; zone < 3; zone++) {
            List<LogHost> zoneHosts = List.of(cluster.hosts.get(zone), cluster.hosts.get(zone + 3));
            zoneHosts.forEach(LogHost::wipeDisk);
            appendEntries(5);
            scheduler.runFor(Duration.ofSeconds(5));
            assertThat(getEnd()).isEqualTo(5 * (zone + 1));
            zoneHosts.forEach(LogHost::start);
            cluster.waitUntilReady();
        }

        assertThat(countReadableEntries()).isEqualTo(15);
    }

    @Test
    void replacesAFailedNodeWithinItsZone() {
        addHostToEachZone();
        for (LogHost host : cluster.hosts) {
            for (int dataShard = 0; dataShard < SHARD_COUNT; dataShard++) {
                scheduler.getResult(Commits.commitPart(client, dataShard, PAYLOAD.length));
            }
            host.kill();
            scheduler.runFor(Duration.ofSeconds(3));

            assertThat(cluster.getRecords())
                    .allSatisfy(record -> assertThat(record.epoch().replicas())
                            .extracting(Replica::zone)
                            .hasSize(3)
                            .doesNotHaveDuplicates());
            host.start();
            scheduler.runFor(Duration.ofSeconds(20));
        }
    }

    @Test
    void survivesTheLossOfEveryDiskInTurn() {
        appendEntries(20);
        for (LogHost host : cluster.hosts) {
            host.wipeDisk();
            host.start();
            cluster.waitUntilReady();
        }

        assertThat(countReadableEntries()).isEqualTo(20);
    }

    @ParameterizedTest(name = "empty disk: {0}")
    @ValueSource(booleans = {true, false})
    void waitsForTheOnlyIntactCopyInsteadOfSealingShort(boolean isDiskEmpty) {
        var commit = prepareCommit(PAYLOAD.length);
        Epoch epoch = cluster.epochStore.getRecord(shard).epoch();
        LogHost leader = cluster.getLeader(shard);
        LogHost follower = cluster.getHost(epoch.getFollowers().getFirst());
        Map<String, byte[]> oldDisk = isDiskEmpty ? Map.of() : follower.disk.takeSnapshot();
        cluster.network.cutLink(leader.name, epoch.getFollowers().getLast().name(), Duration.ofSeconds(1));
        Commits.assertCommittedUpTo(scheduler.getResult(commit.apply(client)), 1);
        leader.kill();
        follower.kill();
        follower.disk.restoreSnapshot(oldDisk);
        follower.start();

        target.assertUnavailable(scheduler, client);
        assertThat(follower.isReady()).isFalse();
        leader.start();
        cluster.waitUntilReady();
        assertThat(countReadableEntries()).isEqualTo(1);
    }

    @Test
    void keepsAnEntryThatOnlyTheFollowersFsynced() {
        LogHost leader = cluster.getLeader(shard);
        leader.setMaxDiskDelay(Duration.ofDays(1));
        appendEntries(1);
        listFollowers().forEach(follower -> follower.pause(Duration.ofSeconds(20)));
        leader.losePower();
        leader.setMaxDiskDelay(Duration.ZERO);
        leader.start();

        target.assertUnavailable(scheduler, client);
        cluster.waitUntilReady();
        assertThat(countReadableEntries()).isEqualTo(1);
    }

    @Test
    void keepsEachAcknowledgedEntryThroughConsecutiveFailovers() {
        for (int entryCount = 1; entryCount <= 6; entryCount++) {
            appendEntries(1);
            LogHost leader = cluster.getLeader(shard);
            leader.losePower();
            scheduler.schedule(Duration.ofMillis(500), leader::start);
            assertThat(countReadableEntries()).isEqualTo(entryCount);
        }
    }

    @Test
    void keepsAnEntryWhenASecondDiskIsLostAfterAStalledClaim() {
        var commit = prepareCommit(PAYLOAD.length);
        LogHost leader = cluster.getLeader(shard);
        List<LogHost> followers = listFollowers();
        cluster.network.cutLink(leader.name, followers.getLast().name, Duration.ofMillis(50));
        Commits.assertCommittedUpTo(scheduler.getResult(commit.apply(client)), 1);
        runOnFenceReply(
                _ -> true, fence -> cluster.getHost(fence.record().claimant()).pause(Duration.ofSeconds(10)));

        for (LogHost holder : List.of(leader, followers.getFirst())) {
            holder.wipeDisk();
            holder.start();
            assertThat(scheduler.runUntil(holder::isReady, Duration.ofMinutes(1)))
                    .isTrue();
        }
        assertThat(cluster.getClaimCounts()).containsKey("stalled_claim");
        assertThat(countReadableEntries()).isEqualTo(1);
    }

    @Test
    void endsRecoveryWhenTheOnlyCopyOfTheLongestLogIsLost() {
        var commit = prepareCommit(PAYLOAD.length);
        LogHost leader = cluster.getLeader(shard);
        LogHost follower = listFollowers().getFirst();
        listFollowers().forEach(other -> cluster.network.cutLink(leader.name, other.name, Duration.ofMillis(20)));
        CompletableFuture<CommitResult> call = commit.apply(client);
        scheduler.runFor(Duration.ofMillis(20));
        runOnFenceReply(reply -> reply.acceptedEnd() == target.getInitialEnd() + 1, _ -> leader.wipeDisk());
        follower.kill();
        follower.start();
        assertThat(scheduler.runUntil(() -> !leader.isRunning(), Duration.ofSeconds(1)))
                .isTrue();
        leader.start();

        cluster.waitUntilReady();
        assertThat(cluster.epochStore.getRecord(shard).epoch().startPosition()).isEqualTo(target.getInitialEnd());
        Commits.assertCommittedUpTo(scheduler.getResult(call), 1);
    }

    @Test
    void returningLeaderDoesNotServeItsUncommittedEntry() {
        LogHost leader = cluster.getLeader(shard);
        var commit = prepareCommit(1);
        LogClient crashingClient = cluster.startClient();
        scheduler.runFor(Duration.ofSeconds(1));
        cluster.isolateFromPeersAndMetadata(leader, Duration.ofSeconds(10));
        CompletableFuture<CommitResult> call = commit.apply(crashingClient);
        scheduler.runFor(Duration.ofMillis(100));
        assertThat(call).isNotDone();
        cluster.clientProcesses.getLast().crash();
        Commits.assertCommittedUpTo(commitPart(), 1);

        assertThat(scheduler.runUntil(() -> cluster.getLeader(shard) == leader, Duration.ofMinutes(1)))
                .isTrue();
        assertThat(scheduler
                        .getResult(client.read(new ReadRequest(0, 0, null, 5000, Duration.ZERO)))
                        .entries())
                .extracting(DataEntry::payload)
                .containsExactly(PAYLOAD);
    }

    @Test
    void keepsAnEntryThatRecoveryFoundOnlyInThePageCache() {
        // The more sectors an entry has, the less likely it is to survive a power loss by chance.
        var commit = prepareCommit(30_000);
        cluster.hosts.forEach(host -> host.disk.setNextForceFault(host::kill));
        CompletableFuture<CommitResult> call = commit.apply(client);
        scheduler.runFor(Duration.ofMillis(100));
        assertThat(cluster.hosts).noneMatch(LogHost::isRunning);
        cluster.hosts.forEach(LogHost::start);
        Commits.assertCommittedUpTo(scheduler.getResult(call), 1);
        assertThat(cluster.epochStore.getRecord(shard).epoch().startPosition()).isEqualTo(target.getInitialEnd() + 1);

        cluster.hosts.forEach(LogHost::losePower);
        cluster.hosts.forEach(LogHost::start);
        assertThat(countReadableEntries()).isEqualTo(1);
    }

    @Test
    void refusesToServeAfterLosingTwoDisks() {
        commitPart();
        List<LogHost> wipedHosts = cluster.hosts.subList(0, 2);
        wipedHosts.forEach(LogHost::wipeDisk);
        wipedHosts.forEach(LogHost::start);

        target.assertUnavailable(scheduler, client);
        assertThat(wipedHosts).noneMatch(LogHost::isReady);
    }

    @Test
    void stopsGrowingWhenAnIdleLogIsTrimmedRepeatedly() {
        appendEntries(3);
        Commits.trimToFreshCut(scheduler, client);
        scheduler.runFor(Duration.ofSeconds(1));
        List<Map<String, byte[]>> disks = cluster.takeSnapshots();
        for (int round = 0; round < 5; round++) {
            Commits.trimToFreshCut(scheduler, client);
            scheduler.runFor(Duration.ofMinutes(1));
        }

        assertThat(cluster.epochStore.getRecord(shard).trimPosition()).isEqualTo(3);
        assertThat(cluster.takeSnapshots()).usingRecursiveComparison().isEqualTo(disks);
    }

    @Test
    void refusesAppendsOnFullDisksUntilTheLogIsTrimmed() {
        cluster.hosts.forEach(host -> host.disk.setCapacityBytes(100 << 10));
        for (int round = 0; round < 3; round++) {
            CommitResult result = commitPart();
            assertThat(result).isInstanceOf(CommitResult.Committed.class);
            while (result instanceof CommitResult.Committed) {
                scheduler.runFor(Duration.ofMillis(50));
                result = commitPart();
            }
            Commits.assertRefused(result, RefusalReason.DISK_FULL);
            Commits.trimToFreshCut(scheduler, client);
            scheduler.runFor(Duration.ofSeconds(1));
        }
    }

    @Test
    void refusesNoAppendWhileOnlyTheLeadersDiskIsFull() {
        LogHost host = cluster.getLeader(shard);
        host.disk.setCapacityBytes(0);

        for (int round = 0; round < 100; round++) {
            appendEntries(1);
            scheduler.runFor(Duration.ofMillis(20));
        }

        assertThat(cluster.getLeader(shard)).isNotSameAs(host);
    }

    @Test
    void replacesAReplicaWhoseDiskStalls() {
        cluster.addHost();
        scheduler.runFor(Duration.ofSeconds(30));
        LogHost host = cluster.getLeader(shard);
        host.setMaxDiskDelay(Duration.ofDays(1));
        appendEntries(5);

        scheduler.runFor(Duration.ofSeconds(40));

        assertThat(cluster.getRecords()).noneMatch(record -> record.epoch().hasNode(host.name));
        assertThat(countReadableEntries()).isEqualTo(5);
    }

    @Test
    void drainedNodeHoldsNoReplica() {
        appendEntries(20);
        LogHost host = cluster.getLeader(shard);
        host.server.startDrain();
        scheduler.runFor(Duration.ofSeconds(30));
        assertThat(host.server.isDrained()).as("with only two other nodes").isFalse();

        cluster.addHost();

        assertThat(scheduler.runUntil(host.server::isDrained, Duration.ofMinutes(1)))
                .isTrue();
        assertThat(cluster.getRecords()).noneMatch(record -> record.epoch().hasNode(host.name));
        host.wipeDisk();
        assertThat(countReadableEntries()).isEqualTo(20);
    }

    private CommitResult commitPart() {
        return scheduler.getResult(Commits.commitPart(client, 0, PAYLOAD.length));
    }

    private void appendEntries(int count) {
        for (int index = 0; index < count; index++) {
            assertThat(commitPart()).isInstanceOf(CommitResult.Committed.class);
        }
    }

    private List<LogHost> listFollowers() {
        return cluster.epochStore.getRecord(shard).epoch().getFollowers().stream()
                .map(cluster::getHost)
                .toList();
    }

    /** Runs {@code action} once, just after a matching reply has been sent. */
    private void runOnFenceReply(Predicate<PeerProtocol.FenceReply> condition, Consumer<PeerProtocol.Fence> action) {
        cluster.network.setReplyObserver((request, reply) -> {
            if (request instanceof PeerProtocol.Fence fence
                    && fence.record().shard() == shard
                    && condition.test((PeerProtocol.FenceReply) reply)) {
                cluster.network.setReplyObserver((_, _) -> {});
                scheduler.schedule(Duration.ZERO, () -> action.accept(fence));
            }
        });
    }

    private long getEnd() {
        return scheduler.getResult(client.runCutRound()).positions().getFirst();
    }

    private int countReadableEntries() {
        return Commits.readEntries(scheduler, client).size();
    }

    private void addHostToEachZone() {
        for (int count = 0; count < 3; count++) {
            cluster.addHost();
        }
        scheduler.runFor(Duration.ofSeconds(30));
    }

    private Function<LogClient, CompletableFuture<CommitResult>> prepareCommit(int payloadBytes) {
        return target.prepareCommit(scheduler, client, new byte[payloadBytes]);
    }
}
