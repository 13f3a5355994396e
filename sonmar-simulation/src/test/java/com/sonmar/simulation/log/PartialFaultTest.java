package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.log.AppendRequest;
import com.sonmar.log.AppendResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.logserver.LogServerSettings;
import com.sonmar.logserver.wal.ShardRecordFiles;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.environment.Seeds;
import com.sonmar.simulation.environment.SimulatedDisk;
import com.sonmar.simulation.environment.SimulatedEpochStore;
import com.sonmar.simulation.log.LogCluster.LogHost;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A log node answers, but cannot do all of its work. All durations are simulated time. */
class PartialFaultTest {
    private static final int SHARD_COUNT = 3;
    private static final int SEEDS_PER_CORE = 50;
    private static final Duration FOREVER = Duration.ofDays(1);

    /** It exceeds the entry cache, and has a segment of its own. */
    private static final int LARGE_PAYLOAD_BYTES = 2 * LogCluster.SEGMENT_BYTES;

    private final Scheduler scheduler = new Scheduler(7);
    private final LogCluster cluster = new LogCluster(scheduler, 3, SHARD_COUNT);
    private final LogClient client = cluster.startClient();

    /** The replicas of shard 0 before the fault. */
    private LogHost leader;

    private LogHost firstFollower;
    private LogHost secondFollower;

    @BeforeEach
    void startCluster() {
        cluster.waitUntilReady();
        scheduler.runFor(Duration.ofSeconds(10));
        List<LogHost> replicas = cluster.epochStore.getRecord(0).epoch().replicas().stream()
                .map(cluster::getHost)
                .toList();
        leader = replicas.get(0);
        firstFollower = replicas.get(1);
        secondFollower = replicas.get(2);
    }

    @Test
    void keepsEveryPromiseUnderRandomPartialFaults() {
        Seeds.runSeeds(SEEDS_PER_CORE, seed -> LogSimulation.runSeedWithPartialFaults(seed, Map.of()));
    }

    @Test
    void keepsEveryPromiseUnderRandomPartialFaultsWhileScrubbing() {
        Map<String, String> settings = Map.of(LogServerSettings.SCRUB_INTERVAL.key(), "1s");
        Seeds.runSeeds(SEEDS_PER_CORE, seed -> LogSimulation.runSeedWithPartialFaults(seed, settings));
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
        assertThat(cluster.getLeader(0)).isSameAs(leader);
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
        // Shorter than the failure timeout.
        Duration duration = Duration.ofMillis(200);
        cluster.network.blockConnections(leader.name, firstFollower.name, duration);
        cluster.network.blockConnections(leader.name, secondFollower.name, duration);
        sendLargeEntryOnce();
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
        cluster.network.blockConnections(leader.name, secondFollower.name, Duration.ofMillis(200));
        leader.setMaxDiskDelay(FOREVER);
        sendLargeEntryOnce();
        corruptLargeEntry(firstFollower);
        leader.kill();
        leader.setMaxDiskDelay(Duration.ZERO);
        leader.start();

        appendToEachShard();

        assertThat(countReadableEntries()).isEqualTo(1);
    }

    @Test
    void waitsForTheLeaderIfAFollowersCopyOfAnAcknowledgedEntryIsCorrupt() {
        cluster.network.blockConnections(leader.name, secondFollower.name, Duration.ofMillis(200));
        assertCommitted(AppendRequest.of(0, 1, 0, new byte[LARGE_PAYLOAD_BYTES], 1));
        corruptLargeEntry(firstFollower);
        leader.kill();

        assertThatThrownBy(this::countReadableEntries).hasMessageContaining("no confirmed leader");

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
        LogHost stoppedHost = isLeaderStopped ? leader : firstFollower;
        LogHost remainingHost = isLeaderStopped ? firstFollower : leader;
        stoppedHost.setMaxDiskDelay(FOREVER);
        sendLargeEntryOnce();
        stoppedHost.losePower();
        scheduler.runFor(Duration.ofSeconds(10));

        assertThat(countReadableEntries()).isEqualTo(20);
        assertThat(scheduler.getResult(client.append(AppendRequest.of(0, 1, 0, new byte[10], 1))))
                .isInstanceOf(AppendResult.Refused.class);

        remainingHost.wipeDisk();
        stoppedHost.setMaxDiskDelay(Duration.ZERO);
        stoppedHost.start();
        remainingHost.start();
        appendToEachShard();
        assertThat(countReadableEntries()).isEqualTo(21);
    }

    @Test
    void readsFromAnotherNodeWhileTheDiskOfAnIdleLeaderHangs() {
        assertCommitted(AppendRequest.of(0, 1, 0, new byte[LARGE_PAYLOAD_BYTES], 1));
        scheduler.runFor(Duration.ofSeconds(1));
        leader.setMaxDiskDelay(FOREVER);
        var _ = client.read(new ReadRequest(0, 0, null, 5000, Duration.ZERO));
        scheduler.runFor(Duration.ofSeconds(35));

        assertThat(countReadableEntries()).isEqualTo(1);
        assertThat(leader.server.isWritable()).isFalse();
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
        List<Map<String, byte[]>> oldDisks = takeSnapshots();
        appendToEachShard();
        scheduler.runFor(Duration.ofSeconds(1));
        List<Map<String, byte[]>> currentDisks = takeSnapshots();
        cluster.archivedEnd = 1;

        restartWithDisks(oldDisks);
        assertThatThrownBy(this::countReadableEntries).hasMessageContaining("no confirmed leader");

        restartWithDisks(currentDisks);
        assertThat(countReadableEntries()).isEqualTo(1);
    }

    private List<Map<String, byte[]>> takeSnapshots() {
        return cluster.hosts.stream().map(host -> host.disk.takeSnapshot()).toList();
    }

    private void restartWithDisks(List<Map<String, byte[]>> disks) {
        cluster.hosts.forEach(LogHost::kill);
        for (int index = 0; index < disks.size(); index++) {
            cluster.hosts.get(index).disk.restoreSnapshot(disks.get(index));
        }
        cluster.hosts.forEach(LogHost::start);
    }

    private void cutFromMetadata(LogHost host) {
        cluster.network.cutLink(host.name, SimulatedEpochStore.HOST, FOREVER);
        cluster.network.cutLink(SimulatedEpochStore.HOST, host.name, FOREVER);
    }

    /** Its client crashes, so that nothing retries it. */
    private void sendLargeEntryOnce() {
        var call = cluster.startClient().append(AppendRequest.of(0, 1, 0, new byte[LARGE_PAYLOAD_BYTES], 1));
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
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            assertCommitted(AppendRequest.of(shard, 1, 0, new byte[1000], 1));
        }
    }

    private void assertCommitted(AppendRequest request) {
        assertThat(scheduler.getResult(client.append(request))).isInstanceOf(AppendResult.Committed.class);
    }

    private int countReadableEntries() {
        long endPosition = scheduler.getResult(client.runCutRound()).positions().getFirst();
        int entryCount = 0;
        for (long position = 0; position < endPosition; ) {
            ReadResult result =
                    scheduler.getResult(client.read(new ReadRequest(0, position, null, 5000, Duration.ZERO)));
            entryCount += result.entries().size();
            position = result.nextPosition();
        }
        return entryCount;
    }
}
