package com.sonmar.incremental.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class ChangeReadsTest {
    private final List<LogWindow> appended = new CopyOnWriteArrayList<>();
    private final BlockingQueue<PendingRead> started = new LinkedBlockingQueue<>();
    private final ChangeReads reads = new ChangeReads(this::getEnd, this::readSet, this::appendSet);

    private record PendingRead(LogWindow window, CompletableFuture<Boolean> permit) {}

    @Test
    void startsAReadWhileAnEarlierOneRunsAndAppendsThemInOrder() throws InterruptedException {
        CompletableFuture<?> firstRequest = requestChanges(1);
        PendingRead first = started.take();
        CompletableFuture<?> secondRequest = requestChanges(3);
        PendingRead second = started.take();
        CompletableFuture<?> sharingRequest = requestChanges(2);

        second.permit.complete(true);
        assertThat(appended).isEmpty();
        first.permit.complete(true);

        CompletableFuture.allOf(firstRequest, secondRequest, sharingRequest).join();
        assertThat(appended).containsExactly(createWindow(0, 1), createWindow(1, 3));
        assertThat(started).isEmpty();
    }

    @Test
    void readsAgainFromTheEndOfTheChainAfterAFailure() throws InterruptedException {
        CompletableFuture<?> firstRequest = requestChanges(1);
        PendingRead first = started.take();
        CompletableFuture<?> secondRequest = requestChanges(2);
        started.take().permit.complete(true);

        first.permit.completeExceptionally(SqlState.IO_ERROR.toException("the log is unavailable"));
        started.take().permit.complete(true);

        secondRequest.join();
        assertThat(firstRequest).failsWithin(Duration.ofMinutes(1));
        assertThat(appended).containsExactly(createWindow(0, 2));
    }

    private CompletableFuture<?> requestChanges(long position) {
        Positions positions = Positions.of(List.of(position));
        return CompletableFuture.runAsync(() -> reads.readUpTo(positions, positions), Thread::startVirtualThread);
    }

    private static LogWindow createWindow(long start, long end) {
        return new LogWindow(Positions.of(List.of(start)), Positions.of(List.of(end)));
    }

    private Positions getEnd() {
        return appended.isEmpty()
                ? Positions.of(List.of(0L))
                : appended.getLast().end();
    }

    private ChangeSet readSet(LogWindow window) {
        PendingRead read = new PendingRead(window, new CompletableFuture<>());
        started.add(read);
        Futures.getResult(read.permit);
        return ChangeSet.create(window, List.of(), List.of(), TimeRanges.NONE);
    }

    private boolean appendSet(ChangeSet set) {
        return set.window().start().equals(getEnd()) && appended.add(set.window());
    }
}
