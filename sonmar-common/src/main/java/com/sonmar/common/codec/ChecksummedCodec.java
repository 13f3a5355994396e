package com.sonmar.common.codec;

import com.sonmar.common.error.SqlState;
import java.nio.ByteBuffer;

/** The bytes of a stored record: a format version, a CBOR record and the CRC-32C of both. */
public final class ChecksummedCodec {
    private static final byte FORMAT_VERSION = 1;

    private ChecksummedCodec() {}

    public static byte[] encodeObject(Record content) {
        return encodeObject(content, 0);
    }

    /** Returns at least {@code minByteCount} bytes. Readers ignore the zeros that follow the CBOR record. */
    public static byte[] encodeObject(Record content, int minByteCount) {
        byte[] message = MessageCodec.encode(content);
        ByteBuffer buffer = ByteBuffer.allocate(Math.max(minByteCount, 1 + message.length + Integer.BYTES))
                .put(FORMAT_VERSION)
                .put(message);
        buffer.position(buffer.capacity() - Integer.BYTES);
        return buffer.putInt(Checksums.computeCrc32c(buffer.array(), 0, buffer.position()))
                .array();
    }

    public static <T extends Record> T decodeObject(String location, byte[] bytes, Class<T> type) {
        int length = bytes.length - Integer.BYTES;
        if (length < 1 || ByteBuffer.wrap(bytes).getInt(length) != Checksums.computeCrc32c(bytes, 0, length)) {
            throw SqlState.DATA_CORRUPTED.toException("object %s is corrupt: its checksum is wrong", location);
        }
        if (bytes[0] != FORMAT_VERSION) {
            throw SqlState.DATA_CORRUPTED.toException(
                    "%s has format version %d, expected %d", location, bytes[0], FORMAT_VERSION);
        }
        return MessageCodec.decode(bytes, 1, length - 1, type);
    }
}
