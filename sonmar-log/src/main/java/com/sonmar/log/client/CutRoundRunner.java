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
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs one cut round at a time, with one request to each replica of the commit shard. A round ends when the leader and one
 * follower have both confirmed the same epoch. Sealing fences one of any two replicas, so that epoch was still open
 * when the round began, and its leader's committed end includes all that was acknowledged by then.
 */
final class CutRoundRunner {
    private static final Duration RESEND_INTERVAL = Duration.ofMillis(50);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    private record Waiter(CompletableFuture<CutRound> result, long startNanos) {}

    private final ClientContext context;

    private final Deque<Waiter> nextWaiters = new ArrayDeque<>();

    private @Nullable Round currentRound;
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
        startRoundIfIdle();
    }

    void failWaiters(SonmarException failure) {
        nextWaiters.forEach(waiter -> waiter.result().completeExceptionally(failure));
        if (currentRound != null) {
            currentRound.waiters.forEach(waiter -> waiter.result().completeExceptionally(failure));
        }
    }

    private void startRoundIfIdle() {
        if (currentRound == null && !nextWaiters.isEmpty()) {
            Round round = new Round(new ArrayDeque<>(nextWaiters));
            nextWaiters.clear();
            currentRound = round;
            round.sendRequests();
        }
    }

    /** One timer serves many rounds, because setting one wakes the loop's thread. */
    private void scheduleResend(Round round) {
        if (!isResendScheduled) {
            isResendScheduled = true;
            Duration delay = RESEND_INTERVAL.minusNanos(context.loop().getNanos() - round.sendNanos);
            context.loop().schedule(delay, this::resendIfDue);
        }
    }

    private void resendIfDue() {
        isResendScheduled = false;
        Round round = currentRound;
        if (round == null) {
            return;
        }
        if (context.loop().hasElapsed(round.sendNanos, RESEND_INTERVAL)) {
            round.onResendTimer();
        } else {
            scheduleResend(round);
        }
    }

    private final class Round {
        private final Deque<Waiter> waiters;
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
                            .call(address, ClientProtocol.CUT, new ClientProtocol.CutRequest(recordEnd), CALL_TIMEOUT);
                    call.whenComplete((reply, failure) -> context.loop().executeUnordered(() -> {
                        pendingAddresses.remove(address);
                        if (failure == null && currentRound == this) {
                            onReply(reply);
                        }
                    }));
                }
            }
            sendNanos = context.loop().getNanos();
            scheduleResend(this);
        }

        private void onReply(ClientProtocol.CutReply reply) {
            if (reply instanceof ClientProtocol.FollowerConfirmation(long epoch)) {
                followerEpochs.add(epoch);
            } else if (reply instanceof ClientProtocol.LeaderConfirmation confirmation
                    && (leader == null || leader.epoch() <= confirmation.epoch())) {
                leader = confirmation;
            }
            if (leader != null && isConfirmed(leader)) {
                // Only a replaced log has a lower end.
                tableVersions =
                        tableVersions.advanceSlots(leader.recordEnd() < recordEnd ? -1L : leader.changedSlotMask());
                recordEnd = leader.recordEnd();
                space = leader.space();
                context.raiseCommittedEnds(leader.cut().positions());
                CutRound result = new CutRound(
                        List.copyOf(leader.cut().positions()), leader.cut().barrierVersion(), tableVersions);
                finishRound();
                waiters.forEach(waiter -> waiter.result().complete(result));
            }
        }

        private boolean isConfirmed(ClientProtocol.LeaderConfirmation confirmation) {
            return followerEpochs.contains(confirmation.epoch());
        }

        private void onResendTimer() {
            context.directory().refresh(context.getCommitShard());
            failExpiredWaiters(waiters);
            failExpiredWaiters(nextWaiters);
            if (waiters.isEmpty()) {
                finishRound();
            } else {
                sendRequests();
            }
        }

        private void failExpiredWaiters(Deque<Waiter> queue) {
            Duration timeout = context.requestTimeout();
            while (!queue.isEmpty()
                    && context.loop().hasElapsed(queue.getFirst().startNanos(), timeout)) {
                queue.removeFirst()
                        .result()
                        .completeExceptionally(SqlState.CANNOT_CONNECT_NOW.toException(
                                "the log's commit shard had no confirmed leader within %d ms", timeout.toMillis()));
            }
        }

        private void finishRound() {
            currentRound = null;
            startRoundIfIdle();
        }
    }
}
