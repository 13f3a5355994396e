package com.sonmar.log;

/**
 * One part of a request with an idempotency key, as releases before 0.4.0 committed it. Its shard remembers it for an hour.
 *
 * @param minPosition no attempt of the request can be before this position, so the leader does not search older keys
 */
public record IdempotentPart(String idempotencyKey, long part, boolean isStreamed, long minPosition) {
    public IdempotentPart(String idempotencyKey, long part) {
        this(idempotencyKey, part, false, 0);
    }

    public IdempotentPart withMinPosition(long position) {
        return new IdempotentPart(idempotencyKey, part, isStreamed, position);
    }

    /**
     * Returns the identity of a stream's batch, which is sent only after all earlier batches have committed. A shard remembers the
     * stream's highest sequence without a time limit, and treats any sequence up to it as a duplicate.
     */
    public static IdempotentPart ofStream(String streamName, long sequence) {
        return new IdempotentPart(streamName, sequence, true, 0);
    }
}
