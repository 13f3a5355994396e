package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.CutPositions;
import com.sonmar.log.CutRound;
import com.sonmar.log.DataEntry;
import com.sonmar.log.IdempotentPart;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.RefusalReason;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.EntryHeader;
import com.sonmar.log.protocol.Epoch;
import com.sonmar.log.protocol.KeyManifest;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.protocol.WriteId;
import com.sonmar.metadata.EpochStore;
import com.sonmar.rpc.RpcClient;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.environment.SimulatedProcess;
import com.sonmar.simulation.log.LogCluster.LogHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first start on the data shards of a release before 0.4.0. {@code StoredClusterTest} opens the real files of such releases. */
class MigrationTest {
    private static final int SHARD_COUNT = 2;
    private static final IdempotentPart KEYED_PART = new IdempotentPart("load", 0);
    private static final IdempotentPart STREAMED_PART = IdempotentPart.ofStream("topic", 7);

    private final Scheduler scheduler = new Scheduler(7);
    private final LogCluster cluster = new LogCluster(scheduler, 3, SHARD_COUNT);
    private final SimulatedProcess writerProcess = new SimulatedProcess("writer", scheduler);
    private final RpcClient rpc = cluster.network.connect(writerProcess);
    private LogClient client;

    /** A data shard stores whatever entry it gets. The shard records then lose their origins, and the commit shard its records. */
    @BeforeEach
    void startOnEarlierEntries() {
        cluster.waitUntilReady();
        WriteId registrationId = WriteId.Keyed.ofRegistration("load");
        int homeShard = Math.floorMod(WriteId.Keyed.ofRegistration("load").highBits(), SHARD_COUNT);
        storeEntry(0, new EntryHeader(EntryHeader.Kind.DATA, 1, 2, 10, WriteId.ofPart(KEYED_PART)), new byte[] {1});
        storeEntry(0, new EntryHeader(EntryHeader.Kind.BARRIER, 0, 3, 0, null), new byte[0]);
        storeEntry(0, new EntryHeader(EntryHeader.Kind.DATA, 1, 3, 20, WriteId.ofPart(STREAMED_PART)), new byte[] {2});
        storeEntry(homeShard, new EntryHeader(EntryHeader.Kind.REGISTRATION, 0, 0, 0, registrationId), new byte[] {
            0, 0, 0, 1, 5, 6
        });
        storeEntry(
                1 - homeShard,
                new EntryHeader(EntryHeader.Kind.DATA, 2, 3, 1, new WriteId.Sequenced(1, 0, 0)),
                new byte[1]);
        scheduler.runFor(Duration.ofSeconds(1));
        cluster.hosts.forEach(LogHost::kill);
        EpochStore store = cluster.epochStore.connect(writerProcess);
        for (ShardRecord record : cluster.getRecords()) {
            Epoch epoch = record.shard() < SHARD_COUNT
                    ? record.epoch()
                    : new Epoch(record.epoch().number() + 1, 0, record.epoch().replicas());
            ShardRecord earlier = new ShardRecord(
                    record.shard(), record.version() + 1, 0, List.of(), epoch, null, List.of(), KeyManifest.EMPTY);
            assertThat(scheduler.getResult(store.compareAndSet(record.shard(), record.version(), earlier.encode())))
                    .isTrue();
        }
        cluster.hosts.forEach(LogHost::start);
        client = cluster.startClient();
    }

    @Test
    void keepsPositionsVersionsAndTheLastBarrier() {
        CutRound round = scheduler.getResult(client.runCutRound());
        assertThat(round.positions()).containsExactly(4L, 1L);
        assertThat(round.barrierVersion()).isEqualTo(3);

        var _ = scheduler.getResult(client.stagePart(new LogPart(0, 1, 1, new byte[] {9})));
        Commits.assertRefused(commitPart(2), RefusalReason.STALE_CATALOG);
        Commits.assertRefused(commitPart(4), RefusalReason.STALE_CATALOG);
        scheduler.getResult(client.writeBarrier(4));
        Commits.assertCommittedUpTo(commitPart(4), 5);
        restartAllHosts();

        assertThat(Commits.readEntries(scheduler, client))
                .filteredOn(entry -> entry.tableId() == 1)
                .extracting(entry -> List.of(entry.position(), entry.catalogVersion(), (long) entry.payload()[0]))
                .containsExactly(List.of(0L, 2L, 1L), List.of(2L, 3L, 2L), List.of(4L, 4L, 3L));
        assertThat(scheduler.getResult(client.listTables(0, 0)).endsByTableHash())
                .containsEntry(1, 3L);
        assertThat(scheduler.getResult(client.findCut(List.of(1L, 0L))))
                .isEqualTo(new CutPositions(round.positions(), 3));
    }

    @Test
    void trimsEarlierPositionsOneAtATime() {
        scheduler.getResult(client.trim(List.of(2L, 0L)));
        scheduler.runFor(Duration.ofSeconds(1));
        restartAllHosts();

        assertThat(cluster.epochStore.getRecord(0).trimPosition()).isEqualTo(2);
        assertThatThrownBy(() -> readEntries(1)).hasMessageContaining("is trimmed");
        assertThat(readEntries(2).getFirst().payload()).containsExactly(2);
    }

    @Test
    void findsEarlierKeysFor65MinutesAndStreamsForGood() {
        for (int round = 0; round < 3; round++) {
            commitPart(3);
            Commits.trimToFreshCut(scheduler, client);
            scheduler.runFor(Duration.ofMinutes(20));
            restartAllHosts();
        }

        assertThat(client.mayHaveLegacyKeys()).isTrue();
        assertThat(scheduler.getResult(client.findPartRowCount(0, KEYED_PART))).hasValue(10);
        assertThat(scheduler.getResult(client.findPartRowCount(0, KEYED_PART.withMinPosition(1))))
                .isEmpty();
        assertThat(scheduler
                        .getResult(client.findRegistration("load"))
                        .orElseThrow()
                        .context())
                .containsExactly(6);
        assertThat(scheduler.getResult(client.findRegistration("other"))).isEmpty();

        scheduler.runFor(Duration.ofMinutes(10));
        List<ShardRecord> records = cluster.getRecords();
        scheduler.runFor(Duration.ofMinutes(10));
        assertThat(cluster.getRecords()).as("the records of an idle log").isEqualTo(records);
        assertThat(client.mayHaveLegacyKeys()).isFalse();
        assertThat(scheduler.getResult(client.findPartRowCount(0, STREAMED_PART)))
                .hasValue(20);
        assertThat(records.getFirst().trimPosition()).isGreaterThan(6);
    }

    private void storeEntry(int shard, EntryHeader header, byte[] payload) {
        Epoch epoch = cluster.epochStore.getRecord(shard).epoch();
        var request = new ClientProtocol.Stage(
                List.of(new ClientProtocol.PartEntry(shard, epoch.number(), EntryCodec.encode(header, payload))));
        assertThat(scheduler
                        .getResult(rpc.call(
                                epoch.getLeader().address(), ClientProtocol.STAGE, request, Duration.ofSeconds(1)))
                        .outcomes())
                .allMatch(outcome -> outcome.failureState() == null);
    }

    private CommitResult commitPart(long contentVersion) {
        return scheduler.getResult(Commits.commitPart(
                client, new LogPart(0, 1, 1, new byte[] {3}), CommitRequest.createBuilder(contentVersion)));
    }

    private List<DataEntry> readEntries(long position) {
        return scheduler
                .getResult(client.read(new ReadRequest(0, position, null, 5000, Duration.ZERO)))
                .entries();
    }

    private void restartAllHosts() {
        cluster.hosts.forEach(LogHost::losePower);
        cluster.hosts.forEach(LogHost::start);
        cluster.waitUntilReady();
    }
}
