package com.sonmar.common.codec;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.Value;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The codecs of the types that a {@link WireCodec} does not decompose. */
final class ScalarCodecs {
    static final Map<Class<?>, TypeCodec> BY_TYPE = Map.ofEntries(
            createEntry(Boolean.class, (sink, value) -> sink.putByte(value ? 1 : 0), source -> source.get() != 0),
            createEntry(Integer.class, (sink, value) -> writeVarint(sink, value), source -> (int) readVarint(source)),
            createEntry(Long.class, ScalarCodecs::writeVarint, ScalarCodecs::readVarint),
            createEntry(
                    Double.class, (sink, value) -> sink.reserve(Double.BYTES).putDouble(value), ByteBuffer::getDouble),
            createEntry(byte[].class, ScalarCodecs::writeBytes, ScalarCodecs::readBytes),
            createEntry(long[].class, ScalarCodecs::writeLongs, ScalarCodecs::readLongs),
            createEntry(
                    Duration.class,
                    (sink, value) -> writeVarint(sink, value.toNanos()),
                    source -> Duration.ofNanos(readVarint(source))),
            createBytesEntry(
                    String.class,
                    text -> text.getBytes(StandardCharsets.UTF_8),
                    bytes -> new String(bytes, StandardCharsets.UTF_8)),
            createBytesEntry(ByteString.class, ByteString::bytes, ByteString::new),
            createBytesEntry(Batch.class, BatchCodec::encodeTransient, BatchCodec::decode));

    /** Encodes {@link Value#object}. */
    static final TypeCodec BOXED_VALUE = TypeCodec.of(
            Object.class,
            (sink, value) -> BoxedValueCodec.write(value, sink),
            source -> Objects.requireNonNull(BoxedValueCodec.read(source)));

    /** Space for the fields after a large array, which would otherwise make the sink copy it. */
    private static final int TRAILER_BYTES = 64;

    private ScalarCodecs() {}

    static <T> TypeCodec createBytesCodec(Class<T> type, Function<T, byte[]> encoder, Function<byte[], T> decoder) {
        return TypeCodec.of(
                type,
                (sink, value) -> writeBytes(sink, encoder.apply(value)),
                source -> decoder.apply(readBytes(source)));
    }

    /** Writes {@code value} as zigzag LEB128. */
    static void writeVarint(ByteSink sink, long value) {
        ByteBuffer buffer = sink.reserve(Varints.MAX_BYTES);
        Varints.writeUnsigned(buffer, (value << 1) ^ (value >> 63));
    }

    static long readVarint(ByteBuffer source) {
        long zigzag = Varints.readUnsigned(source);
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    /** Reads a number of elements, each of which takes at least one byte. */
    static int readLength(ByteBuffer source) {
        long length = readVarint(source);
        return (int) Objects.checkIndex(length, source.remaining() + 1L);
    }

    static void writeBytes(ByteSink sink, byte[] bytes) {
        writeVarint(sink, bytes.length);
        sink.reserve(bytes.length + TRAILER_BYTES).put(bytes);
    }

    static byte[] readBytes(ByteBuffer source) {
        byte[] bytes = new byte[readLength(source)];
        source.get(bytes);
        return bytes;
    }

    private static void writeLongs(ByteSink sink, long[] values) {
        writeVarint(sink, values.length);
        for (long value : values) {
            writeVarint(sink, value);
        }
    }

    private static long[] readLongs(ByteBuffer source) {
        long[] values = new long[readLength(source)];
        for (int index = 0; index < values.length; index++) {
            values[index] = readVarint(source);
        }
        return values;
    }

    private static <T> Map.Entry<Class<?>, TypeCodec> createEntry(
            Class<T> type, BiConsumer<ByteSink, T> writer, Function<ByteBuffer, T> reader) {
        return Map.entry(type, TypeCodec.of(type, writer, reader));
    }

    private static <T> Map.Entry<Class<?>, TypeCodec> createBytesEntry(
            Class<T> type, Function<T, byte[]> encoder, Function<byte[], T> decoder) {
        return Map.entry(type, createBytesCodec(type, encoder, decoder));
    }
}
