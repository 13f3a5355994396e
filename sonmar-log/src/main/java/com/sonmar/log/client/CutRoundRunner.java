package com.sonmar.log.client;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.CutRound;
import com.sonmar.log.LogSpace;
import com.sonmar.log.TableVersions;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.rpc.NodeAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs cut rounds, each with one request to each replica of the commit shard. A round ends when the leader and one
 * follower have both confirmed the same epoch. Sealing fences one of any two replicas, so that epoch was still open
 * when the round began, and its leader's committed end includes all that was acknowledged by then.
 *
 * <p>A waiter needs a round that starts after it came. Slow rounds overlap, so that it does not first wait for the end of the running one.
 * See journal/refresh-latency.md.
 */
final class CutRoundRunner {
    private static final Duration RESEND_INTERVAL = Duration.ofMillis(50);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration MIN_OVERLAP_INTERVAL = Duration.ofMillis(2);
    private static final int MAX_RUNNING_COUNT = 4;

    private record Waiter(CompletableFuture<CutRound> result, long startNanos) {}

    private final ClientContext context;

    private final Deque<Waiter> nextWaiters = new ArrayDeque<>();

    /** In the order of their starts. */
    private final Deque<Round> rounds = new ArrayDeque<>();

    private @Nullable CutRound lastResult;
    private boolean isResendScheduled;
    private volatile long recordEnd;
    private volatile LogSpace space = LogSpace.SUFFICIENT;
    private TableVersions tableVersions = TableVersions.ofAll(0);

    CutRoundRunner(ClientContext context) {
        this.context = context;
    }

    /** Returns the index after the commit record of the last round. It is thread-safe. */
    long getRecordEnd() {
        return recordEnd;
    }

    /** It is thread-safe. */
    LogSpace getSpace() {
        return space;
    }

    void addWaiter(CompletableFuture<CutRound> result) {

        nextWaiters.add(new Waiter(result, context.loop().getNanos()));
        startRoundIfDue();
    }

    void failWaiters(SonmarException failure) {
        nextWaiters.forEach(waiter -> waiter.result().completeExceptionally(failure));
        rounds.forEach(round -> round.waiters.forEach(waiter -> waiter.result().completeExceptionally(failure)));
    }

    private void startRoundIfDue() {
        if (!nextWaiters.isEmpty()
                && (rounds.isEmpty()
                        || (rounds.size() < MAX_RUNNING_COUNT
                                && context.loop().hasElapsed(rounds.getLast().sendNanos, MIN_OVERLAP_INTERVAL)))) {
            Round round = new Round(new ArrayDeque<>(nextWaiters));
            nextWaiters.clear();
            rounds.add(round);
            round.sendRequests();
            scheduleResend();
        }
    }

    /** One timer serves many rounds, because setting one wakes the loop's thread. */
    private void scheduleResend() {
        if (!isResendScheduled && !rounds.isEmpty()) {
            isResendScheduled = true;
            Duration delay = RESEND_INTERVAL.minusNanos(context.loop().getNanos() - rounds.getFirst().sendNanos);
            context.loop().schedule(delay, this::resendIfDue);
        }
    }

    private void resendIfDue() {
        isResendScheduled = false;
        if (!rounds.isEmpty() && context.loop().hasElapsed(rounds.getFirst().sendNanos, RESEND_INTERVAL)) {
            context.directory().refresh(context.getCommitShard());
            List.copyOf(rounds).forEach(round -> failExpiredWaiters(round.waiters));
            failExpiredWaiters(nextWaiters);
            rounds.removeIf(round -> round.waiters.isEmpty());
            rounds.forEach(Round::sendRequests);
            startRoundIfDue();
        }
        scheduleResend();
    }

    private void failExpiredWaiters(Deque<Waiter> queue) {
        Duration timeout = context.requestTimeout();
        while (!queue.isEmpty() && context.loop().hasElapsed(queue.getFirst().startNanos(), timeout)) {
            queue.removeFirst()
                    .result()
                    .completeExceptionally(SqlState.CANNOT_CONNECT_NOW.toException(
                            "the log's commit shard had no confirmed leader within %d ms", timeout.toMillis()));
        }
    }

    /** The result of {@code round} is also fresh for the waiters of the rounds that started before it. */
    private void finishRound(Round round, CutRound result) {
        List<Waiter> waiters = new ArrayList<>();
        while (rounds.contains(round)) {
            waiters.addAll(rounds.removeFirst().waiters);
        }
        startRoundIfDue();
        waiters.forEach(waiter -> waiter.result().complete(result));
    }

    private final class Round {
        private final Deque<Waiter> waiters;
        private final long previousRecordEnd = recordEnd;
        private final Set<Long> followerEpochs = new HashSet<>();
        private final Set<NodeAddress> pendingAddresses = new HashSet<>();
        private ClientProtocol.@Nullable LeaderConfirmation leader;
        private long sendNanos;

        Round(Deque<Waiter> waiters) {
            this.waiters = waiters;
        }

        void sendRequests() {
            ShardRecord record = context.directory().findRecord(context.getCommitShard());
            for (Replica replica :
                    record == null ? List.<Replica>of() : record.epoch().replicas()) {
                NodeAddress address = replica.address();
                if (pendingAddresses.add(address)) {
                    var call = context.rpc()
                            .call(
                                    address,
                                    ClientProtocol.CUT,
                                    new ClientProtocol.CutRequest(previousRecordEnd, context.getTimeMicros()),
                                    CALL_TIMEOUT);
                    call.whenComplete((reply, failure) -> context.loop().executeUnordered(() -> {
                        pendingAddresses.remove(address);
                        if (failure == null && rounds.contains(this)) {
                            onReply(reply);
                        }
                    }));
                }
            }
            sendNanos = context.loop().getNanos();
        }

        private void onReply(ClientProtocol.CutReply reply) {
            if (reply instanceof ClientProtocol.FollowerConfirmation(long epoch)) {
                followerEpochs.add(epoch);
            } else if (reply instanceof ClientProtocol.LeaderConfirmation confirmation
                    && (leader == null || leader.epoch() <= confirmation.epoch())) {
                leader = confirmation;
            }
            if (leader != null && isConfirmed(leader)) {
                finishRound(this, adoptCut(leader));
            }
        }

        private CutRound adoptCut(ClientProtocol.LeaderConfirmation confirmation) {
            // Only a replaced log has a lower end than at the round's start.
            boolean isReplaced = confirmation.recordEnd() < previousRecordEnd;
            if (lastResult != null && !isReplaced && confirmation.recordEnd() < recordEnd) {
                // An earlier round has heard from a later leader.
                return lastResult;
            }
            tableVersions = tableVersions.advanceSlots(isReplaced ? -1L : confirmation.changedSlotMask());
            recordEnd = confirmation.recordEnd();
            space = confirmation.space();
            context.raiseCommittedEnds(confirmation.cut().positions());
            lastResult = new CutRound(
                    List.copyOf(confirmation.cut().positions()),
                    confirmation.cut().barrierVersion(),
                    tableVersions,
                    confirmation.latestClientMicros());
            return lastResult;
        }

        private boolean isConfirmed(ClientProtocol.LeaderConfirmation confirmation) {
            return followerEpochs.contains(confirmation.epoch());
        }
    }
}
