package com.sonmar.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Role;
import com.sonmar.rpc.NodeAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

class WorkerStatusesTest {
    private static final NodeAddress ADDRESS = new NodeAddress("localhost", 0);
    private static final Member WORKER = new Member("worker", Role.WORKER, 1, "a", ADDRESS, ADDRESS);
    private static final WorkerStatus WARM = new WorkerStatus(1, List.of(0, 1), true, List.of());
    private static final Duration TIMEOUT = Duration.ofMillis(300);

    private long nowNanos;
    private CompletableFuture<WorkerStatus> reply = CompletableFuture.completedFuture(WARM);
    private final WorkerStatuses statuses = new WorkerStatuses(_ -> reply, () -> nowNanos);

    @Test
    void drainingWorkerIsReportedUntilItStopsReplying() {
        assertThat(pollWorkers(List.of(WORKER))).containsOnlyKeys(WORKER);
        assertThat(pollWorkers(List.of())).containsOnlyKeys(WORKER);
        reply = CompletableFuture.failedFuture(new IllegalStateException());
        assertThat(pollWorkers(List.of(WORKER))).containsOnlyKeys(WORKER);
        assertThat(pollWorkers(List.of())).isEmpty();
    }

    @Test
    void replyOfALaterProcessEndsTheEarlierOnesReport() {
        pollWorkers(List.of(WORKER));
        reply = CompletableFuture.completedFuture(new WorkerStatus(2, WARM.shardSlots(), true, List.of()));
        assertThat(pollWorkers(List.of(WORKER))).isEmpty();
    }

    @Test
    void pausedWorkerIsOverdueUntilItReplies() {
        pollWorkers(List.of(WORKER));
        reply = new CompletableFuture<>();
        pollWorkers(List.of(WORKER));
        assertThat(statuses.isOverdue(WORKER, TIMEOUT)).isFalse();
        pollWorkers(List.of(WORKER));
        assertThat(statuses.isOverdue(WORKER, TIMEOUT)).isTrue();
        reply.complete(WARM);
        assertThat(statuses.isOverdue(WORKER, TIMEOUT)).isFalse();
    }

    @Test
    void workerIsSlowOnlyWhileItAloneRepliesLate() {
        Member other = new Member("other", Role.WORKER, 1, "b", ADDRESS, ADDRESS);
        Map<Member, CompletableFuture<WorkerStatus>> polls = new HashMap<>();
        WorkerStatuses tracked = new WorkerStatuses(
                worker -> polls.compute(worker, (_, _) -> new CompletableFuture<>()), () -> nowNanos);
        BiConsumer<Integer, List<Member>> pollRepeatedly = (count, lateWorkers) -> {
            for (int index = 0; index < count; index++) {
                nowNanos += Duration.ofMillis(250).toNanos();
                tracked.getReports(List.of(WORKER, other));
                Maps.filterKeys(polls, worker -> !lateWorkers.contains(worker))
                        .values()
                        .forEach(poll -> poll.complete(WARM));
                nowNanos += Duration.ofMillis(50).toNanos();
                polls.values().forEach(poll -> poll.complete(WARM));
            }
        };
        pollRepeatedly.accept(8, List.of(WORKER, other));
        assertThat(tracked.isSlow(WORKER)).isFalse();
        pollRepeatedly.accept(8, List.of());
        pollRepeatedly.accept(4, List.of(WORKER));
        assertThat(tracked.isSlow(WORKER)).isFalse();
        pollRepeatedly.accept(1, List.of(WORKER));
        assertThat(tracked.isSlow(WORKER)).isTrue();
        assertThat(tracked.isSlow(other)).isFalse();
        pollRepeatedly.accept(7, List.of());
        assertThat(tracked.isSlow(WORKER)).isTrue();
        pollRepeatedly.accept(1, List.of());
        assertThat(tracked.isSlow(WORKER)).isFalse();
    }

    private Map<Member, WorkerStatuses.Report> pollWorkers(List<Member> members) {
        nowNanos += Duration.ofSeconds(1).toNanos();
        return statuses.getReports(members);
    }
}
