package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.CommitResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.logserver.wal.ShardRecordFiles;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.environment.SimulatedDisk;
import com.sonmar.simulation.environment.SimulatedEpochStore;
import com.sonmar.simulation.log.LogCluster.LogHost;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A log node answers, but cannot do all of its work. All durations are simulated time. */
@ParameterizedClass
@EnumSource(TargetShard.class)
class PartialFaultTest {
    private static final int SHARD_COUNT = 3;

    private static final Duration FOREVER = Duration.ofDays(1);

    /** It exceeds the entry cache, and has a segment of its own. */
    private static final int LARGE_PAYLOAD_BYTES = 2 * LogCluster.SEGMENT_BYTES;

    private final Scheduler scheduler = new Scheduler(7);
    private final LogCluster cluster = new LogCluster(scheduler, 3, SHARD_COUNT);
    private final LogClient client = cluster.startClient();

    /** The replicas of the target shard before the fault. */
    private LogHost leader;

    private LogHost firstFollower;
    private LogHost secondFollower;

    @Parameter
    private TargetShard target;

    private int shard;

    @BeforeEach
    void startCluster() {
        shard = target.getNumber(cluster);
        cluster.waitUntilReady();
        scheduler.runFor(Duration.ofSeconds(10));
        List<LogHost> replicas = cluster.epochStore.getRecord(shard).epoch().replicas().stream()
                .map(cluster::getHost)
                .toList();
        leader = replicas.get(0);
        firstFollower = replicas.get(1);
        secondFollower = replicas.get(2);
    }

    /** Each bit of {@code linkMask} blocks the connections of one direction between the leader and one follower. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15})
    void settlesAndServesWhileConnectionsOfOneNodeAreBlocked(int linkMask) {
        List<List<LogHost>> links = List.of(
                List.of(leader, firstFollower),
                List.of(leader, secondFollower),
                List.of(firstFollower, leader),
                List.of(secondFollower, leader));
        IntStream.range(0, links.size())
                .filter(index -> (linkMask >> index & 1) != 0)
                .mapToObj(links::get)
                .forEach(link -> cluster.network.blockConnections(link.getFirst().name, link.getLast().name, FOREVER));

        appendToEachShard();
        scheduler.runFor(Duration.ofSeconds(30));
        List<ShardRecord> records = cluster.getRecords();
        scheduler.runFor(Duration.ofSeconds(30));

        assertThat(cluster.getRecords()).isEqualTo(records);
        appendToEachShard();
        assertThat(countReadableEntries()).isEqualTo(2);
    }

    @Test
    void reportsANodeWithoutOutboundConnectionsAsIsolatedUntilTheyWork() {
        Duration duration = Duration.ofSeconds(20);
        cluster.network.blockConnections(leader.name, firstFollower.name, duration);
        cluster.network.blockConnections(leader.name, secondFollower.name, duration);
        cluster.network.cutLink(leader.name, SimulatedEpochStore.HOST, duration);

        scheduler.runFor(duration.dividedBy(2));
        assertThat(cluster.hosts).filteredOn(host -> host.server.isIsolated()).containsExactly(leader);

        scheduler.runFor(duration.multipliedBy(2));
        assertThat(cluster.hosts).noneMatch(host -> host.server.isIsolated());
        assertThat(cluster.getLeader(shard)).isSameAs(leader);
    }

    @Test
    void trimsEveryDiskWhileALeaderReachesNoMetadataNode() {
        cutFromMetadata(leader);
        KeyedWriter writer = new KeyedWriter(cluster);
        assertThat(writer.appendNewKeys(100)).isEqualTo(100);
        for (int round = 0; round < 50; round++) {
            appendToEachShard();
        }

        writer.trimLog();

        scheduler.runFor(Duration.ofSeconds(5));
        assertThat(cluster.hosts).allMatch(host -> host.disk.getUsedBytes() < 20 * LogCluster.SEGMENT_BYTES);
        writer.assertRetriesGetOriginalResults();
    }

    @Test
    void replacesALeaderWhileAFollowerReachesNoMetadataNode() {
        cutFromMetadata(firstFollower);
        appendToEachShard();

        leader.kill();

        appendToEachShard();
        assertThat(countReadableEntries()).isEqualTo(2);
    }

    @ParameterizedTest(name = "followers restart: {0}")
    @ValueSource(booleans = {true, false})
    void discardsAnUnacknowledgedEntryWhoseOnlyCopyIsCorrupt(boolean hasRestart) {
        appendToEachShard();
        var largeCommit = prepareCommit(LARGE_PAYLOAD_BYTES);
        // Shorter than the failure timeout.
        Duration duration = Duration.ofMillis(200);
        cluster.network.blockConnections(leader.name, firstFollower.name, duration);
        cluster.network.blockConnections(leader.name, secondFollower.name, duration);
        sendOnce(largeCommit);
        corruptLargeEntry(leader);
        if (hasRestart) {
            List.of(firstFollower, secondFollower).forEach(LogHost::kill);
            List.of(firstFollower, secondFollower).forEach(LogHost::start);
        }

        appendToEachShard();

        assertThat(countReadableEntries()).isEqualTo(2);
    }

    @Test
    void discardsAnUnacknowledgedEntryWhoseOnlyCopyIsCorruptOnAFollower() {
        var largeCommit = prepareCommit(LARGE_PAYLOAD_BYTES);

        cluster.network.blockConnections(leader.name, secondFollower.name, Duration.ofMillis(200));
        leader.setMaxDiskDelay(FOREVER);
        sendOnce(largeCommit);
        corruptLargeEntry(firstFollower);
        leader.kill();
        leader.setMaxDiskDelay(Duration.ZERO);
        leader.start();

        appendToEachShard();

        assertThat(countReadableEntries()).isEqualTo(1);
    }

    @Test
    void waitsForTheLeaderIfAFollowersCopyOfAnAcknowledgedEntryIsCorrupt() {
        var largeCommit = prepareCommit(LARGE_PAYLOAD_BYTES);

        cluster.network.blockConnections(leader.name, secondFollower.name, Duration.ofMillis(200));
        assertCommitted(largeCommit.apply(client));
        corruptLargeEntry(firstFollower);
        leader.kill();

        target.assertUnavailable(scheduler, client);

        leader.start();
        assertThat(countReadableEntries()).isEqualTo(1);
    }

    /** An entry is in flight when the node stops, and the remaining disk is lost as soon as the others are back. */
    @ParameterizedTest(name = "the leader stops: {0}, the disk hangs: {1}")
    @CsvSource({"true,false", "false,false", "true,true", "false,true"})
    void readsWhileOneDiskCannotWriteAndAnotherNodeIsDown(boolean isLeaderStopped, boolean isDiskHung) {
        if (isDiskHung) {
            secondFollower.setMaxDiskDelay(FOREVER);
        } else {
            secondFollower.disk.setCapacityBytes(0);
        }
        for (int round = 0; round < 20; round++) {
            appendToEachShard();
            scheduler.runFor(Duration.ofSeconds(1));
        }
        var largeCommit = prepareCommit(LARGE_PAYLOAD_BYTES);
        LogHost stoppedHost = isLeaderStopped ? leader : firstFollower;
        LogHost remainingHost = isLeaderStopped ? firstFollower : leader;
        stoppedHost.setMaxDiskDelay(FOREVER);
        sendOnce(largeCommit);
        stoppedHost.losePower();
        scheduler.runFor(Duration.ofSeconds(10));

        assertThat(countReadableEntries()).isEqualTo(20);
        assertThat(scheduler.getResult(Commits.commitPart(client, 0, 10))).isInstanceOf(CommitResult.Refused.class);

        remainingHost.wipeDisk();
        stoppedHost.setMaxDiskDelay(Duration.ZERO);
        stoppedHost.start();
        remainingHost.start();
        appendToEachShard();
        assertThat(countReadableEntries()).isEqualTo(21);
    }

    @Test
    void readsFromAnotherNodeWhileTheDiskOfAnIdleLeaderHangs() {
        assertCommitted(Commits.commitPart(client, 0, LARGE_PAYLOAD_BYTES));
        scheduler.runFor(Duration.ofSeconds(1));
        LogHost dataLeader = cluster.getLeader(0);
        dataLeader.setMaxDiskDelay(FOREVER);
        var _ = client.read(new ReadRequest(0, 0, null, 5000, Duration.ZERO));
        scheduler.runFor(Duration.ofSeconds(35));

        assertThat(countReadableEntries()).isEqualTo(1);
        assertThat(dataLeader.server.isWritable()).isFalse();
    }

    /** A restore reads the copies of these records. */
    @Test
    void storesNewRecordsOnANodeThatReachesNoMetadataNode() throws IOException {
        cutFromMetadata(firstFollower);

        leader.kill();
        scheduler.runFor(Duration.ofSeconds(10));

        assertThat(new ShardRecordFiles(firstFollower.disk).getRecords()).containsAll(cluster.getRecords());
    }

    @Test
    void opensNoShardBelowWhatTheArchiveCovers() {
        List<Map<String, byte[]>> oldDisks = cluster.takeSnapshots();
        appendToEachShard();
        scheduler.runFor(Duration.ofSeconds(1));
        List<Map<String, byte[]>> currentDisks = cluster.takeSnapshots();
        cluster.archivedEnd = 1;

        cluster.restartWithDisks(oldDisks);
        target.assertUnavailable(scheduler, client);

        cluster.restartWithDisks(currentDisks);
        assertThat(countReadableEntries()).isEqualTo(1);
    }

    private void cutFromMetadata(LogHost host) {
        cluster.network.cutLink(host.name, SimulatedEpochStore.HOST, FOREVER);
        cluster.network.cutLink(SimulatedEpochStore.HOST, host.name, FOREVER);
    }

    /** Its client crashes, so that nothing retries it. */
    private void sendOnce(Function<LogClient, CompletableFuture<CommitResult>> commit) {
        var call = commit.apply(cluster.startClient());
        scheduler.runFor(Duration.ofMillis(100));
        assertThat(call).isNotDone();
        cluster.clientProcesses.getLast().crash();
    }

    private static void corruptLargeEntry(LogHost host) {
        Map<String, byte[]> files = host.disk.takeSnapshot();
        assertThat(files.values())
                .filteredOn(content -> content.length > LARGE_PAYLOAD_BYTES)
                .hasSize(1);
        files.replaceAll((_, content) -> content.length > LARGE_PAYLOAD_BYTES
                ? SimulatedDisk.flipBit(content, LARGE_PAYLOAD_BYTES / 2)
                : content);
        host.disk.restoreSnapshot(files);
    }

    private void appendToEachShard() {
        for (int dataShard = 0; dataShard < SHARD_COUNT; dataShard++) {
            assertCommitted(Commits.commitPart(client, dataShard, 1000));
        }
    }

    private void assertCommitted(CompletableFuture<CommitResult> call) {
        assertThat(scheduler.getResult(call)).isInstanceOf(CommitResult.Committed.class);
    }

    private int countReadableEntries() {
        return Commits.readEntries(scheduler, client).size();
    }

    private Function<LogClient, CompletableFuture<CommitResult>> prepareCommit(int payloadBytes) {
        return target.prepareCommit(scheduler, client, new byte[payloadBytes]);
    }
}
