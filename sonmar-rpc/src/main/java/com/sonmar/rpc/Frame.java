package com.sonmar.rpc;

import com.sonmar.common.codec.WireCodec;
import com.sonmar.common.error.SqlState;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;

/**
 * A message on the wire. The big-endian header is: CRC32C of all that follows (4 bytes), protocol version (1), kind (1),
 * length of the method name (2), length of the payload (4), call ID (8), log hash (4). The method name and the payload follow.
 *
 * @param logHash the hash code of the sender's log ID in a request, or {@link #NO_LOG}
 * @param methodName empty except in a request
 */
record Frame(Kind kind, long callId, int logHash, String methodName, byte[] payload) {
    static final int HEADER_BYTES = 24;
    static final int MAX_PAYLOAD_BYTES = 64 << 20;
    static final byte PROTOCOL_VERSION = 4;
    static final byte[] NO_PAYLOAD = {};
    static final int NO_LOG = 0;

    /** What a frame costs in memory besides its payload, so that a byte limit also bounds the number of calls. */
    private static final int OVERHEAD_BYTES = 256;

    /** The ordinal is the value on the wire. */
    enum Kind {
        REQUEST,
        REPLY,
        FAILURE,
        UNKNOWN_METHOD,
        PING,
        PONG,
        /** The request was refused, because its sender and the server belong to different logs. */
        OTHER_LOG
    }

    Frame(Kind kind, long callId, String methodName, byte[] payload) {
        this(kind, callId, NO_LOG, methodName, payload);
    }

    /** The payload of a {@link Kind#FAILURE}. */
    record Failure(SqlState state, String message) {}

    /** The bytes of a frame: its header and method name in {@code prefix}, and then {@code payload}. */
    record Encoded(byte[] prefix, byte[] payload) {}

    /** Encodes a request or reply, or throws SQLSTATE 54000 if it exceeds {@link #MAX_PAYLOAD_BYTES}. */
    static <T> byte[] encodePayload(T message, Class<T> type) {
        byte[] payload = WireCodec.encode(message, type);
        if (payload.length > MAX_PAYLOAD_BYTES) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "a %s message of %d bytes exceeds the limit of %d bytes",
                    message.getClass().getSimpleName(), payload.length, MAX_PAYLOAD_BYTES);
        }
        return payload;
    }

    /** Returns the checksum of {@code header} after its checksum field, {@code name} and {@code payload}. */
    static int computeChecksum(byte[] header, byte[] name, byte[] payload) {
        CRC32C checksum = new CRC32C();
        checksum.update(header, Integer.BYTES, HEADER_BYTES - Integer.BYTES);
        checksum.update(name);
        checksum.update(payload);
        return (int) checksum.getValue();
    }

    static int getRetainedBytes(byte[] payload) {
        return payload.length + OVERHEAD_BYTES;
    }

    /** Returns the encoded frame, which shares {@code payload}. */
    Encoded encode() {
        byte[] name = methodName.getBytes(StandardCharsets.UTF_8);
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES + name.length)
                .putInt(0)
                .put(PROTOCOL_VERSION)
                .put((byte) kind.ordinal())
                .putChar((char) name.length)
                .putInt(payload.length)
                .putLong(callId)
                .putInt(logHash)
                .put(name);
        header.putInt(0, computeChecksum(header.array(), name, payload));
        return new Encoded(header.array(), payload);
    }
}
