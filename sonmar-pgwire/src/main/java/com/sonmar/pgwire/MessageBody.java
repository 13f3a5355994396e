package com.sonmar.pgwire;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** Reads the fields of one frontend message. A missing field is SQLSTATE 08P01. */
final class MessageBody {
    private final ByteBuffer buffer;

    MessageBody(byte[] bytes) {
        buffer = ByteBuffer.wrap(bytes);
    }

    char readByte() {
        requireBytes(1);
        return (char) buffer.get();
    }

    int readUnsignedShort() {
        requireBytes(Short.BYTES);
        return Short.toUnsignedInt(buffer.getShort());
    }

    int readInt() {
        requireBytes(Integer.BYTES);
        return buffer.getInt();
    }

    byte[] readBytes(int length) {
        requireBytes(length);
        byte[] bytes = new byte[length];
        buffer.get(bytes);
        return bytes;
    }

    byte[] readRemainingBytes() {
        return readBytes(buffer.remaining());
    }

    /** Reads zero-terminated UTF-8. */
    String readString() {
        int start = buffer.position();
        int end = start;
        while (end < buffer.limit() && buffer.get(end) != 0) {
            end++;
        }
        requireBytes(end - start + 1);
        buffer.position(end + 1);
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(buffer.slice(start, end - start))
                    .toString();
        } catch (CharacterCodingException e) {
            throw new SonmarException(
                    SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"", e);
        }
    }

    void requireEnd() {
        if (buffer.hasRemaining()) {
            throw SqlState.PROTOCOL_VIOLATION.toException(
                    "invalid message format: %d bytes follow the last field", buffer.remaining());
        }
    }

    private void requireBytes(int count) {
        if (count < 0 || count > buffer.remaining()) {
            throw SqlState.PROTOCOL_VIOLATION.toException(
                    "invalid message format: a field has %d bytes, but %d are left", count, buffer.remaining());
        }
    }
}
