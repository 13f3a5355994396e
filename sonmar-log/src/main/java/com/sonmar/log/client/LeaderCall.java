package com.sonmar.log.client;

import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.rpc.RpcMethod;
import java.util.concurrent.CompletableFuture;

/** Sends a request that may be repeated to a shard's leader. */
final class LeaderCall<Q, R> extends ShardCall<R, R> {
    private final RpcMethod<Q, R> method;
    private final Q request;

    LeaderCall(ClientContext context, int shard, RpcMethod<Q, R> method, Q request) {
        super(context, shard);
        this.method = method;
        this.request = request;
    }

    @Override
    CompletableFuture<R> sendAttempt(ShardRecord record) {
        return context.rpc().call(record.epoch().getLeader().address(), method, request, ATTEMPT_TIMEOUT);
    }

    @Override
    void onReply(R reply) {
        result.complete(reply);
    }
}
