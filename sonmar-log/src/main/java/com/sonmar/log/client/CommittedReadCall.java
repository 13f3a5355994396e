package com.sonmar.log.client;

import com.google.common.collect.Comparators;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads from the leader. Any holder can serve a sealed epoch, so retries of such a read rotate through them. */
abstract class CommittedReadCall<T> extends ShardCall<T, T> {
    /** No new epoch ends an attempt on a silent former replica. Each unanswered attempt adds this much again. */
    private static final Duration NON_LEADER_TIMEOUT = Duration.ofMillis(250);

    private int sealedAttemptCount;
    private int timeoutCount;

    CommittedReadCall(ClientContext context, int shard) {
        super(context, shard);
    }

    /** Sends one attempt, which takes at most {@code maxTimeout}, to a node that may have {@code fromPosition}. */
    final <Q, R> CompletableFuture<R> callHolder(
            ShardRecord record, long fromPosition, RpcMethod<Q, R> method, Q request, Duration maxTimeout) {
        Replica target = record.epoch().getLeader();
        Duration timeout = maxTimeout;
        if (fromPosition < record.epoch().startPosition()) {
            List<Replica> holders = record.getHolders();
            target = holders.get(sealedAttemptCount++ % holders.size());
            if (!target.equals(record.epoch().getLeader())) {
                timeout = Comparators.min(timeout, NON_LEADER_TIMEOUT.multipliedBy(1L + timeoutCount));
            }
        }
        return context.rpc().call(target.address(), method, request, timeout);
    }

    @Override
    final void onUnknownOutcome() {
        timeoutCount++;
    }

    @Override
    final void onReply(T reply) {
        result.complete(reply);
    }
}
