package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.DataEntry;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.RefusalReason;
import com.sonmar.simulation.environment.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Stages and commits single parts of table 1. */
final class Commits {
    private Commits() {}

    static CompletableFuture<CommitResult> commitPart(LogClient client, int shard, int payloadBytes) {
        return commitPart(client, new LogPart(shard, 1, 1, new byte[payloadBytes]), CommitRequest.createBuilder(0));
    }

    /** A failure to stage {@code part} counts as a refusal, since nothing is visible. */
    static CompletableFuture<CommitResult> commitPart(LogClient client, LogPart part, CommitRequest.Builder request) {
        return client.stagePart(part)
                .thenCompose(staged ->
                        client.commit(request.addParts(List.of(staged)).buildRequest()))
                .exceptionally(failure -> {
                    SonmarException cause = SonmarException.from(failure);
                    return new CommitResult.Refused(
                            cause.getState() == SqlState.DISK_FULL
                                    ? RefusalReason.DISK_FULL
                                    : RefusalReason.UNAVAILABLE,
                            cause.getMessage());
                });
    }

    /** Asserts that {@code result} is a commit after which shard 0 ends at {@code endPosition}. */
    static void assertCommittedUpTo(CommitResult result, long endPosition) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        CommitResult.Committed.class,
                        committed ->
                                assertThat(committed.positions().getFirst()).isEqualTo(endPosition));
    }

    static void assertRefused(CommitResult result, RefusalReason reason) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        CommitResult.Refused.class,
                        refusal -> assertThat(refusal.reason()).isEqualTo(reason));
    }

    /** Reads shard 0 from position 0 to a fresh cut. */
    static List<DataEntry> readEntries(Scheduler scheduler, LogClient client) {
        List<DataEntry> entries = new ArrayList<>();
        long endPosition = scheduler.getResult(client.runCutRound()).positions().getFirst();
        for (long position = 0; position < endPosition; ) {
            ReadResult result =
                    scheduler.getResult(client.read(new ReadRequest(0, position, null, 5000, Duration.ZERO)));
            entries.addAll(result.entries());
            position = result.nextPosition();
        }
        return entries;
    }

    static void trimToFreshCut(Scheduler scheduler, LogClient client) {
        scheduler.getResult(
                client.trim(scheduler.getResult(client.runCutRound()).positions()));
    }
}
