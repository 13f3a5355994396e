package com.sonmar.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReplyBudgetTest {
    private static final long MIB = 1 << 20;

    private long nowNanos;
    private final ReplyBudget budget = new ReplyBudget(16 * MIB, () -> nowNanos);
    private final List<String> closedNames = new ArrayList<>();
    private final ReplyBudget.Account first = createAccount("first");
    private final ReplyBudget.Account second = createAccount("second");
    private final ReplyBudget.Account third = createAccount("third");

    private record Reply(ReplyBudget.Reservation reservation, CompletableFuture<?> grant) {}

    @Test
    void connectionAtItsLimitDelaysOnlyItsOwnLargeReplies() {
        Reply unsent = startReply(first, 4 * MIB);
        Reply waiting = startReply(first, MIB);

        assertThat(waiting.grant()).isNotDone();
        assertThat(startReply(first, ReplyBudget.PRIVATE_BYTES).grant()).isCompleted();
        assertThat(startReply(first, 1).grant()).isNotDone();
        assertThat(startReply(second, 6 * MIB).grant()).isCompleted();
        advanceClock(ReplyBudget.STALL_TIMEOUT);
        assertThat(closedNames).isEmpty();

        unsent.reservation().releaseBytes();
        assertThat(waiting.grant()).isCompleted();
    }

    @Test
    void oversizedReplyRunsAloneAndIsNotOvertaken() {
        Reply unsent = startReply(first, MIB);
        Reply oversized = startReply(second, 20 * MIB);
        Reply secondOversized = startReply(second, 20 * MIB);
        Reply later = startReply(third, MIB);
        assertThat(oversized.grant()).isNotDone();
        assertThat(later.grant()).isNotDone();

        unsent.reservation().releaseBytes();
        assertThat(oversized.grant()).isCompleted();
        assertThat(later.grant()).isNotDone();

        oversized.reservation().releaseBytes();
        assertThat(later.grant()).isCompleted();
        assertThat(secondOversized.grant()).isNotDone();
    }

    @Test
    void closesOnlyTheStalledConnectionWhenAnotherWaits() {
        Reply stalled = startReply(first, 8 * MIB);
        Reply queued = startReply(first, 8 * MIB);
        advanceClock(ReplyBudget.STALL_TIMEOUT);
        startReply(second, 6 * MIB);
        Reply waiting = startReply(third, 6 * MIB);

        advanceClock(ReplyBudget.CHECK_INTERVAL);
        assertThat(closedNames).containsExactly("first");
        assertThat(queued.grant()).isCompletedExceptionally();

        stalled.reservation().releaseBytes();
        assertThat(waiting.grant()).isCompleted();
    }

    @Test
    void growingReservationHoldsNoBytesWhileItWaits() {
        ReplyReservation reservation = first.createReservation();
        assertThat(reservation.reserveBytes(8 * MIB)).isCompleted();
        Reply other = startReply(second, 12 * MIB);
        assertThat(reservation.reserveBytes(8 * MIB)).isCompleted();
        assertThat(other.grant()).isNotDone();

        CompletableFuture<?> larger = reservation.reserveBytes(12 * MIB);
        assertThat(other.grant()).isCompleted();
        other.reservation().releaseBytes();
        assertThat(larger).isCompleted();
    }

    @Test
    void waitEndsWithARetryableError() {
        startReply(first, 4 * MIB);
        Reply waiting = startReply(first, MIB);

        advanceClock(ReplyBudget.WAIT_TIMEOUT);

        assertThat(waiting.grant()).isDone();
        assertThatThrownBy(() -> Futures.getResult(waiting.grant()))
                .isInstanceOfSatisfying(
                        SonmarException.class,
                        failure -> assertThat(failure.getState()).isEqualTo(SqlState.CANNOT_CONNECT_NOW));
    }

    private ReplyBudget.Account createAccount(String name) {
        return budget.createAccount(() -> closedNames.add(name));
    }

    private static Reply startReply(ReplyBudget.Account account, long byteCount) {
        ReplyBudget.Reservation reservation = account.createReservation();
        return new Reply(reservation, reservation.reserveBytes(byteCount).thenRun(reservation::markSending));
    }

    private void advanceClock(Duration duration) {
        nowNanos += duration.toNanos();
        budget.checkTimeouts();
    }
}
