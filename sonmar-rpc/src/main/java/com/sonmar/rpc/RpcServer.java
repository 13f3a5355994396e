package com.sonmar.rpc;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Receives requests. */
public interface RpcServer {
    /** Registers the handler of a method. It runs on an I/O thread, in arrival order, and must not block. */
    <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler);
}
