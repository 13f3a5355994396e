package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sonmar.log.Barrier;
import com.sonmar.log.CommitCondition;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.KeyReservation;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.LogRegister;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.RefusalReason;
import com.sonmar.log.StagedPart;
import com.sonmar.log.TableKeys;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.log.protocol.Epoch;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.environment.SimulatedEpochStore;
import com.sonmar.simulation.log.LogCluster.LogHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The checks, reservations and trimming of the commit shard. All durations are simulated time. */
class CommitScenarioTest {
    private static final int SHARD_COUNT = 6;
    private static final int COMMIT_SHARD = CommitRecord.getCommitShard(SHARD_COUNT);
    private static final List<Long> FIRST_CUT = Collections.nCopies(SHARD_COUNT, 0L);

    private final Scheduler scheduler = new Scheduler(7);
    private final LogCluster cluster = new LogCluster(scheduler, 3, SHARD_COUNT);
    private final LogClient client = cluster.startClient();

    @BeforeEach
    void startCluster() {
        cluster.waitUntilReady();
        scheduler.runFor(Duration.ofSeconds(10));
    }

    @Test
    void sendsOneCallToEachNodeAndWritesOneRecordForAllThatIsWaiting() {
        List<Object> requests = new ArrayList<>();
        cluster.network.setReplyObserver((request, _) -> requests.add(request));
        List<LogPart> parts = IntStream.range(0, 60)
                .mapToObj(index -> new LogPart(index % SHARD_COUNT, 1, 1, new byte[10]))
                .toList();

        List<StagedPart> stagedParts =
                client.stageParts(parts).stream().map(scheduler::getResult).toList();
        List<CompletableFuture<CommitResult>> commits = stagedParts.stream()
                .map(part -> client.commit(
                        CommitRequest.createBuilder(0).addParts(List.of(part)).buildRequest()))
                .toList();

        assertThat(commits.stream().map(scheduler::getResult))
                .containsOnly(new CommitResult.Committed(Collections.nCopies(SHARD_COUNT, 10L)));
        assertThat(requests).filteredOn(ClientProtocol.Stage.class::isInstance).hasSize(3);
        assertThat(requests).filteredOn(ClientProtocol.Commit.class::isInstance).hasSize(1);
        assertThat(scheduler
                        .getResult(client.findCut(List.of(1L, 0L, 0L, 0L, 0L, 0L)))
                        .positions())
                .containsOnly(10L);
    }

    @Test
    void deposedLeaderConfirmsNoCutRound() {
        cluster.isolateFromPeersAndMetadata(cluster.getLeader(COMMIT_SHARD), Duration.ofHours(1));
        cluster.network.cutLink(SimulatedEpochStore.HOST, "client-0", Duration.ofHours(1));
        Commits.assertCommittedUpTo(scheduler.getResult(Commits.commitPart(cluster.startClient(), 0, 10)), 1);
        cluster.network.cutLink("client-0", cluster.getLeader(COMMIT_SHARD).name, Duration.ofHours(1));

        assertThat(catchThrowable(this::getCut))
                .as("a round of the deposed leader")
                .hasMessageContaining("no confirmed leader");
    }

    @Test
    void refusesADelayedAttemptAlthoughItsReasonHasCeased() {
        CommitRequest.Builder request = stageUpsert(1).addRegister(new LogRegister("progress", 2, new byte[1]));
        cluster.network.delayNextMessage("client-0", cluster.getLeader(COMMIT_SHARD).name, Duration.ofSeconds(7));
        Commits.assertRefused(commit(request), RefusalReason.STALE_REGISTER);

        scheduler.getResult(cluster.startClient()
                .commit(CommitRequest.createBuilder(0)
                        .addRegister(new LogRegister("progress", 1, new byte[1]))
                        .buildRequest()));
        scheduler.runFor(Duration.ofSeconds(5));

        assertThat(getCut()).as("the cut after the refusal").isEqualTo(FIRST_CUT);
    }

    @Test
    void testsKeysBeforeConditions() {
        Supplier<CommitRequest.Builder> keyedUpdate =
                () -> stageUpdate(7, FIRST_CUT).addOutcome("update", new byte[] {1});

        Commits.assertCommittedUpTo(commit(keyedUpdate.get()), 1);
        assertThat(commit(keyedUpdate.get())).isInstanceOf(CommitResult.Duplicate.class);
        Commits.assertRefused(commit(stageUpdate(7, FIRST_CUT)), RefusalReason.CONFLICT);
        Commits.assertCommittedUpTo(commit(stageUpdate(8, FIRST_CUT)), 2);
        Commits.assertCommittedUpTo(commit(stageUpdate(7, getCut())), 3);
    }

    @Test
    void remembersKeysBarriersAndRegistersForAnHourThroughTrimmingAndRestart() {
        CommitRequest request = stageUpsert(7)
                .addOutcome("load-17", new byte[1])
                .addRegister(new LogRegister("kept", 1, new byte[] {1}))
                .addRegister(new LogRegister("deleted", 1, new byte[] {2}))
                .buildRequest();
        scheduler.getResult(client.commit(request.withBarrier(new Barrier(5, 42, new byte[1]))));
        commit(CommitRequest.createBuilder(5).addRegister(new LogRegister("deleted", 2, null)));
        for (int round = 0; round < 3; round++) {
            scheduler.getResult(Commits.commitPart(
                    client,
                    new LogPart(0, 1, 1, new byte[2 * LogCluster.SEGMENT_BYTES]),
                    CommitRequest.createBuilder(5)));
            Commits.trimToFreshCut(scheduler, client);
            scheduler.runFor(Duration.ofSeconds(1));
            cluster.hosts.forEach(LogHost::losePower);
            cluster.hosts.forEach(LogHost::start);
            cluster.waitUntilReady();
        }
        scheduler.runFor(Duration.ofHours(1));

        assertThat(scheduler.getResult(client.commit(request))).isInstanceOf(CommitResult.Duplicate.class);
        assertThat(cluster.epochStore.getRecord(0).sealedEpochs()).isEmpty();
        assertThat(cluster.epochStore.getRecord(COMMIT_SHARD).sealedEpochs()).hasSize(1);
        assertThatThrownBy(() -> Commits.readEntries(scheduler, client)).hasMessageContaining("is trimmed");
        assertThat(scheduler.getResult(client.writeBarrier(5)).commitId()).isEqualTo(42);
        assertThat(scheduler.getResult(client.readState()).registers())
                .extracting(LogRegister::name)
                .containsExactly("kept");
        scheduler.runFor(Duration.ofMinutes(10));
        Commits.assertRefused(scheduler.getResult(client.commit(request)), RefusalReason.STALE_CATALOG);
    }

    @Test
    void keepsAnUnlistedPartForTheStagingTimeoutAndThenTrimsIt() {
        CommitRequest.Builder slowRequest = stageUpsert(1);
        CommitRequest.Builder abandonedRequest = stageUpsert(2);
        commit(stageUpsert(3));
        Commits.trimToFreshCut(scheduler, client);
        scheduler.runFor(Duration.ofSeconds(50));

        Commits.assertCommittedUpTo(commit(slowRequest), 2);
        scheduler.runFor(Duration.ofMinutes(2));
        assertThat(scheduler
                        .getResult(client.read(new ReadRequest(0, 1, null, 5000, Duration.ZERO)))
                        .entries())
                .hasSize(1);

        Commits.trimToFreshCut(scheduler, client);
        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(cluster.epochStore.getRecord(0).trimPosition()).isEqualTo(3);
        Commits.assertRefused(commit(abandonedRequest), RefusalReason.EXPIRED_PARTS);
    }

    @Test
    void keepsAnUnlistedPartForAsLongAsItsCommitRetainsIt() {
        CommitRequest.Builder slowRequest = stageUpsert(1);
        CommitRequest.Builder abandonedRequest = stageUpsert(2);
        for (int renewal = 0; renewal < 4; renewal++) {
            client.retainPart(slowRequest.buildRequest().parts().getFirst());
            Commits.trimToFreshCut(scheduler, client);
            scheduler.runFor(Duration.ofSeconds(40));
        }

        Commits.assertCommittedUpTo(commit(slowRequest), 1);

        Commits.trimToFreshCut(scheduler, client);
        scheduler.runFor(Duration.ofMinutes(1));
        Commits.assertRefused(commit(abandonedRequest), RefusalReason.EXPIRED_PARTS);
    }

    @Test
    void trimsAnUnlistedPartAlthoughEachEpochIsShorterThanTheStagingTimeout() {
        stageUpsert(1);
        commit(stageUpsert(2));
        Commits.trimToFreshCut(scheduler, client);

        for (int round = 0; round < 6; round++) {
            long epoch = cluster.epochStore.getRecord(0).epoch().number();
            cluster.getLeader(0).pause(Duration.ofSeconds(3));
            scheduler.runFor(Duration.ofSeconds(20));
            assertThat(cluster.epochStore.getRecord(0).epoch().number()).isGreaterThan(epoch);
        }

        assertThat(cluster.epochStore.getRecord(0).trimPosition()).isEqualTo(2);
    }

    @Test
    void freesDisksThatOneUncommittedTransactionHasFilled() {
        cluster.hosts.forEach(host -> host.disk.setCapacityBytes(200 << 10));
        scheduler.runFor(Duration.ofSeconds(1));

        assertThatThrownBy(() -> {
                    for (int count = 0; count < 1000; count++) {
                        scheduler.getResult(client.stagePart(new LogPart(0, 1, 1, new byte[1000])));
                    }
                })
                .hasMessageContaining("disks are full");
        scheduler.runFor(Duration.ofSeconds(1));

        Commits.assertCommittedUpTo(commit(stageUpsert(1)), 1);
    }

    @Test
    void delaysOnlyOtherWritersOfAReservedKeyUntilItsOwnerCommits() {
        KeyReservation reservation = new KeyReservation(42, Duration.ofSeconds(1));
        commit(stageUpsert(7));
        Commits.assertRefused(commit(stageUpdate(7, FIRST_CUT).setReservation(reservation)), RefusalReason.CONFLICT);
        CommitRequest.Builder retry = stageUpdate(7, getCut()).setReservation(reservation);
        List<CommitRequest> upserts =
                List.of(stageUpsert(7).buildRequest(), stageUpsert(8).buildRequest());

        List<CompletableFuture<CommitResult>> calls =
                upserts.stream().map(client::commit).toList();

        Commits.assertCommittedUpTo(scheduler.getResult(calls.getLast()), 2);
        scheduler.runFor(Duration.ofMillis(100));
        assertThat(calls.getFirst()).isNotDone();
        assertThat(commit(retry)).isInstanceOf(CommitResult.Committed.class);
        assertThat(scheduler.runUntil(calls.getFirst()::isDone, Duration.ofMillis(20)))
                .isTrue();
        Commits.assertCommittedUpTo(calls.getFirst().join(), 4);
    }

    @Test
    void deadClientWithManyWaitingReservationsDelaysAWriterLessThan500Milliseconds() {
        LogClient dyingClient = cluster.startClient();
        commit(stageUpsert(7));
        List<CommitRequest> updates = LongStream.range(0, 10)
                .mapToObj(ownerId -> stageUpdate(7, FIRST_CUT)
                        .setReservation(new KeyReservation(ownerId, Duration.ofSeconds(10)))
                        .buildRequest())
                .toList();
        CommitRequest upsert = stageUpsert(7).buildRequest();
        updates.forEach(update -> {
            var _ = dyingClient.commit(update);
        });
        scheduler.runFor(Duration.ofMillis(20));
        cluster.clientProcesses.getLast().crash();

        CompletableFuture<CommitResult> call = client.commit(upsert);

        assertThat(scheduler.runUntil(client.runCutRound()::isDone, Duration.ofMillis(5)))
                .isTrue();
        assertThat(scheduler.runUntil(call::isDone, Duration.ofMillis(100))).isFalse();
        assertThat(scheduler.runUntil(call::isDone, Duration.ofMillis(390))).isTrue();
    }

    /** A message takes up to 1 ms, and the record's last one leaves the leader before the acknowledgement does. */
    @Test
    void answersALongPollOnEveryNodeRightAfterTheCommit() {
        LogClient reader = cluster.startClient();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            CompletableFuture<ReadResult> poll =
                    reader.read(new ReadRequest(shard, 0, null, 5000, Duration.ofSeconds(1)));

            scheduler.getResult(Commits.commitPart(client, shard, 10));

            assertThat(scheduler.runUntil(poll::isDone, Duration.ofMillis(2))).isTrue();
            assertThat(poll.join().entries()).hasSize(1);
        }
    }

    @Test
    void readsFromAFollowerBeforeAKilledLeaderIsReplaced() {
        commit(stageUpsert(1));
        scheduler.runFor(Duration.ofMillis(10));
        cluster.getLeader(0).kill();

        CompletableFuture<ReadResult> read = client.read(new ReadRequest(0, 0, null, 5000, Duration.ZERO));

        assertThat(scheduler.runUntil(read::isDone, Duration.ofMillis(20))).isTrue();
        assertThat(read.join().entries()).hasSize(1);
    }

    @Test
    void readsAndTrimsAShardWhoseLeaderCannotReachTheCommitLeader() {
        cluster.addHost();
        cluster.addHost();
        scheduler.runFor(Duration.ofSeconds(30));
        LogHost commitLeader = cluster.getLeader(COMMIT_SHARD);
        Epoch commitEpoch = cluster.epochStore.getRecord(COMMIT_SHARD).epoch();
        ShardRecord record = cluster.getRecords().stream()
                .filter(stored ->
                        !commitEpoch.hasNode(stored.epoch().getLeader().name()))
                .findFirst()
                .orElseThrow();
        String leaderName = record.epoch().getLeader().name();
        cluster.network.cutLink(leaderName, commitLeader.name, Duration.ofHours(1));
        cluster.network.cutLink(commitLeader.name, leaderName, Duration.ofHours(1));
        scheduler.runFor(Duration.ofSeconds(30));
        assertThat(cluster.getLeader(record.shard()).name).isEqualTo(leaderName);
        assertThat(cluster.getLeader(COMMIT_SHARD)).isSameAs(commitLeader);

        scheduler.getResult(Commits.commitPart(client, record.shard(), 10));

        assertThat(scheduler.runUntil(
                        client.read(new ReadRequest(record.shard(), 0, null, 5000, Duration.ZERO))::isDone,
                        Duration.ofMillis(10)))
                .isTrue();
        Commits.trimToFreshCut(scheduler, client);
        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(cluster.epochStore.getRecord(record.shard()).trimPosition()).isEqualTo(1);
    }

    @Test
    void findsEachCutOfALongLog() {
        for (int count = 0; count < 600; count++) {
            commit(stageUpsert(1));
        }
        scheduler.getResult(client.trim(List.of(100L, 0L, 0L, 0L, 0L, 0L)));
        scheduler.runFor(Duration.ofSeconds(1));

        for (long position = 0; position <= 600; position++) {
            assertThat(scheduler
                            .getResult(client.findCut(List.of(position, 0L, 0L, 0L, 0L, 0L)))
                            .positions()
                            .getFirst())
                    .isEqualTo(Math.max(100, position));
        }
        assertThat(cluster.epochStore.getRecord(COMMIT_SHARD).trimPosition()).isEqualTo(100);
    }

    /** Unlisted parts let the old disks' data shard reach the archive's position, although it lacks the part there. */
    @Test
    void opensNoDataShardThatLacksAPartWhichTheArchiveCovers() {
        stageUpsert(1);
        stageUpsert(2);
        scheduler.runFor(Duration.ofSeconds(1));
        List<Map<String, byte[]>> oldDisks = cluster.takeSnapshots();
        IntStream.range(0, SHARD_COUNT).forEach(shard -> scheduler.getResult(Commits.commitPart(client, shard, 10)));
        scheduler.runFor(Duration.ofSeconds(1));
        List<Map<String, byte[]>> currentDisks = cluster.takeSnapshots();
        cluster.archivedEnd = 1;

        cluster.restartWithDisks(oldDisks);
        TargetShard.DATA.assertUnavailable(scheduler, client);

        cluster.restartWithDisks(currentDisks);
        assertThat(Commits.readEntries(scheduler, client)).hasSize(1);
    }

    private CommitRequest.Builder stageUpsert(long keyHash) {
        return CommitRequest.createBuilder(0)
                .addParts(List.of(scheduler.getResult(client.stagePart(new LogPart(0, 1, 1, new byte[10])))))
                .addWrittenKeys(new TableKeys(1, new long[] {keyHash}));
    }

    private CommitRequest.Builder stageUpdate(long keyHash, List<Long> sincePositions) {
        return stageUpsert(keyHash)
                .addCondition(new CommitCondition(new TableKeys(1, new long[] {keyHash}), sincePositions));
    }

    private CommitResult commit(CommitRequest.Builder request) {
        return scheduler.getResult(client.commit(request.buildRequest()));
    }

    private List<Long> getCut() {
        return scheduler.getResult(client.runCutRound()).positions();
    }
}
