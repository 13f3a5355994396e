package com.sonmar.log.client;

import com.google.common.collect.Comparators;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads from the leader. Any holder of a committed part can serve it, so retries rotate through them. */
abstract class CommittedReadCall<T> extends ShardCall<T, T> {
    /** No new epoch ends an attempt on another silent node. Each unanswered attempt adds this much again. */
    private static final Duration NON_LEADER_TIMEOUT = Duration.ofMillis(250);

    /** For the same reason, another node is asked to wait only briefly for new entries. */
    private static final Duration MAX_NON_LEADER_WAIT = Duration.ofMillis(100);

    private long rotationEpoch;
    private int holderIndex;
    private int timeoutCount;

    CommittedReadCall(ClientContext context, int shard) {
        super(context, Objects.checkIndex(shard, context.getCommitShard()));
    }

    /** Returns the follower that gets the next attempt, or null to continue the rotation. */
    @Nullable
    Replica selectFollower(ShardRecord record) {
        return null;
    }

    /** Sends one attempt. {@code createRequest} gets the time, up to {@code maxWait}, for which the node may hold it. */
    final <Q, R> CompletableFuture<R> callHolder(
            ShardRecord record, RpcMethod<Q, R> method, Duration maxWait, Function<Duration, Q> createRequest) {
        if (selectFollower(record) instanceof Replica follower) {
            return context.rpc()
                    .call(follower.address(), method, createRequest.apply(maxWait), NON_LEADER_TIMEOUT.plus(maxWait));
        }
        List<Replica> holders = record.getHolders();
        holderIndex = record.epoch().number() == rotationEpoch ? (holderIndex + 1) % holders.size() : 0;
        rotationEpoch = record.epoch().number();
        Duration wait = holderIndex == 0 ? maxWait : Comparators.min(maxWait, MAX_NON_LEADER_WAIT);
        Duration timeout = holderIndex == 0
                ? ATTEMPT_TIMEOUT
                : Comparators.min(ATTEMPT_TIMEOUT, NON_LEADER_TIMEOUT.multipliedBy(1L + timeoutCount));
        return context.rpc()
                .call(holders.get(holderIndex).address(), method, createRequest.apply(wait), timeout.plus(wait));
    }

    @Override
    final void onUnknownOutcome() {
        timeoutCount++;
    }

    @Override
    void onReply(T reply) {
        result.complete(reply);
    }
}
