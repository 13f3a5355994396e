package com.sonmar.log;

/** One part of a request with an idempotency key. A shard commits each part once, and remembers it for an hour. */
public record IdempotentPart(String idempotencyKey, long part) {}
