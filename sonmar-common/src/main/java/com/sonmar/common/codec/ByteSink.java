package com.sonmar.common.codec;

import com.sonmar.common.memory.WeakPool;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Function;

/** A growing little-endian buffer. */
public final class ByteSink {
    private static final WeakPool<ByteSink> POOL = new WeakPool<>(() -> new ByteSink(0));

    private ByteBuffer buffer;

    public ByteSink(int capacity) {
        buffer = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Lends {@code action} an empty sink of at least {@code capacity} bytes. It keeps neither the sink nor its buffer. */
    public static <R> R borrowSink(int capacity, Function<ByteSink, R> action) {
        return POOL.borrowObject(sink -> {
            sink.reserve(capacity);
            R result = action.apply(sink);
            // Writers skip padding bytes.
            Arrays.fill(sink.buffer.array(), 0, sink.size(), (byte) 0);
            sink.buffer.clear();
            return result;
        });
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
