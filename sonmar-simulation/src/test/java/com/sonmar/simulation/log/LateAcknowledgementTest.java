package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.StagedPart;
import com.sonmar.log.protocol.Epoch;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.environment.Seeds;
import com.sonmar.simulation.environment.SimulatedEpochStore;
import com.sonmar.simulation.log.LogCluster.LogHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A follower answers a fence, and then fsyncs an entry for a leader that does not know of the seal. */
public class LateAcknowledgementTest {
    private static final Duration FOREVER = Duration.ofDays(1);
    private static final LogPart PART = new LogPart(0, 1, 1, new byte[20]);

    /** The seeds vary the duration of the fsync. */
    @Test
    public void sealsAnEntryThatIsFsyncedAfterTheFence() {
        assertThat(Seeds.runSeeds(0, 20, LateAcknowledgementTest::runSeed))
                .as("P1: the sealed ends after two acknowledged entries")
                .containsOnly(2L);
    }

    /** Returns the sealed end. */
    private static long runSeed(long seed) {
        Scheduler scheduler = new Scheduler(seed);
        LogCluster cluster = new LogCluster(scheduler, 3, 1);
        LogClient client = cluster.startClient();
        cluster.waitUntilReady();
        scheduler.runFor(Duration.ofSeconds(10));
        scheduler.getResult(client.stagePart(PART));
        Epoch epoch = getEpoch(cluster);
        String leaderName = epoch.getLeader().name();
        LogHost slowFollower = cluster.getHost(epoch.getFollowers().getFirst());
        String claimantName = epoch.getFollowers().getLast().name();
        for (String name : List.of("client-0", leaderName, slowFollower.name)) {
            cluster.network.cutLink(name, SimulatedEpochStore.HOST, FOREVER);
            cluster.network.cutLink(SimulatedEpochStore.HOST, name, FOREVER);
        }
        cluster.network.cutLink(leaderName, claimantName, FOREVER);
        cluster.network.cutLink(claimantName, leaderName, FOREVER);
        slowFollower.setMaxDiskDelay(Duration.ofMillis(2900));

        CompletableFuture<StagedPart> result = client.stagePart(PART);
        scheduler.runFor(Duration.ofMillis(20));
        cluster.network.cutLink(leaderName, slowFollower.name, FOREVER);
        assertThat(scheduler.runUntil(() -> getEpoch(cluster).number() > epoch.number(), Duration.ofSeconds(10)))
                .isTrue();
        cluster.network.cutLink(claimantName, slowFollower.name, FOREVER);
        long sealedEnd = getEpoch(cluster).startPosition();

        assertThat(scheduler.getResult(result).index()).isEqualTo(1);
        return sealedEnd;
    }

    private static Epoch getEpoch(LogCluster cluster) {
        return cluster.epochStore.getRecord(0).epoch();
    }
}
