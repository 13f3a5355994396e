package com.sonmar.common.codec;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing little-endian buffer. */
final class ByteSink {
    private ByteBuffer buffer;

    ByteSink(int capacity) {
        buffer = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns the buffer with at least {@code byteCount} bytes remaining. It is valid until the next call. */
    ByteBuffer reserve(int byteCount) {
        if (buffer.remaining() < byteCount) {
            int capacity = Math.max(Math.addExact(buffer.position(), byteCount), buffer.capacity() * 2);
            buffer =
                    ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(buffer.flip());
        }
        return buffer;
    }

    void putByte(int value) {
        reserve(1).put((byte) value);
    }

    void putInt(int value) {
        reserve(Integer.BYTES).putInt(value);
    }

    /** Writes the length and then the bytes. */
    void putBytes(byte[] bytes) {
        reserve(Integer.BYTES + bytes.length).putInt(bytes.length).put(bytes);
    }

    int size() {
        return buffer.position();
    }

    byte[] toBytes() {
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    static ByteBuffer wrap(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Reads what {@link #putBytes} wrote. */
    static byte[] readBytes(ByteBuffer source) {
        byte[] bytes = new byte[source.getInt()];
        source.get(bytes);
        return bytes;
    }
}
