package com.sonmar.log;

/** One part of a request with an idempotency key. A shard commits each part once, and remembers it for an hour. */
public record IdempotentPart(String idempotencyKey, long part, boolean isStreamed) {
    public IdempotentPart(String idempotencyKey, long part) {
        this(idempotencyKey, part, false);
    }

    /**
     * Returns the identity of a stream's batch, which is sent only after all earlier batches have committed. A shard remembers the
     * stream's highest sequence without a time limit, and treats any sequence up to it as a duplicate.
     */
    public static IdempotentPart ofStream(String streamName, long sequence) {
        return new IdempotentPart(streamName, sequence, true);
    }
}
