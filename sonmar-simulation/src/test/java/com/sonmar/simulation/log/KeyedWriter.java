package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.RefusalReason;
import com.sonmar.simulation.environment.Scheduler;
import java.time.Duration;

/** Commits small parts with idempotency keys to shard 0. The outcome of a key is its index. */
final class KeyedWriter {
    private final Scheduler scheduler;
    private final LogClient client;
    private int committedCount;

    KeyedWriter(LogCluster cluster) {
        scheduler = cluster.scheduler;
        client = cluster.startClient();
    }

    static CommitRequest.Builder createRequest(int keyIndex) {
        return CommitRequest.createBuilder(0).addOutcome("key-" + keyIndex, Ints.toByteArray(keyIndex));
    }

    CommitResult commit(int keyIndex) {
        return scheduler.getResult(
                Commits.commitPart(client, new LogPart(0, 1, 1, new byte[20]), createRequest(keyIndex)));
    }

    /** Commits up to {@code maxCount} new keys, and returns how many committed before the disks were full. */
    int appendNewKeys(int maxCount) {
        for (int count = 0; count < maxCount; count++) {
            CommitResult result = commit(committedCount);
            if (result instanceof CommitResult.Refused refusal && refusal.reason() == RefusalReason.DISK_FULL) {
                return count;
            }
            assertThat(result).isInstanceOf(CommitResult.Committed.class);
            committedCount++;
        }
        return maxCount;
    }

    /** The retries have no parts, which a full disk would refuse. */
    void assertRetriesGetOriginalResults() {
        assertThat(committedCount).isPositive();
        for (int keyIndex = 0; keyIndex < committedCount; keyIndex++) {
            CommitRequest retry = CommitRequest.createBuilder(0)
                    .addOutcome("key-" + keyIndex, new byte[1])
                    .buildRequest();
            byte[] expectedOutcome = Ints.toByteArray(keyIndex);
            assertThat(scheduler.getResult(client.commit(retry)))
                    .isInstanceOfSatisfying(
                            CommitResult.Duplicate.class,
                            duplicate -> assertThat(duplicate.outcomesByKey().values())
                                    .containsExactly(expectedOutcome));
        }
    }

    /** Trims every shard to its end, and waits until the nodes have freed the space. */
    void trimLog() {
        Commits.trimToFreshCut(scheduler, client);
        scheduler.runFor(Duration.ofSeconds(1));
    }
}
