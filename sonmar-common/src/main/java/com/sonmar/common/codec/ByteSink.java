package com.sonmar.common.codec;

import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.memory.WeakPool;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Function;

/** A growing little-endian buffer. */
public final class ByteSink {
    private static final long MAX_REUSED_BYTES = HeapLimit.REUSED_BUFFER.getBytes();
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
            sink.clearBuffer();
            return result;
        });
    }

    /** Writers skip padding bytes, so it is zeroed. A very large one is dropped, because small uses could keep it reachable. */
    private void clearBuffer() {
        if (buffer.capacity() > MAX_REUSED_BYTES) {
            buffer = ByteBuffer.allocate(0);
        } else {
            Arrays.fill(buffer.array(), 0, size(), (byte) 0);
        }
        buffer.clear().order(ByteOrder.LITTLE_ENDIAN);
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

    void putVarint(long unsignedValue) {
        Varints.writeUnsigned(reserve(Varints.MAX_BYTES), unsignedValue);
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
