package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.log.AppendRequest;
import com.sonmar.log.AppendResult;
import com.sonmar.log.DataEntry;
import com.sonmar.log.IdempotentPart;
import com.sonmar.log.LogClient;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.RefusalReason;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.Epoch;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.logserver.replication.PeerProtocol;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.environment.SimulatedEpochStore;
import com.sonmar.simulation.log.LogCluster.LogHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted faults in the simulation. All durations are simulated time. */
class LogScenarioTest {
    private static final int SHARD_COUNT = 6;
    private static final byte[] PAYLOAD = new byte[1000];

    private final Scheduler scheduler = new Scheduler(7);
    private final LogCluster cluster = new LogCluster(scheduler, 3, SHARD_COUNT);
    private final LogClient client = cluster.startClient();

    @BeforeEach
    void startCluster() {
        cluster.waitUntilReady();
        scheduler.runFor(Duration.ofSeconds(10));
    }

    @Test
    void resumesWritesWithinTwoSecondsOfAPausedLeader() {
        cluster.getLeader(0).pause(Duration.ofMinutes(1));

        assertThat(scheduler.runUntil(client.append(createRequest())::isDone, Duration.ofSeconds(2)))
                .isTrue();
        assertThat(getEnd()).isEqualTo(1);
    }

    @Test
    void resumesWritesWithinOneSecondOfAKilledLeader() {
        cluster.getLeader(0).kill();

        assertThat(scheduler.runUntil(client.append(createRequest())::isDone, Duration.ofSeconds(1)))
                .isTrue();
        assertThat(getEnd()).isEqualTo(1);
    }

    @Test
    void readsSealedEntriesWithoutWaitingForAPausedReplica() {
        appendEntries(1);
        cluster.getLeader(0).pause(Duration.ofMinutes(1));
        appendEntries(1);
        cluster.hosts.forEach(host -> host.setMaxDiskDelay(Duration.ofMillis(200)));

        // The live replicas refuse the reads that exceed their queues.
        List<CompletableFuture<ReadResult>> reads = Stream.generate(
                        () -> client.read(new ReadRequest(0, 0, null, 5000, Duration.ZERO)))
                .limit(200)
                .toList();

        assertThat(scheduler.runUntil(() -> reads.stream().allMatch(CompletableFuture::isDone), Duration.ofSeconds(1)))
                .isTrue();
        assertThat(reads).allMatch(read -> read.join().entries().size() == 1);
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
        LogHost host = cluster.getLeader(0);
        for (int round = 0; round < 10; round++) {
            host.pause(Duration.ofMillis(1800));
            scheduler.runFor(Duration.ofSeconds(4));
            assertThat(cluster.getLeader(0)).isNotSameAs(host);
        }

        scheduler.runFor(Duration.ofSeconds(10));
        assertThat(cluster.getLeader(0)).isSameAs(host);
    }

    @Test
    void settlesWhileOneLinkIsCut() {
        cluster.network.cutLink("log-0", "log-1", Duration.ofHours(1));
        scheduler.runFor(Duration.ofSeconds(30));
        List<ShardRecord> records = cluster.getRecords();
        scheduler.runFor(Duration.ofSeconds(30));

        assertThat(cluster.getRecords()).isEqualTo(records);
        assertThat(append(createRequest())).isEqualTo(new AppendResult.Committed(0, 1));
    }

    @Test
    void servesAppendsAndCutRoundsWithoutTheMetadata() {
        Stream.of("log-0", "log-1", "log-2", "client-0")
                .forEach(name -> cluster.network.cutLink(name, SimulatedEpochStore.HOST, Duration.ofHours(1)));

        assertThat(append(createRequest())).isEqualTo(new AppendResult.Committed(0, 1));
        assertThat(getEnd()).isEqualTo(1);
    }

    @Test
    void movesShardsToNewNodesInDistinctZones() {
        appendEntries(20);
        addHostToEachZone();

        List<ShardRecord> records = cluster.getRecords();
        assertThat(records).extracting(record -> record.epoch().getLeader()).doesNotHaveDuplicates();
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
            for (int shard = 0; shard < SHARD_COUNT; shard++) {
                append(AppendRequest.of(shard, 1, 0, PAYLOAD, 1));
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
        Epoch epoch = cluster.epochStore.getRecord(0).epoch();
        LogHost leader = cluster.getLeader(0);
        LogHost follower = cluster.getHost(epoch.getFollowers().getFirst());
        Map<String, byte[]> oldDisk = isDiskEmpty ? Map.of() : follower.disk.takeSnapshot();
        cluster.network.cutLink(leader.name, epoch.getFollowers().getLast().name(), Duration.ofSeconds(1));
        append(createRequest());
        leader.kill();
        follower.kill();
        follower.disk.restoreSnapshot(oldDisk);
        follower.start();

        assertThatThrownBy(this::getEnd).hasMessageContaining("no confirmed leader");
        assertThat(follower.isReady()).isFalse();
        leader.start();
        cluster.waitUntilReady();
        assertThat(countReadableEntries()).isEqualTo(1);
    }

    @Test
    void keepsAnEntryThatOnlyTheFollowersFsynced() {
        LogHost leader = cluster.getLeader(0);
        leader.setMaxDiskDelay(Duration.ofDays(1));
        appendEntries(1);
        listFollowers().forEach(follower -> follower.pause(Duration.ofSeconds(20)));
        leader.losePower();
        leader.setMaxDiskDelay(Duration.ZERO);
        leader.start();

        assertThatThrownBy(this::getEnd).hasMessageContaining("no confirmed leader");
        cluster.waitUntilReady();
        assertThat(countReadableEntries()).isEqualTo(1);
    }

    @Test
    void keepsEachAcknowledgedEntryThroughConsecutiveFailovers() {
        for (int entryCount = 1; entryCount <= 6; entryCount++) {
            appendEntries(1);
            LogHost leader = cluster.getLeader(0);
            leader.losePower();
            scheduler.schedule(Duration.ofMillis(500), leader::start);
            assertThat(countReadableEntries()).isEqualTo(entryCount);
        }
    }

    @Test
    void deposedLeaderConfirmsNoCutRound() {
        LogHost leader = cluster.getLeader(0);
        isolateFromPeersAndMetadata(leader, Duration.ofHours(1));
        cluster.network.cutLink(SimulatedEpochStore.HOST, "client-0", Duration.ofHours(1));
        assertThat(scheduler.getResult(cluster.startClient().append(createRequest())))
                .isEqualTo(new AppendResult.Committed(0, 1));
        cluster.network.cutLink("client-0", cluster.getLeader(0).name, Duration.ofHours(1));

        assertThatThrownBy(this::getEnd).hasMessageContaining("no confirmed leader");
    }

    @Test
    void keepsAnEntryWhenASecondDiskIsLostAfterAStalledClaim() {
        LogHost leader = cluster.getLeader(0);
        List<LogHost> followers = listFollowers();
        cluster.network.cutLink(leader.name, followers.getLast().name, Duration.ofMillis(50));
        appendEntries(1);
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
        LogHost leader = cluster.getLeader(0);
        LogHost follower = listFollowers().getFirst();
        listFollowers().forEach(other -> cluster.network.cutLink(leader.name, other.name, Duration.ofMillis(20)));
        CompletableFuture<AppendResult> call = client.append(createRequest());
        scheduler.runFor(Duration.ofMillis(20));
        runOnFenceReply(reply -> reply.acceptedEnd() == 1, _ -> leader.wipeDisk());
        follower.kill();
        follower.start();
        assertThat(scheduler.runUntil(() -> !leader.isRunning(), Duration.ofSeconds(1)))
                .isTrue();
        leader.start();

        cluster.waitUntilReady();
        assertThat(cluster.epochStore.getRecord(0).epoch().startPosition()).isZero();
        assertThat(scheduler.getResult(call)).isEqualTo(new AppendResult.Committed(0, 1));
    }

    @Test
    void returningLeaderDoesNotServeItsUncommittedEntry() {
        LogHost leader = cluster.getLeader(0);
        LogClient crashingClient = cluster.startClient();
        scheduler.runFor(Duration.ofSeconds(1));
        isolateFromPeersAndMetadata(leader, Duration.ofSeconds(10));
        CompletableFuture<AppendResult> call = crashingClient.append(AppendRequest.of(0, 1, 0, new byte[] {1}, 1));
        scheduler.runFor(Duration.ofMillis(100));
        assertThat(call).isNotDone();
        cluster.clientProcesses.getLast().crash();
        assertThat(append(createRequest())).isEqualTo(new AppendResult.Committed(0, 1));

        assertThat(scheduler.runUntil(() -> cluster.getLeader(0) == leader, Duration.ofMinutes(1)))
                .isTrue();
        assertThat(scheduler
                        .getResult(client.read(new ReadRequest(0, 0, null, 5000, Duration.ZERO)))
                        .entries())
                .extracting(DataEntry::payload)
                .containsExactly(PAYLOAD);
    }

    @Test
    void keepsAnEntryThatRecoveryFoundOnlyInThePageCache() {
        cluster.hosts.forEach(host -> host.disk.setNextForceFault(host::kill));
        // The more sectors an entry has, the less likely it is to survive a power loss by chance.
        CompletableFuture<AppendResult> call = client.append(AppendRequest.of(0, 1, 0, new byte[30_000], 1));
        scheduler.runFor(Duration.ofMillis(100));
        assertThat(cluster.hosts).noneMatch(LogHost::isRunning);
        cluster.hosts.forEach(LogHost::start);
        assertThat(scheduler.getResult(call)).isEqualTo(new AppendResult.Committed(0, 1));
        assertThat(cluster.epochStore.getRecord(0).epoch().startPosition()).isEqualTo(1);

        cluster.hosts.forEach(LogHost::losePower);
        cluster.hosts.forEach(LogHost::start);
        assertThat(countReadableEntries()).isEqualTo(1);
    }

    @Test
    void refusesToServeAfterLosingTwoDisks() {
        append(createRequest());
        List<LogHost> wipedHosts = cluster.hosts.subList(0, 2);
        wipedHosts.forEach(LogHost::wipeDisk);
        wipedHosts.forEach(LogHost::start);

        assertThatThrownBy(this::getEnd).hasMessageContaining("no confirmed leader");
        assertThat(wipedHosts).noneMatch(LogHost::isReady);
    }

    @Test
    void remembersKeysAndBarriersForAnHourThroughTrimmingAndRestart() {
        AppendRequest request = createRequest().withIdempotentPart(new IdempotentPart("load-17", 0));
        AppendResult original = append(request);
        scheduler.getResult(client.writeBarrier(5));
        for (int round = 0; round < 3; round++) {
            append(AppendRequest.of(0, 1, 5, new byte[2 * LogCluster.SEGMENT_BYTES], 1));
            scheduler.getResult(client.trim(0, getEnd()));
            scheduler.runFor(Duration.ofSeconds(1));
            cluster.hosts.forEach(LogHost::losePower);
            cluster.hosts.forEach(LogHost::start);
            cluster.waitUntilReady();
        }
        scheduler.runFor(Duration.ofHours(1));

        assertThat(append(request)).isEqualTo(original);
        assertThat(cluster.epochStore.getRecord(0).sealedEpochs()).hasSize(1);
        assertThatThrownBy(this::countReadableEntries).hasMessageContaining("is trimmed");
        scheduler.runFor(Duration.ofMinutes(10));
        assertRefused(append(request), RefusalReason.STALE_CATALOG);
    }

    @Test
    void keepsPositionsWhenATrimOvertakesAFollower() {
        LogHost leader = cluster.getLeader(0);
        cluster.network.cutLink(leader.name, listFollowers().getFirst().name, Duration.ofMillis(200));
        for (int position = 0; position < 10; position++) {
            append(AppendRequest.of(0, 1, 0, PAYLOAD, position));
        }
        List<PeerProtocol.Replicate> requests = new ArrayList<>();
        cluster.network.setReplyObserver((request, _) -> {
            if (request instanceof PeerProtocol.Replicate replicate
                    && replicate.entries().size() > 1) {
                requests.add(replicate);
            }
        });

        // The lost requests time out, and the leader begins a slow read of their entries.
        leader.setMaxDiskDelay(Duration.ofSeconds(30));
        scheduler.runFor(Duration.ofMillis(3100));
        leader.setMaxDiskDelay(Duration.ZERO);
        scheduler.getResult(client.trim(0, 2));
        appendEntries(1);
        assertThat(requests).as("retransmissions before the trim").isEmpty();
        scheduler.runFor(Duration.ofSeconds(30));

        // The network may reorder the requests in flight.
        PeerProtocol.Replicate request =
                Collections.min(requests, Comparator.comparingLong(PeerProtocol.Replicate::firstPosition));
        assertThat(EntryCodec.decodeHeader(request.entries().getFirst()).rowCount())
                .isZero()
                .isEqualTo(request.firstPosition());
    }

    @Test
    void stopsGrowingWhenAnIdleLogIsTrimmedRepeatedly() {
        appendEntries(3);
        for (int round = 0; round < 5; round++) {
            scheduler.getResult(client.trim(0, getEnd()));
        }

        assertThat(getEnd()).isEqualTo(4);
    }

    @Test
    void refusesAppendsOnFullDisksUntilTheLogIsTrimmed() {
        cluster.hosts.forEach(host -> host.disk.setCapacityBytes(100 << 10));
        for (int round = 0; round < 3; round++) {
            AppendResult result = append(createRequest());
            assertThat(result).isInstanceOf(AppendResult.Committed.class);
            while (result instanceof AppendResult.Committed) {
                scheduler.runFor(Duration.ofMillis(50));
                result = append(createRequest());
            }
            assertRefused(result, RefusalReason.DISK_FULL);
            scheduler.getResult(client.trim(0, getEnd()));
            scheduler.runFor(Duration.ofSeconds(1));
        }
    }

    @Test
    void refusesNoAppendWhileOnlyTheLeadersDiskIsFull() {
        LogHost host = cluster.getLeader(0);
        host.disk.setCapacityBytes(0);

        for (int round = 0; round < 100; round++) {
            appendEntries(1);
            scheduler.runFor(Duration.ofMillis(20));
        }

        assertThat(cluster.getLeader(0)).isNotSameAs(host);
    }

    @Test
    void movesLeadershipOffAStalledDiskBeforeItsQueueFills() {
        LogHost host = cluster.getLeader(0);
        host.setMaxDiskDelay(Duration.ofDays(1));
        int entryCount = 0;

        for (; cluster.getLeader(0) == host; entryCount++) {
            CompletableFuture<AppendResult> call = client.append(AppendRequest.of(0, 1, 0, new byte[1 << 20], 1));
            assertThat(scheduler.runUntil(call::isDone, Duration.ofSeconds(1))).isTrue();
            assertThat(call.join()).isInstanceOf(AppendResult.Committed.class);
            scheduler.runFor(Duration.ofMillis(20));
        }

        assertThat(cluster.getClaimCounts()).containsKey("disk_slow");
        appendEntries(1);
        assertThat(countReadableEntries()).isEqualTo(entryCount + 1);
    }

    @Test
    void replacesAReplicaWhoseDiskStalls() {
        cluster.addHost();
        scheduler.runFor(Duration.ofSeconds(30));
        LogHost host = cluster.getLeader(0);
        host.setMaxDiskDelay(Duration.ofDays(1));
        appendEntries(5);

        scheduler.runFor(Duration.ofSeconds(40));

        assertThat(cluster.getRecords()).noneMatch(record -> record.epoch().hasNode(host.name));
        assertThat(countReadableEntries()).isEqualTo(5);
    }

    @Test
    void repairsEntriesThatAreCorruptedUnderARunningLeader() {
        appendEntries(40);
        LogHost leader = cluster.getLeader(0);
        leader.disk.corruptFiles(1);
        assertThat(cluster.getCopiedEntryCount()).isZero();

        assertThat(countReadableEntries()).isEqualTo(40);

        assertThat(cluster.getCopiedEntryCount()).isPositive();
    }

    @Test
    void drainedNodeHoldsNoReplica() {
        appendEntries(20);
        LogHost host = cluster.getLeader(0);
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

    @Test
    void answersARepeatedConditionalAppendWithItsOwnResult() {
        AppendRequest update = createRequest().withKeyHashes(new long[] {7}).withUnchangedSincePosition(0);
        AppendRequest keyedUpdate = update.withIdempotentPart(new IdempotentPart("update", 0));

        assertThat(append(keyedUpdate)).isEqualTo(new AppendResult.Committed(0, 1));
        assertThat(append(keyedUpdate)).isEqualTo(new AppendResult.Committed(0, 1));
        assertRefused(append(update), RefusalReason.CONFLICT);
        assertThat(append(update.withKeyHashes(new long[] {8}))).isEqualTo(new AppendResult.Committed(1, 1));
        assertThat(append(update.withUnchangedSincePosition(1))).isEqualTo(new AppendResult.Committed(2, 1));
    }

    private static AppendRequest createRequest() {
        return AppendRequest.of(0, 1, 0, PAYLOAD, 1);
    }

    private static void assertRefused(AppendResult result, RefusalReason reason) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        AppendResult.Refused.class,
                        refusal -> assertThat(refusal.reason()).isEqualTo(reason));
    }

    private AppendResult append(AppendRequest request) {
        return scheduler.getResult(client.append(request));
    }

    private void appendEntries(int count) {
        for (int index = 0; index < count; index++) {
            assertThat(append(createRequest())).isInstanceOf(AppendResult.Committed.class);
        }
    }

    private List<LogHost> listFollowers() {
        return cluster.epochStore.getRecord(0).epoch().getFollowers().stream()
                .map(cluster::getHost)
                .toList();
    }

    private void isolateFromPeersAndMetadata(LogHost host, Duration duration) {
        Stream.concat(cluster.listHostNames().stream(), Stream.of(SimulatedEpochStore.HOST))
                .filter(other -> !other.equals(host.name))
                .forEach(other -> {
                    cluster.network.cutLink(host.name, other, duration);
                    cluster.network.cutLink(other, host.name, duration);
                });
    }

    /** Runs {@code action} once, just after a matching reply has been sent. */
    private void runOnFenceReply(Predicate<PeerProtocol.FenceReply> condition, Consumer<PeerProtocol.Fence> action) {
        cluster.network.setReplyObserver((request, reply) -> {
            if (request instanceof PeerProtocol.Fence fence && condition.test((PeerProtocol.FenceReply) reply)) {
                cluster.network.setReplyObserver((_, _) -> {});
                scheduler.schedule(Duration.ZERO, () -> action.accept(fence));
            }
        });
    }

    private long getEnd() {
        return scheduler.getResult(client.runCutRound()).positions().getFirst();
    }

    private int countReadableEntries() {
        int entryCount = 0;
        long end = getEnd();
        for (long position = 0; position < end; ) {
            ReadResult result =
                    scheduler.getResult(client.read(new ReadRequest(0, position, null, 5000, Duration.ZERO)));
            entryCount += result.entries().size();
            position = result.nextPosition();
        }
        return entryCount;
    }

    private void addHostToEachZone() {
        for (int count = 0; count < 3; count++) {
            cluster.addHost();
        }
        scheduler.runFor(Duration.ofSeconds(30));
    }
}
