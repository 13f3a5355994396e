package com.sonmar.rpc;

import com.sonmar.common.error.SonmarException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Sends requests. Requests that one thread sends to one address arrive in order, or fail. */
public interface RpcClient {
    /**
     * Sends a request once, without blocking. The future fails with the handler's {@link SonmarException}, or with
     * {@link RpcException} if no reply arrived. It may complete on an I/O thread, so callbacks must not block.
     */
    <Q, R> CompletableFuture<R> call(NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout);
}
