package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.AppendRequest;
import com.sonmar.log.AppendResult;
import com.sonmar.log.LogClient;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.log.LogCluster.LogHost;
import java.time.Duration;
import java.util.List;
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
}
