package com.sonmar.rpc;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Receives requests. */
public interface RpcServer {
    /** Registers the handler of a method. It runs on an I/O thread, in arrival order, and must not block. */
    <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler);

    /**
     * Like {@link #register}, for a handler that reserves the size of its reply before it builds it. The default is for a
     * transport without send buffers.
     */
    default <Q, R> void registerWithReservation(
            RpcMethod<Q, R> method, BiFunction<Q, ReplyReservation, CompletableFuture<R>> handler) {
        register(method, request -> handler.apply(request, ReplyReservation.UNLIMITED));
    }
}
