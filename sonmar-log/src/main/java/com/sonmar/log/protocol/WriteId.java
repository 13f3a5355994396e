package com.sonmar.log.protocol;

import com.google.common.hash.Hashing;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.IdempotentPart;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The identity by which a leader detects a repeated write. */
public sealed interface WriteId {
    /** The largest encoded size. */
    int MAX_BYTES = 25;

    /**
     * A client's own retry.
     *
     * @param firstPendingSequence the client has stopped sending all lower sequences, so their state can be dropped
     */
    record Sequenced(long producerId, long sequence, long firstPendingSequence) implements WriteId {}

    /** 128 bits of the SHA-256 of an idempotency key or, before release 0.4.0, of its part or registration. */
    record Keyed(long highBits, long lowBits) implements WriteId {
        public static Keyed ofKey(String idempotencyKey) {
            return ofText("key " + idempotencyKey);
        }

        public static Keyed ofPart(IdempotentPart part) {
            return ofText("part " + part.part() + " " + part.idempotencyKey());
        }

        public static Keyed ofRegistration(String idempotencyKey) {
            return ofText("registration " + idempotencyKey);
        }

        private static Keyed ofText(String text) {
            ByteBuffer hash = ByteBuffer.wrap(
                    Hashing.sha256().hashString(text, StandardCharsets.UTF_8).asBytes());
            return new Keyed(hash.getLong(), hash.getLong());
        }
    }

    /** A batch of the stream whose name hashes to {@code stream}. See {@link IdempotentPart#ofStream}. */
    record Streamed(Keyed stream, long sequence) implements WriteId {}

    static WriteId ofPart(IdempotentPart part) {
        return part.isStreamed()
                ? new Streamed(Keyed.ofText("stream " + part.idempotencyKey()), part.part())
                : Keyed.ofPart(part);
    }

    static void write(@Nullable WriteId id, ByteBuffer buffer) {
        switch (id) {
            case null -> buffer.put((byte) 0);
            case Streamed(Keyed stream, long sequence) ->
                buffer.put((byte) 3)
                        .putLong(stream.highBits())
                        .putLong(stream.lowBits())
                        .putLong(sequence);
            case Sequenced(long producerId, long sequence, long firstPendingSequence) ->
                buffer.put((byte) 1).putLong(producerId).putLong(sequence).putLong(firstPendingSequence);
            case Keyed(long highBits, long lowBits) ->
                buffer.put((byte) 2).putLong(highBits).putLong(lowBits);
        }
    }

    static @Nullable WriteId read(ByteBuffer buffer) {
        byte tag = buffer.get();
        return switch (tag) {
            case 0 -> null;
            case 1 -> new Sequenced(buffer.getLong(), buffer.getLong(), buffer.getLong());
            case 2 -> new Keyed(buffer.getLong(), buffer.getLong());
            case 3 -> new Streamed(new Keyed(buffer.getLong(), buffer.getLong()), buffer.getLong());
            default -> throw SqlState.DATA_CORRUPTED.toException("unknown write ID tag %d", tag);
        };
    }
}
