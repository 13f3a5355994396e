package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.CommitCondition;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.TableKeys;
import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.SealedEpoch;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.restore.ChainBuilder;
import com.sonmar.log.restore.RestoreProtocol.EntryRange;
import com.sonmar.log.restore.RestoreProtocol.Inventory;
import com.sonmar.logserver.wal.SegmentScanner;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.log.LogCluster.LogHost;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RefusalAfterFailoverTest {
    private static final int COMMIT_SHARD = CommitRecord.getCommitShard(1);

    /** A restore commits the entry if the metadata is lost before a disk records the seal. */
    @Test
    void appendThatOnlyALostLeaderHasIsNotReportedAsRefused() {
        Scheduler scheduler = new Scheduler(7);
        LogCluster cluster = new LogCluster(scheduler, 3, 1);
        LogClient client = cluster.startClient();
        cluster.waitUntilReady();
        scheduler.runFor(Duration.ofSeconds(10));
        CommitRequest request = stagePart(scheduler, client).buildRequest();
        LogHost leader = cluster.getLeader(COMMIT_SHARD);
        List<LogHost> followers =
                cluster.hosts.stream().filter(host -> !host.equals(leader)).toList();
        followers.forEach(host -> cluster.network.cutLink(leader.name, host.name, Duration.ofHours(1)));

        CompletableFuture<CommitResult> result = client.commit(request);
        scheduler.runFor(Duration.ofMillis(100));
        followers.forEach(host -> host.disk.setCapacityBytes(0));
        leader.kill();

        assertThat(scheduler.getResult(result))
                .isInstanceOfSatisfying(
                        CommitResult.Unknown.class,
                        unknown -> assertThat(unknown.message()).contains("disks are full"));
    }

    /** The restore has all three disks, on which the copies of the shard's record are from before the seal. */
    @Test
    void restoreOmitsAnAppendWhoseRetryWasRefusedForAConflict() throws IOException {
        Scheduler scheduler = new Scheduler(7);
        LogCluster cluster = new LogCluster(scheduler, 3, 1);
        LogClient client = cluster.startClient();
        cluster.waitUntilReady();
        scheduler.runFor(Duration.ofSeconds(10));
        scheduler.getResult(client.commit(stagePart(scheduler, client)
                .addWrittenKeys(new TableKeys(1, new long[] {8}))
                .buildRequest()));
        CommitRequest request = stagePart(scheduler, client)
                .addCondition(new CommitCondition(new TableKeys(1, new long[] {7}), List.of(0L)))
                .buildRequest();
        ShardRecord record = cluster.epochStore.getRecord(COMMIT_SHARD);
        LogHost leader = cluster.getLeader(COMMIT_SHARD);
        cluster.hosts.forEach(host -> cluster.network.cutLink(leader.name, host.name, Duration.ofHours(1)));

        CompletableFuture<CommitResult> result = client.commit(request);
        scheduler.runFor(Duration.ofMillis(100));
        leader.kill();
        assertThat(scheduler.getResult(result)).isInstanceOf(CommitResult.Refused.class);

        List<Inventory> disks = new ArrayList<>();
        for (Replica replica : record.epoch().replicas()) {
            List<EntryRange> ranges = new ArrayList<>();
            SegmentScanner.scanDisk(
                    cluster.getHost(replica).disk,
                    (key, _, _) ->
                            ranges.add(new EntryRange(key.shard(), key.epoch(), key.position(), key.position() + 1)));
            disks.add(new Inventory(replica, List.of(record), ranges, List.of(), List.of(), List.of(), Map.of(), null));
        }
        assertThat(new ChainBuilder(COMMIT_SHARD, disks).buildChain(0).epochs()).startsWith(new SealedEpoch(1, 0, 2));
    }

    private static CommitRequest.Builder stagePart(Scheduler scheduler, LogClient client) {
        return CommitRequest.createBuilder(0)
                .addParts(List.of(scheduler.getResult(client.stagePart(new LogPart(0, 1, 1, new byte[1000])))));
    }
}
