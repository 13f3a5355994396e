package com.sonmar.log.client;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.CutRound;
import com.sonmar.log.TableVersions;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.rpc.NodeAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one cut round at a time, with one request to each log node. A shard is resolved when its leader and one
 * follower have both confirmed the same epoch. Sealing fences one of any two replicas, so that epoch was still open
 * when the round began, and its leader's committed end includes all that was acknowledged by then.
 */
final class CutRoundRunner {
    private static final Duration RESEND_INTERVAL = Duration.ofMillis(50);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    private record Waiter(CompletableFuture<CutRound> result, long startNanos) {}

    private final ClientContext context;
    private final int shardCount;
    private final Deque<Waiter> nextWaiters = new ArrayDeque<>();
    private final Set<NodeAddress> addresses = new LinkedHashSet<>();
    private @Nullable Round currentRound;
    private boolean isResendScheduled;
    private List<Long> previousPositions;
    private TableVersions tableVersions = TableVersions.ofAll(0);

    CutRoundRunner(ClientContext context) {
        this.context = context;
        shardCount = context.callsByShard().size();
        previousPositions = Collections.nCopies(shardCount, 0L);
    }

    void addWaiter(CompletableFuture<CutRound> result) {
        if (addresses.isEmpty()) {
            updateAddresses();
        }
        nextWaiters.add(new Waiter(result, context.loop().getNanos()));
        startRoundIfIdle();
    }

    void updateAddresses() {
        addresses.clear();
        for (int shard = 0; shard < shardCount; shard++) {
            ShardRecord record = context.directory().findRecord(shard);
            if (record != null) {
                record.epoch().replicas().forEach(replica -> addresses.add(replica.address()));
            }
        }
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
        private final Map<Integer, ClientProtocol.LeaderConfirmation> leaders = new HashMap<>();
        private final Set<ClientProtocol.FollowerConfirmation> followers = new HashSet<>();
        private final Set<NodeAddress> pendingAddresses = new HashSet<>();
        private long sendNanos;

        Round(Deque<Waiter> waiters) {
            this.waiters = waiters;
        }

        void sendRequests() {
            for (NodeAddress address : addresses) {
                if (pendingAddresses.add(address)) {
                    var call = context.rpc()
                            .call(
                                    address,
                                    ClientProtocol.CUT,
                                    new ClientProtocol.CutRequest(previousPositions),
                                    CALL_TIMEOUT);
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
            followers.addAll(reply.followers());
            for (ClientProtocol.LeaderConfirmation leader : reply.leaders()) {
                leaders.merge(leader.shard(), leader, (old, _) -> old.epoch() > leader.epoch() ? old : leader);
            }
            if (IntStream.range(0, shardCount).allMatch(this::isResolved)) {
                List<Long> positions = new ArrayList<>(shardCount);
                List<Long> barrierVersions = new ArrayList<>(shardCount);
                long changedSlotMask = 0;
                for (int shard = 0; shard < shardCount; shard++) {
                    ClientProtocol.LeaderConfirmation leader = requireNonNull(leaders.get(shard));
                    positions.add(leader.committedEnd());
                    barrierVersions.add(leader.barrierVersion());
                    // Only a replaced log has a lower position.
                    changedSlotMask |=
                            leader.committedEnd() < previousPositions.get(shard) ? -1L : leader.changedSlotMask();
                }
                previousPositions = List.copyOf(positions);
                tableVersions = tableVersions.advanceSlots(changedSlotMask);
                CutRound result =
                        new CutRound(previousPositions, java.util.Collections.min(barrierVersions), tableVersions);
                finishRound();
                waiters.forEach(waiter -> waiter.result().complete(result));
            }
        }

        private boolean isResolved(int shard) {
            ClientProtocol.LeaderConfirmation leader = leaders.get(shard);
            return leader != null && followers.contains(new ClientProtocol.FollowerConfirmation(shard, leader.epoch()));
        }

        private void onResendTimer() {
            List<Integer> unresolvedShards = IntStream.range(0, shardCount)
                    .filter(shard -> !isResolved(shard))
                    .boxed()
                    .toList();
            unresolvedShards.forEach(context.directory()::refresh);
            failExpiredWaiters(waiters, unresolvedShards);
            failExpiredWaiters(nextWaiters, unresolvedShards);
            if (waiters.isEmpty()) {
                finishRound();
            } else {
                sendRequests();
            }
        }

        private void failExpiredWaiters(Deque<Waiter> queue, List<Integer> unresolvedShards) {
            Duration timeout = context.requestTimeout();
            while (!queue.isEmpty()
                    && context.loop().hasElapsed(queue.getFirst().startNanos(), timeout)) {
                queue.removeFirst()
                        .result()
                        .completeExceptionally(SqlState.CANNOT_CONNECT_NOW.toException(
                                "log shards %s had no confirmed leader within %d ms",
                                unresolvedShards, timeout.toMillis()));
            }
        }

        private void finishRound() {
            currentRound = null;
            startRoundIfIdle();
        }
    }
}
