package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.StagedPart;
import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.simulation.environment.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The shard at whose replicas a scripted test aims its faults: data shard 0, or the commit shard. */
enum TargetShard {
    DATA,
    COMMIT;

    int getNumber(LogCluster cluster) {
        return this == DATA ? 0 : CommitRecord.getCommitShard(cluster.shardCount);
    }

    /** Returns the shard's end in a new log, which has the first commit record. */
    long getInitialEnd() {
        return this == DATA ? 0 : 1;
    }

    /**
     * Prepares a commit of one part in shard 0. The first write of the returned action is an entry with {@code payload} in this shard.
     */
    Function<LogClient, CompletableFuture<CommitResult>> prepareCommit(
            Scheduler scheduler, LogClient stagingClient, byte[] payload) {
        if (this == DATA) {
            return client -> Commits.commitPart(client, new LogPart(0, 1, 1, payload), CommitRequest.createBuilder(0));
        }
        StagedPart part = scheduler.getResult(stagingClient.stagePart(new LogPart(0, 1, 1, new byte[1])));
        CommitRequest request = CommitRequest.createBuilder(0)
                .addParts(List.of(part))
                .addOutcome(part.toString(), payload)
                .buildRequest();
        // All replicas have the part before a fault begins.
        scheduler.runFor(Duration.ofMillis(50));
        return client -> client.commit(request);
    }

    void assertUnavailable(Scheduler scheduler, LogClient client) {
        CompletableFuture<?> call =
                this == DATA ? client.stagePart(new LogPart(0, 1, 1, new byte[1])) : client.runCutRound();
        assertThatThrownBy(() -> scheduler.getResult(call))
                .hasMessageContaining(this == DATA ? "log shard 0 is unavailable" : "no confirmed leader");
    }
}
