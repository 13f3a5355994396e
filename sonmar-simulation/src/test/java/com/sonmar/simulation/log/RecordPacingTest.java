package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.StagedPart;
import com.sonmar.logserver.LogServerSettings;
import com.sonmar.simulation.environment.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The spacing of commit records. All durations are simulated time. */
class RecordPacingTest {
    private static final int SHARD_COUNT = 8;
    private static final Duration INTERVAL = Duration.ofMillis(60);
    private static final Duration PROMPT_COMMIT_TIMEOUT = Duration.ofMillis(15);

    private final Scheduler scheduler = new Scheduler(5);
    private final LogCluster cluster = new LogCluster(
            scheduler, 3, SHARD_COUNT, Map.of(LogServerSettings.COMMIT_INTERVAL.key(), INTERVAL.toMillis() + "ms"));
    private final LogClient client = cluster.startClient();

    @BeforeEach
    void startCluster() {
        cluster.waitUntilReady();
        scheduler.runFor(Duration.ofSeconds(10));
    }

    @Test
    void concurrentBulkCommitsShareARecordInEachInterval() {
        List<CompletableFuture<CommitResult>> commits = sendBulkCommits(120);

        assertThat(commits.stream().map(scheduler::getResult).distinct())
                .allMatch(CommitResult.Committed.class::isInstance)
                .hasSizeBetween(2, 5);
    }

    @Test
    void aLoneWriterNeverWaits() {
        for (int index = 0; index < 10; index++) {
            CompletableFuture<CommitResult> commit = client.commit(stageRequest(SHARD_COUNT));

            assertThat(scheduler.runUntil(commit::isDone, PROMPT_COMMIT_TIMEOUT)).isTrue();
        }
    }

    @Test
    void aSmallCommitEndsTheWait() {
        CommitRequest smallRequest = stageRequest(1);
        CompletableFuture<CommitResult> bulkCommit = sendBulkCommits(20).getLast();
        scheduler.runFor(PROMPT_COMMIT_TIMEOUT);
        assertThat(bulkCommit).isNotDone();

        CompletableFuture<CommitResult> smallCommit = client.commit(smallRequest);
        scheduler.runFor(PROMPT_COMMIT_TIMEOUT);

        assertThat(smallCommit).isCompletedWithValueMatching(CommitResult.Committed.class::isInstance);
        assertThat(bulkCommit).isCompletedWithValue(smallCommit.join());
    }

    /** Sends one commit each millisecond. */
    private List<CompletableFuture<CommitResult>> sendBulkCommits(int commitCount) {
        List<CommitRequest> requests = IntStream.range(0, commitCount)
                .mapToObj(_ -> stageRequest(SHARD_COUNT))
                .toList();
        List<CompletableFuture<CommitResult>> commits = new ArrayList<>();
        for (CommitRequest request : requests) {
            commits.add(client.commit(request));
            scheduler.runFor(Duration.ofMillis(1));
        }
        return commits;
    }

    private CommitRequest stageRequest(int partCount) {
        List<LogPart> parts = IntStream.range(0, partCount)
                .mapToObj(shard -> new LogPart(shard, 1, 1, new byte[1]))
                .toList();
        List<StagedPart> stagedParts =
                client.stageParts(parts).stream().map(scheduler::getResult).toList();
        return CommitRequest.createBuilder(0).addParts(stagedParts).buildRequest();
    }
}
