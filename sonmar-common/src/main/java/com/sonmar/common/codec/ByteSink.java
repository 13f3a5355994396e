package com.sonmar.common.codec;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing little-endian buffer. */
public final class ByteSink {
    private ByteBuffer buffer;

    public ByteSink(int capacity) {
        buffer = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns the buffer with at least {@code byteCount} bytes remaining. It is valid until the next call. */
    public ByteBuffer reserve(int byteCount) {
        if (buffer.remaining() < byteCount) {
            int capacity = Math.max(Math.addExact(buffer.position(), byteCount), buffer.capacity() * 2);
            buffer =
                    ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(buffer.flip());
        }
        return buffer;
    }

    public void putByte(int value) {
        reserve(1).put((byte) value);
    }

    public void putInt(int value) {
        reserve(Integer.BYTES).putInt(value);
    }

    /** Writes the length and then the bytes. */
    public void putBytes(byte[] bytes) {
        reserve(Integer.BYTES + bytes.length).putInt(bytes.length).put(bytes);
    }

    public int size() {
        return buffer.position();
    }

    public byte[] toBytes() {
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    public static ByteBuffer wrap(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Reads what {@link #putBytes} wrote. */
    static byte[] readBytes(ByteBuffer source) {
        byte[] bytes = new byte[source.getInt()];
        source.get(bytes);
        return bytes;
    }
}
