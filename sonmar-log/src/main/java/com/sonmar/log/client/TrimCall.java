package com.sonmar.log.client;

import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.ShardRecord;
import java.util.concurrent.CompletableFuture;

/** Asks the leader to trim. */
final class TrimCall extends ShardCall<ClientProtocol.TrimReply, ClientProtocol.TrimReply> {
    private final ClientProtocol.Trim request;

    TrimCall(ClientContext context, ClientProtocol.Trim request) {
        super(context, request.shard());
        this.request = request;
    }

    @Override
    CompletableFuture<ClientProtocol.TrimReply> sendAttempt(ShardRecord record) {
        return context.rpc().call(record.epoch().getLeader().address(), ClientProtocol.TRIM, request, ATTEMPT_TIMEOUT);
    }

    @Override
    void onReply(ClientProtocol.TrimReply reply) {
        result.complete(reply);
    }
}
