package com.sonmar.rpc;

/** A named remote call. Requests and replies are records that {@code WireCodec} can encode. */
public record RpcMethod<Q, R>(String name, Class<Q> requestType, Class<R> replyType) {}
