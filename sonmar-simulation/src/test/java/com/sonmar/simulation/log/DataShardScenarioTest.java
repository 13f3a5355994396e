package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.logserver.replication.PeerProtocol;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.log.LogCluster.LogHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Scripted faults of the nodes that store and serve a data shard's parts. All durations are simulated time. */
class DataShardScenarioTest {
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
    void keepsPositionsWhenATrimOvertakesAFollower() {

        LogHost leader = cluster.getLeader(0);
        cluster.network.cutLink(
                leader.name,
                cluster.epochStore
                        .getRecord(0)
                        .epoch()
                        .getFollowers()
                        .getFirst()
                        .name(),
                Duration.ofMillis(200));
        for (int position = 0; position < 10; position++) {
            scheduler.getResult(
                    Commits.commitPart(client, new LogPart(0, 1, position, PAYLOAD), CommitRequest.createBuilder(0)));
        }
        List<PeerProtocol.Replicate> requests = new ArrayList<>();
        cluster.network.setReplyObserver((request, _) -> {
            if (request instanceof PeerProtocol.Replicate replicate
                    && replicate.shard() == 0
                    && replicate.entries().size() > 1) {
                requests.add(replicate);
            }
        });

        // The lost requests time out, and the leader begins a slow read of their entries.
        leader.setMaxReadDelay(Duration.ofSeconds(30));
        scheduler.runFor(Duration.ofMillis(3100));
        leader.setMaxReadDelay(Duration.ZERO);
        scheduler.getResult(client.trim(List.of(2L, 0L, 0L, 0L, 0L, 0L)));
        assertThat(scheduler.runUntil(() -> cluster.epochStore.getRecord(0).trimPosition() == 2, Duration.ofSeconds(1)))
                .isTrue();
        scheduler.runFor(Duration.ofMillis(10));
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
    void movesLeadershipOffAStalledDiskBeforeItsQueueFills() {
        LogHost host = cluster.getLeader(0);
        host.setMaxDiskDelay(Duration.ofDays(1));
        int entryCount = 0;

        for (; cluster.getLeader(0) == host; entryCount++) {
            CompletableFuture<CommitResult> call = Commits.commitPart(client, 0, 1 << 20);
            assertThat(scheduler.runUntil(call::isDone, Duration.ofSeconds(1))).isTrue();
            assertThat(call.join()).isInstanceOf(CommitResult.Committed.class);
            scheduler.runFor(Duration.ofMillis(20));
        }

        assertThat(cluster.getClaimCounts()).containsKey("disk_slow");
        appendEntries(1);
        assertThat(Commits.readEntries(scheduler, client).size()).isEqualTo(entryCount + 1);
    }

    @Test
    void repairsEntriesThatAreCorruptedUnderARunningLeader() {
        appendEntries(40);
        LogHost leader = cluster.getLeader(0);
        leader.disk.corruptFiles(1);
        assertThat(cluster.getCopiedEntryCount()).isZero();

        assertThat(Commits.readEntries(scheduler, client).size()).isEqualTo(40);

        scheduler.runFor(Duration.ofMillis(200));
        assertThat(cluster.getCopiedEntryCount()).isPositive();
    }

    private void appendEntries(int count) {
        for (int index = 0; index < count; index++) {
            assertThat(scheduler.getResult(Commits.commitPart(client, 0, PAYLOAD.length)))
                    .isInstanceOf(CommitResult.Committed.class);
        }
    }
}
