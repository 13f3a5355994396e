package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.AppendRequest;
import com.sonmar.log.AppendResult;
import com.sonmar.log.LogClient;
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
    /** A restore commits the entry if the metadata is lost before a disk records the seal. */
    @Test
    void appendThatOnlyALostLeaderHasIsNotReportedAsRefused() {
        Scheduler scheduler = new Scheduler(7);
        LogCluster cluster = new LogCluster(scheduler, 3, 1);
        LogClient client = cluster.startClient();
        cluster.waitUntilReady();
        scheduler.runFor(Duration.ofSeconds(10));
        LogHost leader = cluster.getLeader(0);
        List<LogHost> followers =
                cluster.hosts.stream().filter(host -> !host.equals(leader)).toList();
        followers.forEach(host -> cluster.network.cutLink(leader.name, host.name, Duration.ofHours(1)));

        CompletableFuture<AppendResult> result = client.append(AppendRequest.of(0, 1, 0, new byte[1000], 1));
        scheduler.runFor(Duration.ofMillis(100));
        followers.forEach(host -> host.disk.setCapacityBytes(0));
        leader.kill();

        assertThat(scheduler.getResult(result))
                .isInstanceOfSatisfying(
                        AppendResult.Unknown.class,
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
        AppendRequest request = AppendRequest.of(0, 1, 0, new byte[1000], 1).withKeyHashes(new long[] {7});
        scheduler.getResult(client.append(request.withKeyHashes(new long[] {8})));
        ShardRecord record = cluster.epochStore.getRecord(0);
        LogHost leader = cluster.getLeader(0);
        cluster.hosts.forEach(host -> cluster.network.cutLink(leader.name, host.name, Duration.ofHours(1)));

        CompletableFuture<AppendResult> result = client.append(request.withUnchangedSincePosition(0));
        scheduler.runFor(Duration.ofMillis(100));
        leader.kill();
        assertThat(scheduler.getResult(result)).isInstanceOf(AppendResult.Refused.class);

        List<Inventory> disks = new ArrayList<>();
        for (Replica replica : record.epoch().replicas()) {
            List<EntryRange> ranges = new ArrayList<>();
            SegmentScanner.scanDisk(
                    cluster.getHost(replica).disk,
                    (key, _, _) -> ranges.add(new EntryRange(0, key.epoch(), key.position(), key.position() + 1)));
            disks.add(new Inventory(replica, List.of(record), ranges, List.of(), List.of(), List.of(), Map.of(), null));
        }
        assertThat(new ChainBuilder(0, disks).buildChain(0).epochs()).startsWith(new SealedEpoch(1, 0, 1));
    }
}
