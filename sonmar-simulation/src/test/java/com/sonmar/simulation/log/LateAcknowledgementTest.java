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
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A follower answers a fence, and then fsyncs or receives an entry of a leader that does not know of the seal. */
public class LateAcknowledgementTest {
    private static final Duration FOREVER = Duration.ofDays(1);
    private static final Duration MAX_DELAY = Duration.ofMillis(2900);
    private static final LogPart PART = new LogPart(0, 1, 1, new byte[20]);

    /** The seeds vary the duration of the fsync. */
    @Test
    public void sealsAnEntryThatIsFsyncedAfterTheFence() {
        assertThat(Seeds.runSeeds(0, 20, seed -> runSeed(seed, false)))
                .as("P1: the sealed ends after two acknowledged entries")
                .containsOnly(new Outcome(2, 1L));
    }

    @Test
    public void acknowledgesNoEntryThatArrivesAfterTheFence() {
        assertThat(Seeds.runSeeds(0, 20, seed -> runSeed(seed, true)))
                .as("P1: the sealed ends and the entries that the sealed epoch has acknowledged")
                .contains(new Outcome(1, null))
                .doesNotContain(new Outcome(1, 1L));
    }

    /** @param acknowledgedIndex that of the second entry, or null unless the sealed epoch has acknowledged it */
    private record Outcome(long sealedEnd, @Nullable Long acknowledgedIndex) {}

    private static Outcome runSeed(long seed, boolean isMessageDelayed) {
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
        if (isMessageDelayed) {
            cluster.network.delayNextMessage(leaderName, slowFollower.name, scheduler.drawDelay(MAX_DELAY));
        } else {
            slowFollower.setMaxDiskDelay(MAX_DELAY);
        }

        CompletableFuture<StagedPart> result = client.stagePart(PART);
        scheduler.runFor(Duration.ofMillis(20));
        cluster.network.cutLink(leaderName, slowFollower.name, FOREVER);
        assertThat(scheduler.runUntil(() -> getEpoch(cluster).number() > epoch.number(), Duration.ofSeconds(10)))
                .isTrue();
        cluster.network.cutLink(claimantName, slowFollower.name, FOREVER);
        long sealedEnd = getEpoch(cluster).startPosition();

        return new Outcome(
                sealedEnd,
                scheduler.getResult(result.handle(
                        (part, _) -> part != null && part.epoch() == epoch.number() ? part.index() : null)));
    }

    private static Epoch getEpoch(LogCluster cluster) {
        return cluster.epochStore.getRecord(0).epoch();
    }
}
